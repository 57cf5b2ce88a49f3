/** @file Finds the entries of any device that may record the same event as a new one. */

import { describeGoods, describeSubject } from "./entry-text.js";
import { getLines, getSubmissionState, isIssue } from "./entry.js";
import { GAP_ID, isImportedFromBefore, isRecent, mayRecordRow } from "./event-times.js";
import { formatDate, getLocalDate, getUtcDate } from "./format.js";
import { SHIFT_DURATION_MS, VISIT_DURATION_MS, isFinal } from "./queue.js";
import { hasEqualLine, isCountBefore, isPossibleDuplicate } from "./similarity.js";

/** @import { Card, Catalog, Context, DuplicateCheck, EntryRequest, Household, QueueEntry, Submission } from "./types.js" */

/** @typedef {Pick<Context, "api" | "queue" | "statusFeed">} Services */

/** A question lists this many entries with other quantities, and counts the rest. */
const MAX_LISTED_COUNT = 3;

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
 * @param {Submission[]} submissions
 * @param {EntryRequest} request
 * @param {DuplicateCheck} check
 * @param {number} createdUnixMs
 * @returns {Submission[]} Those of `submissions` that `request` may repeat, and that the user has not accepted.
 */
export function selectDuplicates(services, submissions, request, { displayedHeight, acceptedKeys }, createdUnixMs) {
  return submissions.filter((submission) => {
    const { status, height, entry } = submission;
    if (!isStanding(submission) || !isPossibleDuplicate(entry, request)) return false;
    if (acceptedKeys.includes(getSubmissionKey(submission))) return false;
    if (status === "pending") return true;
    if (request.issued_on) return mayRecordRow(submission, request);
    // A page displays totals, in which the user cannot recognize a recent entry.
    const isRepeated = hasEqualLine(entry, request) && isRecent(services, submission, createdUnixMs, VISIT_DURATION_MS);
    return isRepeated || Number(height) > displayedHeight;
  });
}

/**
 * @param {Services["api"]} api
 * @param {Card} card
 * @returns {Promise<boolean>} Whether the register has no household with `card`.
 */
async function isUnassigned(api, card) {
  /** @type {Household} */
  const { status } = await api.read(`households/${encodeURIComponent(card)}`);
  return status === "unknown" || status === "unregistered";
}

/**
 * @param {Services} services
 * @param {Card} card
 * @param {boolean} isLateIssue A tally row may name a card that has been replaced, so its successors count too.
 * @returns {ReturnType<Services["api"]["searchSubmissions"]>} The entries of `card`, followed by those of the cards that it
 *   has replaced or is about to, and of its withdrawn replacements, as if they named `card`.
 */
async function searchHousehold({ api }, card, isLateIssue) {
  const result = await api.searchSubmissions({ card }, () => false);
  const { submissions } = result;
  const cards = new Set([card]);
  // The loop also visits the cards that it adds.
  for (const oldCard of cards) {
    const older = oldCard === card ? result : await api.searchSubmissions({ card: oldCard }, () => false);
    older.formerCards.forEach((formerCard) => cards.add(formerCard));
    if (isLateIssue) cards.add((await api.read(`households/${encodeURIComponent(oldCard)}`)).replaced_by ?? card);
    for (const each of older.submissions) {
      const { entry } = each;
      if (isStanding(each) && entry.new_card === oldCard) cards.add(entry.household ?? card);
      if (
        entry.new_card &&
        entry.household === oldCard &&
        each.reversed_by &&
        (await isUnassigned(api, entry.new_card))
      )
        cards.add(entry.new_card);
      if (older !== result) submissions.push(entry.new_card ? each : { ...each, entry: { ...entry, household: card } });
    }
  }
  return result;
}

/**
 * @param {Services} services
 * @param {EntryRequest} request
 * @param {DuplicateCheck | undefined} check
 * @param {number} createdUnixMs
 * @returns {Promise<{candidates: Submission[], checkedId: string}>} The node's entries that may concern `request`, and the
 *   `checked_id` with which the node refuses `request` once they are outdated.
 */
export async function fetchCandidates(services, request, check, createdUnixMs) {
  const [{ api }, { household: card }] = [services, request];
  /** @param {Submission} submission */
  const isDisplayed = ({ height }) => typeof height === "number" && height <= (check?.displayedHeight ?? Infinity);
  /** @param {Submission} submission */
  const isOld = (submission) =>
    isDisplayed(submission) && !isRecent(services, submission, createdUnixMs, VISIT_DURATION_MS);
  const results = await Promise.all(
    card === undefined
      ? [api.searchSubmissions({ without_card: true }, isOld), api.searchSubmissions({}, isDisplayed)]
      : [searchHousehold(services, card, Boolean(request.issued_on))],
  );
  const submissions = results.flatMap((result) => result.submissions);
  const candidates = [...new Map(submissions.map((each) => [getSubmissionKey(each), each])).values()];
  const date = results[0]?.gapEndDate;
  const checkedId = results[0]?.submissions[0]?.id ?? "";
  if (!date) return { candidates, checkedId };
  const height = Math.max(...(await api.getStatus()).history_gaps.map((gap) => gap.last_height));
  const fields = { id: GAP_ID, ticket: 0, entry: request, date, height, submitted_by: "", submitted_unix_ms: 0 };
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
function describeDuplicate(catalog, duplicate, request) {
  if (duplicate.id === GAP_ID) {
    return `The depot's computer lacks entries up to ${formatDate(duplicate.date ?? "")}, so this may be booked already. Restore an archive there to check.`;
  }
  if (isCountBefore(duplicate.entry, request)) {
    return `${duplicate.submitted_by} has counted this item since. If that count includes these goods, submit this anyway and count again.`;
  }
  const date = duplicate.entry.issued_on ?? duplicate.date;
  const parts = [describeSubject(catalog, duplicate.entry), ...describeGoods(catalog, duplicate)];
  if (date) parts.push(`on ${formatDate(date)}`);
  return `Already entered by ${duplicate.submitted_by}: ${parts.join(", ")}.`;
}

/**
 * @param {Catalog} catalog
 * @param {Submission[]} duplicates
 * @param {EntryRequest} request
 * @returns {string} The question whose answer accepts all `duplicates`. It names each one that is not merely of the same item.
 */
export function describeDuplicates(catalog, duplicates, request) {
  /** @param {Submission} duplicate */
  const isClose = ({ entry }) => hasEqualLine(entry, request) || isCountBefore(entry, request);
  const others = duplicates.filter((duplicate) => !isClose(duplicate));
  const listed = [...duplicates.filter(isClose), ...others.splice(0, MAX_LISTED_COUNT)];
  const sentences = listed.map((duplicate) => describeDuplicate(catalog, duplicate, request));
  if (others.length > 0) sentences.push(`${others.length} more entries have other quantities.`);
  return [...sentences, "This would be recorded as well."].join(" ");
}

/**
 * @param {Services} services
 * @param {Submission[]} submissions Those of the card of `scan`.
 * @param {QueueEntry} scan
 * @returns {Submission | undefined} A recent issue of the same items that this device's queue does not have.
 */
export function findEarlierIssue(services, submissions, scan) {
  const items = getLines(scan.request).map(({ item }) => item);
  const issues = services.queue.entries.filter(
    (entry) =>
      isIssue(entry.request) &&
      entry.request.household === scan.request.household &&
      // The device's clock alone does not show that an issue is from an earlier visit.
      (entry.id === scan.id || services.queue.classifyVisit(entry) !== "earlier"),
  );
  // A scan that waited through an outage may be on that day's tally sheet too.
  const [{ createdUnixMs }, ledgerDate] = [scan, services.statusFeed.lastStatus.date];
  const hasWrongClock = getUtcDate(Date.now()) !== ledgerDate;
  const scanDates = [getLocalDate(createdUnixMs), ...(hasWrongClock ? [ledgerDate] : [])];
  /** @param {Submission} submission */
  const isInQueue = ({ id, sequence }) =>
    issues.some((entry) => entry.id === id) ||
    (typeof sequence === "number" &&
      (scan.acceptedSequences?.includes(sequence) || issues.some((entry) => entry.submission?.sequence === sequence)));
  return submissions.find(
    (submission) =>
      (isIssue(submission.entry) || scanDates.includes(submission.entry.issued_on ?? "")) &&
      submission.id !== GAP_ID &&
      (isStanding(submission) || submission.sequence === (scan.reversedSequence ?? NaN)) &&
      getLines(submission.entry).some(({ item }) => items.includes(item)) &&
      !isInQueue(submission) &&
      (hasWrongClock || !isImportedFromBefore(submission, createdUnixMs - SHIFT_DURATION_MS)) &&
      (submission.status === "pending" ||
        submission.id === scan.awaitedId ||
        isRecent(services, submission, createdUnixMs, SHIFT_DURATION_MS)),
  );
}

/**
 * @param {Submission} submission A duplicate of `entry`.
 * @param {QueueEntry} entry
 * @returns {boolean} Whether it may be an earlier try of `entry` whose id the node has lost.
 */
export function mayBeLostTry(submission, { request, firstTriedHeight }) {
  const { id, height, entry } = submission;
  const hasSameGoods = getLines(request).every((line) =>
    getLines(entry).some(({ item, quantity }) => item === line.item && quantity === line.quantity),
  );
  return (
    (!id || id === GAP_ID) &&
    Number(height) > (firstTriedHeight ?? Infinity) &&
    entry.kind === request.kind &&
    hasSameGoods
  );
}

/**
 * A search misses the entries before a checkpoint, and those of a card that another depot gave out and withdrew. The state
 * has each card's last collection of the items that have a limit.
 * @param {Services} services
 * @param {Submission[]} submissions Those of the card of `scan`.
 * @param {QueueEntry} scan
 * @returns {Promise<boolean>} Whether the card may have got the basket within a shift, in an entry that the node lacks.
 */
export async function mayHaveUnlistedIssue(services, submissions, { request, createdUnixMs, isGapAccepted }) {
  if (isGapAccepted) return false;
  const { api, statusFeed } = services;
  /** @param {Submission} submission */
  const isWithinShift = (submission) => isRecent(services, submission, createdUnixMs, SHIFT_DURATION_MS);
  const gap = submissions.find((submission) => submission.id === GAP_ID && isWithinShift(submission));
  /** @type {Household} */
  const { allowances } = await api.read(`households/${encodeURIComponent(request.household ?? "")}`);
  const basketAllowances = allowances.filter(({ item }) => getLines(request).some((line) => line.item === item));
  /** @param {Household["allowances"][number]} allowance */
  const isUnexplained = ({ item, last_collection: collection }) => {
    if (!collection) return false;
    const { depot, date } = collection;
    const others = submissions.filter(
      (other) => other.id !== GAP_ID && isStanding(other) && getLines(other.entry).some((line) => line.item === item),
    );
    if (gap) return isWithinShift({ ...gap, date }) && !others.some((other) => other.date === date);
    // A pending entry may have committed since the search, and a correction of the date moves a collection.
    const isExplained = others.some((other) => (other.date ?? date) >= date);
    return depot === api.session.depot && date === statusFeed.lastStatus.date && !isExplained;
  };
  const hasUnlimitedItem = getLines(request).some((line) => !allowances.some(({ item }) => item === line.item));
  return (gap !== undefined && hasUnlimitedItem) || basketAllowances.some(isUnexplained);
}
