/** @file The inputs for dates, and for when goods moved. */

import { getValleyDate } from "../dates.js";
import { createElement, createField } from "../dom.js";

/** @import { Context } from "../types.js" */

/** @typedef {{element: HTMLElement, getValue: () => string}} TimeInput The value is that of `occurred_on`. */

/** The range of dates that the ledger stores. */
const [MIN_DATE, MAX_DATE] = ["1970-01-01", "2149-06-06"];

/**
 * @param {string} [lastDate]
 * @returns {HTMLInputElement} The browser explains a mistyped year in the user's language.
 */
export function createDateInput(lastDate = MAX_DATE) {
  return createElement("input", { type: "date", required: true, min: MIN_DATE, max: lastDate });
}

/**
 * @param {Context} context
 * @returns {HTMLInputElement} For a date up to today. The ledger's date stands still during an outage, so the depot's and
 *   the device's count too.
 */
export function createPastDateInput({ catalog, statusFeed }) {
  const input = createDateInput();

  function updateMaxDate() {
    const { date, depot_date: depotDate } = statusFeed.lastStatus;
    input.max = [date, depotDate ?? date, getValleyDate(catalog, Date.now())].sort().at(-1) ?? date;
  }

  updateMaxDate();
  // Midnight may pass while the input is open.
  for (const type of ["focus", "input"]) input.addEventListener(type, updateMaxDate);
  return input;
}

/**
 * @param {Context} context
 * @param {string} legend
 * @returns {TimeInput} It has no default, because a wrong "now" books goods that a count has seen a second time.
 */
export function createTimeInput(context, legend) {
  const createRadio = () => createElement("input", { type: "radio", name: "time", required: true });
  const [now, earlier] = [createRadio(), createRadio()];
  const date = createPastDateInput(context);
  const dateField = createField("Date", date);

  function updateDate() {
    date.disabled = dateField.hidden = !earlier.checked;
  }

  updateDate();
  earlier.onchange = () => dateField.scrollIntoView({ block: "nearest" });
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
  const date = Object.assign(createDateInput(lastDate), { value: lastDate });
  return { element: createField(label, date), getValue: () => date.value };
}
