/** @file Keeps checking applied entries with the node, because another device may reverse or flag them. */

import { convertToChanges } from "./delivery.js";
import { hasWaybill, isIssue } from "./entry.js";
import { startPolling } from "./polling.js";
import { isFinal } from "./queue.js";

/** @import { Api } from "./api.js" */
/** @import { Queue } from "./queue.js" */
/** @import { Flag, Lot, QueueEntry, Submission, Waybill } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
/** The time for which one check supports a verdict. It bridges a short loss of the connection. */
const CHECK_VALIDITY_MS = 20_000;
const MAX_LIST_LENGTH = 1000;

/** Dispatches `change` after each poll, failed ones included. */
export class Revalidation extends EventTarget {
  #api;
  #queue;
  #hasFailed = false;
  /** @type {Map<Submission["sequence"], string>} For a sequence, the kind of the open reversal or flag that targets it. */
  #objections = new Map();
  /** @type {Set<string>} The ids that the node lost with its disk, and so cannot list as reversed. */
  #lostIds = new Set();
  /** The result of the last successful check. `heights` has the height up to which each id is not reversed. */
  #check = {
    unixMs: 0,
    heights: /** @type {Map<string, number>} */ (new Map()),
    pendingSubmissions: /** @type {Submission[]} */ ([]),
    lots: /** @type {Lot[]} */ ([]),
    flags: /** @type {Flag[]} */ ([]),
    waybills: /** @type {Waybill[]} */ ([]),
  };

  /**
   * @param {Api} api
   * @param {Queue} queue
   */
  constructor(api, queue) {
    super();
    this.#api = api;
    this.#queue = queue;
    const dispatchChange = () => this.dispatchEvent(new Event("change"));
    const wake = startPolling({
      task: () => this.#checkEntries(),
      intervalMs: POLL_INTERVAL_MS,
      reportError: (message) => {
        this.#hasFailed = message !== "";
        this.#updateObjections();
        dispatchChange();
      },
    });
    queue.addEventListener("change", () => {
      this.#updateObjections();
      wake();
    });
    document.addEventListener("visibilitychange", () => {
      dispatchChange();
      wake();
    });
  }

  /**
   * @param {QueueEntry} entry An applied entry.
   * @returns {"unchecked" | "expired" | "reversing" | "flagged" | "valid"}
   */
  getValidity({ id, submission }) {
    const { heights } = this.#check;
    const objection = this.#objections.get(submission?.sequence);
    if (objection) return objection === "flag" ? "flagged" : "reversing";
    if (!heights.has(id)) return this.#hasFailed ? "expired" : "unchecked";
    return this.#isExpired() ? "expired" : "valid";
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Lot | undefined} One of the entry's lots that is now recalled or expired.
   */
  findUnusableLot({ submission }) {
    return this.#check.lots.find(
      (lot) =>
        (lot.is_recalled || lot.is_expired) &&
        submission?.movements?.some((movement) => movement.item === lot.item && movement.lot === lot.lot),
    );
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Waybill | undefined} The waybill that the entry created.
   */
  findWaybill({ submission }) {
    return this.#check.waybills.find(
      (row) => row.sender === this.#api.session.depot && row.waybill === submission?.sequence,
    );
  }

  #updateObjections() {
    const { heights, pendingSubmissions, flags } = this.#check;
    const requests = [
      ...pendingSubmissions.map(({ entry }) => entry),
      ...this.#queue.entries
        .filter((entry) => !isFinal(entry) || (entry.state === "applied" && !heights.has(entry.id)))
        .map(({ request }) => request),
      ...flags.map((flag) => ({ kind: "flag", ...flag })),
    ];
    this.#objections = new Map(requests.map((request) => [request.target_sequence, request.kind]));
  }

  #isExpired() {
    return Math.abs(Date.now() - this.#check.unixMs) > CHECK_VALIDITY_MS;
  }

  /** @param {QueueEntry[]} entries Only those that could be green are looked up. */
  async #findLostIds(entries) {
    for (const entry of entries) {
      if (isIssue(entry.request) && this.#queue.classifyVisit(entry) !== "current") continue;
      if (!(await this.#api.findSubmission(entry.id, 0))) this.#lostIds.add(entry.id);
    }
  }

  /** @param {QueueEntry} entry */
  async #checkLostEntry({ id, submission }) {
    const prediction = await this.#api.predictOutcome({
      kind: "reverse",
      target_sequence: Number(submission?.sequence),
    });
    if (prediction.rejection_code !== "already_reversed") return;
    await this.#queue.updateEntry(id, () => ({ state: "reversed", reason: prediction.reason ?? "" }));
  }

  async #checkEntries() {
    const entries = this.#queue.entries.filter(({ state }) => state === "applied");
    if (entries.length === 0) return;
    const unixMs = Date.now();
    if (this.#hasFailed || this.#isExpired()) await this.#findLostIds(entries);
    const checkedHeights = entries.map(
      ({ id, submission }) => this.#check.heights.get(id) ?? Number(submission?.height) - 1,
    );
    const hasLots = entries.some(({ submission }) => submission?.movements?.some(({ lot }) => lot));
    // In this order, a reversal that commits between two reads appears in at least one of them.
    const pending = await this.#api.read("entries", { status: "pending", limit: MAX_LIST_LENGTH });
    if (checkedHeights.every((height) => height === pending.height)) {
      Object.assign(this.#check, { unixMs, pendingSubmissions: pending.entries });
      return;
    }
    const { depot } = this.#api.session;
    const [{ flags }, { lots }, { waybills }] = await Promise.all([
      this.#api.read("flags", { depot }),
      hasLots ? this.#api.read("lots", { depot }) : { lots: [] },
      entries.some(({ request }) => hasWaybill(request)) ? this.#api.read("waybills", { depot }) : { waybills: [] },
    ]);
    const reversed = await this.#api.read("entries", {
      reversed_after: Math.min(...checkedHeights),
      limit: MAX_LIST_LENGTH,
    });
    for (const submission of /** @type {Submission[]} */ (reversed.entries)) {
      if (submission.reversed_by && entries.some(({ id }) => id === submission.id)) {
        await this.#queue.updateEntry(submission.id, () => convertToChanges(submission));
      }
    }
    for (const entry of entries.filter(({ id }) => this.#lostIds.has(id))) await this.#checkLostEntry(entry);
    const heights = new Map(entries.map(({ id }) => [id, pending.height]));
    this.#check = { unixMs, heights, pendingSubmissions: pending.entries, lots, flags, waybills };
  }
}
