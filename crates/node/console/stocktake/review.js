/** @file The last step of a stocktake: its differences, the node's questions, and the counts' way into the queue. */

import { hasStatus } from "../api.js";
import { createAcknowledgement } from "../dialogs/acknowledgement.js";
import { checkRequest, createCheck } from "../dialogs/entry-dialog.js";
import { createElement, createHint } from "../dom.js";
import { getSubmissionState } from "../entry.js";
import { formatCount, formatQuantity } from "../format.js";
import { openDialog } from "../forms.js";
import { describeError } from "../polling.js";
import { describeRow, hasLargeDifference, renderDifference } from "./difference.js";
import { findRow } from "./sheet.js";

/** @import { Context, EntryRequest, Lot } from "../types.js" */
/** @import { Count } from "./difference.js" */
/** @import { Sheet } from "./sheet.js" */

/** @typedef {Count & import("../dialogs/entry-dialog.js").CheckedRequest} CheckedCount */

/** The answers that hold for the whole stocktake, so that their questions are asked once. */
const SHARED_ANSWERS = ["has_unbooked_documents", "current_date"];
const COMMIT_WAIT_S = 5;

/**
 * Throws unless the node has every ticked entry.
 * @param {Context} context
 * @param {Sheet} sheet
 * @returns {Promise<string[]>} Their ids.
 */
function fetchCountedIds({ api }, sheet) {
  const ids = Object.entries(sheet.ticks).flatMap(([name, entries]) =>
    entries.map(async ({ id }) => {
      const submission = await api.findSubmission(id, COMMIT_WAIT_S);
      if (submission && !["rejected", "unknown"].includes(getSubmissionState(submission))) return id;
      const subject = name.startsWith("Waybill") ? name : "A ticked entry";
      throw new Error(`${subject} is not confirmed. See its result on this page, or untick it.`);
    }),
  );
  return Promise.all(ids);
}

/**
 * @param {Sheet} sheet
 * @param {Count} count
 * @param {string[]} countedIds
 * @param {Lot[]} lots Those in stock now. The ledger knows their expiry dates, which may have been corrected.
 * @returns {EntryRequest}
 */
function createCountRequest(sheet, { row, quantity }, countedIds, lots) {
  const isInStock = lots.some(({ item, lot }) => item === row.item && lot === row.lot);
  return {
    kind: "count",
    item: row.item,
    quantity,
    lot: row.lot ?? undefined,
    expires_on: isInStock ? undefined : row.expiryDates.at(-1),
    reason_code: row.reason,
    counted_on: sheet.date,
    after_sequence: sheet.afterSequence ?? undefined,
    counted_ids: countedIds.length > 0 ? countedIds : undefined,
  };
}

/**
 * Asks the node's questions about each of `counts`. Throws if one would not be recorded.
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {Count[]} counts
 * @returns {Promise<CheckedCount[] | null>} `null` if the user has cancelled. Each book quantity is the ledger's, which
 *   includes the entries that precede the cut-off but were booked after it.
 */
async function checkCounts(context, sheet, counts) {
  const { api, catalog } = context;
  const check = createCheck(context);
  const countedIds = await fetchCountedIds(context, sheet);
  const { lots } = await api.read("lots", { depot: api.session.depot });
  const sharedAnswers = {};
  /** @type {CheckedCount[]} */
  const checkedCounts = [];
  for (const count of counts) {
    const request = { ...createCountRequest(sheet, count, countedIds, lots), ...sharedAnswers };
    const name = describeRow(catalog, count.row);
    const checked = await checkRequest(context, request, check, { isOpen: () => !context.signal.aborted }).catch(
      (error) => {
        throw hasStatus(error, 422) ? new Error(`${name}: ${describeError(error)}`) : error;
      },
    );
    if (!checked) return null;
    if (!checked.prediction) throw new Error("The depot's computer is not ready. The sheet is saved; submit it later.");
    if (checked.prediction.reason) throw new Error(`${name} would be refused: ${checked.prediction.reason}`);
    const answers = Object.entries(checked.answers).filter(([field]) => SHARED_ANSWERS.includes(field));
    Object.assign(sharedAnswers, Object.fromEntries(answers));
    const difference = checked.prediction.movements.reduce((sum, { quantity }) => sum + quantity, 0);
    checkedCounts.push({ ...count, ...checked, bookQuantity: count.quantity - difference });
  }
  return checkedCounts;
}

/**
 * Asks the node's questions, and opens the dialog that lists the differences and submits the counts.
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {Count[]} typedCounts
 * @param {{editSheet: import("./sheet.js").EditSheet, closeSheet: () => void}} page
 */
export async function reviewCounts(context, sheet, typedCounts, { editSheet, closeSheet }) {
  const counts = await checkCounts(context, sheet, typedCounts);
  if (!counts) return;
  const { catalog, queue } = context;
  const differingCounts = counts.filter(({ quantity, bookQuantity }) => quantity !== bookQuantity);
  const differences = differingCounts.map((count) => {
    const [counted, book] = [count.quantity, count.bookQuantity].map((quantity) =>
      formatQuantity(catalog, count.row.item, quantity),
    );
    const name = createElement("strong", {}, describeRow(catalog, count.row));
    return createElement("li", {}, name, ` ${counted}, book ${book} `, renderDifference(catalog, count));
  });
  const matchCount = counts.length - differingCounts.length;
  const skippedRows = sheet.rows.filter((row) => !counts.some((count) => count.row === row));
  const skippedNames = skippedRows.map((row) => describeRow(catalog, row));
  const acknowledgement = createAcknowledgement("I have checked them");
  const largeNames = counts.filter(hasLargeDifference).map(({ row }) => describeRow(catalog, row));
  acknowledgement.update(largeNames.length > 0 ? `Large differences: ${largeNames.join("; ")}.` : "");

  const submit = async () => {
    for (const { request, fields, row } of counts) {
      await queue.addEntry(request, fields);
      // If the page closes now, the sheet keeps only the counts that are not in the queue.
      editSheet((stored) => delete findRow(stored, row)?.input);
    }
    closeSheet();
    scrollTo(0, 0);
  };

  openDialog({
    title: `Submit ${formatCount(counts.length, "count")}`,
    children: [
      differences.length > 0 && createElement("ul", { className: "differences" }, ...differences),
      matchCount > 0 && createHint(`No difference in ${formatCount(matchCount, "row")}.`),
      skippedNames.length > 0 && createHint(`Not counted, and left as they are: ${skippedNames.join("; ")}.`),
      acknowledgement.element,
    ],
    submitLabel: "Submit",
    submit,
  });
}
