/** @file What the user must do about a queue entry. */

import { describeDuplicates } from "./duplicates.js";
import { isIssue } from "./entry.js";
import { formatDate, formatSentence, formatTime } from "./format.js";

/** @import { Context, QueueEntry } from "./types.js" */

/**
 * @typedef {object} Verdict
 * @property {"wait" | "go" | "check" | "stop"} signal `check` needs the user's judgement.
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

/**
 * @param {Context} context
 * @param {QueueEntry} entry An applied entry.
 * @returns {Verdict}
 */
function getAppliedVerdict({ queue, revalidation }, entry) {
  const { request, submission, createdUnixMs, rescanCount = 0 } = entry;
  const validity = revalidation.getValidity(entry);
  const entryText = `Entry ${submission?.sequence}`;
  if (validity === "reversing") return createVerdict("wait", "Wait", "A supervisor is reversing it.");
  if (validity === "unchecked") return createVerdict("wait", "Wait", "Checking with the depot's computer.");
  if (validity === "expired") {
    const detail = `${entryText} was recorded, but this device cannot see now whether it still stands.`;
    return createVerdict("check", isIssue(request) ? "Ask a supervisor" : "Not checked", detail);
  }
  if (!isIssue(request)) {
    const waybill = revalidation.findWaybill(entry);
    const heading = waybill?.is_open ? `Send with waybill ${waybill.sender}-${waybill.waybill}` : "Recorded";
    return createVerdict(
      "go",
      heading,
      waybill?.is_open === false ? `${entryText}. Its waybill is closed.` : entryText,
    );
  }
  const lot = revalidation.findUnusableLot(entry);
  const excessDate = revalidation.findExcessDate(entry);
  const cause =
    (excessDate && `It exceeds the household's limit on this depot's date, ${formatDate(excessDate)}`) ||
    (lot && `Lot ${lot.lot} is now ${lot.is_recalled ? "recalled" : "expired"}`) ||
    (validity === "flagged" && "Flagged as a wrong card");
  if (cause) {
    return createVerdict("stop", "Do not hand over", `${cause}. A supervisor can reverse ${entryText.toLowerCase()}.`);
  }
  if (entry.isAdopted) {
    const detail = `${entryText} by ${submission?.submitted_by} has issued this already. Check that the goods were not collected.`;
    return createVerdict("check", "Issued earlier", detail);
  }
  if (queue.classifyVisit(entry) !== "current" || rescanCount > 1) {
    const detail = `${entryText} is for the scan of ${formatTime(createdUnixMs)}. Check that the goods were not collected already.`;
    return createVerdict("check", "Issued earlier", detail);
  }
  return createVerdict(
    "go",
    "Hand over",
    entry.isRescanned ? `${entryText}. Scanned again: give it once only.` : entryText,
  );
}

/**
 * Only an applied entry that the node has just confirmed has the signal `go`.
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {Verdict}
 */
export function getVerdict(context, entry) {
  const { state, request, author, reason = "", warning } = entry;
  /** @type {(heading: string, detail: string) => Verdict} */
  const createRefusal = (heading, detail) =>
    createVerdict("stop", isIssue(request) ? "Do not hand over" : heading, detail);
  if (entry.duplicates)
    return createVerdict("check", "Not sent", describeDuplicates(context.catalog, entry.duplicates, request));
  switch (state) {
    case "queued":
      if (entry.question) return createVerdict("check", "Not sent", entry.question.text);
      return author === context.api.session.name
        ? createVerdict("wait", "Wait", "Saved on this device until the depot's computer accepts it.")
        : createVerdict("wait", "Wait", `Saved on this device by ${author}; the depot's computer has not accepted it.`);
    case "pending":
      return createVerdict(
        "wait",
        "Wait",
        warning ? `Likely to be refused: ${warning}` : "The other depots have not confirmed it yet.",
      );
    case "applied":
      return getAppliedVerdict(context, entry);
    case "reversed":
      return createRefusal("Reversed", reason);
    case "rejected":
    case "refused":
      return createRefusal("Not recorded", reason);
    case "unknown":
      return createRefusal(
        "Outcome unknown",
        `It may have been recorded; ask a supervisor to check. ${formatSentence(reason || "the depot's computer lost its disk")}`,
      );
  }
}
