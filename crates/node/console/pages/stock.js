/** @file The stock of one depot, by item and by lot. */

import { createQuantityColumn, renderLotWarning } from "../columns.js";
import {
  openCountDialog,
  openExpiryDialog,
  openReceiveDialog,
  openSupplyDialog,
  openWriteOffDialog,
} from "../dialogs/stock.js";
import { openTransferDialog } from "../dialogs/transfers.js";
import { createButton, createField, createPanel, createSelect, createTable } from "../dom.js";
import { findItem, formatDate, formatIdentifier, getDepotName, getItemName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";

/** @import { Column } from "../dom.js" */
/** @import { Balance, Context, Lot, Submission } from "../types.js" */

const RECENT_ENTRY_COUNT = 20;

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createStockPage(context) {
  const { api, catalog, statusFeed, hasRole } = context;
  /** @type {Lot[]} */
  let lots = [];
  /** @type {number | undefined} An entry of this depot that precedes the displayed stock. */
  let afterSequence;

  /** @returns {Promise<number | undefined>} The number of the depot's last committed entry. */
  async function fetchLastSequence() {
    if (!hasRole("supervisor")) return undefined;
    /** @param {Submission} submission */
    const isCommitted = ({ status }) => status === "committed";
    const filter = { limit: RECENT_ENTRY_COUNT, allow_stale: true };
    const { submissions } = await api.searchSubmissions(filter, isCommitted);
    const sequences = submissions.filter(isCommitted).map(({ sequence }) => Number(sequence));
    return sequences.length > 0 ? Math.max(...sequences) : undefined;
  }

  /** @param {Balance | Lot} goods */
  function renderActions(goods) {
    const item = findItem(catalog, goods.item);
    if (!item || goods.depot !== api.session.depot || !hasRole("clerk")) return [];
    const isLot = "lot" in goods;
    const isCorrectable = hasRole("supervisor") && item.is_lot_tracked === isLot;
    return [
      !isLot && createButton("Receive", () => openReceiveDialog(context, goods)),
      createButton("Transfer", () => openTransferDialog(context, lots, goods)),
      catalog.recipients.length > 0 && createButton("Supply", () => openSupplyDialog(context, goods, lots)),
      // A count records its difference from the displayed stock.
      isCorrectable &&
        createButton("Count", () => openCountDialog(context, goods, lots, afterSequence), "needs-current-data"),
      isCorrectable && createButton("Write off", () => openWriteOffDialog(context, goods, lots)),
      isCorrectable && isLot && createButton("Correct expiry", () => openExpiryDialog(context, goods)),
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
  const balanceTable = createTable(balanceColumns, "The catalog has no items.");
  const lotTable = createTable(lotColumns, "This depot holds no lots.");

  const depotSelect = createSelect(
    statusFeed.lastStatus.depots.map(({ depot }) => [String(depot), getDepotName(catalog, depot)]),
    String(api.session.depot),
  );
  const depotField = createField("Depot", depotSelect);
  depotField.classList.add("inline");
  const panels = [createPanel("Stock", depotField, balanceTable.element), createPanel("Lots", lotTable.element)];

  const page = createLedgerPage(context, panels, async (read) => {
    const depot = depotSelect.value;
    const lastSequence = await fetchLastSequence();
    const [{ balances }, lotReply] = await Promise.all([read("balances", { depot }), read("lots", { depot })]);
    if (depot !== depotSelect.value) return;
    lots = lotReply.lots;
    afterSequence = lastSequence;
    balanceTable.update(balances);
    lotTable.update(lots);
  });
  depotSelect.onchange = () => {
    balanceTable.clear();
    lotTable.clear();
    page.refresh();
  };
  return page.element;
}
