/** @file Stock in transit to and from this depot. */

import { createButton, createElement, createPanel, createTable } from "../dom.js";
import { openConfirmDialog } from "../entry-dialogs.js";
import { formatQuantity } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { renderLotWarning } from "./stock.js";

/** @import { Column } from "../dom.js" */
/** @import { Context, Transfer } from "../types.js" */

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createTransfersPage(context) {
  const { api, catalog, hasRole } = context;
  const { depot } = api.session;

  /** @type {Column<Transfer>[]} */
  const columns = [
    { title: "Waybill", render: ({ sender, waybill }) => `${sender}-${waybill}`, className: "key" },
    { title: "Route", render: ({ sender, receiver }) => `Depot ${sender} → ${receiver}` },
    { title: "Date", render: (row) => row.sent_on },
    {
      title: "Item",
      render: ({ item, lots }) => [
        item,
        ...lots.map((lot) => createElement("small", {}, `Lot ${lot.lot}`, renderLotWarning(lot))),
      ],
    },
    { title: "Sent", render: (row) => formatQuantity(catalog, row.item, row.sent_quantity), className: "number" },
    {
      title: "In transit",
      render: (row) => formatQuantity(catalog, row.item, row.remaining_quantity),
      className: "number",
    },
  ];
  const incomingTable = createTable(
    [
      ...columns,
      {
        title: "",
        render: (row) => hasRole("clerk") && createButton("Confirm arrival", () => openConfirmDialog(context, row)),
        className: "actions",
      },
    ],
    "Nothing is in transit to this depot.",
  );
  const outgoingTable = createTable(columns, "Nothing is in transit from this depot.");

  const panels = [createPanel("Incoming", incomingTable.element), createPanel("Outgoing", outgoingTable.element)];
  return createLedgerPage(context, panels, async () => {
    /** @type {{height: number, transfers: Transfer[]}} */
    const { height, transfers } = await api.read("transfers", { depot });
    incomingTable.update(transfers.filter(({ receiver }) => receiver === depot));
    outgoingTable.update(transfers.filter(({ sender }) => sender === depot));
    return height;
  }).element;
}
