/** @file The dialog that books the rows of a tally sheet, one after another. */

import { createBasketInput, getBasketLines, listSheetItems } from "../basket.js";
import { getValleyDate } from "../dates.js";
import { createButton, createElement, createField, createHint } from "../dom.js";
import { getLines, normalizeCard } from "../entry.js";
import { formatDate, getItem, getItemName } from "../format.js";
import { convertToAmount } from "../quantity.js";
import { createScannableInput } from "../scanner.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createPastDateInput } from "./time-input.js";

/** @import { Context, EntryRequest, QueueEntry } from "../types.js" */

/**
 * @typedef {object} Sheet What the rows of one sheet share, so that the node's questions are answered once.
 * @property {string} date
 * @property {Map<string, string>} lots By item.
 * @property {Map<number, boolean>} isCounted By a count's sequence: whether it was made after the handovers.
 */

/** From this number on, an answer's lists name a line of one request instead of a count. */
const FIRST_OTHER_ID = 2 ** 52;

/**
 * @param {string} date
 * @returns {Sheet}
 */
function createSheet(date) {
  return { date, lots: new Map(), isCounted: new Map() };
}

/**
 * @param {Sheet} sheet
 * @param {EntryRequest} request A row, with the answers to its questions.
 */
function recordAnswers(sheet, request) {
  for (const { item, lot } of getLines(request)) if (lot) sheet.lots.set(item, lot);
  for (const [sequences = [], isCounted] of /** @type {const} */ ([
    [request.counted_sequences, true],
    [request.uncounted_sequences, false],
  ])) {
    for (const sequence of sequences) if (sequence < FIRST_OTHER_ID) sheet.isCounted.set(sequence, isCounted);
  }
}

/**
 * @param {Sheet} sheet
 * @param {boolean} isCounted
 * @returns {number[]} The counts with that answer.
 */
function listCounts(sheet, isCounted) {
  return [...sheet.isCounted.keys()].filter((sequence) => sheet.isCounted.get(sequence) === isCounted);
}

/**
 * @param {Sheet} sheet
 * @returns {string}
 */
function describeCountAnswers(sheet) {
  const texts = [...sheet.isCounted].map(([count, isCounted]) => `${isCounted ? "before" : "after"} count ${count}`);
  return `The goods of this sheet left ${texts.join(", and ")}.`;
}

/**
 * @param {Context} context
 * @param {Sheet} sheet
 * @param {string} hint
 * @param {QueueEntry | null} scan The row starts with its card and goods.
 * @param {(sheet: Sheet, card: string) => void} handleSuccess
 */
function openRowDialog(context, sheet, hint, scan, handleSuccess) {
  const { catalog } = context;
  const date = Object.assign(createPastDateInput(context), { value: sheet.date });
  const card = Object.assign(createScannableInput(), { autofocus: sheet.date !== "" });
  const goods = createBasketInput(catalog, [...new Set([...listSheetItems(context), ...catalog.items])]);
  const lotInputs = new Map(
    catalog.items
      .filter((item) => item.is_lot_tracked)
      .map(({ code }) => [code, createElement("input", { value: sheet.lots.get(code) ?? "" })]),
  );
  const lotFields = [...lotInputs].map(([item, input]) => createField(`Lot of ${getItemName(catalog, item)}`, input));
  const sheetAnswers = createElement(
    "div",
    { className: "buttons", hidden: sheet.isCounted.size + sheet.lots.size === 0 },
    sheet.isCounted.size > 0 && createHint(describeCountAnswers(sheet)),
    createButton("Start another sheet", forgetAnswers),
  );
  date.onchange = forgetAnswers;
  card.value = String(scan?.request.household ?? "");
  for (const { item, quantity } of scan && !scan.isPerPerson ? getLines(scan.request) : [])
    goods.inputs.get(item)?.setAmount(convertToAmount(getItem(catalog, item), Number(quantity)));
  /** @type {EntryRequest} */
  let request;

  function forgetAnswers() {
    for (const [item, input] of lotInputs) if (input.value === sheet.lots.get(item)) input.value = "";
    sheet = createSheet(date.value);
    sheetAnswers.hidden = true;
  }

  function createRequest() {
    const lines = getBasketLines(catalog, { lines: goods.getLines() }).map((line) => ({
      ...line,
      lot: lotInputs.get(line.item)?.value.trim() || undefined,
    }));
    request = { kind: "late_issue", household: normalizeCard(card.value), issued_on: date.value, lines };
    if (sheet.isCounted.size > 0) {
      request.counted_sequences = listCounts(sheet, true);
      request.uncounted_sequences = listCounts(sheet, false);
    }
    return request;
  }

  const fields = [createField("Date on the sheet", date), createField("Card number", card), goods.element];
  openEntryDialog(
    context,
    "Book a row",
    [createHint(hint), ...fields, ...lotFields, sheetAnswers],
    createRequest,
    (_, answers) => {
      recordAnswers(sheet, { ...request, ...answers });
      handleSuccess({ ...sheet, date: date.value }, card.value);
    },
  );
}

/**
 * Opens the dialog for one row, and again for the next row after each Submit.
 * @param {Context} context
 */
export function openSheetDialog(context) {
  /** @type {(sheet: Sheet, card: string) => void} */
  function openNextRow(sheet, card) {
    const hint = `Card ${card} of ${formatDate(sheet.date)} is saved. Enter the next row, or cancel to see the results.`;
    openRowDialog(context, sheet, hint, null, openNextRow);
  }

  const hint = "Enter every row, also if its card was scanned. You are told if a row is booked already.";
  openRowDialog(context, createSheet(""), hint, null, openNextRow);
}

/**
 * Books the goods of a scan that was refused after they had been given on paper, and then removes the scan.
 * @param {Context} context
 * @param {QueueEntry} scan
 */
export function openPaperIssueDialog(context, scan) {
  const sheet = createSheet(getValleyDate(context.catalog, scan.createdUnixMs));
  openRowDialog(context, sheet, "Compare this with the row on the tally sheet.", scan, () => {
    location.hash = "#tally";
    void context.queue.removeEntry(scan.id);
  });
}
