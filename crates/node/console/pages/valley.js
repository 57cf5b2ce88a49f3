/** @file The coordinator's overview of all depots. */

import { createDepotColumns, createQuantityColumn, createWaybillColumns, renderLotWarning } from "../columns.js";
import {
  createCoverLegend,
  formatCover,
  isShort,
  renderCoverBar,
  renderCoverDistribution,
  sortByCover,
} from "../cover-chart.js";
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
import { formatCount, formatDate, formatDecimal, formatQuantity, getDepotName, getItemName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { createProposalPanel } from "../proposals.js";

/** @import { Column } from "../dom.js" */
/** @import { Catalog, Context, Cover, Overview } from "../types.js" */

const REFRESH_INTERVAL_MS = 5000;
const INITIAL_ROW_COUNT = 8;
const EXPIRY_DAYS = 90;
const WAYBILL_AGE_DAYS = 7;

/**
 * @param {Catalog} catalog
 * @returns {Column<Cover>}
 */
function createStockColumn(catalog) {
  return {
    title: "Stock",
    render: ({ item, stock, usable_stock: usableStock }) => [
      formatQuantity(catalog, item, usableStock),
      stock > usableStock && createNote(`+ ${formatQuantity(catalog, item, stock - usableStock)} unusable`),
    ],
    className: "number",
  };
}

/**
 * @param {Catalog} catalog
 * @returns {Column<Cover>}
 */
function createTransitColumn(catalog) {
  /** @param {Cover} cover */
  function render({ item, in_transit: quantity, usable_in_transit: usableQuantity, ...cover }) {
    const days = cover.days_of_cover_after_arrival;
    const laterCover = formatCover({ days_of_cover: days, usable_stock: cover.usable_stock + usableQuantity });
    return [
      quantity > 0 && formatQuantity(catalog, item, usableQuantity),
      quantity > usableQuantity && createNote(`+ ${formatQuantity(catalog, item, quantity - usableQuantity)} unusable`),
      usableQuantity > 0 && days !== null && createNote(`then ${laterCover.toLowerCase()}`),
    ];
  }
  return { title: "In transit", render, className: "number transit" };
}

/**
 * @param {Overview} overview
 * @param {string} itemCode
 * @returns {(Cover & {depot: number, membership: string})[]} Inactive depots are included only while they hold
 *   or await stock.
 */
function listCovers({ depots }, itemCode) {
  return depots
    .flatMap(({ depot, membership, items }) =>
      items.filter(({ item }) => item === itemCode).map((cover) => ({ ...cover, depot, membership })),
    )
    .filter(({ membership, stock, in_transit: inTransit }) => membership === "member" || stock + inTransit > 0);
}

/**
 * @param {Catalog} catalog
 * @returns {{panels: HTMLElement[], update: (overview: Overview) => void}}
 */
function createStockPanels(catalog) {
  /** @type {Overview | null} */
  let lastOverview = null;
  const itemSelect = createSelect(catalog.items.map(({ code }) => [code, getItemName(catalog, code)]));
  const updateDepots = () => lastOverview && depotTable.update(sortByCover(listCovers(lastOverview, itemSelect.value)));
  itemSelect.onchange = updateDepots;

  /** @param {string} item */
  function selectItem(item) {
    itemSelect.value = item;
    updateDepots();
    depotPanel.scrollIntoView({ block: "nearest" });
  }

  /** @type {Column<Overview["totals"][number] & {covers: Cover[]}>[]} */
  const totalColumns = [
    {
      title: "Item",
      render: ({ item }) => createButton(getItemName(catalog, item), () => selectItem(item), "link"),
      className: "key",
    },
    createStockColumn(catalog),
    createTransitColumn(catalog),
    { title: "Lasts", render: formatCover, className: "number" },
    {
      title: "Depots, by how long their stock lasts",
      render: ({ covers }) => renderCoverDistribution(covers),
      className: "chart",
    },
  ];
  /** @type {Column<ReturnType<typeof listCovers>[number]>[]} */
  const depotColumns = [
    {
      title: "Depot",
      render: ({ depot, membership }) =>
        getDepotName(catalog, depot) + (membership === "member" ? "" : ` (${membership})`),
      className: "key",
    },
    createStockColumn(catalog),
    createTransitColumn(catalog),
    { title: "Lasts, at the recent rate of issue", render: renderCoverBar, className: "chart" },
  ];
  const totalTable = createTable(totalColumns, "The catalog has no items.");
  const depotTable = createTable(depotColumns, "No depots.", INITIAL_ROW_COUNT);
  const itemField = createField("Item", itemSelect);
  itemField.classList.add("inline");
  const totalPanel = createPanel("Valley stock", createCoverLegend(), totalTable.element);
  const depotPanel = createPanel("By depot", itemField, depotTable.element);
  totalPanel.classList.add("three-columns");
  depotPanel.classList.add("cover-list");
  return {
    panels: [totalPanel, depotPanel],
    update(overview) {
      lastOverview = overview;
      totalTable.update(overview.totals.map((total) => ({ ...total, covers: listCovers(overview, total.item) })));
      updateDepots();
    },
  };
}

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
  const stock = createStockPanels(catalog);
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
    /** @type {Overview} */
    const overview = await read("overview", { expiring_within_days: EXPIRY_DAYS, waybill_age_days: WAYBILL_AGE_DAYS });
    const shortDepots = overview.depots.filter(
      ({ membership, items }) => membership === "member" && items.some(isShort),
    );
    // A depot that hears no other cannot tell which are down.
    const isDeaf = context.statusFeed.lastStatus.depots.some(({ condition }) => condition === "unknown");
    updateChildren(tiles, [
      renderTile(shortDepots.length, "Depots running out", stock.panels[0]),
      renderTile(isDeaf ? null : overview.depots_down.length, "Depots down", downPanel),
      renderTile(overview.expiring_lot_count, `Lots expiring in ${EXPIRY_DAYS} days`, lotPanel),
      renderTile(countWaybills(overview), `Waybills open ${WAYBILL_AGE_DAYS}+ days`, waybillPanel),
    ]);
    stock.update(overview);
    downTable.update(overview.depots_down);
    lotTable.update(overview.expiring_lots);
    waybillTable.update(overview.old_waybills);
    await proposalPanel.load(read);
  }

  const children = [tiles, ...stock.panels, downPanel, lotPanel, waybillPanel, proposalPanel.element];
  return createLedgerPage(context, children, loadOverview, REFRESH_INTERVAL_MS).element;
}
