/** @file The waybills of a stocktake sheet. A tick states that the count includes a waybill's goods, and confirms it. */

import { describeWaybill, openConfirmDialog } from "../dialogs/arrival.js";
import { createElement } from "../dom.js";
import { getLines } from "../entry.js";
import { fetchRecentEntries, isConfirmation } from "./recent-entries.js";
import { addTick, getWaybillName, removeTick } from "./sheet.js";

/** @import { Context, EntryRequest, Line, Waybill } from "../types.js" */
/** @import { EditSheet, Sheet, StockChange } from "./sheet.js" */

/**
 * @param {Waybill} waybill
 * @param {Line} line Of a confirmation. Without a lot, it is a part of the only lot code, or all that is in transit.
 * @returns {StockChange[]}
 */
function splitByLot(waybill, { item, lot, quantity }) {
  const lots = waybill.lines
    .flatMap((each) => each.lots)
    .filter((row) => row.item === item && row.lot === (lot ?? row.lot));
  const isOneCode = lots.every((row) => row.lot === lots[0]?.lot);
  return isOneCode ? [{ item, lot: lots[0]?.lot, expires_on: lots[0]?.expires_on, quantity: Number(quantity) }] : lots;
}

/**
 * @param {Sheet} sheet
 * @param {Waybill} waybill
 * @param {{id: string, entry: EntryRequest}[]} entries Those that settled `waybill`.
 */
function tickWaybill(sheet, waybill, entries) {
  const confirmations = entries
    .filter(({ entry }) => entry.kind === "confirm")
    .map(({ id, entry }) => ({ id, lines: getLines(entry).flatMap((line) => splitByLot(waybill, line)) }));
  addTick(sheet, getWaybillName(waybill), confirmations);
}

/**
 * Confirms `waybill`, unless someone else has done that since the cut-off.
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {Waybill} waybill
 * @param {EditSheet} editSheet
 */
async function confirmWaybill(context, sheet, waybill, editSheet) {
  const confirmations = (await fetchRecentEntries(context.api, sheet)).later.filter(({ entry }) =>
    isConfirmation(entry, waybill),
  );
  if (confirmations.length > 0) return editSheet((stored) => tickWaybill(stored, waybill, confirmations));
  openConfirmDialog(context, waybill, {
    date: sheet.date,
    handleSuccess(ids) {
      const entries = context.queue.entries.flatMap(({ id, request }) =>
        ids.includes(id) ? { id, entry: request } : [],
      );
      editSheet((stored) => tickWaybill(stored, waybill, entries));
    },
  });
}

/**
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {EditSheet} editSheet
 * @param {(error: unknown) => void} reportError
 * @returns {HTMLElement[]}
 */
export function renderWaybills(context, sheet, editSheet, reportError) {
  return sheet.waybills.map((waybill) => {
    const name = getWaybillName(waybill);
    const input = createElement("input", { type: "checkbox", defaultChecked: name in sheet.ticks });
    input.onclick = (event) => {
      event.preventDefault();
      if (name in sheet.ticks) editSheet((stored) => removeTick(stored, name));
      else confirmWaybill(context, sheet, waybill, editSheet).catch(reportError);
    };
    return createElement("label", { className: "checkbox" }, input, describeWaybill(context.catalog, waybill));
  });
}
