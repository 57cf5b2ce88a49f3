/** @file When the event of a submission may have happened. */

import { DAY_MS, getLocalDate, getUtcDate } from "./format.js";
import { ID_PREFIX, SHIFT_DURATION_MS } from "./queue.js";
import { hasEqualLine } from "./similarity.js";

/** @import { Services } from "./duplicates.js" */
/** @import { EntryRequest, Submission } from "./types.js" */

/** The id of a candidate that stands for the entries in a gap of the node's history. */
export const GAP_ID = "history gap";

/**
 * @param {Submission} submission
 * @param {string} [ledgerDate]
 * @returns {number} The latest time at which it may have been submitted. An entry whose id is lost has only its date.
 */
function getLatestUnixMs({ id, date, submitted_unix_ms: submittedUnixMs, clock_step_s: stepS = 0 }, ledgerDate) {
  if (date && (!id || id === GAP_ID)) return Date.parse(date) + DAY_MS - 1;
  const correctedUnixMs = submittedUnixMs + 1000 * stepS;
  // A forward step past the entry's date may stand for real time, as when a virtual machine resumes.
  return stepS < 0 || date === ledgerDate || date === getUtcDate(correctedUnixMs) ? correctedUnixMs : submittedUnixMs;
}

/**
 * @param {Services} services
 * @param {Submission} submission
 * @param {number} createdUnixMs The device's time of a new entry, which may have waited since.
 * @param {number} windowMs
 * @returns {boolean} Whether `submission` is at most `windowMs` older than that entry. Across a restart of the node or a
 *   large step of its clock, it uses the ledger's date as well.
 */
export function isRecent({ api, statusFeed }, submission, createdUnixMs, windowMs) {
  const latestUnixMs = getLatestUnixMs(submission, statusFeed.lastStatus.date);
  const waitMs = Math.max(0, Date.now() - createdUnixMs);
  const isInWindow = api.nodeUnixMs - waitMs - latestUnixMs < windowMs;
  const hasSteadyClock = submission.isSinceStart && 1000 * Math.abs(submission.clock_step_s ?? 0) < SHIFT_DURATION_MS;
  if (!submission.date || (isInWindow && hasSteadyClock)) return isInWindow;
  const dateUnixMs = Date.parse(submission.date);
  const hadWrongClock = latestUnixMs < dateUnixMs - DAY_MS;
  const ledgerUnixMs = Date.parse(statusFeed.lastStatus.date);
  const hasClockJumped =
    !statusFeed.lastStatus.stale &&
    api.nodeUnixMs - ledgerUnixMs > 2 * DAY_MS &&
    latestUnixMs - dateUnixMs <= 2 * DAY_MS;
  return ledgerUnixMs - dateUnixMs < DAY_MS + waitMs + windowMs && (hadWrongClock || hasClockJumped || isInWindow);
}

/**
 * @param {Submission} submission
 * @returns {string[]} The dates that the row may have from which `submission` was imported, if it has any.
 */
function listRowDates({ source }) {
  try {
    const { date, possible_date: possibleDate } = JSON.parse(source ?? "");
    return [date, possibleDate].filter(Boolean);
  } catch {
    // Other clients than `import` send no source, or any text.
    return [];
  }
}

/**
 * @param {Submission} submission
 * @param {number} unixMs
 * @returns {boolean} Whether `submission` is an imported row whose date is before that of `unixMs`, locally and in UTC.
 */
export function isImportedFromBefore(submission, unixMs) {
  const [rowDates, dates] = [listRowDates(submission), [getLocalDate(unixMs), getUtcDate(unixMs)]];
  return rowDates.length > 0 && rowDates.every((rowDate) => dates.every((date) => rowDate < date));
}

/**
 * @param {Submission} submission A committed entry.
 * @param {EntryRequest} row Of a tally sheet.
 * @returns {boolean} Whether `submission` may record the handover of `row`. A scan is submitted within a shift of its own,
 *   but another client may have copied the row on any later day.
 */
export function mayRecordRow(submission, row) {
  const [{ id, date, entry }, unixMs, sheetDate] = [submission, getLatestUnixMs(submission), row.issued_on ?? ""];
  if (!date || (entry.issued_on && id !== GAP_ID)) return true;
  const rowDates = listRowDates(submission);
  if (rowDates.length > 0) return rowDates.includes(sheetDate);
  const hasTime = getUtcDate(unixMs) === date && id !== "" && id !== GAP_ID;
  const isEarlier = getLocalDate(unixMs) < sheetDate && (hasTime || date < sheetDate);
  const isLater = getLocalDate(unixMs - SHIFT_DURATION_MS) > sheetDate && (hasTime || date > sheetDate);
  const isLaterScan = isLater && id !== GAP_ID && (id.startsWith(ID_PREFIX) || !hasEqualLine(entry, row));
  return !isEarlier && !isLaterScan;
}
