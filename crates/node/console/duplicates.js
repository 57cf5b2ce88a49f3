/** @file Finds the entries of any device that may record the same event as a new one. */

import { describeGoods, describeSubject } from "./entry-text.js";
import { getLines, getSubmissionState, isIssue } from "./entry.js";
import { DAY_MS, formatDate } from "./format.js";
import { SHIFT_DURATION_MS, VISIT_DURATION_MS, isFinal } from "./queue.js";

/** @import { Catalog, Context, DuplicateCheck, EntryRequest, Household, Line, QueueEntry, Submission } from "./types.js" */

/** @typedef {Pick<Context, "api" | "queue" | "statusFeed">} Services */

/** The id of a candidate that stands for the tally rows and scans in a gap of the node's history. */
const GAP_ID = "history gap";
/** @type {(keyof EntryRequest)[]} */
const SUBJECT_FIELDS = ["kind", "household", "recipient", "counterparty", "waybill", "target_sequence", "issued_on"];

/**
 * @param {Submission} submission
 * @returns {string} Identifies `submission`, also if the node lost its id.
 */
export function getSubmissionKey({ id, sequence }) {
  return id || `entry ${sequence}`;
}

/**
 * @param {Submission} submission
 * @returns {boolean} Whether the entry has an effect, or may get one.
 */
function isStanding(submission) {
  return ["pending", "applied"].includes(getSubmissionState(submission));
}

/**
 * @param {Services} services
 * @param {Submission} submission
 * @param {number} maxAgeMs
 * @returns {boolean} Uses the ledger's date as well as the node's clock, because that may have been reset.
 */
function isRecent({ api, statusFeed }, { id, date, submitted_unix_ms: submittedUnixMs }, maxAgeMs) {
  if (!date) return api.nodeUnixMs - submittedUnixMs < maxAgeMs;
  const ledgerAgeMs = Date.parse(statusFeed.lastStatus.date) - Date.parse(date);
  // An entry whose id is lost has only its date.
  const latestUnixMs = id ? submittedUnixMs : Date.parse(date) + DAY_MS;
  const hadWrongClock = latestUnixMs < Date.parse(date) - DAY_MS;
  return ledgerAgeMs <= DAY_MS && (hadWrongClock || api.nodeUnixMs - latestUnixMs < maxAgeMs);
}

/**
 * @param {Line} left
 * @param {Line} right
 * @returns {boolean} A line without a lot may be of any.
 */
function mayBeSameGoods(left, right) {
  return left.item === right.item && (!left.lot || !right.lot || left.lot.toUpperCase() === right.lot.toUpperCase());
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether only `earlier` is a count. It may include the goods of `later` if that waited on its device.
 */
export function isCountBefore(earlier, later) {
  return earlier.kind === "count" && later.kind !== "count";
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether the requests may record the same event.
 */
function isPossibleDuplicate(earlier, later) {
  // Goods of any entry but an issue move before it is recorded, so a count already includes them.
  const counted = later.kind === "count" ? earlier : isCountBefore(earlier, later) && !later.issued_on && later;
  const isInCount = counted && !isIssue(counted) && getLines(counted).length > 0;
  const isAlsoScanned = later.kind === "late_issue" && isIssue(earlier) && earlier.household === later.household;
  if (!isInCount && !isAlsoScanned && SUBJECT_FIELDS.some((field) => earlier[field] !== later[field])) return false;
  const [earlierLines, laterLines] = [getLines(earlier), getLines(later)];
  if (earlierLines.length === 0 || laterLines.length === 0) return true;
  return earlierLines.some((line) => laterLines.some((other) => mayBeSameGoods(line, other)));
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether both move the same quantity of some item. A count moves nothing.
 */
function hasEqualLine(earlier, later) {
  return (
    later.kind !== "count" &&
    earlier.kind !== "count" &&
    getLines(later).some(({ item, quantity }) =>
      getLines(earlier).some((line) => line.item === item && line.quantity === quantity),
    )
  );
}

/**
 * @param {Services} services
 * @param {Submission[]} submissions
 * @param {EntryRequest} request
 * @param {DuplicateCheck} check
 * @returns {Submission[]} Those of `submissions` that `request` may repeat, and that the user has not accepted.
 */
export function selectDuplicates(services, submissions, request, { displayedHeight, acceptedKeys }) {
  return submissions.filter((submission) => {
    const { status, height, date, entry } = submission;
    if (!isStanding(submission) || !isPossibleDuplicate(entry, request)) return false;
    if (acceptedKeys.includes(getSubmissionKey(submission))) return false;
    if (status === "pending") return true;
    // A row of a tally sheet may have been booked or scanned at any time since its date.
    if (request.issued_on) return !date || date >= request.issued_on;
    // A page displays totals, in which the user cannot recognize a recent entry.
    const isRepeated = hasEqualLine(entry, request) && isRecent(services, submission, VISIT_DURATION_MS);
    return isRepeated || Number(height) > displayedHeight;
  });
}

/**
 * @param {Services} services
 * @param {EntryRequest} request
 * @returns {Promise<{candidates: Submission[], checkedId: string}>} The node's latest entries that may concern `request`,
 *   and the `checked_id` with which the node refuses `request` once they are outdated.
 */
export async function fetchCandidates({ api }, request) {
  const { household: card, issued_on: issuedOn } = request;
  // A busy counter soon fills the unfiltered list.
  const filters = card === undefined ? [{ without_card: true }, {}] : [{ card }];
  const results = await Promise.all(filters.map((filter) => api.searchSubmissions(filter)));
  const [candidates, date] = [results.flatMap(({ submissions }) => submissions), results[0]?.gapEndDate];
  const checkedId = results[0]?.submissions[0]?.id ?? "";
  if (!issuedOn || !date) return { candidates, checkedId };
  const fields = { id: GAP_ID, ticket: 0, entry: request, date, submitted_by: "", submitted_unix_ms: 0 };
  return { candidates: [...candidates, { ...fields, status: "committed", outcome: "applied" }], checkedId };
}

/**
 * @param {Services} services
 * @returns {Submission[]} This device's entries, as the node last reported them or as if they were pending.
 */
export function listLocalCandidates({ queue }) {
  return queue.entries.flatMap((entry) => {
    const { id, state, submission, request, author, createdUnixMs } = entry;
    if (isFinal(entry)) return state === "applied" && submission ? submission : [];
    const fields = { id, ticket: 0, entry: request, submitted_by: author, submitted_unix_ms: createdUnixMs };
    return { ...fields, status: /** @type {const} */ ("pending") };
  });
}

/**
 * @param {Catalog} catalog
 * @param {Submission} duplicate
 * @param {EntryRequest} request
 * @returns {string}
 */
export function describeDuplicate(catalog, duplicate, request) {
  if (duplicate.id === GAP_ID) {
    return `The depot's computer lacks entries up to ${formatDate(duplicate.date ?? "")}, so this may be booked already. Restore an archive there to check.`;
  }
  if (isCountBefore(duplicate.entry, request)) {
    return `${duplicate.submitted_by} has counted this item since. If that count includes these goods, submit this anyway and count again.`;
  }
  const date = duplicate.entry.issued_on ?? duplicate.date;
  const parts = [describeSubject(catalog, duplicate.entry), ...describeGoods(catalog, duplicate)];
  if (date) parts.push(`on ${formatDate(date)}`);
  return `Already entered by ${duplicate.submitted_by}: ${parts.join(", ")}. This would be recorded as well.`;
}

/**
 * @param {Services} services
 * @param {Submission[]} submissions Those of the card of `scan`.
 * @param {QueueEntry} scan
 * @returns {Submission | undefined} A recent issue of the same items that this device's queue does not have.
 */
export function findEarlierIssue(services, submissions, scan) {
  const items = getLines(scan.request).map(({ item }) => item);
  const issues = services.queue.entries.filter(({ request }) => isIssue(request));
  // A scan that waited through an outage may be on that day's tally sheet too.
  const scanDates = [new Date(scan.createdUnixMs).toISOString().slice(0, 10), services.statusFeed.lastStatus.date];
  /** @param {Submission} submission */
  const isInQueue = ({ id, sequence }) =>
    issues.some((entry) => entry.id === id) ||
    (typeof sequence === "number" &&
      (sequence === scan.unclearedSequence || issues.some((entry) => entry.submission?.sequence === sequence)));
  return submissions.find(
    (submission) =>
      (isIssue(submission.entry) || scanDates.includes(submission.entry.issued_on ?? "")) &&
      isStanding(submission) &&
      getLines(submission.entry).some(({ item }) => items.includes(item)) &&
      !isInQueue(submission) &&
      (submission.status === "pending" || isRecent(services, submission, SHIFT_DURATION_MS)),
  );
}

/**
 * A node that caught up from a checkpoint lacks the entries before it, but its state has each card's last collection.
 * @param {Services} services
 * @param {Submission[]} submissions Those of the card of `request`.
 * @param {EntryRequest} request
 * @returns {Promise<boolean>} Whether the card got one of the items here today, in an entry that the node lacks.
 */
export async function hasUnlistedCollection({ api, statusFeed }, submissions, request) {
  const { date, history_gaps: gaps } = statusFeed.status?.stale === false ? statusFeed.status : await api.getStatus();
  if (gaps.length === 0) return false;
  /** @type {Household} */
  const { allowances } = await api.read(`households/${encodeURIComponent(request.household ?? "")}`);
  return allowances.some(({ item, last_collection: collection }) => {
    /** @param {EntryRequest} other */
    const hasItem = (other) => getLines(other).some((line) => line.item === item);
    const isListed = submissions.some((other) => isStanding(other) && other.date === date && hasItem(other.entry));
    return hasItem(request) && collection?.depot === api.session.depot && collection.date === date && !isListed;
  });
}
