/** @file The frame of a page that displays ledger data and keeps it current. */

import { createAlert, createElement, updateText } from "./dom.js";
import { formatInteger } from "./format.js";
import { startPolling } from "./polling.js";
import { createQueueView } from "./queue-view.js";
import { isIssue } from "./queue.js";

/** @import { Child } from "./dom.js" */
/** @import { Context } from "./types.js" */

const REFRESH_INTERVAL_MS = 2000;

/**
 * @param {Context} context
 * @param {Child[]} children
 * @param {() => Promise<number | null>} load Updates `children` and returns the height that they reflect, if any.
 * @returns {{element: HTMLElement, refresh: () => void}}
 */
export function createLedgerPage(context, children, load) {
  const { queue, statusFeed, signal } = context;
  const alert = createAlert();
  const heightText = createElement("p", { className: "hint height" });
  const refresh = startPolling({
    async task() {
      const height = await load();
      updateText(heightText, height === null ? "" : `As of block ${formatInteger(height)}`);
    },
    intervalMs: REFRESH_INTERVAL_MS,
    // The shell already displays the feed's error.
    reportError: (message) => updateText(alert, message === statusFeed.error ? "" : message),
    signal,
  });
  queue.addEventListener("change", refresh, { signal });

  const selectEntries = () => queue.entries.filter(({ request }) => !isIssue(request));
  const queueElement = context.hasRole("clerk") && createQueueView(context, selectEntries).element;
  return {
    element: createElement("div", { className: "ledger-page" }, queueElement, alert, ...children, heightText),
    refresh,
  };
}
