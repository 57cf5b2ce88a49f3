/** @file The frame of a page that displays ledger data, keeps it current, and marks it when it is not. */

import { hasStatus } from "./api.js";
import { createAlert, createButton, createElement, updateText } from "./dom.js";
import { isIssue } from "./entry.js";
import { formatDate, formatSentence, formatTime } from "./format.js";
import { startPolling } from "./polling.js";
import { createQueueView, sortForDisplay } from "./queue-view.js";
import { getVerdict } from "./verdict.js";

/** @import { Api } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Context } from "./types.js" */

/** What the user has typed into a page is invalid. That says nothing about the age of the page's data. */
export class InputError extends Error {}

/**
 * @param {Context} context
 * @returns {HTMLElement} The cards of all entries but issues, which are at the counter.
 */
function createResultList(context) {
  const selectEntries = () =>
    sortForDisplay(
      context,
      context.queue.entries.filter(({ request }) => !isIssue(request)),
    );
  const { element } = createQueueView(context, selectEntries);

  function clearRecordedEntries() {
    for (const entry of selectEntries()) {
      if (getVerdict(context, entry).signal === "go") void context.queue.removeEntry(entry.id);
    }
  }

  element.prepend(createButton("Clear all that are recorded", clearRecordedEntries, "clear-all"));
  return element;
}

/**
 * @param {Context} context
 * @param {Child[]} children
 * @param {(read: Api["read"]) => Promise<unknown>} load Updates `children` with the replies of `read`.
 * @param {number} [intervalMs]
 * @returns {{element: HTMLElement, refresh: () => void}}
 */
export function createLedgerPage(context, children, load, intervalMs = 2000) {
  const { api, queue, statusFeed, signal } = context;
  const alert = createAlert();
  const staleNotice = createElement("p", { className: "alert warning", role: "status" });
  const updateTime = createElement("p", { className: "hint update-time" });
  const queueElement = context.hasRole("clerk") && createResultList(context);
  const element = createElement(
    "div",
    { className: "ledger-page" },
    staleNotice,
    queueElement,
    alert,
    ...children,
    updateTime,
  );
  /** @type {{isStale: boolean, unixMs: number} | null} */
  let lastLoad = null;
  let hasInvalidInput = false;

  async function loadPage() {
    /** @type {{height: number, stale: boolean}[]} */
    const replies = [];
    await load(async (path, parameters) => {
      const reply = await api.read(path, { ...parameters, allow_stale: true });
      replies.push(reply);
      return reply;
    }).catch((error) => {
      hasInvalidInput = error instanceof InputError || hasStatus(error, 422);
      throw error;
    });
    if (replies.length === 0) return;
    context.displayedHeight = Math.min(...replies.map(({ height }) => height));
    lastLoad = { isStale: replies.some(({ stale }) => stale), unixMs: Date.now() };
    updateText(
      updateTime,
      `As of ${lastLoad.isStale ? formatDate(statusFeed.lastStatus.date) : formatTime(lastLoad.unixMs)}`,
    );
  }

  let loadError = "";

  /** @param {string} message */
  function reportError(message) {
    loadError = message;
    // The shell already displays the feed's error.
    updateText(alert, message === statusFeed.error ? "" : formatSentence(message));
    let notice = "";
    if (lastLoad?.isStale || (lastLoad && statusFeed.status?.state === "catching_up")) {
      notice = `Old data: this is what the depot's computer stored up to ${formatDate(statusFeed.lastStatus.date)}. Later entries may be missing.`;
    } else if (lastLoad && (statusFeed.error || (message && !hasInvalidInput))) {
      notice = `Old data: this page was last updated on ${formatTime(lastLoad.unixMs)}.`;
    }
    updateText(staleNotice, notice);
    element.classList.toggle("stale", notice !== "");
  }

  const refresh = startPolling({ task: loadPage, intervalMs, reportError, signal });
  // A page's own request may hang for longer than the feed's, or not be due yet.
  statusFeed.addEventListener("change", () => reportError(loadError), { signal });
  queue.addEventListener("change", refresh, { signal });
  return { element, refresh };
}
