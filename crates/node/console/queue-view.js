/** @file The cards that show each queue entry's verdict. */

import { createAlert, createButton, createElement, updateChildren, updateText } from "./dom.js";
import { describeDetails, describeGoods, describeLine, describeSubject } from "./entry-text.js";
import { createIssueRequest, getLines, isIssue, needsSupervisor } from "./entry.js";
import { findItem, formatQuantity, formatSentence, formatTime, getItemName } from "./format.js";
import { describeError } from "./polling.js";
import { acceptDisplayedIssues, isFinal, isKept, isRemovable } from "./queue.js";
import { getVerdict } from "./verdict.js";

/** @import { Catalog, Context, Line, QueueEntry, Remainder } from "./types.js" */

/** @typedef {[label: string, run: () => unknown]} Action */

const SIGNAL_SYMBOLS = { wait: "…", go: "✓", offline: "!", check: "?", stop: "✕" };
const DOUBLE_TAP_MS = 500;
const INITIAL_CARD_COUNT = 40;

let lastActionMs = -Infinity;

/**
 * Ignores the second tap of a double tap, which would hit the next card.
 * @param {() => unknown} run
 * @param {Event} event
 */
export function runCardAction(run, { timeStamp }) {
  if (timeStamp - lastActionMs < DOUBLE_TAP_MS) return;
  lastActionMs = timeStamp;
  run();
}

/**
 * @param {Catalog} catalog
 * @param {Remainder} remainder
 * @returns {HTMLElement}
 */
function renderRemainder(catalog, { item, allowance, stock }) {
  const isStockLimited = allowance === null || stock < allowance;
  const quantity = formatQuantity(catalog, item, isStockLimited ? stock : allowance);
  return createElement("li", {}, `${getItemName(catalog, item)}: ${quantity} ${isStockLimited ? "in stock" : "left"}`);
}

/**
 * @param {QueueEntry} entry
 * @returns {Line[]} The part of a refused issue that is within the allowance and the stock.
 */
export function listRemainingLines({ request, remainders = [], isGivenOnPaper, isAlreadyGiven }) {
  return (isGivenOnPaper || isAlreadyGiven || !isIssue(request) ? [] : remainders)
    .filter(({ available }) => available > 0)
    .map(({ item, available }) => ({
      ...getLines(request).find((line) => line.item === item),
      item,
      quantity: available,
    }));
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {Action[]} The actions that every page offers, except the one that removes the card.
 */
function listCommonActions({ api, queue, hasRole }, entry) {
  const { id, state, author, request, basketText, question } = entry;
  if (state === "queued" && author !== api.session.name && !entry.offlineEntry) {
    if (!hasRole(needsSupervisor(request) ? "supervisor" : "clerk")) return [];
    return [["Send in my name", () => queue.updateEntry(id, () => ({ author: api.session.name }))]];
  }
  if (question && state === "queued" && !entry.isAwaitingIssue)
    return question.answers.map(({ label }) => [label, () => queue.answerQuestion(id, label)]);
  const lines = listRemainingLines(entry);
  const answers = { ...entry.answers, ...acceptDisplayedIssues([entry]) };
  const issueRemainder = () =>
    queue.addEntry({ ...createIssueRequest(request, lines), ...answers }, { replacedId: id, basketText, answers });
  return lines.length > 0 ? [["Issue what remains", issueRemainder]] : [];
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry
 * @param {Action[]} pageActions
 * @returns {HTMLElement}
 */
function renderCard(context, entry, pageActions) {
  const { catalog, queue } = context;
  const { signal, heading, detail } = getVerdict(context, entry);
  const submission = entry.submission ?? { entry: entry.request };
  const goods = describeGoods(catalog, submission).map((text, index) => {
    const item = findItem(catalog, getLines(entry.request)[index]?.item ?? "");
    return entry.isPerPerson && !item?.is_limit_per_household ? `${text} per person` : text;
  });
  const details = isIssue(entry.request) ? [] : describeDetails(catalog, submission);
  const offer = listRemainingLines(entry)
    .map((line) => describeLine(catalog, line))
    .join(", ");
  const doneLabel = (signal === "go" || signal === "offline") && isIssue(entry.request) ? "Handed over" : "Clear";
  const actions = [...pageActions, ...listCommonActions(context, entry)];
  if (isKept(entry) && !entry.question) actions.push([doneLabel, () => queue.removeEntry(entry.id)]);
  if (isRemovable(entry)) actions.push([isFinal(entry) ? doneLabel : "Cancel", () => queue.removeEntry(entry.id)]);
  return createElement(
    "li",
    { id: entry.id, className: `card ${signal}` },
    createElement(
      "div",
      { className: "card-header" },
      createElement("span", { className: "card-symbol", ariaHidden: "true" }, SIGNAL_SYMBOLS[signal]),
      createElement("h3", { className: "card-heading" }, heading),
      createElement("p", { className: "card-subject" }, describeSubject(catalog, entry.request)),
    ),
    createElement("ul", { className: "card-goods" }, ...goods.map((text) => createElement("li", {}, text))),
    createElement(
      "ul",
      { className: "card-remainders" },
      ...(entry.remainders ?? []).map((remainder) => renderRemainder(catalog, remainder)),
    ),
    createElement(
      "p",
      { className: "card-detail" },
      [...details, detail].join(". "),
      entry.decisionRefusal !== undefined && ` The last decision was refused: ${formatSentence(entry.decisionRefusal)}`,
      offer && ` Possible now: ${offer}.`,
      typeof entry.unclearedSequence === "number" &&
        entry.unclearedSequence !== entry.submission?.sequence &&
        ` An earlier issue, entry ${entry.unclearedSequence}, was never marked as handed over.`,
      createElement("time", {}, formatTime(entry.createdUnixMs)),
    ),
    createElement(
      "div",
      { className: "card-footer" },
      ...actions.map(([label, run]) => createButton(label, (event) => runCardAction(run, event))),
    ),
  );
}

/**
 * The latest entry is first, because a phone displays only two cards. Recent refusals follow, so that later scans do not
 * push them off the screen, and then the other entries, newest first.
 * @param {Context} context
 * @param {QueueEntry[]} entries In insertion order.
 * @param {string | null} [firstId] Overrides the first entry.
 * @returns {QueueEntry[]}
 */
export function sortForDisplay(context, entries, firstId) {
  const firstEntry = entries.find(({ id }) => id === firstId) ?? entries.at(-1);
  const refusals = entries.filter(
    (entry) => context.queue.classifyVisit(entry) === "current" && getVerdict(context, entry).signal === "stop",
  );
  return firstEntry ? [...new Set([firstEntry, ...refusals.toReversed(), ...entries.toReversed()])] : [];
}

/**
 * @param {Context} context
 * @param {() => QueueEntry[]} selectEntries Returns the entries to display, in display order.
 * @param {(entry: QueueEntry) => Action[]} [listActions]
 * @returns {{element: HTMLElement, update: () => void}}
 */
export function createQueueView(context, selectEntries, listActions = () => []) {
  const { queue, delivery, revalidation, statusFeed, signal } = context;
  const alert = createAlert();
  const list = createElement("ol", { className: "cards", ariaLabel: "Queue", ariaLive: "polite" });
  let maxCardCount = INITIAL_CARD_COUNT;
  const expandButton = createButton("Show older cards", () => {
    maxCardCount *= 2;
    update();
  });

  function update() {
    try {
      updateCards();
    } catch (error) {
      // A card that is no longer updated could stay green.
      list.replaceChildren();
      updateText(alert, `The queue cannot be displayed. ${describeError(error)}`);
      throw error;
    }
  }

  function updateCards() {
    const entries = selectEntries().filter((entry) => !entry.isCleared || entry.question);
    // The shell explains every state but `ready`.
    const isDelayed = delivery.error && !entries.every(isFinal) && statusFeed.status?.state === "ready";
    updateText(alert, isDelayed ? `Retrying automatically. ${delivery.error}` : "");
    expandButton.hidden = entries.length <= maxCardCount;
    updateChildren(
      list,
      entries.slice(0, maxCardCount).map((entry) => renderCard(context, entry, listActions(entry))),
    );
  }

  for (const source of [queue, delivery, revalidation, statusFeed])
    source.addEventListener("change", update, { signal });
  update();
  return { element: createElement("div", { className: "queue" }, alert, list, expandButton), update };
}
