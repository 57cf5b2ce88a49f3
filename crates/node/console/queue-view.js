/** @file The cards that show each queue entry's verdict. */

import { createAlert, createButton, createElement, updateChildren, updateText } from "./dom.js";
import { describeGoods, describeSubject, formatTime } from "./format.js";
import { isFinal, isIssue, isRemovable } from "./queue.js";

/** @import { Context, QueueEntry } from "./types.js" */

/**
 * @typedef {object} Verdict
 * @property {"wait" | "go" | "stop"} signal
 * @property {string} heading
 * @property {string} detail
 */

const SIGNAL_SYMBOLS = { wait: "…", go: "✓", stop: "✕" };
const DOUBLE_TAP_MS = 500;

let lastClearMs = -Infinity;

/**
 * Removes the entry with `id`. The second tap of a double tap is ignored, because it would hit the next card.
 * @param {Context} context
 * @param {string} id
 */
export function clearEntry({ queue }, id) {
  if (performance.now() - lastClearMs < DOUBLE_TAP_MS) return;
  lastClearMs = performance.now();
  void queue.removeEntry(id);
}

/**
 * Only an applied entry has the signal `go`.
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {Verdict}
 */
function getVerdict({ api, queue }, { state, request, author, reason, warning, submission }) {
  /** @type {(signal: Verdict["signal"], heading: string, detail: string) => Verdict} */
  const createVerdict = (signal, heading, detail) => ({ signal, heading, detail });
  const stopHeading = isIssue(request) ? "Do not hand over" : state === "unknown" ? "Outcome unknown" : "Not recorded";
  switch (state) {
    case "queued": {
      const condition = author === api.session.name ? "the node accepts it" : `${author} signs in`;
      return createVerdict("wait", "Wait", `Saved on this device until ${condition}.`);
    }
    case "pending":
      return createVerdict(
        "wait",
        "Wait",
        warning ? `Likely to be rejected: ${warning}` : "The other depots have not confirmed it yet.",
      );
    case "applied": {
      const sequence = submission?.sequence;
      if (queue.entries.some((other) => other.request.target_sequence === sequence && !isFinal(other))) {
        return createVerdict("wait", "Wait", "Its reversal is not confirmed yet.");
      }
      const heading = request.kind === "transfer" ? `Send with waybill ${api.session.depot}-${sequence}` : "Recorded";
      const detail = `Entry ${sequence}, confirmed in block ${submission?.height}.`;
      return createVerdict("go", isIssue(request) ? "Hand over" : heading, detail);
    }
    case "reversed":
      return createVerdict("stop", isIssue(request) ? stopHeading : "Reversed", reason ?? "");
    case "rejected":
    case "refused":
      return createVerdict("stop", stopHeading, reason ?? "");
    case "unknown": {
      const cause = reason ?? "the node lost its disk";
      return createVerdict("stop", stopHeading, `It may have been recorded: ${cause}. Ask a supervisor to check.`);
    }
  }
}

/**
 * @param {Context} context
 * @param {QueueEntry} entry
 * @returns {HTMLElement}
 */
function renderCard(context, entry) {
  const { signal, heading, detail } = getVerdict(context, entry);
  const goods = describeGoods(context.catalog, entry.submission?.entry ?? entry.request);
  const doneLabel = signal === "go" && isIssue(entry.request) ? "Handed over" : "Clear";
  return createElement(
    "li",
    { id: entry.id, className: `card ${signal}` },
    createElement("span", { className: "card-symbol", ariaHidden: "true" }, SIGNAL_SYMBOLS[signal]),
    createElement("h3", { className: "card-heading" }, heading),
    createElement("p", { className: "card-subject" }, describeSubject(entry.request)),
    createElement("ul", { className: "card-goods" }, ...goods.map((text) => createElement("li", {}, text))),
    createElement("p", { className: "card-detail" }, detail),
    createElement("time", { className: "card-time" }, formatTime(entry.createdUnixMs)),
    isRemovable(entry) && createButton(isFinal(entry) ? doneLabel : "Cancel", () => clearEntry(context, entry.id)),
  );
}

/**
 * @param {Context} context
 * @param {() => QueueEntry[]} selectEntries Returns the entries to display, in display order.
 * @returns {{element: HTMLElement, update: () => void}}
 */
export function createQueueView(context, selectEntries) {
  const alert = createAlert();
  const list = createElement("ol", { className: "cards", ariaLabel: "Queue", ariaLive: "polite" });

  function update() {
    const entries = selectEntries();
    const { deliveryError } = context.queue;
    updateText(alert, deliveryError && !entries.every(isFinal) ? `Retrying automatically. ${deliveryError}` : "");
    updateChildren(
      list,
      entries.map((entry) => renderCard(context, entry)),
    );
  }

  context.queue.addEventListener("change", update, { signal: context.signal });
  update();
  return { element: createElement("div", { className: "queue" }, alert, list), update };
}
