/** @file The dialogs that question or correct an entry or a card. */

import { createField, createHint } from "../dom.js";
import { describeGoods, describeSubject } from "../entry-text.js";
import { normalizeCard } from "../entry.js";
import { createReasonSelect } from "../forms.js";
import { createScannableInput } from "../scanner.js";
import { openEntryDialog } from "./entry-dialog.js";

/** @import { Card, Catalog, Context, Flag, Submission } from "../types.js" */

/**
 * @param {Catalog} catalog
 * @param {Submission} submission
 * @returns {string}
 */
function describeSubmission(catalog, submission) {
  return [describeSubject(catalog, submission.entry), ...describeGoods(catalog, submission)].join(", ");
}

/**
 * @param {Context} context
 * @param {Submission} submission An applied entry.
 */
export function openReverseDialog(context, submission) {
  const reason = createReasonSelect(["entry_error", "other"]);
  const hint = createHint(`${describeSubmission(context.catalog, submission)}. A reversal cannot be undone.`);
  const children = [hint, createField("Reason", reason)];
  openEntryDialog(context, `Reverse entry ${submission.sequence}`, children, () => ({
    kind: "reverse",
    target_sequence: submission.sequence ?? undefined,
    reason_code: reason.value,
  }));
}

/**
 * @param {Context} context
 * @param {Submission} submission An applied issue.
 */
export function openFlagDialog(context, submission) {
  const hint = createHint(
    `${describeSubmission(context.catalog, submission)}. Supervisors see the flag under Entries and can reverse the issue.`,
  );
  openEntryDialog(context, "Flag a wrong card", [hint], () => ({
    kind: "flag",
    target_sequence: submission.sequence ?? undefined,
  }));
}

/**
 * @param {Context} context
 * @param {Card} card
 */
export function openFlagCardDialog(context, card) {
  const hint = createHint("Supervisors see the flag under Entries. It does not block the card.");
  openEntryDialog(context, `Flag card ${card}`, [hint], () => ({ kind: "flag", household: card }));
}

/**
 * @param {Context} context
 * @param {Flag} flag
 */
export function openDismissDialog(context, flag) {
  const hint = createHint("The flag is closed. What it refers to stays as it is.");
  openEntryDialog(context, "Dismiss the flag", [hint], () => ({ kind: "reverse", target_sequence: flag.sequence }));
}

/**
 * @param {Context} context
 * @param {Card} card
 */
export function openReplaceCardDialog(context, card) {
  const newCard = createScannableInput();
  const hint = createHint("The old card is blocked at every depot. What the household collected carries over.");
  openEntryDialog(context, `Replace card ${card}`, [hint, createField("New card number", newCard)], () => ({
    kind: "replace_card",
    household: card,
    new_card: normalizeCard(newCard.value),
  }));
}
