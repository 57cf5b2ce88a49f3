/** @file The waybills of a stocktake sheet. A tick states that the count includes a waybill's goods, and confirms it. */

import { describeWaybill, openConfirmDialog } from "../dialogs/arrival.js";
import { createElement } from "../dom.js";
import { getLines, getSubmissionState } from "../entry.js";
import { addToBook, getWaybillName } from "./sheet.js";

/** @import { Context, EntryRequest, Line, Submission, Waybill } from "../types.js" */
/** @import { ArrivedLine, EditSheet, Sheet } from "./sheet.js" */

const COMMIT_WAIT_S = 5;

/**
 * @param {Waybill} waybill
 * @param {Line} line Of a confirmation. Without a lot, it is a part of the only lot code, or all that is in transit.
 * @returns {ArrivedLine[]}
 */
function splitByLot(waybill, { item, lot, quantity }) {
  const lots = waybill.lines
    .flatMap((each) => each.lots)
    .filter((row) => row.item === item && row.lot === (lot ?? row.lot));
  const isOneCode = lots.every((row) => row.lot === lots[0]?.lot);
  return isOneCode ? [{ item, lot: lots[0]?.lot, expires_on: lots[0]?.expires_on, quantity: Number(quantity) }] : lots;
}

/**
 * @param {Sheet} sheet
 * @param {Waybill} waybill
 * @param {{id: string, entry: EntryRequest}[]} entries Those that settled `waybill`.
 */
function tickWaybill(sheet, waybill, entries) {
  const confirmations = entries
    .filter(({ entry }) => entry.kind === "confirm")
    .map(({ id, entry }) => ({ id, lines: getLines(entry).flatMap((line) => splitByLot(waybill, line)) }));
  sheet.confirmations[getWaybillName(waybill)] = confirmations;
  for (const line of confirmations.flatMap(({ lines }) => lines)) addToBook(sheet, line, line.quantity);
}

/**
 * @param {Sheet} sheet
 * @param {string} name A ticked waybill. Its confirmation stays recorded.
 */
function untickWaybill(sheet, name) {
  for (const line of sheet.confirmations[name]?.flatMap(({ lines }) => lines) ?? [])
    addToBook(sheet, line, -line.quantity);
  delete sheet.confirmations[name];
}

/**
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {Waybill} waybill
 * @returns {Promise<Submission[]>} The confirmations of `waybill` since the cut-off that stand or are pending.
 */
async function findConfirmations({ api }, { afterSequence, date }, { sender, waybill, lines }) {
  /** @param {Submission} submission */
  const precedesCutOff = ({ sequence, date: entryDate }) =>
    afterSequence === null ? (entryDate ?? date) < date : (sequence ?? Infinity) <= afterSequence;
  const replies = await Promise.all(lines.map(({ item }) => api.searchSubmissions({ item }, precedesCutOff)));
  const submissions = new Map(replies.flatMap((reply) => reply.submissions).map((each) => [each.id, each]));
  return [...submissions.values()].filter(
    (submission) =>
      submission.entry.kind === "confirm" &&
      submission.entry.counterparty === sender &&
      submission.entry.waybill === waybill &&
      !precedesCutOff(submission) &&
      ["pending", "applied"].includes(getSubmissionState(submission)),
  );
}

/**
 * Confirms `waybill`, unless someone else has done that since the cut-off.
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {Waybill} waybill
 * @param {EditSheet} editSheet
 */
async function confirmWaybill(context, sheet, waybill, editSheet) {
  const confirmations = await findConfirmations(context, sheet, waybill);
  if (confirmations.length > 0) return editSheet((stored) => tickWaybill(stored, waybill, confirmations));
  openConfirmDialog(context, waybill, {
    date: sheet.date,
    handleSuccess(ids) {
      const entries = context.queue.entries.flatMap(({ id, request }) =>
        ids.includes(id) ? { id, entry: request } : [],
      );
      editSheet((stored) => tickWaybill(stored, waybill, entries));
    },
  });
}

/**
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {EditSheet} editSheet
 * @param {(error: unknown) => void} reportError
 * @returns {HTMLElement[]}
 */
export function renderWaybills(context, sheet, editSheet, reportError) {
  return sheet.waybills.map((waybill) => {
    const name = getWaybillName(waybill);
    const input = createElement("input", { type: "checkbox", checked: name in sheet.confirmations });
    input.onclick = (event) => {
      event.preventDefault();
      if (name in sheet.confirmations) editSheet((stored) => untickWaybill(stored, name));
      else confirmWaybill(context, sheet, waybill, editSheet).catch(reportError);
    };
    return createElement("label", { className: "checkbox" }, input, describeWaybill(context.catalog, waybill));
  });
}

/**
 * Throws unless the node has every confirmation of the ticked waybills.
 * @param {Context} context
 * @param {Sheet} sheet
 * @returns {Promise<number[]>} Their sequence numbers. The node asks about one that has no number yet.
 */
export async function fetchCountedSequences({ api }, sheet) {
  const sequences = Object.entries(sheet.confirmations).flatMap(([name, confirmations]) =>
    confirmations.map(async ({ id }) => {
      const submission = await api.findSubmission(id, COMMIT_WAIT_S);
      if (submission && ["pending", "applied"].includes(getSubmissionState(submission))) return submission.sequence;
      throw new Error(`Waybill ${name} is not confirmed. See its result on this page, or untick it and tick it again.`);
    }),
  );
  return (await Promise.all(sequences)).filter((sequence) => typeof sequence === "number");
}
