/** @file The stock of one depot, by item and by lot. */

import { createButton, createElement, createField, createPanel, createTable } from "../dom.js";
import {
  openCountDialog,
  openReceiveDialog,
  openRecipientIssueDialog,
  openTransferDialog,
  openWriteOffDialog,
} from "../entry-dialogs.js";
import { formatIdentifier, formatQuantity } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";

/** @import { Column } from "../dom.js" */
/** @import { Balance, Context, Lot } from "../types.js" */

/**
 * @param {Lot} lot
 * @returns {HTMLElement | null} A label if `lot` may not be issued.
 */
export function renderLotWarning(lot) {
  if (!lot.is_recalled && !lot.is_expired) return null;
  return createElement("mark", { className: "stop" }, lot.is_recalled ? "Recalled" : "Expired");
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createStockPage(context) {
  const { api, catalog, hasRole } = context;
  let depot = api.session.depot;

  /** @param {Balance | Lot} goods */
  const findItem = (goods) => catalog.items.find(({ code }) => code === goods.item);

  /** @param {Balance | Lot} goods */
  function renderActions(goods) {
    const item = findItem(goods);
    if (!item || goods.depot !== api.session.depot || !hasRole("clerk")) return [];
    const isLot = "lot" in goods;
    const isCorrectable = hasRole("supervisor") && item.is_lot_tracked === isLot;
    return [
      !isLot && createButton("Receive", () => openReceiveDialog(context, goods)),
      createButton("Transfer", () => openTransferDialog(context, goods)),
      catalog.recipients.length > 0 && createButton("Supply", () => openRecipientIssueDialog(context, goods)),
      isCorrectable && createButton("Count", () => openCountDialog(context, goods)),
      isCorrectable && createButton("Write off", () => openWriteOffDialog(context, goods)),
    ];
  }

  /** @type {Column<Balance>[]} */
  const balanceColumns = [
    { title: "Item", render: ({ item }) => item, className: "key" },
    { title: "Category", render: (row) => formatIdentifier(findItem(row)?.category ?? "") },
    { title: "Stock", render: ({ item, stock }) => formatQuantity(catalog, item, stock), className: "number" },
    { title: "", render: renderActions, className: "actions" },
  ];
  /** @type {Column<Lot>[]} */
  const lotColumns = [
    { title: "Lot", render: (row) => [`${row.item} ${row.lot}`, renderLotWarning(row)], className: "key" },
    { title: "Expires", render: (row) => row.expires_on },
    { title: "Stock", render: ({ item, quantity }) => formatQuantity(catalog, item, quantity), className: "number" },
    { title: "", render: renderActions, className: "actions" },
  ];
  const balanceTable = createTable(balanceColumns, "No such depot.");
  const lotTable = createTable(lotColumns, "This depot holds no lots.");

  const depotInput = createElement("input", { type: "number", min: "0", required: true, value: String(depot) });
  const depotField = createField("Depot", depotInput);
  depotField.classList.add("inline");
  const panels = [createPanel("Stock", depotField, balanceTable.element), createPanel("Lots", lotTable.element)];

  const page = createLedgerPage(context, panels, async () => {
    const requestedDepot = depot;
    const [balances, lots] = await Promise.all([api.read("balances", { depot }), api.read("lots", { depot })]);
    if (requestedDepot !== depot) return null;
    balanceTable.update(balances.balances);
    lotTable.update(lots.lots);
    return Math.min(balances.height, lots.height);
  });
  depotInput.oninput = () => {
    if (!depotInput.validity.valid) return;
    depot = depotInput.valueAsNumber;
    balanceTable.clear();
    lotTable.clear();
    page.refresh();
  };
  return page.element;
}
