/** @file The offline counter's panel, and what a clerk can do with a scan that still waits when it opens. */

import { createAlert, createButton, createElement, updateChildren, updateText } from "./dom.js";
import { isHouseholdIssue } from "./entry.js";
import { formatDate, formatSentence } from "./format.js";
import { describeError } from "./polling.js";
import { askQuestion } from "./question.js";
import { isKept } from "./queue.js";
import { isOutage } from "./status-text.js";

/** @import { Action } from "./queue-view.js" */
/** @import { Context, OfflineCounter, QueueEntry } from "./types.js" */

const RESEND_QUESTION = {
  code: "every_device_resent",
  text:
    "Has every phone and computer that served here been connected since the repair, and does each say that it keeps no " +
    "offline entries? A household whose handover is on a device that is missing can collect that ration again.",
  answers: [{ label: "Yes, serve households again", fields: {} }],
};

/**
 * @param {OfflineCounter} counter
 * @param {boolean} hasOutage
 * @returns {string} The empty string while nobody needs to know about the counter.
 */
function describeCounter(counter, hasOutage) {
  if (counter.is_open) {
    const lastDate = formatDate(counter.last_date);
    return `The offline counter is open, until ${lastDate} at the latest. It serves only this depot's own households.`;
  }
  if (counter.awaits_resend)
    return "The depot's computer is new or restored. Its own households wait until every device has resent.";
  if (counter.can_open && hasOutage)
    return "A supervisor can open the offline counter for this depot's own households.";
  return counter.is_enabled && hasOutage ? `No offline counter: ${formatSentence(counter.closed_reason ?? "")}` : "";
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createOfflinePanel({ api, queue, statusFeed, hasRole, signal }) {
  const [text, keptText, alert] = [createElement("p"), createElement("p", { className: "hint" }), createAlert()];
  const toolbar = createElement("div");
  const panel = createElement("section", { className: "panel offline", ariaLabel: "Offline counter" });
  panel.append(text, keptText, toolbar, alert);

  /** @param {{is_open?: boolean, has_every_device_resent?: boolean}} update */
  async function updateCounter(update) {
    try {
      await api.updateOfflineCounter(update);
      updateText(alert, "");
    } catch (error) {
      updateText(alert, describeError(error));
    }
    statusFeed.refresh();
  }

  async function confirmResend() {
    if (await askQuestion(RESEND_QUESTION)) await updateCounter({ has_every_device_resent: true });
  }

  function updatePanel() {
    const { lastStatus } = statusFeed;
    const counter = lastStatus.offline_counter;
    const keptCount = queue.entries.filter(isKept).length;
    updateText(text, describeCounter(counter, isOutage(lastStatus)));
    const keptSentence = `Offline entries that only this device and the depot's computer keep: ${keptCount}.`;
    const emptySentence = counter.awaits_resend ? "This device keeps no offline entries." : "";
    const isLate =
      !counter.awaits_resend &&
      !hasRole("supervisor") &&
      queue.entries.some((entry) => isKept(entry) && entry.state === "queued");
    const advice = isLate
      ? "A supervisor must sign in on this device to resend them."
      : "Do not clear this browser's data.";
    updateText(keptText, keptCount > 0 ? `${keptSentence} ${advice}` : emptySentence);
    const buttons = [
      counter.can_open && createButton("Open the offline counter", () => updateCounter({ is_open: true })),
      counter.is_open && createButton("Close the offline counter", () => updateCounter({ is_open: false })),
      counter.awaits_resend && createButton("Every device has resent", confirmResend),
    ];
    updateChildren(toolbar, hasRole("supervisor") ? buttons.filter((button) => button !== false) : []);
    panel.hidden = !text.textContent && !keptText.textContent;
  }

  for (const source of [queue, statusFeed]) source.addEventListener("change", updatePanel, { signal });
  updatePanel();
  return panel;
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {Action[]} None unless the offline counter is open, and `entry` is a household's issue that has not committed.
 */
export function listWaitingScanActions({ queue, statusFeed, hasRole }, entry) {
  const { id, request, basketText, answers, createdUnixMs, isGivenOnPaper } = entry;
  if (entry.state !== "pending" || !isHouseholdIssue(request) || !statusFeed.lastStatus.offline_counter.is_open)
    return [];

  /** @param {Partial<QueueEntry>} fields */
  const replaceScan = (fields) =>
    queue.addEntry(
      { ...request, is_offline: true, replaces_id: id },
      { basketText, answers, isCleared: true, ...fields },
    );

  // The scan keeps the mark if the offline counter cannot take its goods.
  async function markAsGiven() {
    await queue.updateEntry(id, () => ({ isGivenOnPaper: true }));
    await replaceScan({ isAlreadyGiven: true, createdUnixMs });
  }

  /** @type {[serve: Action, mark: Action, withdraw: Action]} */
  const [serve, mark, withdraw] = [
    ["Serve offline", () => replaceScan({})],
    ["Mark as given", markAsGiven],
    ["Withdraw", () => queue.addWithdrawal(id, { isCleared: true })],
  ];
  if (entry.offlineEntry) return hasRole("supervisor") ? [withdraw] : [];
  if (entry.needsFlag) return [withdraw];
  if (isGivenOnPaper) return [mark];
  return queue.classifyVisit(entry) === "earlier" ? [mark, withdraw] : [serve, mark, withdraw];
}
