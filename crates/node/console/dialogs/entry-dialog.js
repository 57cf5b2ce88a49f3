/** @file The checks between a dialog's Submit and the queue. A failed check leaves the dialog open with its input. */

import { INVALID_REQUEST_STATUSES, hasStatus, isQuestion } from "../api.js";
import { createElement } from "../dom.js";
import {
  describeDuplicates,
  fetchCandidates,
  getSubmissionKey,
  listLocalCandidates,
  selectDuplicates,
} from "../duplicates.js";
import { isIssue } from "../entry.js";
import { formatSentence } from "../format.js";
import { openDialog } from "../forms.js";
import { askQuestion } from "../question.js";

/** @import { Child } from "../dom.js" */
/** @import { Context, DuplicateCheck, EntryRequest, NewQueueEntry, Prediction, Submission } from "../types.js" */

/**
 * @typedef {object} CheckedRequest
 * @property {EntryRequest} request It includes `answers`.
 * @property {Record<string, any>} answers
 * @property {Prediction | null} prediction `null` without a node. The queue then asks the questions.
 * @property {Partial<NewQueueEntry>} fields The second argument of `queue.addEntry`.
 */

/**
 * @param {Context} context
 * @returns {DuplicateCheck} What the user knows when a form opens.
 */
export function createCheck(context) {
  // The user knows the counts that this device has entered, so other entries may follow them at once.
  const acceptedKeys = context.queue.entries.filter(({ request }) => request.kind === "count").map(({ id }) => id);
  return { displayedHeight: context.displayedHeight ?? context.api.getKnownHeight(), acceptedKeys };
}

/**
 * Predicts the outcome of `request`, and asks the user each of the node's questions. Throws if `request` is invalid.
 * @param {Context} context
 * @param {EntryRequest} request
 * @param {DuplicateCheck} [check]
 * @param {() => boolean} [isOpen] No question is asked once it returns false.
 * @returns {Promise<CheckedRequest | null>} `null` if the user has cancelled.
 */
export async function checkRequest(context, request, check = createCheck(context), isOpen = () => true) {
  const answers = {};
  let prediction = null;
  for (;;) {
    try {
      prediction = await context.api.predictOutcome({ ...request, ...answers });
    } catch (error) {
      if (isQuestion(error)) {
        const fields = isOpen() && (await askQuestion(error.question));
        if (!fields) return null;
        Object.assign(answers, fields);
        continue;
      }
      if (hasStatus(error, ...INVALID_REQUEST_STATUSES)) throw error;
    }
    const fields = { duplicateCheck: check, answers };
    return isOpen() ? { request: { ...request, ...answers }, answers, prediction, fields } : null;
  }
}

/**
 * @param {Context} context
 * @param {string} title
 * @param {Child[]} children
 * @param {() => EntryRequest | EntryRequest[] | Promise<EntryRequest | EntryRequest[]>} createRequests Only the first
 *   request is checked. The others are sent if it is applied.
 * @param {(ids: string[], answers: Record<string, any>) => void} [handleSuccess]
 */
export function openEntryDialog(context, title, children, createRequests, handleSuccess) {
  const { displayedHeight, acceptedKeys: ownCountIds } = createCheck(context);
  const overrideInput = createElement("input", { type: "checkbox" });
  const override = createElement("label", { className: "checkbox", hidden: true }, overrideInput, "Submit it anyway");
  let displayedWarning = "";
  let reportSuccess = () => {};

  /** @param {() => boolean} isOpen */
  async function submit(isOpen) {
    const [firstRequest, ...dependentRequests] = [await createRequests()].flat();
    if (!firstRequest) throw new Error("Enter a quantity.");
    const check = { displayedHeight, acceptedKeys: firstRequest.kind === "count" ? [] : ownCountIds };
    const checked = await checkRequest(context, firstRequest, check, isOpen);
    if (!checked) throw new Error("Nothing was recorded.");
    const { request, answers, prediction } = checked;
    const rejection = prediction?.reason;
    const { candidates } = await fetchCandidates(context, request, check, Date.now()).catch(() => ({
      candidates: /** @type {Submission[]} */ ([]),
    }));
    if (!isOpen()) return;
    const localCandidates = listLocalCandidates(context).filter(
      ({ id }) => !candidates.some((other) => other.id === id),
    );
    const duplicates = selectDuplicates(context, [...localCandidates, ...candidates], request, check, Date.now());
    const warning = [
      duplicates.length > 0 && describeDuplicates(context.catalog, duplicates, request),
      rejection && `This will be refused. ${formatSentence(rejection)}`,
    ]
      .filter(Boolean)
      .join(" ");
    if (warning && (override.hidden || !overrideInput.checked || warning !== displayedWarning)) {
      displayedWarning = warning;
      overrideInput.checked = override.hidden = false;
      throw new Error(warning);
    }
    const duplicateCheck = {
      displayedHeight,
      acceptedKeys: [...check.acceptedKeys, ...duplicates.map(getSubmissionKey)],
    };
    const { id } = await context.queue.addEntry(request, { duplicateCheck, answers });
    const ids = [id];
    for (const dependentRequest of dependentRequests)
      ids.push((await context.queue.addEntry(dependentRequest, { prerequisiteId: id })).id);
    reportSuccess = () => handleSuccess?.(ids, answers);
    if (isIssue(request)) location.hash = "#counter";
    scrollTo(0, 0);
  }

  openDialog({
    title,
    children,
    confirmation: override,
    submitLabel: "Submit",
    submit,
    handleSuccess: () => reportSuccess(),
  });
}
