/** @file The node's latest status, shared by the header and the network page. */

import { startPolling } from "./polling.js";

/** @import { Api } from "./api.js" */
/** @import { Status } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
const SLOT_MS = 100;

/** Dispatches `change` after each poll. */
export class StatusFeed extends EventTarget {
  /** @type {Status | null} `null` before the first reply and after a failure, so that no old state is displayed. */
  status = null;
  error = "";
  #wake;

  /** @param {Api} api */
  constructor(api) {
    super();
    this.#wake = startPolling({
      task: async () => (this.status = await api.getStatus()),
      intervalMs: POLL_INTERVAL_MS,
      reportError: (message) => {
        this.error = message;
        if (message) this.status = null;
        this.dispatchEvent(new Event("change"));
      },
    });
  }

  /** @param {AbortSignal} signal Restores the normal rate. */
  pollEverySlot(signal) {
    const timer = setInterval(() => document.hidden || this.#wake(), SLOT_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
  }
}
