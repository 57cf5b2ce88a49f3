/** @file The checks between a dialog's Submit and the queue. A failed check leaves the dialog open with its input. */

import { INVALID_REQUEST_STATUSES, hasStatus } from "../api.js";
import { createElement } from "../dom.js";
import {
  describeDuplicate,
  fetchCandidates,
  getSubmissionKey,
  isCountBefore,
  listLocalCandidates,
  selectDuplicates,
} from "../duplicates.js";
import { isIssue } from "../entry.js";
import { formatSentence } from "../format.js";
import { openDialog } from "../forms.js";

/** @import { Child } from "../dom.js" */
/** @import { Context, EntryRequest, Submission } from "../types.js" */

/**
 * @param {Context} context
 * @param {EntryRequest} request
 * @returns {Promise<{rejection: string | null, candidates: Submission[]}>} Throws if the node refuses `request`.
 */
async function queryNode(context, request) {
  try {
    const [{ reason }, { candidates }] = await Promise.all([
      context.api.predictOutcome(request),
      fetchCandidates(context, request),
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
  const overrideInput = createElement("input", { type: "checkbox" });
  const override = createElement("label", { className: "checkbox", hidden: true }, overrideInput, "Submit it anyway");
  let displayedWarning = "";

  /** @param {() => boolean} isOpen */
  async function submit(isOpen) {
    const [request, ...dependentRequests] = [createRequests()].flat();
    if (!request) throw new Error("Enter a quantity.");
    const { rejection, candidates } = await queryNode(context, request);
    if (!isOpen()) return;
    const localCandidates = listLocalCandidates(context).filter(
      ({ id }) => !candidates.some((other) => other.id === id),
    );
    const duplicates = selectDuplicates(context, [...localCandidates, ...candidates], request, {
      displayedHeight,
      acceptedKeys: [],
    });
    // Only a count that is entered while this entry waits raises a question.
    const duplicate = duplicates.find(({ entry }) => !isCountBefore(entry, request));
    const warning = duplicate
      ? describeDuplicate(context.catalog, duplicate, request)
      : rejection && `This will be refused. ${formatSentence(rejection)}`;
    if (warning && (override.hidden || !overrideInput.checked || warning !== displayedWarning)) {
      displayedWarning = warning;
      overrideInput.checked = override.hidden = false;
      throw new Error(warning);
    }
    const duplicateCheck = { displayedHeight, acceptedKeys: duplicates.map(getSubmissionKey) };
    const { id } = await context.queue.addEntry(request, { duplicateCheck });
    for (const dependentRequest of dependentRequests)
      await context.queue.addEntry(dependentRequest, { prerequisiteId: id });
    if (isIssue(request)) location.hash = "#counter";
    scrollTo(0, 0);
  }

  openDialog({ title, children, confirmation: override, submitLabel: "Submit", submit, handleSuccess });
}
