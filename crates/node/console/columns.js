/** @file The table cells and columns that several pages share. */

import { createBadge, createElement, createNote } from "./dom.js";
import { describeLine } from "./entry-text.js";
import { isHeld } from "./entry.js";
import { formatCount, formatDate, formatDuration, formatIdentifier, formatQuantity, getDepotName } from "./format.js";

/** @import { Column } from "./dom.js" */
/** @import { Catalog, DepotStatus, Lot, Waybill } from "./types.js" */

/** @type {Record<string, string>} */
const CONDITION_LABELS = {
  ok: "Working",
  deaf: "Cannot hear",
  lagging: "Behind",
  outdated: "Old software",
  evicted_transmitting: "Still transmitting",
};

/**
 * @param {Lot} lot
 * @returns {HTMLElement | null} A badge if `lot` may not be issued.
 */
export function renderLotWarning(lot) {
  if (!lot.is_recalled && !lot.is_expired) return isHeld(lot) ? createBadge("stop", "On hold") : null;
  return createBadge("stop", lot.is_recalled ? "Recalled" : "Expired");
}

/**
 * @template {string} Field
 * @param {Catalog} catalog
 * @param {string} title
 * @param {Field} field
 * @returns {Column<{item: string} & Record<NoInfer<Field>, number>>}
 */
export function createQuantityColumn(catalog, title, field) {
  return { title, render: (row) => formatQuantity(catalog, row.item, row[field]), className: "number" };
}

/**
 * @param {Catalog} catalog
 * @returns {Column<Omit<Waybill, "lines" | "is_open">>[]}
 */
export function createWaybillColumns(catalog) {
  return [
    {
      title: "Waybill",
      render: ({ sender, receiver, waybill, reference, return_of: original }) => [
        `Waybill ${sender}-${waybill}`,
        reference ? createNote(reference) : null,
        typeof original === "number" && createNote(`Return of ${receiver}-${original}`),
      ],
      className: "key",
    },
    {
      title: "Route",
      render: (row) => `${getDepotName(catalog, row.sender)} → ${getDepotName(catalog, row.receiver)}`,
    },
    { title: "Sent", render: (row) => formatDate(row.sent_on) },
  ];
}

/**
 * @param {Catalog} catalog
 * @param {Waybill["lines"][number]} line
 * @returns {HTMLElement} What was sent, and what became of it.
 */
export function renderWaybillLine(catalog, line) {
  const { item } = line;
  /** @type {[number, string][]} */
  const parts = [
    [line.confirmed_quantity, "arrived"],
    [line.lost_quantity, `lost (${formatIdentifier(line.loss_reason ?? "other").toLowerCase()})`],
    [line.returned_quantity, "returned"],
    [line.remaining_quantity, "in transit"],
  ];
  const texts = parts
    .filter(([quantity]) => quantity > 0)
    .map(([quantity, label]) => `${formatQuantity(catalog, item, quantity)} ${label}`);
  return createElement(
    "div",
    {},
    describeLine(catalog, { item, quantity: line.sent_quantity }),
    line.remaining_quantity < line.sent_quantity && createNote(texts.join(", ")),
    ...line.lots.map((lot) =>
      createNote(`Lot ${lot.lot}: ${formatQuantity(catalog, item, lot.quantity)}`, renderLotWarning(lot)),
    ),
  );
}

/**
 * @param {Catalog} catalog
 * @param {number} depot
 * @returns {HTMLElement} The name for a table cell, which even one long word does not widen beyond the page.
 */
export function renderDepotName(catalog, depot) {
  return createElement("span", { className: "depot-name" }, getDepotName(catalog, depot));
}

/**
 * @param {DepotStatus} row
 * @returns {HTMLElement}
 */
function renderCondition({ condition, membership }) {
  if (condition === "inactive") return createBadge("neutral", formatIdentifier(membership));
  if (condition === "joining") return createBadge("go", "Ready to join");
  if (condition === "unknown") return createBadge("neutral", "Unknown");
  return createBadge(condition === "ok" ? "go" : "stop", CONDITION_LABELS[condition] ?? formatIdentifier(condition));
}

/**
 * @param {Catalog} catalog
 * @returns {Column<DepotStatus>[]}
 */
export function createDepotColumns(catalog) {
  return [
    { title: "Depot", render: (row) => [renderDepotName(catalog, row.depot), renderCondition(row)], className: "key" },
    {
      title: "Last heard",
      render: ({ last_heard_age_s: ageS }) => (ageS === null ? "Unknown" : `${formatDuration(1000 * ageS)} ago`),
    },
    { title: "Behind by", render: ({ lag_blocks: lag }) => (lag === null ? "Unknown" : formatCount(lag, "update")) },
  ];
}
