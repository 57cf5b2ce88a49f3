/** @file The goods in transit on a stocktake sheet. A tick states that the count includes them, and confirms them. */

import { describeWaybill, openConfirmDialog } from "../dialogs/arrival.js";
import { createElement } from "../dom.js";
import { describeLine } from "../entry-text.js";
import { getLines } from "../entry.js";
import { addTick, getWaybillName, removeTick } from "./sheet.js";

/** @import { Catalog, Context, Line, Waybill } from "../types.js" */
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
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {Waybill} waybill
 * @param {EditSheet} editSheet
 */
function confirmWaybill(context, sheet, waybill, editSheet) {
  openConfirmDialog(context, waybill, {
    date: sheet.date,
    handleSuccess(ids) {
      const confirmations = context.queue.entries
        .filter(({ id, request }) => ids.includes(id) && request.kind === "confirm")
        .map(({ id, request }) => ({ id, lines: getLines(request).flatMap((line) => splitByLot(waybill, line)) }));
      const name = getWaybillName(waybill);
      editSheet((stored) => {
        addTick(stored, name, [...(stored.ticks[name] ?? []), ...confirmations]);
        stored.waybills = stored.waybills.filter((other) => getWaybillName(other) !== name);
      });
    },
  });
}

/**
 * @param {Catalog} catalog
 * @param {Sheet} sheet
 * @returns {{name: string, text: string}[]} The waybills that were confirmed on `sheet`.
 */
export function listTickedWaybills(catalog, { ticks }) {
  return Object.entries(ticks).flatMap(([name, entries]) => {
    const goods = entries.flatMap(({ lines }) => lines).map((line) => describeLine(catalog, line));
    return name.startsWith("Waybill") && entries.some(({ isReversed }) => !isReversed)
      ? { name, text: `${name} is confirmed: ${goods.join(", ") || "nothing kept"}` }
      : [];
  });
}

/**
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {EditSheet} editSheet
 * @returns {HTMLElement[]}
 */
export function renderWaybills(context, sheet, editSheet) {
  /** @type {(text: string, isTicked: boolean, handleClick: () => void) => HTMLElement} */
  function renderCheckbox(text, isTicked, handleClick) {
    const input = createElement("input", { type: "checkbox", defaultChecked: isTicked });
    input.onclick = (event) => {
      event.preventDefault();
      handleClick();
    };
    return createElement("label", { className: "checkbox" }, input, text);
  }

  return [
    ...listTickedWaybills(context.catalog, sheet).map(({ name, text }) =>
      renderCheckbox(text, true, () => editSheet((stored) => removeTick(stored, name))),
    ),
    ...sheet.waybills.map((waybill) =>
      renderCheckbox(describeWaybill(context.catalog, waybill), false, () =>
        confirmWaybill(context, sheet, waybill, editSheet),
      ),
    ),
  ];
}
