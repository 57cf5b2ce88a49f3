/** @file The checks between a dialog's Submit and the queue. A failed check leaves the dialog open with its input. */

import { INVALID_REQUEST_STATUSES, hasStatus } from "../api.js";
import { createElement } from "../dom.js";
import { describeGoods, describeSubject } from "../entry-text.js";
import { getLines, getSubmissionState, isIssue } from "../entry.js";
import { formatSentence } from "../format.js";
import { openDialog } from "../forms.js";
import { isFinal } from "../queue.js";

/** @import { Child } from "../dom.js" */
/** @import { Context, EntryRequest, Submission } from "../types.js" */

/** @type {(keyof EntryRequest)[]} */
const SUBJECT_FIELDS = ["kind", "household", "recipient", "counterparty", "waybill", "target_sequence", "issued_on"];

/**
 * @param {EntryRequest} earlier
 * @param {EntryRequest} later
 * @returns {boolean} Whether the requests may record the same event.
 */
function isPossibleDuplicate(earlier, later) {
  // Goods of any entry but an issue move before it is recorded, so a count already includes them.
  const isInCount = later.kind === "count" && !isIssue(earlier) && getLines(earlier).length > 0;
  const isAlsoScanned = later.kind === "late_issue" && isIssue(earlier) && earlier.household === later.household;
  if (!isInCount && !isAlsoScanned && SUBJECT_FIELDS.some((field) => earlier[field] !== later[field])) return false;
  const [earlierKeys = [], laterKeys = []] = [earlier, later].map((request) =>
    getLines(request).map(({ item, lot }) => `${item}/${lot?.toUpperCase()}`),
  );
  return earlierKeys.length === 0 || laterKeys.length === 0 || earlierKeys.some((key) => laterKeys.includes(key));
}

/**
 * @param {Context} context
 * @param {EntryRequest} request
 * @param {number} openedHeight The user cannot have seen the effect of later blocks.
 * @returns {Promise<string>} Why `request` may be a mistake, or the empty string. Throws if the node refuses it.
 */
async function findWarning({ api, catalog, queue }, request, openedHeight) {
  const candidates = queue.entries
    .filter((entry) => !isFinal(entry))
    .map((entry) => ({ entry: entry.request, submitted_by: entry.author }));
  let rejection = null;
  try {
    // A row of a tally sheet may have been booked or scanned at any time since its date.
    const card = request.kind === "late_issue" ? request.household : undefined;
    const [prediction, { entries }, orphans] = await Promise.all([
      api.predictOutcome(request),
      api.read("entries", { limit: 200, card }),
      card === undefined ? { entries: [] } : api.read("entries", { limit: 200, card, without_id: "true" }),
    ]);
    rejection = prediction.reason;
    for (const submission of /** @type {Submission[]} */ ([...entries, ...orphans.entries])) {
      const state = getSubmissionState(submission);
      const isUnseen = request.issued_on
        ? (submission.date ?? "") >= request.issued_on
        : Number(submission.height) > openedHeight;
      if (state === "pending" || (state === "applied" && isUnseen)) candidates.push(submission);
    }
  } catch (error) {
    // Without a node, the entry is saved unchecked.
    if (hasStatus(error, ...INVALID_REQUEST_STATUSES)) throw error;
  }
  const duplicate = candidates.find(({ entry }) => isPossibleDuplicate(entry, request));
  if (!duplicate) return rejection ? `This will be refused. ${formatSentence(rejection)}` : "";
  const description = [describeSubject(catalog, duplicate.entry), ...describeGoods(catalog, duplicate)].join(", ");
  return `Already entered by ${duplicate.submitted_by}: ${description}. This would be recorded as well.`;
}

/**
 * @param {Context} context
 * @param {string} title
 * @param {Child[]} children
 * @param {() => EntryRequest | EntryRequest[]} createRequests Only the first request is checked. The others are sent if
 *   it is applied.
 * @param {() => void} [handleSuccess]
 */
export function openEntryDialog(context, title, children, createRequests, handleSuccess) {
  const openedHeight = context.displayedHeight ?? context.api.getKnownHeight();
  const overrideInput = createElement("input", { type: "checkbox" });
  const override = createElement("label", { className: "checkbox", hidden: true }, overrideInput, "Submit it anyway");
  let displayedWarning = "";

  async function submit() {
    const [request, ...dependentRequests] = [createRequests()].flat();
    if (!request) throw new Error("Enter a quantity.");
    const warning = await findWarning(context, request, openedHeight);
    if (warning && (override.hidden || !overrideInput.checked || warning !== displayedWarning)) {
      displayedWarning = warning;
      overrideInput.checked = override.hidden = false;
      throw new Error(warning);
    }
    const { id } = await context.queue.addEntry(request);
    for (const dependentRequest of dependentRequests)
      await context.queue.addEntry(dependentRequest, { prerequisiteId: id });
    if (isIssue(request)) location.hash = "#counter";
    scrollTo(0, 0);
  }

  openDialog({ title, children, confirmation: override, submitLabel: "Submit", submit, handleSuccess });
}
