/** @file Keeps asking the node for its verdict on each entry on screen, because other devices and depots may change it. */

import { hasWaybill, isIssue } from "./entry.js";
import { formatSentence } from "./format.js";
import { startPolling } from "./polling.js";

/** @import { Handover, QueueEntry, Services, Waybill } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
/** The time for which one check supports a verdict. It bridges a short loss of the connection. */
const CHECK_VALIDITY_MS = 20_000;
/** The entries of earlier visits are never green, so they are checked less often. */
const EARLIER_VISIT_INTERVAL_MS = 5000;
/** The node's limit on the entries of one query. */
const MAX_QUERY_LENGTH = 200;

/**
 * @param {QueueEntry} entry
 * @returns {boolean} Whether the node has accepted `entry`, and its verdict may still change.
 */
function needsChecks({ state, request, submission, isCleared }) {
  if (!submission || isCleared) return false;
  return state === "applied" || (["pending", "booked"].includes(state) && isIssue(request));
}

/**
 * @param {QueueEntry} entry
 * @param {Handover} handover
 * @returns {Partial<QueueEntry> | null} What the entry must remember, because no later verdict takes it back.
 */
export function convertToFinalChanges(entry, { code, reason }) {
  if (code === "reversed") return { state: "reversed", reason: formatSentence(reason) };
  // Whoever has withdrawn the scan did not know of a mark that the node lacks, so its goods must still be booked.
  const isGivenOnPaper = Boolean(entry.isGivenOnPaper && !entry.isPaperReported);
  return ["withdrawn", "served_offline"].includes(code)
    ? { state: "refused", reason: formatSentence(reason), isGivenOnPaper, wasDelayed: false, needsFlag: false }
    : null;
}

/** Dispatches `change` after each poll, failed ones included, and when a check expires. */
export class Revalidation extends EventTarget {
  #api;
  #queue;
  #hasFailed = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #expiryTimer;
  /** @type {Map<string, {handover: Handover, unixMs: number, rescanCount?: number}>} Each entry's last check. */
  #checks = new Map();
  /** @type {Waybill[]} */
  #waybills = [];

  /** @param {Services} services */
  constructor({ api, queue }) {
    super();
    this.#api = api;
    this.#queue = queue;
    const wake = startPolling({
      task: () => this.#checkEntries(),
      intervalMs: POLL_INTERVAL_MS,
      reportError: (message) => {
        this.#hasFailed = message !== "";
        this.#dispatchChange();
      },
    });
    queue.addEventListener("change", wake);
    document.addEventListener("visibilitychange", () => {
      this.#dispatchChange();
      wake();
    });
  }

  /**
   * @param {QueueEntry} entry One that the node has accepted.
   * @returns {Handover | "checking" | "unreachable"} The node's verdict, if it is recent and follows the last scan.
   */
  getHandover({ id, rescanCount }) {
    const check = this.#checks.get(id);
    if (!check || check.rescanCount !== rescanCount) return this.#hasFailed ? "unreachable" : "checking";
    return this.#getAgeMs(id) < CHECK_VALIDITY_MS ? check.handover : "unreachable";
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Waybill | undefined} The waybill that the entry created.
   */
  findWaybill({ submission }) {
    return this.#waybills.find((row) => row.sender === this.#api.session.depot && row.waybill === submission?.sequence);
  }

  /**
   * @param {string} id
   * @returns {number} The age of the entry's last check.
   */
  #getAgeMs(id) {
    return Math.abs(Date.now() - (this.#checks.get(id)?.unixMs ?? 0));
  }

  /** A request may hang beyond the end of a check's validity, so a timer reports that. */
  #dispatchChange() {
    clearTimeout(this.#expiryTimer);
    const delaysMs = [...this.#checks.keys()].map((id) => CHECK_VALIDITY_MS - this.#getAgeMs(id));
    const delayMs = Math.min(...delaysMs.filter((remainingMs) => remainingMs > 0));
    if (delayMs < Infinity) this.#expiryTimer = setTimeout(() => this.#dispatchChange(), delayMs);
    this.dispatchEvent(new Event("change"));
  }

  async #checkEntries() {
    const entries = this.#queue.entries.filter(needsChecks).toReversed();
    for (const id of this.#checks.keys()) if (!entries.some((entry) => entry.id === id)) this.#checks.delete(id);
    if (entries.some(({ request }) => hasWaybill(request)))
      this.#waybills = (await this.#api.read("waybills", { depot: this.#api.session.depot })).waybills;
    const dueEntries = entries.filter(
      (entry) =>
        this.#queue.classifyVisit(entry) === "current" ||
        this.getHandover(entry) === "checking" ||
        this.#getAgeMs(entry.id) >= EARLIER_VISIT_INTERVAL_MS,
    );
    while (dueEntries.length > 0) await this.#queryHandovers(dueEntries.splice(0, MAX_QUERY_LENGTH));
  }

  /** @param {QueueEntry[]} entries */
  async #queryHandovers(entries) {
    // A number also names an entry whose id the node has lost.
    const committedEntries = entries.filter(({ submission }) => typeof submission?.sequence === "number");
    const otherEntries = entries.filter((entry) => !committedEntries.includes(entry));
    const unixMs = Date.now();
    const reply = await this.#api.queryHandovers(
      otherEntries.map(({ submission }) => String(submission?.id)),
      committedEntries.map(({ submission }) => Number(submission?.sequence)),
    );
    const handovers = [...reply.by_id, ...reply.by_sequence];
    for (const [index, entry] of [...otherEntries, ...committedEntries].entries()) {
      const [{ id, rescanCount }, handover] = [entry, handovers[index]];
      if (!handover) continue;
      this.#checks.set(id, { handover, unixMs, rescanCount });
      if (convertToFinalChanges(entry, handover))
        await this.#queue.updateEntry(id, (stored) => convertToFinalChanges(stored, handover));
    }
  }
}
