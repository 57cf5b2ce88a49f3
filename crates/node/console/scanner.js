/** @file Card input by keyboard, or by a barcode scanner that acts as one. */

import { createElement, createField } from "./dom.js";
import { createCardInput } from "./forms.js";

/**
 * Creates a form that receives every character typed outside a dialog, wherever the focus is. The scanner's final Enter
 * therefore never activates the button that the clerk pressed last.
 * @param {string} submitLabel
 * @param {(text: string) => void} handleScan
 * @param {AbortSignal} signal
 * @returns {HTMLFormElement}
 */
export function createScanForm(submitLabel, handleScan, signal) {
  const input = createCardInput();
  Object.assign(input, { placeholder: "Scan or type", required: false });
  const button = createElement("button", { className: "primary" }, submitLabel);
  const form = createElement("form", { className: "scan-form" }, createField("Card number", input), button);

  form.onsubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    input.value = "";
    if (text) handleScan(text);
  };
  document.addEventListener(
    "keydown",
    (event) => {
      // Letters count too: dropping the prefix of a foreign barcode would turn it into a valid card number.
      const isCharacter = /^\S$/u.test(event.key) && !event.ctrlKey && !event.altKey && !event.metaKey;
      if (isCharacter && !document.querySelector("dialog[open]")) input.focus();
    },
    { signal },
  );
  return form;
}
