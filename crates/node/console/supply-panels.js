/** @file The valley page's panels of stock, needs and suggested transfers. */

import { openTransferDialog } from "./dialogs/dispatch.js";
import { openRequestDialog } from "./dialogs/stock-request.js";
import {
  createBadge,
  createButton,
  createField,
  createHint,
  createNote,
  createPanel,
  createSelect,
  createTable,
  updateText,
} from "./dom.js";
import { describeLine } from "./entry-text.js";
import { formatDate, formatDecimal, formatQuantity, getDepotName, getItemName } from "./format.js";
import {
  createBandLegend,
  createSegmentLegend,
  describeOutlook,
  renderDepotDistribution,
  renderSupplyBars,
  sortByUrgency,
  sumNeeds,
} from "./supply-chart.js";

/** @import { Child, Column } from "./dom.js" */
/** @import { Catalog, Context, Lot, Overview, SuggestedTransfer, Supply } from "./types.js" */

/** @typedef {Supply & {depot: number, membership: string}} DepotSupply */

const INITIAL_ROW_COUNT = 8;

/**
 * @param {Catalog} catalog
 * @param {() => Overview} getOverview
 * @returns {Column<Supply & {unassigned_need?: number}>[]}
 */
function createSupplyColumns(catalog, getOverview) {
  /** @type {(item: string, quantity: number, usableQuantity: number) => Child[]} */
  const renderGoods = (item, quantity, usableQuantity) => [
    formatQuantity(catalog, item, usableQuantity),
    quantity > usableQuantity && createNote(`+ ${formatQuantity(catalog, item, quantity - usableQuantity)} unusable`),
  ];
  /** @param {Supply & {unassigned_need?: number}} supply */
  function renderNeed(supply) {
    const { item, uncollected, unassigned_need: unassignedNeed = 0, requested } = supply;
    return [
      formatQuantity(catalog, item, sumNeeds(supply)),
      uncollected > 0 && createNote(`${formatQuantity(catalog, item, uncollected)} uncollected`),
      unassignedNeed > 0 && createNote(`${formatQuantity(catalog, item, unassignedNeed)} without a depot`),
      requested > 0 && createNote(`${formatQuantity(catalog, item, requested)} requested`),
    ];
  }
  /** @param {Supply} supply */
  function renderOutlook(supply) {
    const text = describeOutlook(catalog, supply, getOverview().date);
    return supply.runs_short_on === null ? text : createBadge("stop", text);
  }
  return [
    { title: "Stock", render: (row) => renderGoods(row.item, row.stock, row.usable_stock), className: "number" },
    {
      title: "In transit",
      render: (row) => row.in_transit > 0 && renderGoods(row.item, row.in_transit, row.usable_in_transit),
      className: "number transit",
    },
    { title: "Need", render: renderNeed, className: "number" },
    { title: "Outlook", render: renderOutlook, className: "outlook wide" },
  ];
}

/**
 * @param {Overview} overview
 * @param {string} itemCode
 * @returns {DepotSupply[]} Inactive depots are included only while they hold or await stock.
 */
function listSupplies({ depots }, itemCode) {
  return depots
    .flatMap(({ depot, membership, items }) =>
      items.filter(({ item }) => item === itemCode).map((supply) => ({ ...supply, depot, membership })),
    )
    .filter(({ membership, stock, in_transit: inTransit }) => membership === "member" || stock + inTransit > 0);
}

/**
 * @param {Context} context
 * @param {HTMLElement} horizonField
 * @returns {{panels: HTMLElement[], update: (overview: Overview) => void}}
 */
export function createSupplyPanels({ catalog }, horizonField) {
  /** @type {Overview} */
  let overview;
  const itemSelect = createSelect(catalog.items.map(({ code }) => [code, getItemName(catalog, code)]));
  const updateDepots = () => overview && depotTable.update(sortByUrgency(listSupplies(overview, itemSelect.value)));
  itemSelect.onchange = updateDepots;

  /** @param {string} item */
  function selectItem(item) {
    itemSelect.value = item;
    updateDepots();
    depotPanel.scrollIntoView({ block: "nearest" });
  }

  const supplyColumns = createSupplyColumns(catalog, () => overview);
  /** @type {Column<Supply>[]} */
  const totalColumns = [
    {
      title: "Item",
      render: ({ item }) => createButton(getItemName(catalog, item), () => selectItem(item), "link"),
      className: "key",
    },
    ...supplyColumns,
    {
      title: "Depots",
      render: ({ item }) => renderDepotDistribution(listSupplies(overview, item), overview.date),
      className: "chart",
    },
  ];
  /** @type {Column<DepotSupply>[]} */
  const depotColumns = [
    {
      title: "Depot",
      render: ({ depot, membership }) =>
        getDepotName(catalog, depot) + (membership === "member" ? "" : ` (${membership})`),
      className: "key",
    },
    ...supplyColumns,
    { title: "Goods and needs", render: (row) => renderSupplyBars(catalog, row), className: "chart" },
  ];
  const totalTable = createTable(totalColumns, "The catalog has no items.");
  const depotTable = createTable(depotColumns, "No depots.", INITIAL_ROW_COUNT);
  const itemField = createField("Item", itemSelect);
  const totalPanel = createPanel("Valley stock", horizonField, createBandLegend(), totalTable.element);
  const depotPanel = createPanel("By depot", itemField, createSegmentLegend(), depotTable.element);
  [horizonField, itemField].forEach((field) => field.classList.add("inline"));
  [totalPanel, depotPanel].forEach((panel) => panel.classList.add("three-columns"));
  return {
    panels: [totalPanel, depotPanel],
    update(newOverview) {
      overview = newOverview;
      totalTable.update(overview.totals);
      updateDepots();
    },
  };
}

/**
 * @param {Context} context
 * @returns {{element: HTMLElement, update: (overview: Overview, ownLots: Lot[]) => void}}
 */
export function createSuggestionPanel(context) {
  const { api, catalog, hasRole } = context;
  const { depot } = api.session;
  /** @type {Lot[]} */
  let lots = [];

  /** @param {SuggestedTransfer} row */
  function renderAction({ sender, receiver, item, quantity, lot, expires_on: expiresOn }) {
    if (!hasRole("clerk")) return null;
    const goods = { item, lot: lot ?? undefined, expires_on: expiresOn ?? undefined, proposedQuantity: quantity };
    if (sender === depot) return createButton("Send", () => openTransferDialog(context, lots, [goods], receiver));
    return receiver === depot && createButton("Request", () => openRequestDialog(context, [goods], sender));
  }

  /** @type {Column<SuggestedTransfer>[]} */
  const columns = [
    {
      title: "Route",
      render: (row) => `${getDepotName(catalog, row.sender)} → ${getDepotName(catalog, row.receiver)}`,
      className: "key",
    },
    {
      title: "Goods",
      render: (row) => [
        describeLine(catalog, row),
        row.expires_on !== null && createNote(`Expires on ${formatDate(row.expires_on)}`),
      ],
    },
    { title: "Needed on", render: (row) => formatDate(row.needed_on) },
    { title: "", render: renderAction, className: "actions" },
  ];
  const table = createTable(columns, "No depot's surplus meets another's shortage.", INITIAL_ROW_COUNT);
  const hint = createHint("");
  /** @param {SuggestedTransfer} row */
  const isOwn = (row) => Number(row.sender === depot || row.receiver === depot);
  return {
    element: createPanel("Suggested transfers", table.element, hint),
    update({ suggested_transfers: rows, suggested_transfer_count: rowCount }, ownLots) {
      lots = ownLots;
      table.update(rows.toSorted((left, right) => isOwn(right) - isOwn(left)));
      const omission = `These are the ${formatDecimal(rows.length)} most urgent of ${formatDecimal(rowCount)}.`;
      updateText(hint, rows.length < rowCount ? omission : "");
    },
  };
}
