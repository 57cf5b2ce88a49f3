/** @file The waybills to and from this depot, and the requests for stock. */

import { createWaybillColumns, renderWaybillLine } from "../columns.js";
import { openConfirmDialog, openTakeBackDialog } from "../dialogs/arrival.js";
import { openTransferDialog } from "../dialogs/dispatch.js";
import { createButton, createPanel, createTable } from "../dom.js";
import { createLedgerPage } from "../ledger-page.js";
import { createRequestPanels } from "../request-panels.js";

/** @import { Column } from "../dom.js" */
/** @import { Context, Lot, Role, StockRequest, Waybill } from "../types.js" */

const INITIAL_ROW_COUNT = 10;

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createTransfersPage(context) {
  const { api, catalog, hasRole } = context;
  const { depot } = api.session;
  /** @type {Lot[]} */
  let lots = [];

  /** @type {Column<Waybill>[]} */
  const columns = [
    ...createWaybillColumns(catalog),
    { title: "Goods", render: ({ lines }) => lines.map((line) => renderWaybillLine(catalog, line)), className: "wide" },
  ];
  /** @type {(role: Role, label: string, openDialog: typeof openConfirmDialog) => Column<Waybill>} */
  const createActionColumn = (role, label, openDialog) => ({
    title: "",
    render: (row) => hasRole(role) && createButton(label, () => openDialog(context, row)),
    className: "actions",
  });
  const incomingTable = createTable(
    [...columns, createActionColumn("clerk", "Confirm arrival", openConfirmDialog)],
    "Nothing is in transit to this depot.",
  );
  const outgoingTable = createTable(
    [...columns, createActionColumn("supervisor", "Take back", openTakeBackDialog)],
    "Nothing is in transit from this depot.",
  );
  const closedTable = createTable(columns, "No waybill was closed recently.", INITIAL_ROW_COUNT);
  const sendButton = createButton("Send goods", () => openTransferDialog(context, lots), "inline");
  sendButton.disabled = true;

  const requestPanels = createRequestPanels(context);
  const panels = [
    createPanel("Incoming", incomingTable.element),
    createPanel("Outgoing", hasRole("clerk") && sendButton, outgoingTable.element),
    ...requestPanels.panels,
    createPanel("Closed", closedTable.element),
  ];
  return createLedgerPage(context, panels, async (read) => {
    /** @type {[{waybills: Waybill[]}, {lots: Lot[]}, {requests: StockRequest[]}]} */
    const [{ waybills }, lotReply, { requests }] = await Promise.all([
      read("waybills", { depot }),
      read("lots", { depot }),
      read("requests", { depot }),
    ]);
    lots = lotReply.lots;
    sendButton.disabled = false;
    requestPanels.update(requests, lots);
    incomingTable.update(waybills.filter((row) => row.is_open && row.receiver === depot));
    outgoingTable.update(waybills.filter((row) => row.is_open && row.sender === depot));
    const closedWaybills = waybills.filter((row) => !row.is_open);
    closedTable.update(
      closedWaybills.sort((left, right) => right.sent_on.localeCompare(left.sent_on) || right.waybill - left.waybill),
    );
  }).element;
}
