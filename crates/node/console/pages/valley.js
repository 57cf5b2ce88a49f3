/** @file The coordinator's overview of all depots. */

import { createDepotColumns, createQuantityColumn, createWaybillColumns, renderLotWarning } from "../columns.js";
import {
  createButton,
  createElement,
  createField,
  createNote,
  createPanel,
  createSelect,
  createTable,
  updateChildren,
} from "../dom.js";
import { describeLine } from "../entry-text.js";
import { formatCount, formatDate, formatDecimal, getDepotName, getItemName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { createProposalPanel } from "../proposals.js";
import { createSuggestionPanel, createSupplyPanels } from "../supply-panels.js";

/** @import { Column } from "../dom.js" */
/** @import { Context, Lot, Overview } from "../types.js" */

const REFRESH_INTERVAL_MS = 15_000;
const HORIZON_DAYS = [30, 60, 90];
const INITIAL_ROW_COUNT = 8;
const EXPIRY_DAYS = 90;
const WAYBILL_AGE_DAYS = 7;

/**
 * @param {number | string | null} count Null if it is unknown.
 * @param {string} label
 * @param {HTMLElement} [panel] The details.
 * @returns {HTMLElement}
 */
function renderTile(count, label, panel) {
  const tile = createButton(label, () => panel?.scrollIntoView(), count !== 0 ? "tile raised" : "tile");
  tile.prepend(createElement("strong", {}, typeof count === "number" ? formatDecimal(count) : (count ?? "?")));
  return tile;
}

/**
 * @param {Overview} overview It has a row for each item of a waybill, and may omit the last rows.
 * @returns {number | string}
 */
function countWaybills({ old_waybills: rows, old_waybill_count: rowCount }) {
  const waybillCount = new Set(rows.map(({ sender, waybill }) => `${sender}-${waybill}`)).size;
  return rows.length < rowCount ? `${formatDecimal(waybillCount)}+` : waybillCount;
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createValleyPage(context) {
  const { catalog } = context;
  /** @type {Column<Overview["expiring_lots"][number]>[]} */
  const lotColumns = [
    {
      title: "Lot",
      render: (row) => [`${getItemName(catalog, row.item)} ${row.lot}`, renderLotWarning(row)],
      className: "key",
    },
    {
      title: "Depot",
      render: ({ depot, sender, waybill }) => [
        getDepotName(catalog, depot),
        waybill !== null && createNote(`in transit on waybill ${sender}-${waybill}`),
      ],
    },
    { title: "Expires", render: (row) => formatDate(row.expires_on) },
    createQuantityColumn(catalog, "Quantity", "quantity"),
  ];
  /** @type {Column<Overview["old_waybills"][number]>[]} */
  const waybillColumns = [
    ...createWaybillColumns(catalog),
    {
      title: "In transit",
      render: ({ item, remaining_quantity: quantity }) => describeLine(catalog, { item, quantity }),
    },
    { title: "Age", render: (row) => formatCount(row.age_days, "day"), className: "number" },
  ];
  const horizonSelect = createSelect(HORIZON_DAYS.map((days) => [String(days), formatCount(days, "day")]));
  const stock = createSupplyPanels(context, createField("Horizon", horizonSelect));
  const suggestions = createSuggestionPanel(context);
  const downTable = createTable(createDepotColumns(catalog), "No depot is known to be down.", INITIAL_ROW_COUNT);
  const lotTable = createTable(lotColumns, `No lot expires within ${EXPIRY_DAYS} days.`, INITIAL_ROW_COUNT);
  const waybillTable = createTable(
    waybillColumns,
    `No open waybill is ${WAYBILL_AGE_DAYS} days old.`,
    INITIAL_ROW_COUNT,
  );
  const downPanel = createPanel("Depots that are down", downTable.element);
  const lotPanel = createPanel("Expiring lots", lotTable.element);
  lotPanel.classList.add("three-columns");
  const waybillPanel = createPanel("Old waybills", waybillTable.element);
  const proposalPanel = createProposalPanel();
  const tiles = createElement("section", { className: "tiles", ariaLabel: "Summary" });

  /** @param {Context["api"]["read"]} read */
  async function loadOverview(read) {
    const horizonDays = horizonSelect.value;
    const parameters = {
      horizon_days: horizonDays,
      expiring_within_days: EXPIRY_DAYS,
      waybill_age_days: WAYBILL_AGE_DAYS,
    };
    /** @type {[Overview, {lots: Lot[]}]} */
    const [overview, { lots }] = await Promise.all([
      read("overview", parameters),
      read("lots", { depot: context.api.session.depot }),
    ]);
    if (horizonDays !== horizonSelect.value) return;
    const shortDepots = overview.depots.filter(({ items }) => items.some((supply) => supply.runs_short_on !== null));
    // A depot that hears no other cannot tell which are down.
    const isDeaf = context.statusFeed.lastStatus.depots.some(({ condition }) => condition === "unknown");
    updateChildren(tiles, [
      renderTile(shortDepots.length, "Depots running short", stock.panels[0]),
      renderTile(isDeaf ? null : overview.depots_down.length, "Depots down", downPanel),
      renderTile(overview.expiring_lot_count, `Lots expiring in ${EXPIRY_DAYS} days`, lotPanel),
      renderTile(countWaybills(overview), `Waybills open ${WAYBILL_AGE_DAYS}+ days`, waybillPanel),
    ]);
    stock.update(overview);
    suggestions.update(overview, lots);
    downTable.update(overview.depots_down);
    lotTable.update(overview.expiring_lots);
    waybillTable.update(overview.old_waybills);
    await proposalPanel.load(read);
  }

  const children = [
    tiles,
    ...stock.panels,
    suggestions.element,
    downPanel,
    lotPanel,
    waybillPanel,
    proposalPanel.element,
  ];
  const page = createLedgerPage(context, children, loadOverview, REFRESH_INTERVAL_MS);
  horizonSelect.onchange = page.refresh;
  return page.element;
}
