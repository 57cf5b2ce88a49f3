/** @file The valley's local days, in which the ledger states every date. */

/** @import { Catalog } from "./types.js" */

/**
 * @param {Catalog} catalog
 * @returns {number} How far the valley's time is ahead of UTC.
 */
function getUtcOffsetMs({ utc_offset: offset = "+00:00" }) {
  return Date.parse("2000-01-01T00:00Z") - Date.parse(`2000-01-01T00:00${offset}`);
}

/**
 * @param {Catalog} catalog
 * @param {number} unixMs
 * @returns {string} The ISO date in the valley, whatever the device's time zone is.
 */
export function getValleyDate(catalog, unixMs) {
  return new Date(unixMs + getUtcOffsetMs(catalog)).toISOString().slice(0, 10);
}

/**
 * @param {Catalog} catalog
 * @param {string} isoDate
 * @returns {number} The time at which `isoDate` starts in the valley.
 */
export function getMidnightUnixMs(catalog, isoDate) {
  return Date.parse(isoDate) - getUtcOffsetMs(catalog);
}
