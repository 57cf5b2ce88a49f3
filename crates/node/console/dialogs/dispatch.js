/** @file The dialog that sends a truck's load. */

import { createAmountInput } from "../amount-input.js";
import { createField, createSelect } from "../dom.js";
import { isHeld } from "../entry.js";
import { formatDate, formatQuantity, getItem, getItemName } from "../format.js";
import { createScannableInput } from "../scanner.js";
import { createAcknowledgement, describeUnusableLot } from "./acknowledgement.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createGoodsFields } from "./goods.js";
import { createCounterpartySelect, createLineList } from "./line-list.js";
import { createTimeInput } from "./time-input.js";

/** @import { Catalog, Context, Lot } from "../types.js" */
/** @import { LineInput, ProposedGoods } from "./line-list.js" */

/**
 * @param {Catalog} catalog
 * @param {Lot} row
 * @returns {string}
 */
export function describeLotOption(catalog, row) {
  const state = row.is_recalled ? "RECALLED " : row.is_expired ? "EXPIRED " : isHeld(row) ? "ON HOLD " : "";
  return `${state}${row.lot}: ${formatQuantity(catalog, row.item, row.quantity)}, ${formatDate(row.expires_on)}`;
}

/**
 * @param {Catalog} catalog
 * @param {Lot[]} lots This depot's lots.
 * @param {ProposedGoods} goods
 * @returns {LineInput}
 */
function createLoadLine(catalog, lots, { item, lot, expires_on: expiresOn, proposedQuantity }) {
  const itemName = getItemName(catalog, item);
  const amount = createAmountInput(catalog, getItem(catalog, item), itemName);
  const rows = lots.filter((row) => row.item === item);
  /** @type {[string, string][]} */
  const lotOptions = rows.map((row) => [row.lot, describeLotOption(catalog, row)]);
  const lotSelect = createSelect([["", "The first to expire"], ...lotOptions]);
  lotSelect.selectedIndex = 1 + rows.findIndex((row) => row.lot === lot && row.expires_on === expiresOn);
  lotSelect.required = false;
  const getRow = () => rows[lotSelect.selectedIndex - 1];
  const acknowledgement = createAcknowledgement("Send it although it cannot be issued");
  const updateWarning = () => acknowledgement.update(describeUnusableLot(getRow()));
  lotSelect.onchange = updateWarning;
  updateWarning();
  if (proposedQuantity) amount.setQuantity(proposedQuantity);
  return {
    children: [
      amount.element,
      rows.length > 0 && createField(`Lot of ${itemName}`, lotSelect),
      acknowledgement.element,
    ],
    input: amount.input,
    getLine: () => ({ item, quantity: amount.getQuantity(), row: getRow() }),
  };
}

/**
 * @param {Context} context
 * @param {Lot[]} lots This depot's lots.
 * @param {ProposedGoods[]} [firstGoods]
 * @param {number} [counterparty]
 * @param {() => Promise<string>} [describeChange] Why `firstGoods` are outdated, or the empty string.
 */
export function openTransferDialog(context, lots, firstGoods = [], counterparty, describeChange) {
  const { catalog } = context;
  const depotSelect = createCounterpartySelect(context, [], counterparty);
  const reference = Object.assign(createScannableInput(), {
    required: false,
    placeholder: "Optional: truck or paper number",
  });
  const lines = createLineList(catalog, firstGoods, (goods) => createLoadLine(catalog, lots, goods));
  const time = createTimeInput(context, "When does the truck leave?");
  const children = [
    createField("To depot", depotSelect),
    createField("Reference", reference),
    ...lines.elements,
    time.element,
  ];
  const createRequest = () => ({
    kind: "transfer",
    counterparty: Number(depotSelect.value),
    reference: reference.value.trim() || undefined,
    ...createGoodsFields(lines.getLines()),
    occurred_on: time.getValue(),
  });
  openEntryDialog(context, "Send goods", children, createRequest, undefined, describeChange);
}
