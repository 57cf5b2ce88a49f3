/** @file Text for numbers, names and times. */

/** @import { Catalog, Item, Quantity } from "./types.js" */

/**
 * For a base unit, the unit that is 1000 times as large.
 * @type {ReadonlyMap<string, string>}
 */
export const LARGER_UNITS = new Map([
  ["g", "kg"],
  ["ml", "L"],
]);
export const DAY_MS = 86_400_000;

const DECIMAL_MARK = (0.5).toLocaleString().includes(",") ? "," : ".";
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeZone: "UTC" });
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", {
  day: "numeric",
  month: "short",
  hour: "2-digit",
  minute: "2-digit",
});

/**
 * @param {string} unit
 * @returns {string} `unit`, but `L` for litres, because `l` reads as a digit.
 */
export function formatUnit(unit) {
  return unit === "l" ? "L" : unit;
}

/**
 * Groups digits with narrow spaces and uses the device's decimal mark, so that no locale misreads the number.
 * @param {number | string} number Without an exponent.
 * @returns {string}
 */
export function formatDecimal(number) {
  const [integer = "", fraction] = String(number).split(".");
  return integer.replace(/\B(?=(\d{3})+$)/g, "\u202f") + (fraction ? DECIMAL_MARK + fraction : "");
}

/**
 * @param {number} count
 * @param {string} noun In the singular; its plural must end in `s`.
 * @returns {string}
 */
export function formatCount(count, noun) {
  return `${formatDecimal(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {Catalog} catalog
 * @param {string} itemCode
 * @returns {Item | undefined} `undefined` for an item that officers added since the catalog's last refresh.
 */
export function findItem(catalog, itemCode) {
  return catalog.items.find(({ code }) => code === itemCode);
}

/**
 * @param {Catalog} catalog
 * @param {string} itemCode
 * @returns {Item}
 */
export function getItem(catalog, itemCode) {
  const item = findItem(catalog, itemCode);
  if (!item) throw new Error(`The catalog has no item ${itemCode}.`);
  return item;
}

/**
 * @param {Catalog} catalog
 * @param {string} itemCode
 * @returns {string}
 */
export function getItemName(catalog, itemCode) {
  return findItem(catalog, itemCode)?.name ?? itemCode;
}

/**
 * @param {Catalog} catalog
 * @param {number} depot
 * @returns {string}
 */
export function getDepotName(catalog, depot) {
  return catalog.depots?.[depot]?.name || `Depot ${depot}`;
}

/**
 * @param {Catalog} catalog
 * @param {string} itemCode
 * @param {Quantity} quantity Not negative.
 * @returns {string} The exact quantity with its unit.
 */
export function formatQuantity(catalog, itemCode, quantity) {
  if (typeof quantity === "string") return quantity;
  const unit = findItem(catalog, itemCode)?.unit ?? "";
  const largerUnit = LARGER_UNITS.get(unit.toLowerCase());
  if (!largerUnit || (quantity > 0 && quantity < 1000)) return `${formatDecimal(quantity)} ${formatUnit(unit)}`;
  const fraction = `.${String(quantity % 1000).padStart(3, "0")}`.replace(/\.?0*$/, "");
  return `${formatDecimal(`${BigInt(quantity) / 1000n}${fraction}`)} ${largerUnit}`;
}

/**
 * @param {string} identifier For example `write_off`.
 * @returns {string} For example `Write off`.
 */
export function formatIdentifier(identifier) {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

/**
 * @param {string} message
 * @returns {string} `message` with a capital letter, a full stop and readable dates.
 */
export function formatSentence(message) {
  return localizeQuantities(message)
    .replace(/(?<=\b(?:on|not|date|to|from) )\d{4}-\d\d-\d\d(?=[ ,;.]|$)/g, formatDate)
    .replace(/^[a-z]/, (letter) => letter.toUpperCase())
    .replace(/(?<=[^.?])$/, ".");
}

/**
 * @param {string} message From the node, which writes decimal points and no digit groups.
 * @returns {string} `message` with its metric quantities in the form of `formatDecimal`.
 */
function localizeQuantities(message) {
  return message.replace(
    /(?<=^| )(\d+(?:\.\d+)?) (kg|g|t|ml|l)\b/gi,
    (_, number, unit) => `${formatDecimal(number)} ${formatUnit(unit)}`,
  );
}

/**
 * @param {number} durationMs
 * @returns {string}
 */
export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.floor(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return durationMs < 2 * DAY_MS ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(durationMs / DAY_MS)} days`;
}

/**
 * @param {string} isoDate
 * @returns {string} For example `8 Jan 2027`.
 */
export function formatDate(isoDate) {
  const unixMs = Date.parse(isoDate);
  return Number.isNaN(unixMs) ? isoDate : DATE_FORMAT.format(unixMs);
}

/**
 * @param {number} unixMs
 * @returns {string}
 */
export function formatTime(unixMs) {
  return TIME_FORMAT.format(unixMs);
}
