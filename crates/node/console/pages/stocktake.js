/** @file The stocktake: one sheet for all items and lots, counted as of its cut-off. */

import { createPastDateInput } from "../dialogs/time-input.js";
import {
  createAlert,
  createButton,
  createElement,
  createField,
  createHint,
  createPanel,
  updateChildren,
  updateText,
} from "../dom.js";
import { isIssue } from "../entry.js";
import { formatSentence } from "../format.js";
import { openDialog } from "../forms.js";
import { createLedgerPage } from "../ledger-page.js";
import { describeError } from "../polling.js";
import { describeCutOff, renderPaperSheet } from "../stocktake/paper.js";
import { fetchRecentEntries, listReversedConfirmations, renderRecentEntries } from "../stocktake/recent-entries.js";
import { reviewCounts } from "../stocktake/review.js";
import { createRowInputs } from "../stocktake/rows.js";
import { fetchSheet, getStorageKey, loadSheet, reverseTicks, saveSheet } from "../stocktake/sheet.js";
import { renderWaybills } from "../stocktake/waybills.js";

/** @import { EditSheet, Sheet } from "../stocktake/sheet.js" */
/** @import { Context, Submission, Waybill } from "../types.js" */

/**
 * @param {Context} context
 * @param {(sheet: Sheet) => void} setSheet
 */
function openEarlierCountDialog(context, setSheet) {
  const { api } = context;
  const date = createPastDateInput(context);
  const sequence = createElement("input", {
    pattern: "\\d{1,12}(-[Pp]\\d+-[0-9A-Fa-f]{6})?",
    placeholder: "Only from a printed sheet",
  });
  openDialog({
    title: "Type in an earlier count",
    children: [
      createHint(
        "Copy the cut-off from the top of the printed sheet. If you counted without one, enter only the date.",
      ),
      createField("Date", date),
      createField("After entry", sequence),
    ],
    submitLabel: "Open",
    submit: async () => setSheet(await fetchSheet(api, { date: date.value, afterSequence: sequence.value || null })),
  });
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createStocktakePage(context) {
  const { api, catalog, signal } = context;
  const content = createElement("div", { className: "stocktake" });
  const waybillList = createElement("div", { className: "lines" });
  const waybillPanel = createPanel(
    "Open waybills",
    createHint("Tick each truck whose goods were in the store at the cut-off. That confirms its waybill."),
    waybillList,
  );
  const entryList = createElement("div", { className: "lines" });
  const entryPanel = createPanel(
    "Booked since the cut-off",
    createHint("Tick each entry whose goods had already arrived or left at the cut-off."),
    entryList,
  );
  const paper = createElement("div");
  /** @type {Submission[]} */
  let recentEntries = [];
  const alert = createAlert();
  let sheet = loadSheet(api);

  /** @param {unknown} error */
  const reportError = (error) => updateText(alert, formatSentence(describeError(error)));

  /** @param {Sheet | null} newSheet */
  function setSheet(newSheet) {
    saveSheet(api, newSheet);
    displaySheet(newSheet);
  }

  /** @type {EditSheet} */
  function editSheet(edit) {
    if (!sheet) return;
    edit(sheet);
    setSheet(sheet);
  }

  /** @param {Sheet | null} newSheet */
  function displaySheet(newSheet) {
    // The checkboxes' handlers refer to the former sheet.
    for (const list of [waybillList, entryList]) list.replaceChildren();
    if (newSheet !== sheet) recentEntries = [];
    sheet = newSheet;
    alert.textContent = "";
    content.replaceChildren(...(sheet ? renderSheet(sheet) : [renderStart()]));
  }

  function renderStart() {
    function startCount() {
      if (context.queue.entries.some(({ state, request }) => state === "queued" && !isIssue(request)))
        return updateText(alert, "Entries above have not reached the depot's computer. Send or cancel them first.");
      return fetchSheet(api).then(setSheet).catch(reportError);
    }

    return createPanel(
      "Stocktake",
      createElement(
        "p",
        {},
        "Press Start count just before you count. That moment is the cut-off: whatever moves after it is kept, however late you submit. If you have counted already, type it in as an earlier count.",
      ),
      createElement(
        "div",
        { className: "buttons" },
        createButton("Start count", startCount, "primary"),
        createButton("Type in an earlier count", () => openEarlierCountDialog(context, setSheet)),
      ),
      alert,
    );
  }

  /** @param {Sheet} openSheet */
  function updateTicks(openSheet) {
    updateChildren(waybillList, renderWaybills(context, openSheet, editSheet));
    updateChildren(entryList, renderRecentEntries(catalog, openSheet, recentEntries, editSheet));
    entryPanel.hidden = entryList.childElementCount === 0;
    waybillPanel.hidden = waybillList.childElementCount === 0;
    paper.replaceChildren(renderPaperSheet(context, openSheet));
  }

  function openDiscardDialog() {
    const children = [createHint("The cut-off and the typed counts are deleted. Confirmed waybills stay confirmed.")];
    openDialog({ title: "Discard the sheet", children, submitLabel: "Discard", submit: () => setSheet(null) });
  }

  /** @param {Sheet} openSheet */
  function renderSheet(openSheet) {
    const { elements, listCounts } = createRowInputs(context, openSheet, editSheet);
    const footer = createElement(
      "div",
      { className: "count-footer" },
      alert,
      createButton("Review", review, "primary"),
    );
    const controls = createElement("fieldset", {}, ...elements, footer);
    const form = createElement("form", { oninput: () => saveSheet(api, openSheet) }, controls);
    form.onsubmit = (event) => event.preventDefault();

    async function review() {
      if (!form.reportValidity()) return;
      const counts = listCounts();
      if (counts.length === 0) return updateText(alert, "Enter at least one counted quantity.");
      alert.textContent = "";
      controls.disabled = true;
      await reviewCounts(context, openSheet, counts, { editSheet, closeSheet: () => setSheet(null) }).catch(
        reportError,
      );
      controls.disabled = false;
    }

    updateTicks(openSheet);
    const header = createPanel(
      "Stocktake",
      createElement("p", { className: "cut-off" }, describeCutOff(openSheet)),
      createHint("Enter what was in the store at the cut-off. The sheet stays on this device until you submit it."),
      createElement(
        "div",
        { className: "buttons" },
        createButton("Print", () => print()),
        createButton("Discard", openDiscardDialog),
      ),
    );
    return [header, waybillPanel, entryPanel, createPanel("Counted quantities", form), paper];
  }

  displaySheet(sheet);
  addEventListener("storage", ({ key }) => key === getStorageKey(api) && displaySheet(loadSheet(api)), { signal });
  // A sender may book a waybill after its truck has arrived.
  return createLedgerPage(context, [content], async (read) => {
    const loadedSheet = sheet;
    const sentIds = context.queue.entries.filter(({ state }) => state !== "queued").map(({ id }) => id);
    /** @type {{waybills: Waybill[]}} What remains after the pending entries too. */
    const { waybills } = await read(
      loadedSheet ? "stocktake" : "waybills",
      loadedSheet ? {} : { depot: api.session.depot },
    );
    const entries = loadedSheet && (await fetchRecentEntries(api, loadedSheet));
    if (!sheet || !entries || sheet !== loadedSheet) return;
    // The reply may lack what this device has not sent, or has sent only just now.
    const settlements = context.queue.entries.filter(({ id }) => !sentIds.includes(id)).map(({ request }) => request);
    const openWaybills = waybills.filter(
      (row) => !settlements.some(({ counterparty, waybill }) => counterparty === row.sender && waybill === row.waybill),
    );
    if (JSON.stringify(openWaybills) !== JSON.stringify(sheet.waybills)) {
      sheet.waybills = openWaybills;
      saveSheet(api, sheet);
    }
    recentEntries = entries;
    const reversedIds = listReversedConfirmations(sheet, entries);
    if (reversedIds.length > 0) editSheet((stored) => reverseTicks(stored, reversedIds));
    updateTicks(sheet);
  }).element;
}
