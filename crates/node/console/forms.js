/** @file Dialogs and the inputs that they share. */

import { createAlert, createButton, createElement, createField, createSelect } from "./dom.js";
import { LARGER_UNITS, formatIdentifier, formatQuantity, formatUnit } from "./format.js";
import { describeError } from "./polling.js";

/** @import { Child } from "./dom.js" */
/** @import { Amount, Catalog, Item, Quantity, ReasonCode } from "./types.js" */

const MAX_CARD_NUMBER = 2 ** 32 - 1;

/**
 * @param {string} text
 * @returns {number}
 */
export function parseCardNumber(text) {
  if (!/^\d+$/.test(text.trim()) || Number(text) > MAX_CARD_NUMBER) {
    throw new Error(`“${text}” is not a card number: expected digits only, at most ${MAX_CARD_NUMBER}.`);
  }
  return Number(text);
}

/** @returns {HTMLInputElement} It has no `maxLength`, which would truncate a wrong barcode to a valid number. */
export function createCardInput() {
  return createElement("input", { className: "card-input", inputMode: "numeric", autocomplete: "off", required: true });
}

/**
 * Multiplies in decimal, because binary floating point would make 0.1 kg × 3 inexact.
 * @param {Amount} amount
 * @param {number} [factor] A positive integer.
 * @returns {Quantity} Text that the node converts to base units, or refuses if it is too precise.
 */
export function convertToQuantity({ number, unit }, factor = 1) {
  const [integerPart = "", fractionPart = ""] = number.split(".");
  const digits = String(BigInt(integerPart + fractionPart) * BigInt(factor)).padStart(fractionPart.length + 1, "0");
  const pointIndex = digits.length - fractionPart.length;
  return `${digits.slice(0, pointIndex)}${fractionPart && "."}${digits.slice(pointIndex)} ${unit}`;
}

/**
 * Creates a number input with an explicit unit, so that 5 kg is never entered as 5 g.
 * @param {Catalog} catalog
 * @param {Item} item
 * @param {string} label
 * @param {Amount} [initialAmount]
 * @returns {{element: HTMLElement, input: HTMLInputElement, getAmount: () => Amount}}
 */
export function createAmountInput(catalog, item, label, initialAmount) {
  const input = createElement("input", {
    inputMode: "decimal",
    autocomplete: "off",
    required: true,
    pattern: String.raw`\s*(\d+(\.\d+)?|\.\d+)\s*`,
    title: "A number with a point as the decimal mark, such as 12.5",
    value: initialAmount?.number ?? "",
  });
  /** @type {[string, string][]} */
  const units = [LARGER_UNITS.get(item.unit) ?? [], formatUnit(item.unit)].flat().map((unit) => [unit, unit]);
  for (const [pack, size] of Object.entries(item.packs)) {
    units.push([pack, `${pack} (${formatQuantity(catalog, item.code, size)})`]);
  }
  const unitSelect = createSelect(units, initialAmount?.unit);
  unitSelect.ariaLabel = `Unit of ${item.code}`;
  return {
    element: createElement("div", { className: "amount" }, createField(label, input), unitSelect),
    input,
    getAmount: () => ({ number: input.value.trim(), unit: unitSelect.value }),
  };
}

/**
 * @param {ReasonCode[]} reasonCodes
 * @returns {HTMLSelectElement} It has no default, so that a reason is never recorded by omission.
 */
export function createReasonSelect(reasonCodes) {
  const select = createSelect(reasonCodes.map((code) => [code, formatIdentifier(code)]));
  select.prepend(new Option("Choose…", "", true, true));
  return select;
}

/**
 * Opens a modal form. It closes when `submit` resolves, and displays the error if `submit` throws.
 * @param {object} options
 * @param {string} options.title
 * @param {Child[]} options.children
 * @param {string} options.submitLabel
 * @param {() => unknown} options.submit
 */
export function openDialog({ title, children, submitLabel, submit }) {
  const alert = createAlert();
  const submitButton = createElement("button", { className: "primary" }, submitLabel);
  const cancelButton = createButton("Cancel", () => dialog.close());
  const buttons = createElement("div", { className: "buttons" }, submitButton, cancelButton);
  const form = createElement("form", {}, createElement("h2", {}, title), ...children, alert, buttons);
  const dialog = createElement("dialog", { ariaLabel: title, onclose: () => dialog.remove() }, form);

  // A scanner types digits and Enter. Implicit submission would record a card number as a quantity.
  form.onkeydown = (event) => {
    if (event.key === "Enter" && !(event.target instanceof HTMLButtonElement)) event.preventDefault();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await submit();
      dialog.close();
    } catch (error) {
      alert.textContent = describeError(error);
      submitButton.disabled = false;
    }
  };
  document.body.append(dialog);
  dialog.showModal();
}
