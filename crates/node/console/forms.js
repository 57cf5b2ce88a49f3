/** @file Modal forms and the selects that they share. */

import { createAlert, createButton, createElement, createSelect } from "./dom.js";
import { formatIdentifier, formatSentence } from "./format.js";
import { describeError } from "./polling.js";

/** @import { Child } from "./dom.js" */
/** @import { ReasonCode } from "./types.js" */

/** @type {ReasonCode[]} */
export const LOSS_REASONS = ["damaged", "stolen", "missing", "expired", "cold_chain", "other"];

/**
 * @param {[value: string, label: string][]} options
 * @returns {HTMLSelectElement} It has no default, so that a value is never recorded by omission.
 */
export function createChoiceSelect(options) {
  return createSelect([["", "Choose…"], ...options]);
}

/**
 * @param {ReasonCode[]} reasonCodes
 * @returns {HTMLSelectElement}
 */
export function createReasonSelect(reasonCodes) {
  return createChoiceSelect(reasonCodes.map((code) => [code, formatIdentifier(code)]));
}

/**
 * Opens a modal form. Once edited or submitted, it is discarded only by Cancel, not by Back or Escape.
 * If `submit` throws, the form displays the error and keeps its input.
 * @param {object} options
 * @param {string} options.title
 * @param {Child[]} options.children
 * @param {HTMLElement | null} [options.confirmation] A control that overrides the error. Any other edit hides both.
 * @param {string} options.submitLabel
 * @param {() => unknown} options.submit
 * @param {() => void} [options.handleSuccess] Runs after a successful `submit` has closed the form.
 */
export function openDialog({ title, children, confirmation = null, submitLabel, submit, handleSuccess }) {
  const alert = createAlert();
  const submitButton = createElement("button", { className: "primary" }, submitLabel);
  let isEdited = false;
  const cancelButton = createButton("Cancel", () => {
    isEdited = false;
    dialog.close();
  });
  const buttons = createElement("div", { className: "buttons" }, submitButton, cancelButton);
  const controls = createElement(
    "fieldset",
    {},
    ...children,
    createElement("footer", {}, alert, confirmation, buttons),
  );
  const form = createElement("form", {}, createElement("h2", {}, title), controls);
  const dialog = createElement("dialog", { ariaLabel: title, onclose: handleClose }, form);

  function handleClose() {
    if (!isEdited || !dialog.isConnected) return dialog.remove();
    dialog.showModal();
    if (!controls.disabled) alert.textContent = `Press ${submitLabel} to finish, or Cancel to discard the input.`;
  }

  // A scanner that is too slow to be recognized also ends with Enter.
  form.onkeydown = (event) => {
    if (event.key === "Enter" && !(event.target instanceof HTMLButtonElement)) event.preventDefault();
  };
  form.oninput = ({ target }) => {
    isEdited = true;
    if (confirmation?.contains(/** @type {Node} */ (target))) return;
    alert.textContent = "";
    if (confirmation) confirmation.hidden = true;
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    controls.disabled = isEdited = true;
    submitButton.textContent = "Checking…";
    try {
      await submit();
      dialog.close();
      dialog.remove();
      handleSuccess?.();
    } catch (error) {
      alert.textContent = formatSentence(describeError(error));
      controls.disabled = false;
      submitButton.textContent = submitLabel;
    }
  };
  document.body.append(dialog);
  dialog.showModal();
}
