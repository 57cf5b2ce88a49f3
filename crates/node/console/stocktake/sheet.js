/** @file An open stocktake: its cut-off and what has been typed. It is stored on the device until it is submitted. */

/** @import { Api } from "../api.js" */
/** @import { Catalog, Item, Waybill } from "../types.js" */

/**
 * @typedef {object} SheetRow One item, or one lot code with all its expiry dates.
 * @property {string} item
 * @property {string | null} lot
 * @property {string[]} expiryDates In ascending order.
 * @property {number} bookQuantity At the cut-off, with the ticked entries.
 * @property {{text: string, unit: string}} [input] The counted quantity as it was typed.
 * @property {string} [reason]
 */

/** @typedef {{item: string, quantity: number, lot?: string | null, expires_on?: string}} StockChange */
/** @typedef {{id: string, lines: StockChange[], isReversed?: boolean}} TickedEntry */
/** @typedef {(edit: (sheet: Sheet) => void) => void} EditSheet Stores an edit, and displays the sheet again. */

/**
 * @typedef {object} Sheet
 * @property {string} date
 * @property {number | string | null} afterSequence The depot's last entry before the cut-off, if there is one and it is known.
 * @property {boolean} isEarlier Whether the cut-off precedes the sheet. The rows' `bookQuantity` is then meaningless.
 * @property {SheetRow[]} rows
 * @property {Waybill[]} waybills What the node still has in transit to this depot.
 * @property {Record<string, TickedEntry[]>} ticks By the name of a waybill or an entry: what was booked after the cut-off
 *   but precedes it.
 */

/**
 * @param {Waybill} waybill
 * @returns {string}
 */
export function getWaybillName({ sender, waybill }) {
  return `Waybill ${sender}-${waybill}`;
}

/**
 * @param {Sheet} sheet
 * @param {{item: string, lot?: string | null}} goods
 * @returns {SheetRow | undefined}
 */
export function findRow({ rows }, { item, lot }) {
  return rows.find((row) => row.item === item && row.lot === (lot ?? null));
}

/**
 * Adds `quantity` to the book of a row, which is created if `sheet` lacks it.
 * @param {Sheet} sheet
 * @param {{item: string, lot?: string | null, expires_on?: string | null}} goods
 * @param {number} quantity
 */
export function addToBook(sheet, { item, lot = null, expires_on: expiresOn }, quantity) {
  let row = findRow(sheet, { item, lot });
  if (!row) {
    row = { item, lot, expiryDates: [], bookQuantity: 0 };
    sheet.rows.splice(sheet.rows.findLastIndex((other) => other.item === item) + 1 || Infinity, 0, row);
  }
  row.bookQuantity += quantity;
  if (expiresOn) row.expiryDates = [...new Set([...row.expiryDates, expiresOn])].sort();
}

/**
 * @param {Sheet} sheet
 * @param {string} name
 * @param {TickedEntry[]} entries
 */
export function addTick(sheet, name, entries) {
  removeTick(sheet, name);
  sheet.ticks[name] = entries;
  for (const line of entries.flatMap(({ lines }) => lines)) addToBook(sheet, line, line.quantity);
}

/**
 * @param {Sheet} sheet
 * @param {string} name Its entries stay recorded.
 */
export function removeTick(sheet, name) {
  for (const line of sheet.ticks[name]?.flatMap(({ lines }) => lines) ?? []) addToBook(sheet, line, -line.quantity);
  delete sheet.ticks[name];
}

/**
 * Takes the goods of the ticked entries with `ids` out of the book. The count still names those entries.
 * @param {Sheet} sheet
 * @param {string[]} ids
 */
export function reverseTicks(sheet, ids) {
  const reverseEntry = (/** @type {TickedEntry} */ entry) =>
    ids.includes(entry.id) ? { id: entry.id, lines: [], isReversed: true } : entry;
  for (const [name, entries] of Object.entries(sheet.ticks)) addTick(sheet, name, entries.map(reverseEntry));
}

/**
 * @param {Catalog} catalog
 * @param {Sheet} sheet
 * @returns {{item: Item, rows: SheetRow[]}[]} Every item, in the catalog's order.
 */
export function groupRows({ items }, { rows }) {
  return items.map((item) => ({ item, rows: rows.filter((row) => row.item === item.code) }));
}

/**
 * @param {Api} api
 * @param {Pick<Sheet, "afterSequence" | "date">} [cutOff] That of an earlier count. The default is now.
 * @returns {Promise<Sheet>}
 */
export async function fetchSheet(api, cutOff) {
  const reply = await api.read("stocktake");
  /** @type {Sheet} */
  const sheet = {
    ...(cutOff ?? { date: reply.date, afterSequence: reply.after_sequence }),
    isEarlier: cutOff !== undefined,
    rows: [],
    waybills: reply.waybills,
    ticks: {},
  };
  for (const row of reply.rows) addToBook(sheet, row, row.book_quantity);
  return sheet;
}

/**
 * @param {Api} api
 * @returns {string}
 */
export function getStorageKey({ chainId, session }) {
  return `slotledger/v1/${chainId}/${session.depot}/stocktake`;
}

/**
 * @param {Api} api
 * @returns {Sheet | null}
 */
export function loadSheet(api) {
  return JSON.parse(localStorage.getItem(getStorageKey(api)) ?? "null");
}

/**
 * @param {Api} api
 * @param {Sheet | null} sheet
 */
export function saveSheet(api, sheet) {
  localStorage.setItem(getStorageKey(api), JSON.stringify(sheet));
}
