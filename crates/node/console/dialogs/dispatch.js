/** @file The dialog that sends a truck's load. */

import { createAmountInput } from "../amount-input.js";
import { createButton, createElement, createField, createSelect } from "../dom.js";
import { formatDate, formatQuantity, getDepotName, getItem, getItemName } from "../format.js";
import { createChoiceSelect } from "../forms.js";
import { createScannableInput } from "../scanner.js";
import { createAcknowledgement, describeUnusableLot } from "./acknowledgement.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createGoodsFields } from "./goods.js";
import { createTimeInput } from "./time-input.js";

/** @import { Catalog, Context, Lot } from "../types.js" */
/** @import { Goods } from "./goods.js" */

/** @typedef {{element: HTMLElement, input: HTMLInputElement, getLine: () => Goods}} LoadLine */

/**
 * @param {Catalog} catalog
 * @param {Lot} row
 * @returns {string}
 */
function describeLotOption(catalog, row) {
  const state = row.is_recalled ? "RECALLED " : row.is_expired ? "EXPIRED " : "";
  return `${state}${row.lot}: ${formatQuantity(catalog, row.item, row.quantity)}, ${formatDate(row.expires_on)}`;
}

/**
 * @param {Catalog} catalog
 * @param {Lot[]} lots This depot's lots.
 * @param {{item: string, lot?: string, expires_on?: string}} goods
 * @returns {LoadLine} Its quantity is required until the user removes its element.
 */
function createLoadLine(catalog, lots, { item, lot, expires_on: expiresOn }) {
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
  /** @type {HTMLElement} */
  const element = createElement(
    "div",
    { className: "line" },
    amount.element,
    rows.length > 0 && createField(`Lot of ${itemName}`, lotSelect),
    acknowledgement.element,
    createButton(`Remove ${itemName}`, () => element.remove(), "link"),
  );
  return {
    element,
    input: amount.input,
    getLine: () => ({ item, quantity: amount.getQuantity(), row: getRow() }),
  };
}

/**
 * @param {Context} context
 * @param {Lot[]} lots This depot's lots.
 * @param {{item: string, lot?: string, expires_on?: string}} [firstGoods]
 */
export function openTransferDialog(context, lots, firstGoods) {
  const { api, catalog, statusFeed } = context;
  const depots = statusFeed.lastStatus.depots.filter(
    (row) => row.membership === "member" && row.depot !== api.session.depot,
  );
  const depotSelect = createChoiceSelect(depots.map(({ depot }) => [String(depot), getDepotName(catalog, depot)]));
  const reference = Object.assign(createScannableInput(), {
    required: false,
    placeholder: "Optional: truck or paper number",
  });
  const loadLines = firstGoods ? [createLoadLine(catalog, lots, firstGoods)] : [];
  const itemSelect = createChoiceSelect(catalog.items.map(({ code }) => [code, getItemName(catalog, code)]));
  itemSelect.required = false;
  const time = createTimeInput(context, "When does the truck leave?");

  function addLine() {
    if (!itemSelect.value) return itemSelect.focus();
    const line = createLoadLine(catalog, lots, { item: itemSelect.value });
    loadLines.push(line);
    addition.before(line.element);
    itemSelect.value = "";
    line.input.focus();
  }

  const addition = createElement(
    "div",
    { className: "amount" },
    createField("Item to add", itemSelect),
    createButton("Add", addLine),
  );
  const children = [
    createField("To depot", depotSelect),
    createField("Reference", reference),
    ...loadLines.map(({ element }) => element),
    addition,
    time.element,
  ];
  openEntryDialog(context, "Send goods", children, () => {
    if (itemSelect.value) {
      const itemName = getItemName(catalog, itemSelect.value);
      addLine();
      throw new Error(`Enter the quantity of ${itemName}, or remove its line.`);
    }
    const lines = loadLines.filter(({ element }) => element.isConnected).map(({ getLine }) => getLine());
    if (lines.length === 0) throw new Error("Add an item and enter its quantity.");
    return {
      kind: "transfer",
      counterparty: Number(depotSelect.value),
      reference: reference.value.trim() || undefined,
      ...createGoodsFields(lines),
      occurred_on: time.getValue(),
    };
  });
}
