/** @file The dialogs that record what became of a waybill's goods. */

import { createAmountInput } from "../amount-input.js";
import { createButton, createElement, createField, createHint, createSelect, updateText } from "../dom.js";
import { describeLine } from "../entry-text.js";
import { formatIdentifier, getDepotName, getItem } from "../format.js";
import { LOSS_REASONS } from "../forms.js";
import { convertToAmount } from "../quantity.js";
import { describeUnusableLot } from "./acknowledgement.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createGoodsFields } from "./goods.js";
import { createPastTimeInput, createTimeInput } from "./time-input.js";

/** @import { Catalog, Context, EntryRequest, Line, Lot, Prediction, Waybill } from "../types.js" */

/**
 * @param {Waybill} waybill
 * @returns {{item: string, quantity: number, lot?: string, row?: Lot}[]} What is in transit, by item and lot.
 */
export function listRemainingLines({ lines }) {
  return lines
    .filter((line) => line.remaining_quantity > 0)
    .flatMap(({ item, lots, remaining_quantity: remaining }) =>
      lots.length > 0
        ? lots.map((row) => ({ item, quantity: row.quantity, lot: row.lot, row }))
        : { item, quantity: remaining },
    );
}

/**
 * @param {Catalog} catalog
 * @param {Waybill} waybill
 * @returns {string} Its number, its sender and what is in transit.
 */
export function describeWaybill(catalog, waybill) {
  const goods = listRemainingLines(waybill).map((line) => describeLine(catalog, line));
  const name = `Waybill ${waybill.sender}-${waybill.waybill}${waybill.reference ? ` (${waybill.reference})` : ""}`;
  return `${name} from ${getDepotName(catalog, waybill.sender)}: ${goods.join(", ")}`;
}

/**
 * @param {Context} context
 * @param {Waybill} waybill
 * @param {{date: string, handleSuccess: (ids: string[]) => void}} [stocktake] A sheet whose count includes the goods.
 */
export function openConfirmDialog(context, waybill, stocktake) {
  const { catalog } = context;
  const senderName = getDepotName(catalog, waybill.sender);
  const rows = listRemainingLines(waybill).map((line) => {
    const item = getItem(catalog, line.item);
    const amount = createAmountInput(catalog, item, `Kept of ${describeLine(catalog, line)}`, { isZeroAllowed: true });
    const warning = createElement("p", { className: "alert warning" }, describeUnusableLot(line.row) || null);
    return { line, item, warning, ...amount };
  });
  /** @type {[string, string][]} */
  const lossOptions = LOSS_REASONS.map((code) => [code, `Is lost: ${formatIdentifier(code).toLowerCase()}`]);
  const remainderSelect = createSelect([
    ["", "There is none"],
    ["transit", "Stays in transit"],
    ["return", `Goes back to ${senderName}`],
    ...lossOptions,
  ]);
  remainderSelect.required = false;
  const remainderText = createHint("");
  const time = stocktake
    ? createPastTimeInput("Arrived on", stocktake.date)
    : createTimeInput(context, "When did the truck arrive?");

  function describeRemainder() {
    const lines = rows.map(({ line, getQuantity }) => ({ ...line, quantity: line.quantity - getQuantity() }));
    return lines.flatMap((line) => (line.quantity > 0 ? describeLine(catalog, line) : [])).join(", ");
  }

  function updateRemainder() {
    const isValid = rows.every(({ input }) => input.validity.valid);
    updateText(remainderText, isValid ? `Remainder: ${describeRemainder() || "none"}.` : "");
  }

  /** @returns {EntryRequest[]} */
  function createRequests() {
    const excessRow = rows.find(({ line, getQuantity }) => getQuantity() > line.quantity);
    if (excessRow) {
      const advice = `Confirm that much, and ask ${senderName} to book a second waybill for the rest.`;
      throw new Error(`Only ${describeLine(catalog, excessRow.line)} is in transit. ${advice}`);
    }
    const [remainder, choice] = [describeRemainder(), remainderSelect.value];
    if (remainder && !choice) throw new Error(`Choose what happens to the remainder: ${remainder}.`);
    if (!remainder && choice) {
      const cause = `The quantities keep the whole load here, so nothing is left for “${remainderSelect.selectedOptions[0]?.text}”.`;
      throw new Error(`${cause} Enter only what this depot keeps, or choose “There is none”.`);
    }
    const lines = rows
      .map(({ line, getQuantity }) => ({ ...line, quantity: getQuantity() }))
      .filter(({ quantity }) => quantity > 0);
    const lossReason = LOSS_REASONS.find((code) => code === choice);
    // Rule version 1 has only the form for one item, whose loss_reason closes that item alone.
    const goods = createGoodsFields(lines, rows.length === 1 || !lossReason);
    const fields = { counterparty: waybill.sender, waybill: waybill.waybill, occurred_on: time.getValue() };
    return [
      ...(lines.length > 0 || lossReason ? [{ kind: "confirm", ...fields, ...goods, loss_reason: lossReason }] : []),
      ...(choice === "return" ? [{ kind: "return", ...fields }] : []),
    ];
  }

  /** @param {0 | 1} fraction */
  function fillLines(fraction) {
    rows.forEach(({ line, item, setAmount }) => setAmount(convertToAmount(item, fraction * line.quantity)));
  }

  const children = [
    createHint(
      `From ${senderName}${waybill.reference ? `, reference ${waybill.reference}` : ""}. Enter what goes into this depot's stock.`,
    ),
    createElement(
      "div",
      { className: "lines", oninput: updateRemainder },
      ...rows.flatMap(({ element, warning }) => [element, warning]),
    ),
    createElement(
      "div",
      { className: "buttons" },
      createButton("Keep everything", () => fillLines(1)),
      createButton("Keep nothing", () => fillLines(0)),
    ),
    remainderText,
    createField("Any remainder", remainderSelect),
    time.element,
  ];
  if (stocktake) fillLines(1);
  const title = `Confirm waybill ${waybill.sender}-${waybill.waybill}`;
  openEntryDialog(context, title, children, createRequests, stocktake?.handleSuccess);
}

/**
 * @param {Context} context
 * @param {Waybill} waybill Sent by this depot.
 */
export function openTakeBackDialog(context, waybill) {
  const goods = listRemainingLines(waybill).map((line) => describeLine(context.catalog, line));
  const hint = createHint(`Only if the goods are back at this depot: ${goods.join(", ")}.`);
  const time = createTimeInput(context, "When did the goods come back?");
  const title = `Take back waybill ${waybill.sender}-${waybill.waybill}`;
  const createRequest = () => ({ kind: "return", waybill: waybill.waybill, occurred_on: time.getValue() });
  /** @param {Line[]} lines */
  const sumQuantities = (lines) => lines.reduce((sum, { quantity }) => sum + Number(quantity), 0);

  /** @param {Prediction} prediction */
  function describeChange({ movements }) {
    const lines = movements.filter(({ kind, quantity }) => kind === "transfer_out" && quantity > 0);
    if (sumQuantities(lines) === sumQuantities(listRemainingLines(waybill))) return "";
    const text = lines.map((line) => describeLine(context.catalog, line)).join(", ");
    return `The receiver has changed this waybill meanwhile. This takes back ${text}.`;
  }

  openEntryDialog(context, title, [hint, time.element], createRequest, undefined, describeChange);
}
