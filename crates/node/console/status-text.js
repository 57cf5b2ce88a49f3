/** @file The node's state in words for clerks. The node's own explanation is for technicians. */

import { getMidnightUnixMs, getValleyDate } from "./dates.js";
import { DAY_MS, formatDate, getDepotName } from "./format.js";

/** @import { Catalog, Status } from "./types.js" */

const MAX_NAME_COUNT = 6;
/** The ledger's date may follow midnight this late without an alarm. */
const DATE_TOLERANCE_MS = 3_600_000;

const UNKNOWN_STATE_TEXT = {
  title: "Needs a technician",
  advice: "The depot's computer cannot record entries. Call the technician.",
};
/** @type {Record<string, {title: string, advice: string}>} */
const STATE_TEXTS = {
  ready: { title: "Working", advice: "" },
  no_radio: { title: "No radio", advice: "The radio does not answer. Check its power and cable." },
  joining: { title: "Joining", advice: "This depot can make entries once enough of the new depots are ready." },
  not_a_member: { title: "Not active", advice: "This computer belongs to no active depot. Call an officer." },
  synchronizing: {
    title: "Searching",
    advice: "The depot's computer is searching for the other depots. If this lasts, check the antenna.",
  },
  catching_up: {
    title: "Catching up",
    advice: "The depot's computer is fetching the entries that it missed. Leave it on.",
  },
  recovering: { title: "Starting", advice: "The depot's computer is rejoining the other depots. Leave it on." },
  no_quorum: { title: "Too few depots", advice: "Too few depots answer, so entries wait. Check this antenna." },
  electing: { title: "Delayed", advice: "The depots are reconnecting, so entries wait. This should end by itself." },
  stalled: { title: "Delayed", advice: "Entries wait longer than usual." },
};

/**
 * @param {Catalog} catalog
 * @param {number[]} depots
 * @returns {string}
 */
function listDepotNames(catalog, depots) {
  const names = depots.slice(0, MAX_NAME_COUNT).map((depot) => getDepotName(catalog, depot));
  return names.join(", ") + (depots.length > names.length ? ` and ${depots.length - names.length} more` : "");
}

/**
 * @param {Catalog} catalog
 * @param {Status} status
 * @returns {{title: string, advice: string}}
 */
export function describeState(catalog, { state, depots_to_call: depotsToCall }) {
  const { title, advice } = STATE_TEXTS[state] ?? UNKNOWN_STATE_TEXT;
  return {
    title,
    advice: depotsToCall.length > 0 ? `${advice} Call ${listDepotNames(catalog, depotsToCall)}.` : advice,
  };
}

/**
 * @param {Status | null} status `null` if the node does not answer.
 * @returns {boolean} Whether scans get no verdict, for a reason that may last.
 */
export function isOutage(status) {
  return !status || !["ready", "electing"].includes(status.state);
}

/**
 * @param {Catalog} catalog
 * @param {Status} status
 * @param {number} unixMs The device's time.
 * @returns {string} An alarm if the ledger's date is not the device's or the node's, or the empty string.
 */
export function describeDateConflict(catalog, { date, stale, date_alarm: nodeAlarm }, unixMs) {
  const offsetMs = unixMs - getMidnightUnixMs(catalog, date);
  if (stale || (offsetMs > -DATE_TOLERANCE_MS && offsetMs < DAY_MS + DATE_TOLERANCE_MS)) return nodeAlarm ?? "";
  return `The ledger's date is ${formatDate(date)}, but this device's is ${formatDate(getValleyDate(catalog, unixMs))}. Rations and expiry follow the ledger's date. If the device is wrong, correct its clock. If it is right and this lasts, tell a supervisor.`;
}
