/** @file Whether two requests may record the same event, judged by their content alone. */

import { getLines, isIssue } from "./entry.js";

/** @import { EntryRequest, Line } from "./types.js" */

/** @type {(keyof EntryRequest)[]} */
const SUBJECT_FIELDS = ["household", "recipient", "counterparty", "target_sequence"];
/** @type {(keyof EntryRequest)[]} An entry that lacks one of these may have any value. */
const OPTIONAL_SUBJECT_FIELDS = ["waybill", "issued_on"];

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
 * @returns {boolean} Whether only `earlier` is a count. It may include the goods of `later`.
 */
export function isCountBefore(earlier, later) {
  return earlier.kind === "count" && later.kind !== "count";
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether the requests may be of one kind of event and between the same parties.
 */
function mayHaveSameSubject(earlier, later) {
  const kinds = [earlier, later].map((request) => (isIssue(request) || request.issued_on ? "issue" : request.kind));
  if (kinds.includes("receive") && kinds.includes("confirm")) return hasEqualLine(earlier, later);
  return (
    kinds[0] === kinds[1] &&
    SUBJECT_FIELDS.every((field) => earlier[field] === later[field]) &&
    OPTIONAL_SUBJECT_FIELDS.every((field) => (earlier[field] ?? later[field]) === (later[field] ?? earlier[field]))
  );
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether the requests may record the same event.
 */
export function isPossibleDuplicate(earlier, later) {
  // Goods of any entry but an issue move before it is recorded, so a count already includes them.
  const counted = later.kind === "count" ? earlier : isCountBefore(earlier, later) && !later.issued_on && later;
  const isInCount = counted && !isIssue(counted) && getLines(counted).some(({ quantity }) => quantity !== 0);
  if (!isInCount && !mayHaveSameSubject(earlier, later)) return false;
  const [earlierLines, laterLines] = [getLines(earlier), getLines(later)];
  if (earlierLines.length === 0 || laterLines.length === 0) return true;
  return earlierLines.some((line) => laterLines.some((other) => mayBeSameGoods(line, other)));
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether the outcome of `later` may depend on `earlier`. An entry without goods may concern any.
 */
export function mayDependOn(earlier, later) {
  const [earlierLines, laterLines] = [getLines(earlier), getLines(later)];
  if (earlierLines.length === 0 || laterLines.length === 0) return true;
  return earlierLines.some((line) => laterLines.some(({ item }) => item === line.item));
}

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether both move the same quantity of some item. A count moves nothing.
 */
export function hasEqualLine(earlier, later) {
  return (
    later.kind !== "count" &&
    earlier.kind !== "count" &&
    getLines(later).some(({ item, quantity }) =>
      getLines(earlier).some((line) => line.item === item && line.quantity === quantity && quantity !== 0),
    )
  );
}
