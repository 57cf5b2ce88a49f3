/** @file What the user must do about a queue entry: the node's verdict, and what only this device knows of the visit. */

import { describeExcess, describeLine } from "./entry-text.js";
import { getLines, isIssue } from "./entry.js";
import { formatDate, formatSentence, formatTime } from "./format.js";
import { isFinal } from "./queue.js";

/** @import { Catalog, Context, Handover, Line, QueueEntry } from "./types.js" */

/**
 * @typedef {object} Verdict
 * @property {"wait" | "go" | "offline" | "check" | "stop"} signal `check` needs the user's judgement. `offline` is the
 *   verdict of this depot's computer alone.
 * @property {string} heading
 * @property {string} detail
 */

/**
 * @param {Verdict["signal"]} signal
 * @param {string} heading
 * @param {string} detail
 * @returns {Verdict}
 */
function createVerdict(signal, heading, detail) {
  return { signal, heading, detail: formatSentence(detail) };
}

const GIVEN_VERDICT = createVerdict(
  "check",
  "Already given",
  "Its goods have left, and are booked. Give nothing more.",
);
/** @type {Record<string, Handover | undefined>} By the kind of an entry of this device that has no result yet. */
const UNSENT_OBJECTIONS = {
  reverse: { is_allowed: false, code: "reversing", reason: "A supervisor is reversing it" },
  flag: { is_allowed: false, code: "flagged", reason: "Flagged as a wrong card" },
};

/**
 * @param {Context} context
 * @param {QueueEntry} entry An applied entry that is no issue, and that the node has just confirmed.
 * @returns {Verdict}
 */
function getRecordedVerdict({ catalog, revalidation }, entry) {
  const entryText = `Entry ${entry.submission?.sequence}`;
  const excess = describeExcess(catalog, entry.submission ?? {});
  if (excess) return createVerdict("check", "Recorded, over the allowance", `${entryText}. ${excess}`);
  const waybill = revalidation.findWaybill(entry);
  const heading = waybill?.is_open ? `Send with waybill ${waybill.sender}-${waybill.waybill}` : "Recorded";
  return createVerdict("go", heading, waybill?.is_open === false ? `${entryText}. Its waybill is closed.` : entryText);
}

/**
 * @param {QueueEntry} entry
 * @returns {Line[]} The lines of a scan that has issued nothing whose items are not in the issue that it displays.
 */
export function listMissingLines({ request, submission, isAdopted }) {
  if (!isAdopted || !submission) return [];
  return getLines(request).filter(({ item }) => !getLines(submission.entry).some((line) => line.item === item));
}

/**
 * @param {Catalog} catalog
 * @param {QueueEntry} scan It has issued nothing.
 * @returns {string}
 */
function describeEarlierIssues(catalog, scan) {
  const { submission, earlierIssues } = scan;
  const missingGoods = listMissingLines(scan).map((line) => describeLine(catalog, line));
  const { sequence, submitted_by: author, date, entry } = submission ?? {};
  const handoverDate = entry?.issued_on ?? date;
  const otherSequences = earlierIssues?.sequences?.filter((other) => other !== sequence) ?? [];
  return [
    `Entry ${sequence} by ${author} has issued this already${handoverDate ? `, on ${formatDate(handoverDate)}` : ""}.`,
    ...(missingGoods.length > 0 ? [`It lacks ${missingGoods.join(", ")}.`] : []),
    ...otherSequences.map((other) => `See also entry ${other}.`),
    "Check that the goods were not collected.",
  ].join(" ");
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry An issue that stands, as far as this device knows.
 * @returns {Verdict | undefined} The verdict if the device knows that its goods may have left already.
 */
function findRepeatedVerdict({ catalog, queue }, entry) {
  const { submission, createdUnixMs, rescanCount = 0 } = entry;
  if (entry.isAdopted) return createVerdict("check", "Issued earlier", describeEarlierIssues(catalog, entry));
  if (entry.isGivenOnPaper || entry.isAlreadyGiven) return GIVEN_VERDICT;
  const isOtherTab = queue.isScannedInOtherTab(entry);
  if (queue.classifyVisit(entry) === "current" && rescanCount <= 1 && !isOtherTab) return undefined;
  const subject = typeof submission?.sequence === "number" ? `Entry ${submission.sequence} is for` : "This is";
  const scanText = `${subject} the scan of ${formatTime(createdUnixMs)}${isOtherTab ? " in another tab" : ""}`;
  return createVerdict("check", "Issued earlier", `${scanText}. Check that the goods were not collected already.`);
}

/**
 * @param {QueueEntry} entry
 * @param {Handover} handover It allows the handover.
 * @returns {Verdict}
 */
function getAllowedVerdict({ submission, isRescanned, wasDelayed }, { code, reason }) {
  const isOffline = code === "hand_over_offline";
  const sentences = [
    !isOffline && `Entry ${submission?.sequence}`,
    isRescanned && "Scanned again: give it once only",
    wasDelayed && "It waited through an outage: if the goods were given on paper, give nothing more",
    isOffline && formatSentence(reason),
  ];
  const detail = sentences.filter(Boolean).join(". ");
  return isOffline ? createVerdict("offline", "Hand over offline", detail) : createVerdict("go", "Hand over", detail);
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry An applied entry, or an issue that the offline counter has accepted.
 * @returns {Verdict}
 */
function getAcceptedVerdict(context, entry) {
  const { request, submission } = entry;
  const sequence = submission?.sequence ?? undefined;
  // The node cannot know what this device has not sent yet.
  const objection = context.queue.entries.find(
    (other) => sequence !== undefined && other.request.target_sequence === sequence && !isFinal(other),
  );
  const handover = objection ? UNSENT_OBJECTIONS[objection.request.kind] : context.revalidation.getHandover(entry);
  if (!handover || handover === "checking") return createVerdict("wait", "Wait", "Checking with the depot's computer.");
  const repeatedVerdict = isIssue(request) ? findRepeatedVerdict(context, entry) : undefined;
  if (handover === "unreachable" || handover.code === "unchecked") {
    if (repeatedVerdict) return repeatedVerdict;
    const subject = sequence === undefined ? "It was accepted offline" : `Entry ${sequence} was recorded`;
    const detail = `${subject}, but this device cannot see now whether it still stands.`;
    return createVerdict("check", isIssue(request) ? "Ask a supervisor" : "Not checked", detail);
  }
  if (handover.is_allowed) return repeatedVerdict ?? getAllowedVerdict(entry, handover);
  // The household has presented another card than the one that collected.
  const isOtherCard = entry.isAdopted && submission?.entry.household !== request.household;
  if (repeatedVerdict && isOtherCard && handover.code === "card_blocked") return repeatedVerdict;
  switch (handover.code) {
    case "waiting":
    case "reversing":
      return createVerdict("wait", "Wait", handover.reason);
    case "already_given":
      return entry.isAdopted && repeatedVerdict ? repeatedVerdict : GIVEN_VERDICT;
    case "recorded":
      if (!isIssue(request)) return getRecordedVerdict(context, entry);
      return repeatedVerdict ?? createVerdict("check", "Issued earlier", handover.reason);
    default: {
      const advice = `If its goods have not left, a supervisor can ${sequence === undefined ? "withdraw it" : `reverse entry ${sequence}`}.`;
      if (!isIssue(request)) return createVerdict("stop", "Not recorded", handover.reason);
      return createVerdict("stop", "Do not hand over", `${formatSentence(handover.reason)} ${advice}`);
    }
  }
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry An entry without a result.
 * @returns {Verdict}
 */
function getOpenVerdict({ api, revalidation }, entry) {
  const { state, author, warning, question, isAwaitingIssue, isGivenOnPaper } = entry;
  const handover = revalidation.getHandover(entry);
  const isGiven = isGivenOnPaper || (typeof handover === "object" && handover.code === "already_given");
  const heading = isGiven ? "Given on paper" : "Wait";
  if (state === "pending") {
    const detail = warning ? `Likely to be refused: ${warning}` : "The other depots have not confirmed it yet.";
    return createVerdict("wait", heading, detail);
  }
  if (author !== api.session.name)
    return createVerdict(
      "wait",
      heading,
      `Saved on this device by ${author}; the depot's computer has not accepted it.`,
    );
  if (!question) return createVerdict("wait", heading, "Saved on this device until the depot's computer accepts it.");
  return isAwaitingIssue
    ? createVerdict("wait", heading, "An earlier entry for this household has no result yet.")
    : createVerdict("check", "Not sent", question.text);
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry An entry of the offline counter that is kept or booked.
 * @returns {Verdict}
 */
function getOfflineVerdict(context, entry) {
  const { state, request, question } = entry;
  if (state === "queued" && question) return createVerdict("check", "Not resent", question.text);
  if (isIssue(request)) return getAcceptedVerdict(context, entry);
  const progress = state === "booked" ? "It is now in the ledger." : "No other depot has seen it yet.";
  return createVerdict("offline", "Stored offline", progress);
}

/**
 * Only an entry that the node has just confirmed has the signal `go`, or `offline` if it is an issue.
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {Verdict}
 */
export function getVerdict(context, entry) {
  const { state, request, submission } = entry;
  const reason = entry.reason ? formatSentence(entry.reason) : "";
  /** @type {(heading: string, detail: string) => Verdict} */
  const createRefusal = (heading, detail) =>
    createVerdict("stop", isIssue(request) ? "Do not hand over" : heading, detail);
  if (entry.needsFlag) return createRefusal("Flagged", "Wrong card. If the issue is recorded, this device flags it.");
  if (context.queue.isBeingWithdrawn(entry)) return createVerdict("wait", "Wait", "It is being withdrawn.");
  // Another entry has taken over its goods, so its own result no longer matters.
  if (isFinal(entry) && submission?.decision?.kind === "given" && submission.decision.withdrawal_id)
    return GIVEN_VERDICT;
  switch (state) {
    case "queued":
    case "pending":
      return entry.offlineEntry ? getOfflineVerdict(context, entry) : getOpenVerdict(context, entry);
    case "booked":
      return getOfflineVerdict(context, entry);
    case "applied":
      return getAcceptedVerdict(context, entry);
    case "reversed":
      if (request.kind === "hold_lot") return createVerdict("go", "Released", reason);
      return createRefusal(request.kind === "flag" ? "Dismissed" : "Reversed", reason);
    case "rejected":
    case "refused": {
      const advice = "a supervisor must book its row of the tally sheet.";
      if (entry.isGivenOnPaper || entry.isAlreadyGiven)
        return createVerdict("stop", "Given, but not booked", `${reason} The goods have left, so ${advice}`);
      return createRefusal("Not recorded", entry.wasDelayed ? `${reason} If it was given on paper, ${advice}` : reason);
    }
    case "unknown": {
      const advice = context.hasRole("supervisor") ? "look for it under Entries" : "ask a supervisor to check";
      const cause = formatSentence(reason || "the depot's computer lost its disk");
      return createRefusal("Outcome unknown", `The outcome is unknown. It may have been recorded; ${advice}. ${cause}`);
    }
  }
}
