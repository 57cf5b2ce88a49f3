/** @file The dialogs that register, split and merge households. */

import { createElement, createField, createHint } from "../dom.js";
import { normalizeCard } from "../entry.js";
import { createScannableInput } from "../scanner.js";
import { openEntryDialog } from "./entry-dialog.js";

/** @import { Card, Context } from "../types.js" */

const MAX_SIZE = 255;
const CARRY_OVER_TEXT = "They take their part of this period's collections along.";

/**
 * @param {number} maxSize
 * @returns {HTMLInputElement} It has no default, so that a size is never recorded by omission.
 */
function createSizeInput(maxSize) {
  return createElement("input", { type: "number", inputMode: "numeric", min: "1", max: `${maxSize}`, required: true });
}

/**
 * @param {Context} context
 * @param {Card} [card]
 * @param {() => void} [handleSuccess]
 */
export function openRegisterDialog(context, card = "", handleSuccess) {
  const [cardInput, size] = [Object.assign(createScannableInput(), { value: `${card}` }), createSizeInput(MAX_SIZE)];
  const hint = createHint(
    "Only for persons who are on no card. For those who have left a household, look up its card under Households and split it.",
  );
  const children = [hint, createField("Card number", cardInput), createField("Persons", size)];
  const createRequest = () => ({
    kind: "register",
    household: normalizeCard(cardInput.value),
    size: size.valueAsNumber,
  });
  openEntryDialog(context, "Register a household", children, createRequest, handleSuccess);
}

/**
 * @param {Context} context
 * @param {Card} card
 * @param {number} householdSize
 */
export function openSplitDialog(context, card, householdSize) {
  const [newCard, size] = [createScannableInput(), createSizeInput(householdSize - 1)];
  const hint = createHint(`Some of its ${householdSize} persons get a card of their own. ${CARRY_OVER_TEXT}`);
  const children = [hint, createField("New card number", newCard), createField("Persons who leave", size)];
  openEntryDialog(context, `Split card ${card}`, children, () => ({
    kind: "split_household",
    household: card,
    new_card: normalizeCard(newCard.value),
    size: size.valueAsNumber,
  }));
}

/**
 * @param {Context} context
 * @param {Card} card
 * @param {number} householdSize
 */
export function openMergeDialog(context, card, householdSize) {
  const [otherCard, size] = [createScannableInput(), createSizeInput(householdSize)];
  const hint = createHint(`${CARRY_OVER_TEXT} If all ${householdSize} leave, card ${card} is blocked.`);
  const children = [hint, createField("Card that they join", otherCard), createField("Persons who leave", size)];
  openEntryDialog(context, `Move persons from card ${card}`, children, () => ({
    kind: "merge_household",
    household: card,
    new_card: normalizeCard(otherCard.value),
    size: size.valueAsNumber,
  }));
}
