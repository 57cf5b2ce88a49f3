/** @file The stocktake sheet as it is printed. */

import { describeWaybill } from "../dialogs/arrival.js";
import { createElement, createHint } from "../dom.js";
import { formatDate, formatQuantity, getDepotName, getItemName } from "../format.js";
import { convertToAmount } from "../quantity.js";
import { groupRows } from "./sheet.js";
import { listTickedWaybills } from "./waybills.js";

/** @import { Context } from "../types.js" */
/** @import { Sheet } from "./sheet.js" */

/** The number of empty rows for new lots of each lot-tracked item. */
const SPARE_ROW_COUNT = 2;

/**
 * @param {Sheet} sheet
 * @returns {string}
 */
export function describeCutOff({ date, afterSequence }) {
  return `Cut-off: ${formatDate(date)}${afterSequence === null ? "" : `, after entry ${afterSequence}`}`;
}

/**
 * @param {"th" | "td"} tag
 * @param {string[]} texts
 * @returns {HTMLElement}
 */
function createTableRow(tag, texts) {
  return createElement("tr", {}, ...texts.map((text) => createElement(tag, {}, text)));
}

/**
 * @param {Context} context
 * @param {Sheet} sheet
 * @returns {HTMLElement} It is visible only on paper.
 */
export function renderPaperSheet({ api, catalog }, sheet) {
  const cellTexts = groupRows(catalog, sheet).flatMap(({ item, rows }) => {
    const [name, { unit }] = [getItemName(catalog, item.code), convertToAmount(item, 0)];
    const bookRows = rows.map(({ lot, expiryDates, bookQuantity }) => {
      const book = sheet.isEarlier ? "" : formatQuantity(catalog, item.code, bookQuantity);
      return [name, lot ?? "", expiryDates.map(formatDate).join(", "), book, "", unit];
    });
    const spareRows = Array(item.is_lot_tracked ? SPARE_ROW_COUNT : 0).fill([name, "", "", "", "", unit]);
    return [...bookRows, ...spareRows];
  });
  const waybills = [
    ...listTickedWaybills(catalog, sheet).map(({ text }) => `☑ ${text}`),
    ...sheet.waybills.map((waybill) => `☐ ${describeWaybill(catalog, waybill)}`),
  ].map((text) => createElement("p", {}, text));
  const blanks = ["Counted by", "Checked by", "Typed in by"].map((label) => createElement("span", {}, label));
  return createElement(
    "section",
    { className: "paper-sheet", ariaLabel: "Printed sheet" },
    createElement("h2", {}, `Stocktake: ${getDepotName(catalog, api.session.depot)}`),
    createElement("h3", {}, describeCutOff(sheet)),
    createHint(
      "Count what was in the store at the cut-off. Leave out later arrivals, and add back what has left since.",
    ),
    waybills.length > 0 && createHint("Tick each waybill whose goods you have counted."),
    ...waybills,
    createElement(
      "table",
      {},
      createElement("thead", {}, createTableRow("th", ["Item", "Lot", "Expires", "Book", "Counted", "Unit"])),
      createElement("tbody", {}, ...cellTexts.map((texts) => createTableRow("td", texts))),
    ),
    createElement("p", { className: "blanks" }, ...blanks),
  );
}
