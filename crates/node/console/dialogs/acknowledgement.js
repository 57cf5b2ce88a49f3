/** @file A checkbox that a form requires only while its input is unusual. */

import { createElement, updateText } from "../dom.js";
import { isHeld } from "../entry.js";
import { formatDate } from "../format.js";

/** @import { Lot } from "../types.js" */

/**
 * @param {string} label
 * @returns {{element: HTMLElement, update: (warning: string) => void}} An empty `warning` hides the element.
 */
export function createAcknowledgement(label) {
  const input = createElement("input", { type: "checkbox" });
  const text = createElement("p");
  const checkbox = createElement("label", { className: "checkbox" }, input, label);
  const element = createElement("div", { className: "alert warning", hidden: true }, text, checkbox);

  /** @param {string} warning */
  function update(warning) {
    if (warning !== text.textContent) input.checked = false;
    updateText(text, warning);
    input.required = warning !== "";
    element.hidden = warning === "";
  }

  return { element, update };
}

/**
 * @param {Pick<Lot, "lot" | "expires_on" | "is_expired" | "is_recalled" | "hold_sequence">} [row]
 * @returns {string} Why `row` cannot be issued, or the empty string.
 */
export function describeUnusableLot(row) {
  if (row?.is_recalled) return `Lot ${row.lot} is recalled.`;
  if (row && isHeld(row)) return `Lot ${row.lot} is on hold at this depot.`;
  return row?.is_expired ? `Lot ${row.lot} expired on ${formatDate(row.expires_on)}.` : "";
}
