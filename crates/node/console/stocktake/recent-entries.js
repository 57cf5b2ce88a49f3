/**
 * @file The entries that were booked as "Now" since a sheet's cut-off. A clerk types them minutes after the goods moved,
 * so they may precede the cut-off. A tick states that.
 */

import { createElement } from "../dom.js";
import { describeGoods, describeSubject } from "../entry-text.js";
import { getSubmissionState } from "../entry.js";
import { addTick, removeTick } from "./sheet.js";

/** @import { Api } from "../api.js" */
/** @import { Catalog, EntryRequest, Submission, Waybill } from "../types.js" */
/** @import { EditSheet, Sheet } from "./sheet.js" */

/** An issue's goods leave after its verdict. */
const DOCUMENT_KINDS = ["receive", "confirm", "transfer", "write_off"];

/**
 * @param {EntryRequest} entry
 * @param {Waybill} waybill
 * @returns {boolean}
 */
export function isConfirmation(entry, { sender, waybill }) {
  return entry.kind === "confirm" && entry.counterparty === sender && entry.waybill === waybill;
}

/**
 * @param {Api} api
 * @param {Sheet} sheet
 * @returns {Promise<Submission[]>} The depot's entries without a card since the cut-off that stand or are pending.
 */
export async function fetchRecentEntries(api, { afterSequence, date }) {
  /** @param {Submission} submission */
  const precedesCutOff = ({ sequence, date: entryDate }) =>
    afterSequence === null ? (entryDate ?? date) < date : (sequence ?? Infinity) <= afterSequence;
  const { submissions } = await api.searchSubmissions({ without_card: true, allow_stale: true }, precedesCutOff);
  return submissions.filter(
    (each) => each.id && !precedesCutOff(each) && ["pending", "applied"].includes(getSubmissionState(each)),
  );
}

/**
 * @param {Catalog} catalog
 * @param {Sheet} sheet
 * @param {Submission[]} recentEntries
 * @param {EditSheet} editSheet
 * @returns {HTMLElement[]}
 */
export function renderRecentEntries(catalog, sheet, recentEntries, editSheet) {
  /** @param {EntryRequest} entry */
  const hasListedWaybill = (entry) => sheet.waybills.some((waybill) => isConfirmation(entry, waybill));
  const documents = recentEntries.filter(
    ({ entry, movements }) =>
      movements &&
      !hasListedWaybill(entry) &&
      DOCUMENT_KINDS.includes(entry.kind) &&
      !/^\d/.test(entry.occurred_on ?? ""),
  );
  // The node asks about the entries of a count that has only a date.
  return (sheet.afterSequence === null ? [] : documents.toReversed()).map((submission) => {
    const { id, sequence, entry, movements } = submission;
    const name = `Entry ${sequence}`;
    const lines = (movements ?? [])
      .filter(({ kind }) => kind !== "transit_loss")
      .map((movement) => ({ ...movement, expires_on: entry.expires_on }));
    const input = createElement("input", { type: "checkbox", defaultChecked: name in sheet.ticks });
    input.onchange = () =>
      editSheet((stored) => (name in stored.ticks ? removeTick(stored, name) : addTick(stored, name, [{ id, lines }])));
    const text = `${name}: ${[describeSubject(catalog, entry), ...describeGoods(catalog, submission)].join(", ")}`;
    return createElement("label", { className: "checkbox" }, input, text);
  });
}
