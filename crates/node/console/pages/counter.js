/** @file The counter: scan cards, and hand over when the ledger says so. */

import { getBasketKey, getBasketLines, loadBasket, openBasketDialog } from "../basket.js";
import { openFlagDialog } from "../dialogs/corrections.js";
import { openRegisterDialog } from "../dialogs/household.js";
import { openPaperIssueDialog } from "../dialogs/tally-row.js";
import { createAlert, createButton, createElement, createHint, createPanel, updateText } from "../dom.js";
import { createIssueRequest, isIssue, normalizeCard } from "../entry.js";
import { findItem, formatDecimal, getItemName } from "../format.js";
import { createOfflinePanel, listWaitingScanActions } from "../offline-counter.js";
import { describeError } from "../polling.js";
import { askQuestion } from "../question.js";
import { createQueueView, listRemainingLines, runCardAction, sortForDisplay } from "../queue-view.js";
import { acceptDisplayedIssues, isFinal, isKept, isRemovable } from "../queue.js";
import { createScanForm } from "../scanner.js";
import { getVerdict, listMissingLines } from "../verdict.js";

/** @import { Action } from "../queue-view.js" */
/** @import { Card, Context, NewQueueEntry, QueueEntry } from "../types.js" */

/** A printed card is refused before it has an entry, and so without a code. */
const UNREGISTERED_CARD_REASON = /is not in the household register/;
const SIGNAL_LABELS = {
  go: "to hand over",
  offline: "to hand over offline",
  stop: "refused",
  check: "to check",
  wait: "waiting",
};

/**
 * Queues the current basket for `card`. Whatever is wrong with the scan or the basket, the result is a card in the queue.
 * @param {Context} context
 * @param {Card} card
 * @param {Partial<NewQueueEntry>} fields
 * @returns {Promise<{id: string, isNew: boolean}>}
 */
function queueBasket(context, card, fields) {
  const basket = loadBasket(context);
  const basketFields = { isPerPerson: basket.isPerPerson, basketText: JSON.stringify(basket), ...fields };
  let lines;
  try {
    lines = getBasketLines(context.catalog, basket);
    if (lines.length === 0) throw new Error("The basket is empty.");
  } catch (error) {
    const reason = `${describeError(error)} Change the basket and scan again.`;
    return context.queue.addEntry(createIssueRequest({ household: card }, []), { state: "refused", reason, ...fields });
  }
  return context.queue.addEntry({ ...createIssueRequest({ household: card }, lines), ...fields.answers }, basketFields);
}

/**
 * Flags the issue of the entry with `id` only if the scan of the wrong card has made it.
 * @param {Context} context
 * @param {string} id
 */
async function reportWrongCard(context, id) {
  const { queue } = context;
  const findEntry = () => queue.entries.find((entry) => entry.id === id);
  const { request, earlierIssues, isAdopted, isRescanned, rescanCount } = findEntry() ?? {};
  if (earlierIssues) return queue.removeEntry(id);
  if (isAdopted ? rescanCount : isRescanned) {
    const answer = await askQuestion({
      code: "wrong_scan",
      text: `Card ${request?.household} was entered more than once. Which time was it the wrong card?`,
      answers: [
        { label: "Only the last time, which issued nothing", fields: { isIssueWrong: false } },
        { label: "The first time, which issued the goods", fields: { isIssueWrong: true } },
      ],
    });
    if (!answer) return;
    if (!answer.isIssueWrong) {
      await queue.updateEntry(id, (stored) => ({
        isRescanned: false,
        rescanCount: Math.max(0, (stored.rescanCount ?? 0) - 1),
      }));
      return;
    }
  }
  const { state, submission } = findEntry() ?? {};
  if (submission?.outcome === "applied" && ["applied", "booked"].includes(state ?? ""))
    openFlagDialog(context, submission);
  else await queue.updateEntry(id, () => ({ needsFlag: true }));
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
function createBasketPanel(context) {
  const list = createElement("ul", { className: "basket-lines" });
  const hint = createHint("");

  function updateBasket() {
    const { lines, isPerPerson } = loadBasket(context);
    const texts = lines.map(({ item, amount }) => {
      const text = `${formatDecimal(amount.number)} ${amount.unit} ${getItemName(context.catalog, item)}`;
      return isPerPerson && findItem(context.catalog, item)?.is_limit_per_household ? `${text} per household` : text;
    });
    list.replaceChildren(...texts.map((text) => createElement("li", {}, text)));
    const scope = isPerPerson ? "For each person" : "For each household";
    hint.textContent = texts.length > 0 ? scope : "Empty. Choose what each scan issues.";
  }

  addEventListener("storage", ({ key }) => key === getBasketKey(context) && updateBasket(), { signal: context.signal });
  updateBasket();
  const panel = createPanel(
    "Basket",
    hint,
    createButton("Change", () => openBasketDialog(context, updateBasket)),
    list,
  );
  panel.classList.add("basket");
  return panel;
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createCounterPage(context) {
  const { queue, revalidation, signal } = context;
  /** @type {{id: string, lastKey: number} | null} The entry whose card was scanned again, and the newest key then. */
  let selection = null;

  const alert = createAlert();
  const summary = createElement("p", { className: "hint", role: "status" });
  const queueView = createQueueView(context, selectEntries, listActions);

  function selectEntries() {
    // A flag's own card is of interest only until it is recorded.
    const entries = queue.entries
      .filter(({ isCleared, question }) => !isCleared || question)
      .filter(
        ({ request, state }) =>
          isIssue(request) || request.kind === "register" || (request.kind === "flag" && state !== "applied"),
      );
    return sortForDisplay(context, entries, selection && getLastKey() <= selection.lastKey ? selection.id : null);
  }

  function getLastKey() {
    return queue.entries.at(-1)?.key ?? 0;
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Action[]}
   */
  function listActions(entry) {
    const { id: replacedId, request, state, scanSuffix } = entry;
    const card = request.household;
    if (card !== undefined && request.kind === "register" && state === "applied")
      return [["Issue the basket", () => issueBasket(card, { replacedId, isScan: true })]];
    if (card === undefined || !isIssue(request)) return [];
    if (scanSuffix) {
      return [normalizeCard(scanSuffix), card].map((choice) => [
        `Issue to ${choice}`,
        () => issueBasket(choice, { replacedId, isScan: true }),
      ]);
    }
    const verdict = getVerdict(context, entry);
    const isNewBasket = entry.basketText !== JSON.stringify(loadBasket(context));
    if (queue.isBeingWithdrawn(entry) || (request.replaces_id && !entry.submission)) return [];
    const actions = listWaitingScanActions(context, entry);
    if (entry.needsFlag) return actions;
    const isWaitingScan = actions.length > 0;
    const missingLines = verdict.signal === "check" ? listMissingLines(entry) : [];
    if (missingLines.length > 0) {
      // The request has no answer, so the node compares it with the household's other issues.
      const fields = { replacedId, basketText: entry.basketText };
      actions.push([
        "Issue only what it lacks",
        () => queue.addEntry(createIssueRequest(request, missingLines), fields),
      ]);
    }
    const isOffered = listRemainingLines(entry).length > 0 && !isNewBasket;
    if (
      entry.isRescanned &&
      (isFinal(entry) || isKept(entry)) &&
      !isOffered &&
      verdict.signal !== "wait" &&
      (!["go", "offline"].includes(verdict.signal) || isNewBasket)
    ) {
      actions.push([isNewBasket ? "Issue the new basket" : "Issue again", () => issueAgain(card, replacedId)]);
    }
    if (isWaitingScan) return actions;
    if (isFinal(entry) ? ["go", "offline", "check"].includes(verdict.signal) : !isRemovable(entry)) {
      actions.push(["Wrong card", () => reportWrongCard(context, replacedId)]);
    }
    if (
      context.catalog.late_issues &&
      entry.wasDelayed &&
      !entry.isGivenOnPaper &&
      !entry.isAdopted &&
      !entry.offlineEntry
    ) {
      actions.push(["Given on paper", () => queue.updateEntry(replacedId, () => ({ isGivenOnPaper: true }))]);
    }
    if (UNREGISTERED_CARD_REASON.test(entry.reason ?? "") && context.hasRole("supervisor")) {
      // The refusal of goods that were given on paper stays until they are booked.
      const clearRefusal = () => entry.isGivenOnPaper || queue.removeEntry(replacedId);
      actions.push(["Register this card", () => openRegisterDialog(context, card, clearRefusal)]);
    }
    if (
      (entry.isGivenOnPaper || entry.isAlreadyGiven) &&
      ["rejected", "refused", "unknown"].includes(state) &&
      context.hasRole("supervisor")
    ) {
      actions.push(["Book it", () => openPaperIssueDialog(context, entry)]);
    }
    return actions;
  }

  /**
   * @param {Card} card
   * @param {string} previousId The card's entry. It stays in the queue, because its goods may not be handed over yet.
   */
  async function issueAgain(card, previousId) {
    const previous = await queue.updateEntry(previousId, ({ isRescanned }) =>
      isRescanned ? { isRescanned: false } : null,
    );
    if (!previous) return;
    const cardEntries = queue.entries.filter(({ request }) => isIssue(request) && request.household === card);
    await issueBasket(card, { answers: acceptDisplayedIssues(cardEntries) });
  }

  function updateSummary() {
    const signals = selectEntries().map((entry) => getVerdict(context, entry).signal);
    const counts = Object.entries(SIGNAL_LABELS).flatMap(([name, label]) => {
      const count = signals.filter((other) => other === name).length;
      return count > 0 ? `${count} ${label}` : [];
    });
    updateText(summary, counts.join(", ") || "Empty. Scan the next card at any time.");
  }

  /**
   * @param {Card} card
   * @param {Partial<NewQueueEntry>} fields
   */
  async function issueBasket(card, fields) {
    try {
      const { id, isNew } = await queueBasket(context, card, fields);
      selection = isNew ? null : { id, lastKey: getLastKey() };
      queueView.update();
      scrollTo(0, 0);
      document.getElementById(id)?.scrollIntoView({ block: "nearest" });
    } catch (error) {
      alert.append(`Do not hand over for card ${card}. ${describeError(error)} `);
    }
  }

  /**
   * @param {string} text
   * @param {string | null} scanSuffix
   */
  function handleScan(text, scanSuffix) {
    if (!scanSuffix) return issueBasket(normalizeCard(text), { isScan: true });
    const reason = `Which card is it? “${text.slice(0, -scanSuffix.length)}” was already in the field before “${scanSuffix}”.`;
    return issueBasket(normalizeCard(text), { state: "refused", reason, scanSuffix });
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (event.key !== "F2" || event.repeat || document.querySelector("dialog[open]")) return;
    const [entry] = selectEntries();
    // Only this card may know of such a handover.
    if (entry?.isGivenOnPaper && getVerdict(context, entry).signal === "stop") return;
    if (entry && (isFinal(entry) || isKept(entry)) && getVerdict(context, entry).signal !== "wait") {
      runCardAction(() => queue.removeEntry(entry.id), event);
    }
  }

  document.addEventListener("keydown", handleKey, { signal });
  for (const source of [queue, revalidation]) source.addEventListener("change", updateSummary, { signal });
  updateSummary();

  const scanPanel = createElement("section", { className: "panel" }, createScanForm("Issue", handleScan), alert);
  const keyHint = createElement(
    "p",
    { className: "hint key-hint" },
    createElement("kbd", {}, "F2"),
    " clears the first",
  );
  return createElement(
    "div",
    { className: "counter" },
    createElement("div", {}, createOfflinePanel(context), scanPanel, createBasketPanel(context)),
    createElement(
      "section",
      {},
      createElement("div", { className: "toolbar" }, createElement("h2", {}, "Queue"), summary, keyHint),
      queueView.element,
    ),
  );
}
