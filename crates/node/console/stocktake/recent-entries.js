/**
 * @file The entries that were booked as "Now" since a sheet's cut-off. A clerk types them minutes after the goods moved,
 * so they may precede the cut-off. A tick states that.
 */

import { createElement } from "../dom.js";
import { describeGoods, describeSubject } from "../entry-text.js";
import { getSubmissionState } from "../entry.js";
import { addTick, removeTick } from "./sheet.js";

/** @import { Api } from "../api.js" */
/** @import { Catalog, EntryRequest, Submission } from "../types.js" */
/** @import { EditSheet, Sheet } from "./sheet.js" */

/**
 * @param {EntryRequest} entry
 * @returns {boolean} Whether its goods move before it is typed. An issue's goods leave after its verdict, and the node
 *   asks about a load that this depot sends back.
 */
function isDocument({ kind, counterparty }) {
  return kind === "return"
    ? counterparty === undefined
    : ["receive", "confirm", "transfer", "write_off"].includes(kind);
}

/**
 * @param {Submission} submission
 * @returns {string} The key of its tick. A pending entry has no sequence number.
 */
function getTickName({ id }) {
  return `Entry ${id}`;
}

/**
 * @param {Api} api
 * @param {Sheet} sheet
 * @returns {Promise<Submission[]>} The depot's entries without a card since the cut-off that stand, are pending or are
 *   ticked.
 */
export async function fetchRecentEntries(api, { afterSequence, date, ticks }) {
  /** @param {Submission} submission */
  const precedesCutOff = ({ sequence, accepted_sequence: acceptedSequence, date: entryDate }) =>
    afterSequence === null
      ? (entryDate ?? date) < date
      : Math.min(sequence ?? Infinity, acceptedSequence ?? Infinity) <= parseInt(`${afterSequence}`, 10);
  const filter = { without_card: true, with_predictions: true, allow_stale: true };
  const { submissions } = await api.searchSubmissions(filter, precedesCutOff);
  const tickedIds = Object.values(ticks).flatMap((entries) => entries.map(({ id }) => id));
  /** @param {Submission} submission */
  const isListed = (submission) =>
    tickedIds.includes(submission.id) || ["pending", "applied"].includes(getSubmissionState(submission));
  return submissions.filter((each) => each.id && !precedesCutOff(each) && isListed(each));
}

/**
 * @param {Sheet} sheet
 * @param {Submission[]} recentEntries
 * @returns {string[]} The ids of the waybills' confirmations that have been reversed, and are still in the book.
 */
export function listReversedConfirmations({ ticks }, recentEntries) {
  const reversedIds = recentEntries.filter((each) => getSubmissionState(each) === "reversed").map(({ id }) => id);
  const confirmations = Object.entries(ticks).flatMap(([name, entries]) => (name.startsWith("Waybill") ? entries : []));
  return confirmations.filter(({ id, isReversed }) => !isReversed && reversedIds.includes(id)).map(({ id }) => id);
}

/**
 * @param {Catalog} catalog
 * @param {Sheet} sheet
 * @param {Submission[]} recentEntries
 * @param {EditSheet} editSheet
 * @returns {HTMLElement[]}
 */
export function renderRecentEntries(catalog, sheet, recentEntries, editSheet) {
  const waybillTicks = Object.entries(sheet.ticks).filter(([name]) => name.startsWith("Waybill"));
  const confirmedIds = waybillTicks.flatMap(([, entries]) => entries.map(({ id }) => id));
  const documents = recentEntries.filter(
    ({ id, entry }) => !confirmedIds.includes(id) && isDocument(entry) && !/^\d/.test(entry.occurred_on ?? ""),
  );
  // The node asks about the entries of a count that has only a date.
  return (sheet.afterSequence === null ? [] : documents.toReversed()).map((submission) => {
    const { id, sequence, entry } = submission;
    const [name, movements] = [getTickName(submission), submission.movements ?? submission.predicted_movements ?? []];
    const lines = movements
      .filter(({ kind }) => kind !== "transit_loss")
      .map((movement) => ({ ...movement, expires_on: entry.expires_on }));
    const input = createElement("input", { type: "checkbox", defaultChecked: name in sheet.ticks });
    input.onchange = () =>
      editSheet((stored) => (name in stored.ticks ? removeTick(stored, name) : addTick(stored, name, [{ id, lines }])));
    const description = [describeSubject(catalog, entry), ...describeGoods(catalog, { entry, movements })].join(", ");
    const text = `${typeof sequence === "number" ? `Entry ${sequence}` : "Waiting entry"}: ${description}`;
    return createElement("label", { className: "checkbox" }, input, text);
  });
}
