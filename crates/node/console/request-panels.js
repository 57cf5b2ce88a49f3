/** @file The transfers page's panels of requests for stock. */

import { openTransferDialog } from "./dialogs/dispatch.js";
import { openRequestDialog, openWithdrawRequestDialog } from "./dialogs/stock-request.js";
import { createBadge, createButton, createElement, createNote, createPanel, createTable } from "./dom.js";
import { describeLine } from "./entry-text.js";
import { formatDate, formatQuantity, getDepotName } from "./format.js";

/** @import { Column } from "./dom.js" */
/** @import { Catalog, Context, Lot, StockRequest } from "./types.js" */

const INITIAL_ROW_COUNT = 5;

/**
 * @param {Catalog} catalog
 * @param {StockRequest["lines"][number]} line
 * @returns {HTMLElement}
 */
function renderLine(catalog, { item, quantity, remaining_quantity: remainder, fills }) {
  const notes = fills.map((fill) =>
    createNote(`${formatQuantity(catalog, item, fill.quantity)} on waybill ${fill.sender}-${fill.waybill}`),
  );
  const isPartial = remainder > 0 && remainder < quantity;
  const remainderNote = isPartial && createNote(`${formatQuantity(catalog, item, remainder)} still needed`);
  return createElement("div", {}, describeLine(catalog, { item, quantity }), ...notes, remainderNote);
}

/**
 * @param {Context} context
 * @returns {{panels: HTMLElement[], update: (requests: StockRequest[], ownLots: Lot[]) => void}}
 */
export function createRequestPanels(context) {
  const { api, catalog, hasRole } = context;
  const { depot } = api.session;
  /** @type {Lot[]} */
  let lots = [];

  /** @param {StockRequest} request */
  function openFillDialog(request) {
    const lines = request.lines.filter((line) => line.remaining_quantity > 0);
    const goods = lines.map(({ item, remaining_quantity: proposedQuantity }) => ({ item, proposedQuantity }));
    openTransferDialog(context, lots, goods, request.depot, () => describeLaterFills(request));
  }

  /**
   * @param {StockRequest} request As it was displayed.
   * @returns {Promise<string>} What is still needed, if that has fallen since.
   */
  async function describeLaterFills({ depot: requester, sequence, lines }) {
    /** @type {{requests: StockRequest[]}} */
    const { requests } = await api.read("requests", { depot });
    const current = requests.find((row) => row.depot === requester && row.sequence === sequence);
    if (!current?.is_open) return "This request has been filled or withdrawn meanwhile.";
    const remainders = current.lines
      .filter((line, index) => line.remaining_quantity < (lines[index]?.remaining_quantity ?? 0))
      .map(({ item, remaining_quantity: quantity }) => describeLine(catalog, { item, quantity }));
    return remainders.length > 0 ? `Other goods have been sent meanwhile. Still needed: ${remainders.join(", ")}.` : "";
  }

  /** @type {Column<StockRequest>[]} */
  const columns = [
    {
      title: "Request",
      render: (row) => [
        `Request ${row.depot}-${row.sequence}`,
        !row.is_open && createBadge("go", "Filled"),
        createNote(formatDate(row.date)),
      ],
      className: "key",
    },
    { title: "For", render: (row) => getDepotName(catalog, row.depot) },
    {
      title: "From",
      render: ({ counterparty }) => (counterparty === null ? "Any depot" : getDepotName(catalog, counterparty)),
    },
    { title: "Goods", render: ({ lines }) => lines.map((line) => renderLine(catalog, line)), className: "wide" },
  ];
  /** @param {StockRequest} row */
  function renderAction(row) {
    if (row.depot !== depot) return hasRole("clerk") && createButton("Fill", () => openFillDialog(row));
    const openDialog = () => openWithdrawRequestDialog(context, row.sequence);
    return row.is_open && hasRole("supervisor") && createButton("Withdraw", openDialog);
  }
  columns.push({ title: "", render: renderAction, className: "actions" });
  const otherTable = createTable(columns, "No other depot is asking for stock.", INITIAL_ROW_COUNT);
  const ownTable = createTable(columns, "This depot has not asked for stock.", INITIAL_ROW_COUNT);
  const requestButton = createButton("Request stock", () => openRequestDialog(context), "inline");
  return {
    panels: [
      createPanel("Requests of other depots", otherTable.element),
      createPanel("Own requests", hasRole("clerk") && requestButton, ownTable.element),
    ],
    update(requests, ownLots) {
      lots = ownLots;
      const otherRequests = requests.filter((row) => row.depot !== depot && row.is_open);
      otherRequests.sort(
        (left, right) =>
          Number(right.counterparty === depot) - Number(left.counterparty === depot) ||
          left.date.localeCompare(right.date),
      );
      otherTable.update(otherRequests);
      const ownRequests = requests.filter((row) => row.depot === depot);
      ownRequests.sort((left, right) => Number(right.is_open) - Number(left.is_open) || right.sequence - left.sequence);
      ownTable.update(ownRequests);
    },
  };
}
