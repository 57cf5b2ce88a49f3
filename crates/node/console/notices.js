/** @file The navigation's counts of unread messages and of the open requests that name this depot. */

import { startPolling } from "./polling.js";

/** @import { Api } from "./api.js" */
/** @import { Message, StockRequest } from "./types.js" */

const POLL_INTERVAL_MS = 20_000;
const MAX_MESSAGE_COUNT = 99;

/** @type {() => void} */
let refreshNotices = () => {};

/** @param {Api} api */
const getStorageKey = (api) => `slotledger/${api.chainId}/${api.session.depot}/${api.session.name}/read-height`;

/**
 * @param {Api} api
 * @param {number} height The user has seen the messages up to it.
 */
export function markMessagesRead(api, height) {
  if (height <= Number(localStorage.getItem(getStorageKey(api)))) return;
  localStorage.setItem(getStorageKey(api), String(height));
  refreshNotices();
}

/**
 * @param {Api} api
 * @param {HTMLAnchorElement[]} links The navigation's.
 */
export function startNotices(api, links) {
  const { depot } = api.session;

  /** @type {(hash: string, count: number) => void} */
  const displayCount = (hash, count) =>
    links.find((link) => link.hash === hash)?.setAttribute("data-count", count > 0 ? String(count) : "");

  async function loadCounts() {
    const afterHeight = Number(localStorage.getItem(getStorageKey(api)));
    /** @type {[{messages: Message[]}, {requests: StockRequest[]}]} */
    const [{ messages }, { requests }] = await Promise.all([
      api.read("messages", { depot, after_height: afterHeight, limit: MAX_MESSAGE_COUNT }),
      api.read("requests", { depot }),
    ]);
    displayCount("#messages", messages.filter((message) => message.depot !== depot).length);
    displayCount("#transfers", requests.filter((row) => row.is_open && row.counterparty === depot).length);
  }

  refreshNotices = startPolling({ task: loadCounts, intervalMs: POLL_INTERVAL_MS, reportError() {} });
}
