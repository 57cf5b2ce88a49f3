/** @file The stock of one depot, by item and by lot. */

import { createQuantityColumn, renderLotWarning } from "../columns.js";
import { openTransferDialog } from "../dialogs/dispatch.js";
import { openReceiveDialog } from "../dialogs/receive.js";
import {
  openExpiryDialog,
  openHoldDialog,
  openReleaseDialog,
  openSupplyDialog,
  openWriteOffDialog,
} from "../dialogs/stock.js";
import { createButton, createField, createPanel, createSelect, createTable } from "../dom.js";
import { isHeld } from "../entry.js";
import { findItem, formatDate, formatIdentifier, getDepotName, getItemName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";

/** @import { Column } from "../dom.js" */
/** @import { Balance, Context, Lot, Waybill } from "../types.js" */

/** @typedef {Pick<Lot, "item" | "lot" | "hold_sequence">} EmptyLotHold */

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createStockPage(context) {
  const { api, catalog, statusFeed, hasRole } = context;
  /** @type {Lot[]} */
  let lots = [];
  /** @type {Waybill[]} The open ones to the displayed depot. */
  let incomingWaybills = [];

  /** @param {Balance | Lot} goods */
  function renderActions(goods) {
    if (!findItem(catalog, goods.item) || goods.depot !== api.session.depot || !hasRole("clerk")) return [];
    const isLot = "lot" in goods;
    return [
      !isLot && createButton("Receive", () => openReceiveDialog(context, goods.item, incomingWaybills, lots)),
      createButton("Transfer", () => openTransferDialog(context, lots, [goods])),
      catalog.recipients.length > 0 && createButton("Supply", () => openSupplyDialog(context, goods)),
      isLot && !isHeld(goods) && createButton("Hold", () => openHoldDialog(context, goods)),
      isLot &&
        isHeld(goods) &&
        hasRole("supervisor") &&
        createButton("Release", () => openReleaseDialog(context, goods)),
      hasRole("supervisor") && createButton("Write off", () => openWriteOffDialog(context, goods, lots)),
      hasRole("supervisor") && isLot && createButton("Correct expiry", () => openExpiryDialog(context, goods)),
    ];
  }

  /** @type {Column<Balance>[]} */
  const balanceColumns = [
    { title: "Item", render: ({ item }) => getItemName(catalog, item), className: "key" },
    { title: "Category", render: ({ item }) => formatIdentifier(findItem(catalog, item)?.category ?? "") },
    createQuantityColumn(catalog, "Stock", "stock"),
    { title: "", render: renderActions, className: "actions" },
  ];
  /** @type {Column<Lot>[]} */
  const lotColumns = [
    {
      title: "Lot",
      render: (row) => [`${getItemName(catalog, row.item)} ${row.lot}`, renderLotWarning(row)],
      className: "key",
    },
    { title: "Expires", render: (row) => formatDate(row.expires_on) },
    createQuantityColumn(catalog, "Stock", "quantity"),
    { title: "", render: renderActions, className: "actions" },
  ];
  /** @type {Column<EmptyLotHold>[]} */
  const holdColumns = [
    { title: "Lot", render: (row) => `${getItemName(catalog, row.item)} ${row.lot}`, className: "key" },
    {
      title: "",
      render: (row) =>
        Number(depotSelect.value) === api.session.depot &&
        hasRole("supervisor") &&
        createButton("Release", () => openReleaseDialog(context, row)),
      className: "actions",
    },
  ];
  const holdTable = createTable(holdColumns, "No holds.");
  const holdPanel = Object.assign(createPanel("On hold without stock", holdTable.element), { hidden: true });
  const balanceTable = createTable(balanceColumns, "The catalog has no items.");
  const lotTable = createTable(lotColumns, "This depot holds no lots.");

  const depotSelect = createSelect(
    statusFeed.lastStatus.depots.map(({ depot }) => [String(depot), getDepotName(catalog, depot)]),
    String(api.session.depot),
  );
  const depotField = createField("Depot", depotSelect);
  depotField.classList.add("inline");
  const panels = [createPanel("Stock", depotField, balanceTable.element), createPanel("Lots", lotTable.element)];

  const page = createLedgerPage(context, [...panels, holdPanel], async (read) => {
    const depot = depotSelect.value;
    /** @type {[{balances: Balance[]}, {lots: Lot[], empty_lot_holds?: EmptyLotHold[]}, {waybills: Waybill[]}]} */
    const [{ balances }, lotReply, { waybills }] = await Promise.all([
      read("balances", { depot }),
      read("lots", { depot }),
      read("waybills", { depot }),
    ]);
    if (depot !== depotSelect.value) return;
    lots = lotReply.lots;
    incomingWaybills = waybills.filter((row) => row.is_open && row.receiver === Number(depot));
    balanceTable.update(balances);
    lotTable.update(lots);
    holdTable.update(lotReply.empty_lot_holds ?? []);
    holdPanel.hidden = !lotReply.empty_lot_holds;
  });
  depotSelect.onchange = () => {
    balanceTable.clear();
    lotTable.clear();
    holdPanel.hidden = true;
    page.refresh();
  };
  return page.element;
}
