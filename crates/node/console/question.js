/** @file The questions with which the node asks for a fact that only a person knows. */

import { createAlert, createButton, createElement } from "./dom.js";
import { formatSentence } from "./format.js";

/**
 * @typedef {object} Question
 * @property {string} code
 * @property {string} text
 * @property {{label: string, fields: Record<string, any>}[]} answers An answer's `fields` are merged into the request.
 * @property {number[]} [count_sequences] The counts that `is_counted` would answer for.
 */

/**
 * Displays `question` in a modal dialog, above any other.
 * @param {Question} question
 * @param {string} [cancelLabel]
 * @returns {Promise<Record<string, any> | null>} The fields of the chosen answer, or `null` if the user chose none.
 */
export function askQuestion({ text, answers }, cancelLabel = "Cancel") {
  return new Promise((resolve) => {
    /** @param {Record<string, any> | null} fields */
    function closeDialog(fields) {
      dialog.close();
      dialog.remove();
      resolve(fields);
    }

    // The text has the focus, so that a second Enter on the form's Submit button chooses no answer.
    const dialog = createElement(
      "dialog",
      { role: "alertdialog", ariaLabel: "Question", className: "question", onclose: () => closeDialog(null) },
      createElement("p", { tabIndex: -1, autofocus: true }, formatSentence(text)),
      createAlert(),
      ...answers.map(({ label, fields }) => createButton(label, () => closeDialog(fields), "answer")),
      createButton(cancelLabel, () => closeDialog(null)),
    );
    document.body.append(dialog);
    dialog.showModal();
  });
}
