/** @file Periodic tasks. */

import { ApiError } from "./api.js";

const MIN_RETRY_DELAY_MS = 1000;

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Runs `task` now and `intervalMs` after each run, until `signal` aborts. Runs never overlap.
 * @param {object} options
 * @param {() => Promise<unknown>} options.task
 * @param {number} options.intervalMs
 * @param {(message: string) => void} options.reportError Receives the empty string after a successful run.
 * @param {AbortSignal} [options.signal]
 * @returns {() => void} Starts the next run early, except during the delay that follows a failure.
 */
export function startPolling({ task, intervalMs, reportError, signal }) {
  let isWakeRequested = false;
  let endInterval = () => {};

  async function runLoop() {
    while (!signal?.aborted) {
      isWakeRequested = false;
      try {
        await task();
        reportError("");
        if (isWakeRequested) continue;
        await new Promise((resolve) => {
          endInterval = () => resolve(undefined);
          setTimeout(resolve, intervalMs);
        });
      } catch (error) {
        reportError(describeError(error));
        const delayMs = Math.max(MIN_RETRY_DELAY_MS, error instanceof ApiError ? error.retryAfterMs : 0);
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    }
  }

  void runLoop();
  return () => {
    isWakeRequested = true;
    endInterval();
  };
}
