/**
 * @file The checks between a dialog's Submit and the queue. A failed check leaves the dialog open with its input.
 * While the node is asked, the entry is in the queue's log, so it survives a closed tab.
 */

import { INVALID_REQUEST_STATUSES, POSTPONED_MESSAGE_TEXT, hasStatus, isPostponedMessage, isQuestion } from "../api.js";
import { createElement } from "../dom.js";
import { describeExcess } from "../entry-text.js";
import { awaitsIssue, isIssue } from "../entry.js";
import { formatSentence } from "../format.js";
import { openDialog } from "../forms.js";
import { askQuestion } from "../question.js";
import { generateId } from "../queue.js";
import { describeDoubtfulDate } from "./date-check.js";

/** @import { Child } from "../dom.js" */
/** @import { Catalog, Context, EntryRequest, NewQueueEntry, Prediction } from "../types.js" */

/**
 * @typedef {object} Check What the user knows when a form opens.
 * @property {number} displayedHeight The user cannot have seen the effect of later blocks.
 * @property {string[]} ownCountIds The counts that this device has entered, which other entries may follow at once.
 */

/**
 * @typedef {object} CheckedRequest
 * @property {EntryRequest} request It includes `answers`.
 * @property {Record<string, any>} answers
 * @property {Prediction | null} prediction `null` if the node cannot decide yet. The queue then asks the questions.
 * @property {Partial<NewQueueEntry>} fields The second argument of `queue.addEntry`.
 */

/**
 * @param {Context} context
 * @returns {Check}
 */
export function createCheck({ api, queue, displayedHeight = api.getKnownHeight() }) {
  const ownCounts = queue.entries.filter(
    ({ request, submission }) => request.kind === "count" && (submission?.height ?? Infinity) > displayedHeight,
  );
  return { displayedHeight, ownCountIds: ownCounts.map(({ id }) => id) };
}

/**
 * Predicts the outcome of `request`, and asks the user each of the node's questions. Throws if `request` is invalid.
 * @param {Context} context
 * @param {EntryRequest} request
 * @param {Check} [check]
 * @param {object} [options]
 * @param {() => boolean} [options.isOpen] No question is asked once it returns false.
 * @param {(request: EntryRequest, fields: Partial<NewQueueEntry>) => () => void} [options.logRequest] Saves the request
 *   while the node is asked, and returns the function that ends that.
 * @returns {Promise<CheckedRequest | null>} `null` if the user has cancelled.
 */
export async function checkRequest(
  context,
  request,
  check = createCheck(context),
  { isOpen = () => true, logRequest } = {},
) {
  const duplicateCheck = { displayedHeight: check.displayedHeight, displayedDate: context.statusFeed.lastStatus.date };
  const ownCounts = request.kind !== "count" && { distinct_from: { ids: check.ownCountIds } };
  const answers = {};
  let prediction = null;
  for (;;) {
    const answeredRequest = { ...ownCounts, ...request, ...answers };
    const removeFromLog = logRequest?.(answeredRequest, { duplicateCheck, answers });
    try {
      const reply = context.api.predictOutcome(answeredRequest, { createdUnixMs: Date.now(), duplicateCheck });
      prediction = await reply.finally(removeFromLog);
    } catch (error) {
      if (!isQuestion(error)) {
        if (hasStatus(error, ...INVALID_REQUEST_STATUSES)) throw error;
        if (isPostponedMessage(request, error)) throw new Error(POSTPONED_MESSAGE_TEXT, { cause: error });
      } else if (!awaitsIssue(request, error.repeatedEntry)) {
        const fields = isOpen() && (await askQuestion(error.question));
        if (!fields) return null;
        Object.assign(answers, fields);
        continue;
      }
    }
    return isOpen() ? { request: answeredRequest, answers, prediction, fields: { duplicateCheck, answers } } : null;
  }
}

/**
 * @param {Catalog} catalog
 * @param {Prediction | null} prediction
 * @returns {string} Why the user should look at the entry again, or the empty string.
 */
function describeWarning(catalog, prediction) {
  if (prediction?.reason) return `This will be refused. ${formatSentence(prediction.reason)}`;
  const excess = prediction && describeExcess(catalog, prediction);
  return excess ? `${excess}. Check the card and the quantities. If the goods were given, book them.` : "";
}

/**
 * @param {Context} context
 * @param {string} title
 * @param {Child[]} children
 * @param {() => EntryRequest | EntryRequest[] | Promise<EntryRequest | EntryRequest[]>} createRequests Only the first
 *   request is checked. The others are sent if it is applied.
 * @param {(ids: string[], answers: Record<string, any>) => void} [handleSuccess]
 * @param {(prediction: Prediction) => string | Promise<string>} [describeChange] What others have changed since the
 *   dialog opened, or the empty string.
 */
export function openEntryDialog(context, title, children, createRequests, handleSuccess, describeChange) {
  const { catalog, queue } = context;
  const check = createCheck(context);
  const overrideInput = createElement("input", { type: "checkbox" });
  const override = createElement("label", { className: "checkbox", hidden: true }, overrideInput, "Submit it anyway");
  let displayedWarning = "";
  /** @type {Record<string, any>} */
  let answers = {};
  /** @type {string[]} */
  const ids = [];

  /**
   * @param {CheckedRequest} checked
   * @returns {Promise<string>} An entry whose checks get no reply is queued like one without a prediction.
   */
  async function findWarning({ request, prediction }) {
    const warning = describeWarning(catalog, prediction);
    if (warning) return warning;
    const checks = [describeDoubtfulDate(context, request, prediction), prediction && describeChange?.(prediction)];
    const results = await Promise.allSettled(checks);
    return results.flatMap((result) => (result.status === "fulfilled" && result.value) || []).join(" ");
  }

  async function submit() {
    const [request, ...dependentRequests] = [await createRequests()].flat();
    if (!request) throw new Error("Enter a quantity.");
    // An edit hides the override, so the earlier answers are those of this request.
    const isOverridden = !override.hidden && overrideInput.checked;
    if (!isOverridden) answers = {};
    const entryIds = [request, ...dependentRequests].map(generateId);
    /** @type {(first: EntryRequest, fields: Partial<NewQueueEntry>) => [EntryRequest, Partial<NewQueueEntry>][]} */
    const listEntries = (first, fields) =>
      [first, ...dependentRequests].map((each, index) => [
        each,
        index === 0
          ? { ...fields, id: entryIds[0], answers: { ...answers, ...fields.answers } }
          : { id: entryIds[index], prerequisiteId: entryIds[0] },
      ]);
    let isQueuedByOtherTab = false;
    /** @type {(first: EntryRequest, fields: Partial<NewQueueEntry>) => () => void} */
    const logRequest = (first, fields) => {
      const removers = listEntries(first, fields).map((entry) => queue.logEntry(...entry));
      return () => {
        for (const removeFromLog of removers) if (!removeFromLog()) isQueuedByOtherTab = true;
      };
    };

    /** @returns {Promise<CheckedRequest>} Rejects with the text that the form displays. */
    const runChecks = async () => {
      const options = { logRequest, isOpen: () => !isQueuedByOtherTab };
      const checked = await checkRequest(context, { ...request, ...answers }, check, options);
      if (!checked) throw new Error("Nothing was recorded.");
      Object.assign(answers, checked.answers);
      const warning = await findWarning(checked).finally(logRequest(checked.request, checked.fields));
      if (warning && (!isOverridden || warning !== displayedWarning)) {
        displayedWarning = warning;
        overrideInput.checked = override.hidden = false;
        throw new Error(warning);
      }
      return checked;
    };

    // Once the entry is queued, the form can no longer correct or discard it. Its card displays the result.
    const checked = await runChecks().catch((error) => {
      if (!isQueuedByOtherTab) throw error;
    });
    if (checked && !isQueuedByOtherTab) {
      const removeFromLog = logRequest(checked.request, checked.fields);
      try {
        for (const entry of listEntries(checked.request, checked.fields)) ids.push((await queue.addEntry(...entry)).id);
      } finally {
        removeFromLog();
      }
    } else {
      ids.push(...entryIds);
    }
    if (isIssue(request)) location.hash = "#counter";
    scrollTo(0, 0);
  }

  openDialog({
    title,
    children,
    confirmation: override,
    submitLabel: "Submit",
    submit,
    handleSuccess: () => handleSuccess?.(ids, answers),
  });
}
