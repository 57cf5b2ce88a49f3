/** @file The checks between a dialog's Submit and the queue. A failed check leaves the dialog open with its input. */

import { INVALID_REQUEST_STATUSES, hasStatus } from "../api.js";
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

/** @import { Child } from "../dom.js" */
/** @import { Context, DuplicateCheck, EntryRequest, Submission } from "../types.js" */

/**
 * @param {Context} context
 * @param {EntryRequest} request
 * @param {DuplicateCheck} check
 * @returns {Promise<{rejection: string | null, candidates: Submission[]}>} Throws if the node refuses `request`.
 */
async function queryNode(context, request, check) {
  try {
    const [{ reason }, { candidates }] = await Promise.all([
      context.api.predictOutcome(request),
      fetchCandidates(context, request, check, Date.now()),
    ]);
    return { rejection: reason, candidates };
  } catch (error) {
    if (hasStatus(error, ...INVALID_REQUEST_STATUSES)) throw error;
    // Without a node the entry is saved, and checked before it is sent.
    return { rejection: null, candidates: [] };
  }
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
  const displayedHeight = context.displayedHeight ?? context.api.getKnownHeight();
  // The user knows the counts that this device has entered, so other entries may follow them at once.
  const ownCountIds = context.queue.entries.filter(({ request }) => request.kind === "count").map(({ id }) => id);
  const overrideInput = createElement("input", { type: "checkbox" });
  const override = createElement("label", { className: "checkbox", hidden: true }, overrideInput, "Submit it anyway");
  let displayedWarning = "";

  /** @param {() => boolean} isOpen */
  async function submit(isOpen) {
    const [request, ...dependentRequests] = [createRequests()].flat();
    if (!request) throw new Error("Enter a quantity.");
    const check = { displayedHeight, acceptedKeys: request.kind === "count" ? [] : ownCountIds };
    const { rejection, candidates } = await queryNode(context, request, check);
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
    const { id } = await context.queue.addEntry(request, { duplicateCheck });
    for (const dependentRequest of dependentRequests)
      await context.queue.addEntry(dependentRequest, { prerequisiteId: id });
    if (isIssue(request)) location.hash = "#counter";
    scrollTo(0, 0);
  }

  openDialog({ title, children, confirmation: override, submitLabel: "Submit", submit, handleSuccess });
}
