/** @file What the user must do about a queue entry. */

import { describeExcess, describeLine } from "./entry-text.js";
import { getLines, isIssue } from "./entry.js";
import { formatDate, formatSentence, formatTime } from "./format.js";

/** @import { Catalog, Context, Line, QueueEntry } from "./types.js" */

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

/** @type {Record<string, string | undefined>} The statuses of a card that may not collect. */
const BLOCKED_CARD_TEXTS = {
  replaced: "This card has been replaced",
  suspended: "This card is suspended",
  merged: "This household has joined another",
  unknown: "This card is no longer in the register",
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
 * @param {QueueEntry} entry An applied issue that the node has just confirmed.
 * @returns {Verdict}
 */
function getIssuedVerdict({ catalog, queue, revalidation }, entry) {
  const { submission, createdUnixMs, rescanCount = 0 } = entry;
  const entryText = `Entry ${submission?.sequence}`;
  const cardStatus = revalidation.cardChecks.getStatus(entry);
  if (cardStatus === "unchecked") return createVerdict("wait", "Wait", "Checking the card.");
  const lot = revalidation.findUnusableLot(entry);
  const cause =
    BLOCKED_CARD_TEXTS[cardStatus ?? ""] ||
    (lot?.is_recalled && `Lot ${lot.lot} is now recalled`) ||
    (lot?.is_expired && `Lot ${lot.lot} is now expired`) ||
    (lot && `Lot ${lot.lot} is now on hold`) ||
    (revalidation.getValidity(entry) === "flagged" && "Flagged as a wrong card");
  if (cause) {
    const advice = `If its goods have not left, a supervisor can reverse ${entryText.toLowerCase()}.`;
    return createVerdict("stop", "Do not hand over", `${cause}. ${advice}`);
  }
  if (entry.isAdopted) return createVerdict("check", "Issued earlier", describeEarlierIssues(catalog, entry));
  if (entry.isGivenOnPaper)
    return createVerdict("check", "Already given", `${entryText} books what was given on paper. Give nothing more.`);
  if (queue.classifyVisit(entry) !== "current" || rescanCount > 1) {
    const detail = `${entryText} is for the scan of ${formatTime(createdUnixMs)}. Check that the goods were not collected already.`;
    return createVerdict("check", "Issued earlier", detail);
  }
  const sentences = [
    entryText,
    entry.isRescanned && "Scanned again: give it once only",
    entry.wasDelayed && "It waited through an outage: if the goods were given on paper, give nothing more",
  ];
  return createVerdict("go", "Hand over", sentences.filter(Boolean).join(". "));
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry An applied entry.
 * @returns {Verdict}
 */
function getAppliedVerdict(context, entry) {
  const validity = context.revalidation.getValidity(entry);
  if (validity === "reversing") return createVerdict("wait", "Wait", "A supervisor is reversing it.");
  if (validity === "unchecked") return createVerdict("wait", "Wait", "Checking with the depot's computer.");
  if (validity === "expired") {
    const detail = `Entry ${entry.submission?.sequence} was recorded, but this device cannot see now whether it still stands.`;
    return createVerdict("check", isIssue(entry.request) ? "Ask a supervisor" : "Not checked", detail);
  }
  return isIssue(entry.request) ? getIssuedVerdict(context, entry) : getRecordedVerdict(context, entry);
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry An entry without a result.
 * @returns {Verdict}
 */
function getOpenVerdict({ api }, { state, author, warning, question, isAwaitingIssue, isGivenOnPaper }) {
  const heading = isGivenOnPaper ? "Given on paper" : "Wait";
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
function getOfflineVerdict({ queue }, entry) {
  const { state, request, question, createdUnixMs } = entry;
  if (state === "queued" && question) return createVerdict("check", "Not resent", question.text);
  const progress = state === "booked" ? "It is now in the ledger." : "No other depot has seen it yet.";
  if (!isIssue(request)) return createVerdict("offline", "Stored offline", progress);
  if (entry.isAlreadyGiven) return createVerdict("check", "Already given", `Give nothing more. ${progress}`);
  if (queue.classifyVisit(entry) !== "current") {
    const detail = `This is the scan of ${formatTime(createdUnixMs)}. Check that the goods were not collected already.`;
    return createVerdict("check", "Issued earlier", `${detail} ${progress}`);
  }
  const repetition = entry.isRescanned ? "Scanned again: give it once only. " : "";
  return createVerdict("offline", "Hand over offline", `${repetition}${progress}`);
}

/**
 * Only an applied entry that the node has just confirmed has the signal `go`.
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {Verdict}
 */
export function getVerdict(context, entry) {
  const { state, request, reason = "" } = entry;
  /** @type {(heading: string, detail: string) => Verdict} */
  const createRefusal = (heading, detail) =>
    createVerdict("stop", isIssue(request) ? "Do not hand over" : heading, detail);
  if (entry.needsFlag) return createRefusal("Flagged", "Wrong card. If the issue is recorded, this device flags it.");
  if (context.queue.isBeingWithdrawn(entry)) return createVerdict("wait", "Wait", "It is being withdrawn.");
  switch (state) {
    case "queued":
    case "pending":
      return entry.offlineEntry ? getOfflineVerdict(context, entry) : getOpenVerdict(context, entry);
    case "booked":
      return getOfflineVerdict(context, entry);
    case "applied":
      return getAppliedVerdict(context, entry);
    case "reversed":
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
      return createRefusal("Outcome unknown", `It may have been recorded; ${advice}. ${cause}`);
    }
  }
}
