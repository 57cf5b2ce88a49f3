/** @file Properties of entries and cards. */

/** @import { Card, EntryRequest, Line, Submission } from "./types.js" */

/** The ledger's limit on the lines of one issue. */
export const MAX_LINE_COUNT = 8;

/**
 * @param {string} text A card as it was scanned or typed. The node decides whether it is valid.
 * @returns {Card} The same value for every spelling of one card.
 */
export function normalizeCard(text) {
  const composedText = /[\u0300-\u036f]/.test(text) ? text.normalize("NFC") : text;
  const card = composedText.trim().replace(/\s+/g, " ").toUpperCase();
  return /^\d+$/.test(card) && Number.isSafeInteger(Number(card)) ? Number(card) : card;
}

/**
 * @param {EntryRequest} request
 * @returns {boolean} Whether goods are handed over on the entry's verdict. Those of a dated issue have left already.
 */
export function isIssue({ kind, occurred_on: occurredOn = "now" }) {
  return (kind === "issue" || kind === "basket") && occurredOn === "now";
}

/**
 * @param {EntryRequest} request
 * @returns {boolean}
 */
export function isHouseholdIssue(request) {
  return isIssue(request) && request.household !== undefined;
}

/**
 * @param {EntryRequest} request
 * @returns {string | undefined} The id of the scan that `request` withdraws or replaces at the counter.
 */
export function getDecidedId(request) {
  return isIssue(request) ? request.replaces_id : request.target_id;
}

/**
 * @param {EntryRequest} request
 * @returns {boolean} Whether an open offline counter takes `request`.
 */
export function isOfflineKind(request) {
  return (
    isHouseholdIssue(request) || (["receive", "confirm"].includes(request.kind) && request.occurred_on !== "unknown")
  );
}

/**
 * @param {EntryRequest} request
 * @param {Submission} [repeatedEntry] What the node says that `request` may repeat.
 * @returns {boolean} Whether `request` waits for the result of a scan: if that is refused, `request` repeats nothing.
 */
export function awaitsIssue(request, repeatedEntry) {
  if (repeatedEntry?.offline_outcome) return false;
  return repeatedEntry?.status === "pending" && (isHouseholdIssue(repeatedEntry.entry) || isHouseholdIssue(request));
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
 * @param {EntryRequest} request
 * @returns {boolean} Whether the entry creates a waybill.
 */
export function hasWaybill({ kind, counterparty }) {
  return (kind === "transfer" || kind === "return") && counterparty !== undefined;
}

/**
 * @param {EntryRequest} request
 * @returns {boolean} Whether a clerk's token cannot submit `request`.
 */
export function needsSupervisor(request) {
  if (request.is_offline) return false;
  return !hasWaybill(request) && !["issue", "basket", "receive", "confirm", "flag"].includes(request.kind);
}

/**
 * @param {EntryRequest} request
 * @returns {Line[]}
 */
export function getLines({ lines, item, quantity = 0, lot }) {
  return lines ?? (item === undefined ? [] : [{ item, quantity, lot }]);
}

/**
 * @param {Pick<EntryRequest, "household" | "recipient">} beneficiary
 * @param {Line[]} lines
 * @returns {EntryRequest}
 */
export function createIssueRequest({ household, recipient }, lines) {
  return { household, recipient, ...(lines.length === 1 ? { kind: "issue", ...lines[0] } : { kind: "basket", lines }) };
}

/**
 * @param {Line[]} lines In base units.
 * @param {number} factor
 * @param {{item: string, is_per_household?: boolean}[]} allowances
 * @returns {Line[]} A ration per household is not multiplied.
 */
export function multiplyLines(lines, factor, allowances) {
  const isFixed = (/** @type {Line} */ line) =>
    allowances.some((row) => row.item === line.item && row.is_per_household);
  return lines.map((line) => (isFixed(line) ? line : { ...line, quantity: Number(line.quantity) * factor }));
}

/**
 * @param {Submission} submission
 * @returns {"pending" | "unknown" | "applied" | "reversed" | "rejected"}
 */
export function getSubmissionState({ status, outcome, reversed_by: reversal, is_provisional: isProvisional }) {
  if (isProvisional) return "pending";
  if (status !== "committed") return status;
  if (outcome !== "applied") return "rejected";
  return reversal ? "reversed" : "applied";
}

/**
 * @param {{hold_sequence?: number | null}} lot
 * @returns {boolean} Whether its depot has put `lot` on hold.
 */
export function isHeld(lot) {
  return typeof lot.hold_sequence === "number";
}
