/** @file The difference between a counted quantity and the book. */

import { createBadge } from "../dom.js";
import { formatQuantity, getItemName } from "../format.js";

/** @import { Catalog } from "../types.js" */
/** @import { SheetRow } from "./sheet.js" */

/** @typedef {{row: SheetRow, quantity: number, bookQuantity: number}} Count */

/** A missing or a doubled digit changes a quantity by more than this fraction. */
const LARGE_FRACTION = 0.25;

/**
 * @param {Catalog} catalog
 * @param {Pick<SheetRow, "item" | "lot">} row
 * @returns {string}
 */
export function describeRow(catalog, { item, lot }) {
  return `${getItemName(catalog, item)}${lot ? `, lot ${lot}` : ""}`;
}

/**
 * @param {Count} count
 * @returns {boolean}
 */
export function hasLargeDifference({ bookQuantity, quantity }) {
  return bookQuantity > 0 && Math.abs(quantity - bookQuantity) > LARGE_FRACTION * bookQuantity;
}

/**
 * @param {Catalog} catalog
 * @param {Count} count
 * @returns {HTMLElement}
 */
export function renderDifference(catalog, count) {
  const { row, bookQuantity } = count;
  const difference = count.quantity - bookQuantity;
  if (difference === 0) return createBadge("go", "No difference");
  const text = `${difference > 0 ? "Surplus" : "Shortage"}: ${formatQuantity(catalog, row.item, Math.abs(difference))}`;
  if (!hasLargeDifference(count)) return createBadge("wait", text);
  return createBadge("stop", `${text} (${Math.round((100 * Math.abs(difference)) / bookQuantity)}%)`);
}
