/** @file The dialog for arriving goods. It starts with their source, so that a depot's truck is never booked twice. */

import { createAmountInput } from "../amount-input.js";
import { createElement, createField, createHint, updateText } from "../dom.js";
import { getItem, getItemName } from "../format.js";
import { createChoiceSelect } from "../forms.js";
import { createScannableInput } from "../scanner.js";
import { createAcknowledgement, describeUnusableLot } from "./acknowledgement.js";
import { describeWaybill, openConfirmDialog } from "./arrival.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createDateInput, createTimeInput } from "./time-input.js";

/** @import { Child } from "../dom.js" */
/** @import { Context, EntryRequest, Lot, Waybill } from "../types.js" */

const MISSING_WAYBILL_ADVICE =
  "Do not receive these goods: they would be booked again with their waybill. Ask the sending depot to book it, and then confirm it with the date of arrival.";

/**
 * @param {Context} context
 * @param {string} item A lot-tracked item.
 * @param {Lot[]} lots This depot's lots.
 * @returns {{children: Child[], getFields: () => Partial<EntryRequest>}}
 */
function createLotInput({ api, statusFeed }, item, lots) {
  const lot = createScannableInput();
  const expiry = createDateInput();
  const acknowledgement = createAcknowledgement("Receive it although it cannot be issued");
  /** @type {string[]} */
  let recalledCodes = [];

  function updateWarning() {
    const code = lot.value.trim().toUpperCase();
    const isExpired = expiry.value !== "" && expiry.value < statusFeed.lastStatus.date;
    const stockedRow = lots.find((other) => other.item === item && other.lot === code);
    const row = { ...stockedRow, lot: code, expires_on: expiry.value, is_expired: isExpired };
    acknowledgement.update(describeUnusableLot({ ...row, is_recalled: recalledCodes.includes(code) }));
  }

  lot.oninput = expiry.oninput = updateWarning;
  api.read(`recalls/${encodeURIComponent(item)}`, { allow_stale: true }).then(
    (reply) => {
      recalledCodes = reply.lots;
      updateWarning();
    },
    // Without a node the entry is still saved, and the stock page marks the lot later.
    () => {},
  );
  return {
    children: [createField("Lot", lot), createField("Expiry date", expiry), acknowledgement.element],
    getFields: () => ({ lot: lot.value.trim(), expires_on: expiry.value }),
  };
}

/**
 * @param {Context} context
 * @param {string} itemCode
 * @param {Waybill[]} waybills The open ones to this depot.
 * @param {Lot[]} lots This depot's lots.
 */
export function openReceiveDialog(context, itemCode, waybills, lots) {
  const { catalog } = context;
  const item = getItem(catalog, itemCode);
  /** @type {[string, string][]} */
  const waybillOptions = waybills.map((row) => [`${row.sender}-${row.waybill}`, describeWaybill(catalog, row)]);
  const sourceSelect = createChoiceSelect([
    ...waybillOptions,
    ["depot", "Another depot, whose waybill is not listed"],
    ["supplier", "A supplier outside the valley's depots"],
  ]);
  const advice = createHint("");
  const supplier = createElement("input", { required: true, pattern: String.raw`.*\S.*` });
  const reference = Object.assign(createScannableInput(), { required: false, placeholder: "Optional" });
  const amount = createAmountInput(catalog, item, "Quantity");
  const lotInput = item.is_lot_tracked ? createLotInput(context, itemCode, lots) : null;
  const time = createTimeInput(context, "When did the goods arrive?");
  const supplierFields = createElement(
    "fieldset",
    { hidden: true, disabled: true },
    createField("Supplier", supplier),
    createField("Delivery note number", reference),
    amount.element,
    ...(lotInput?.children ?? []),
    time.element,
  );

  sourceSelect.onchange = () => {
    supplierFields.hidden = supplierFields.disabled = sourceSelect.value !== "supplier";
    updateText(advice, sourceSelect.value === "depot" ? MISSING_WAYBILL_ADVICE : "");
    const waybill = waybills[sourceSelect.selectedIndex - 1];
    if (!waybill) return;
    sourceSelect.closest("dialog")?.remove();
    openConfirmDialog(context, waybill);
  };
  const children = [createField("Where do the goods come from?", sourceSelect), advice, supplierFields];
  openEntryDialog(context, `Receive ${getItemName(catalog, itemCode)}`, children, () => {
    if (sourceSelect.value !== "supplier") throw new Error("Goods from another depot need its waybill.");
    return {
      kind: "receive",
      item: itemCode,
      quantity: amount.getQuantity(),
      ...lotInput?.getFields(),
      supplier: supplier.value.trim(),
      reference: reference.value.trim() || undefined,
      occurred_on: time.getValue(),
    };
  });
}
