/** @file The input with which a user states when goods moved. */

import { createElement, createField } from "../dom.js";

/** @import { Context } from "../types.js" */

/** @typedef {{element: HTMLElement, getValue: () => string}} TimeInput The value is that of `occurred_on`. */

/**
 * @param {Context} context
 * @param {string} legend
 * @returns {TimeInput} It has no default, because a wrong "now" books goods that a count has seen a second time.
 */
export function createTimeInput({ statusFeed }, legend) {
  const createRadio = () => createElement("input", { type: "radio", name: "time", required: true });
  const [now, earlier] = [createRadio(), createRadio()];
  const date = createElement("input", { type: "date", max: statusFeed.lastStatus.date });
  const dateField = createField("Date", date);

  function updateDate() {
    date.required = earlier.checked;
    date.disabled = dateField.hidden = !earlier.checked;
  }

  updateDate();
  const element = createElement(
    "fieldset",
    { className: "time-input", oninput: updateDate },
    createElement("legend", {}, legend),
    createElement("label", { className: "checkbox" }, now, "Now"),
    createElement("label", { className: "checkbox" }, earlier, "Earlier"),
    dateField,
  );
  return { element, getValue: () => (earlier.checked ? date.value : "now") };
}

/**
 * @param {string} label
 * @param {string} lastDate The default and the latest date.
 * @returns {TimeInput} For goods that are known to have moved earlier.
 */
export function createPastTimeInput(label, lastDate) {
  const date = createElement("input", { type: "date", required: true, value: lastDate, max: lastDate });
  return { element: createField(label, date), getValue: () => date.value };
}
