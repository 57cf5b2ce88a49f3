/** @file The inputs of a stocktake sheet: one for each item and lot. */

import { createAmountInput } from "../amount-input.js";
import { INVALID_REQUEST_STATUSES, hasStatus } from "../api.js";
import { createDateInput } from "../dialogs/time-input.js";
import { createButton, createElement, createField, createHint } from "../dom.js";
import { formatDate, formatQuantity, getItemName } from "../format.js";
import { LOSS_REASONS, createReasonSelect, openDialog } from "../forms.js";
import { splitAmount } from "../quantity.js";
import { createScannableInput } from "../scanner.js";
import { describeRow, renderDifference } from "./difference.js";
import { addToBook, findRow, groupRows } from "./sheet.js";

/** @import { Catalog, Context, Item } from "../types.js" */
/** @import { Count } from "./difference.js" */
/** @import { EditSheet, Sheet, SheetRow } from "./sheet.js" */

/**
 * @param {SheetRow} row
 * @returns {string}
 */
function describeExpiry({ expiryDates }) {
  const dates = expiryDates.map(formatDate).join(" and ");
  return expiryDates.length > 1 ? `Count the whole lot, with the expiry dates ${dates}.` : dates && `Expires ${dates}.`;
}

/**
 * @param {Catalog} catalog
 * @param {Item} item
 * @param {SheetRow} row It receives each edit.
 * @param {boolean} isBookKnown
 * @returns {{element: HTMLElement, getCount: () => Count | null}} The count is `null` while its input is empty or invalid.
 */
function createRowInput(catalog, item, row, isBookKnown) {
  const name = describeRow(catalog, row);
  const amount = createAmountInput(catalog, item, name, { isRequired: false });
  amount.input.placeholder = "Not counted";
  const reason = createReasonSelect(["opening", "found", "scooping_loss", "entry_error", ...LOSS_REASONS]);
  Object.assign(reason, { required: false, value: row.reason ?? "" });
  const reasonField = createField("Reason", reason);
  reason.ariaLabel = `Reason for ${name}`;
  const difference = createElement("div", { className: "difference" });
  const isCounted = () => amount.input.value !== "" && !amount.input.validity.customError;
  const getCount = () => (isCounted() ? { row, quantity: amount.getQuantity(), bookQuantity: row.bookQuantity } : null);

  function updateRow() {
    const count = getCount();
    difference.replaceChildren(...(count && isBookKnown ? [renderDifference(catalog, count)] : []));
    reasonField.hidden = !count || (isBookKnown && count.quantity === row.bookQuantity);
    row.input = { text: amount.input.value, unit: amount.unitSelect.value };
    row.reason = (!reasonField.hidden && reason.value) || undefined;
  }

  const bookText = isBookKnown ? `Book: ${formatQuantity(catalog, item.code, row.bookQuantity)}. ` : "";
  const book = createElement("div", { className: "book" }, createHint(bookText + describeExpiry(row)), difference);
  const properties = { className: "count-row", role: "group", ariaLabel: `Count of ${name}`, oninput: updateRow };
  const element = createElement("div", properties, amount.element, book, reasonField);
  amount.input.value = row.input?.text ?? "";
  if (row.input && !splitAmount(row.input.text).unitText) amount.unitSelect.value = row.input.unit;
  amount.input.dispatchEvent(new Event("input", { bubbles: true }));
  return { element, getCount };
}

/**
 * @param {Context} context
 * @param {string} item
 * @param {EditSheet} editSheet
 */
function openLotDialog({ api, catalog }, item, editSheet) {
  const lot = createScannableInput();
  const expiry = createDateInput();

  async function addLot() {
    const goods = { item, lot: lot.value.trim().toUpperCase(), expires_on: expiry.value };
    if (!goods.lot) throw new Error("Enter the lot's code.");
    // The node knows which codes are valid. Any other failure is left to the review.
    await api.predictOutcome({ kind: "hold_lot", item, lot: goods.lot }).catch((error) => {
      if (hasStatus(error, ...INVALID_REQUEST_STATUSES)) throw error;
    });
    editSheet((sheet) => {
      if (findRow(sheet, goods)) throw new Error(`Lot ${goods.lot} has a row already. Count all of it there.`);
      addToBook(sheet, goods, 0);
    });
  }

  openDialog({
    title: `Another lot of ${getItemName(catalog, item)}`,
    children: [
      createHint("If it came on a waybill that is still open, tick that waybill instead."),
      createField("Lot", lot),
      createField("Expiry date", expiry),
    ],
    submitLabel: "Save",
    submit: addLot,
  });
}

/**
 * @param {Context} context
 * @param {Sheet} sheet Its rows receive each edit.
 * @param {EditSheet} editSheet
 * @returns {{elements: HTMLElement[], listCounts: () => Count[]}}
 */
export function createRowInputs(context, sheet, editSheet) {
  const { catalog } = context;
  const groups = groupRows(catalog, sheet).map(({ item, rows }) => ({
    item,
    inputs: rows.map((row) => createRowInput(catalog, item, row, !sheet.isEarlier)),
  }));
  /** @param {string} code */
  const createLotButton = (code) =>
    createButton(`Another lot of ${getItemName(catalog, code)}`, () => openLotDialog(context, code, editSheet));
  return {
    elements: groups.flatMap(({ item, inputs }) => [
      ...inputs.map(({ element }) => element),
      ...(item.is_lot_tracked ? [createElement("div", { className: "count-row" }, createLotButton(item.code))] : []),
    ]),
    listCounts: () => groups.flatMap(({ inputs }) => inputs.flatMap(({ getCount }) => getCount() ?? [])),
  };
}
