/** @file Text for quantities, entries and durations. */

/** @import { Catalog, EntryRequest, Line, Quantity } from "./types.js" */

/**
 * For a base unit, the unit that is 1000 times as large.
 * @type {ReadonlyMap<string, string>}
 */
export const LARGER_UNITS = new Map([
  ["g", "kg"],
  ["ml", "L"],
]);

/**
 * @param {string} unit
 * @returns {string} `unit`, but `L` for litres, because `l` reads as a digit. The node ignores a unit's case.
 */
export function formatUnit(unit) {
  return unit === "l" ? "L" : unit;
}

/**
 * Groups digits with narrow spaces, because a comma or a point reads as a decimal mark in some locales.
 * @param {number | bigint} integer
 * @returns {string}
 */
export function formatInteger(integer) {
  return integer.toLocaleString("en-US").replaceAll(",", "\u202f");
}

/**
 * @param {Catalog} catalog
 * @param {string} itemCode
 * @param {Quantity} quantity
 * @returns {string} The exact quantity with its unit.
 */
export function formatQuantity(catalog, itemCode, quantity) {
  if (typeof quantity === "string") return quantity;
  const unit = catalog.items.find((item) => item.code === itemCode)?.unit ?? "";
  const largerUnit = LARGER_UNITS.get(unit);
  if (!largerUnit || quantity < 1000) return `${formatInteger(quantity)} ${formatUnit(unit)}`;
  const fraction = `.${String(quantity % 1000).padStart(3, "0")}`.replace(/\.?0*$/, "");
  return `${formatInteger(BigInt(quantity) / 1000n)}${fraction} ${largerUnit}`;
}

/**
 * @param {Catalog} catalog
 * @param {EntryRequest} request
 * @returns {string[]} One text for each line of goods.
 */
export function describeGoods(catalog, request) {
  const lines = request.lines ?? (request.item === undefined ? [] : [/** @type {Line} */ (request)]);
  return lines.map(
    ({ item, quantity, lot }) => `${formatQuantity(catalog, item, quantity)} ${item}${lot ? ` (lot ${lot})` : ""}`,
  );
}

/**
 * @param {EntryRequest} request
 * @returns {string} What the entry does and to whom, without its goods.
 */
export function describeSubject(request) {
  switch (request.kind) {
    case "issue":
    case "basket":
      return request.recipient ?? `Card ${request.household}`;
    case "transfer":
      return `Transfer to depot ${request.counterparty}`;
    case "confirm":
      return `Arrival from depot ${request.counterparty}`;
    case "reverse":
      return `Reversal of entry ${request.target_sequence}`;
    case "replace_card":
      return `Card ${request.household} replaced by ${request.new_card}`;
    default:
      return formatIdentifier(request.kind);
  }
}

/**
 * @param {string} identifier For example `write_off`.
 * @returns {string} For example `Write off`.
 */
export function formatIdentifier(identifier) {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

/**
 * @param {number} durationMs
 * @returns {string}
 */
export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.floor(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/**
 * @param {number} unixMs
 * @returns {string}
 */
export function formatTime(unixMs) {
  return new Date(unixMs).toLocaleString("en-GB", {
    day: "numeric",
    month: "short",
    hour: "2-digit",
    minute: "2-digit",
  });
}
