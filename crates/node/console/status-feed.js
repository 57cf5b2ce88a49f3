/** @file The node's latest status, shared by the header and the pages. */

import { hasStatus } from "./api.js";
import { startPolling } from "./polling.js";

/** @import { Api } from "./api.js" */
/** @import { Status } from "./types.js" */

const POLL_INTERVAL_MS = 1000;

/** Dispatches `change` after each poll. */
export class StatusFeed extends EventTarget {
  error = "";
  /** Whether the node has refused this device's token in the last poll. */
  isTokenRefused = false;

  /**
   * @param {Api} api
   * @param {Status} firstStatus
   */
  constructor(api, firstStatus) {
    super();
    /** The last reply, however old. */
    this.lastStatus = firstStatus;
    /** Starts the next poll early. */
    this.refresh = startPolling({
      task: async () => {
        try {
          [this.lastStatus, this.isTokenRefused] = [await api.getStatus(), false];
        } catch (error) {
          this.isTokenRefused = hasStatus(error, 401);
          throw error;
        }
      },
      intervalMs: POLL_INTERVAL_MS,
      reportError: (message) => {
        this.error = message;
        this.dispatchEvent(new Event("change"));
      },
    });
  }

  /** @returns {Status | null} `null` after a failure, so that no old state is displayed. */
  get status() {
    return this.error ? null : this.lastStatus;
  }
}
