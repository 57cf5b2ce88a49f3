/** @file Keeps checking applied entries with the node, because another device may reverse or flag them. */

import { hasStatus, isQuestion } from "./api.js";
import { CardChecks } from "./card-checks.js";
import { convertToChanges } from "./delivery.js";
import { hasWaybill, isHeld, isIssue } from "./entry.js";
import { fetchIssuedLots } from "./issued-lots.js";
import { startPolling } from "./polling.js";
import { isFinal } from "./queue.js";

/** @import { LotState } from "./issued-lots.js" */
/** @import { Flag, QueueEntry, Services, Submission, Waybill } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
/** The time for which one check supports a verdict. It bridges a short loss of the connection. */
const CHECK_VALIDITY_MS = 20_000;
const MAX_LIST_LENGTH = 1000;
/** The number of entries that get a request of their own in one poll, so that a poll stays short on a slow network. */
const MAX_LOOKUP_COUNT = 24;
/** A lot can expire by the depot's date while the height stands still, so its issue is looked up again after this time. */
const EXPIRY_LOOKUP_INTERVAL_MS = 5000;

/**
 * @param {number} checkUnixMs
 * @returns {boolean}
 */
function isExpired(checkUnixMs) {
  return Math.abs(Date.now() - checkUnixMs) >= CHECK_VALIDITY_MS;
}

/** Dispatches `change` after each poll, failed ones included, and when a check expires. */
export class Revalidation extends EventTarget {
  #services;
  #api;
  #queue;
  #hasFailed = false;
  #pollUnixMs = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #expiryTimer;
  /** @type {Map<Submission["sequence"], string>} For a sequence, the kind of the open reversal or flag that targets it. */
  #objections = new Map();
  /** @type {Map<string, boolean>} Whether the node has each entry's id. It lists only those entries as reversed. */
  #isListed = new Map();
  /** @type {Map<string, {height: number, unixMs: number, isConclusive: boolean}>} Each entry's last check. */
  #checks = new Map();
  /** @type {Map<string, {unixMs: number, expiredLot?: string | null}>} Each entry's last lookup. */
  #lookups = new Map();
  /** What the last successful poll read. */
  #ledger = {
    pendingSubmissions: /** @type {Submission[]} */ ([]),
    lots: /** @type {LotState[]} */ ([]),
    flags: /** @type {Flag[]} */ ([]),
    waybills: /** @type {Waybill[]} */ ([]),
  };

  /** @param {Services} services */
  constructor(services) {
    super();
    const { api, queue } = services;
    this.#services = services;
    this.#api = api;
    this.#queue = queue;
    this.cardChecks = new CardChecks(services, () => this.#dispatchChange());
    const wake = startPolling({
      task: async () => (await this.#checkEntries()) || wake(),
      intervalMs: POLL_INTERVAL_MS,
      reportError: (message) => {
        this.#hasFailed = message !== "";
        this.#updateObjections();
        this.#dispatchChange();
      },
    });
    queue.addEventListener("change", () => {
      this.#updateObjections();
      wake();
    });
    document.addEventListener("visibilitychange", () => {
      this.#dispatchChange();
      wake();
    });
  }

  /**
   * @param {QueueEntry} entry An applied entry.
   * @returns {"unchecked" | "expired" | "reversing" | "flagged" | "valid"}
   */
  getValidity({ id, submission }) {
    const check = this.#checks.get(id);
    const objection = this.#objections.get(submission?.sequence);
    if (objection) return objection === "flag" ? "flagged" : "reversing";
    if (!check) return this.#hasFailed ? "expired" : "unchecked";
    return check.isConclusive && !isExpired(check.unixMs) ? "valid" : "expired";
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Omit<LotState, "item"> | undefined} One of the entry's lots that is now recalled, expired or on hold.
   */
  findUnusableLot({ id, submission }) {
    const unusableLot = this.#ledger.lots.find(
      (lot) =>
        (lot.is_recalled || lot.is_expired || isHeld(lot)) &&
        submission?.movements?.some((movement) => movement.item === lot.item && movement.lot === lot.lot),
    );
    const lot = this.#lookups.get(id)?.expiredLot;
    return unusableLot ?? (lot ? { lot, is_recalled: false, is_expired: true } : undefined);
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Waybill | undefined} The waybill that the entry created.
   */
  findWaybill({ submission }) {
    return this.#ledger.waybills.find(
      (row) => row.sender === this.#api.session.depot && row.waybill === submission?.sequence,
    );
  }

  #updateObjections() {
    const { pendingSubmissions, flags } = this.#ledger;
    const requests = [
      ...pendingSubmissions.map(({ entry }) => entry),
      ...this.#queue.entries
        .filter((entry) => !isFinal(entry) || (entry.state === "applied" && !this.#checks.has(entry.id)))
        .map(({ request }) => request),
      ...flags.map((flag) => ({ kind: "flag", ...flag })),
    ];
    this.#objections = new Map(requests.map((request) => [request.target_sequence, request.kind]));
  }

  /** A request may hang beyond the end of a check's validity, so a timer reports that. */
  #dispatchChange() {
    clearTimeout(this.#expiryTimer);
    const timesMs = [...this.#checks.values()].map(({ unixMs }) => unixMs).filter((unixMs) => !isExpired(unixMs));
    if (timesMs.length > 0) {
      this.#expiryTimer = setTimeout(
        () => this.#dispatchChange(),
        Math.min(...timesMs) + CHECK_VALIDITY_MS - Date.now(),
      );
    }
    this.dispatchEvent(new Event("change"));
  }

  /** @param {QueueEntry} entry */
  async #lookUpEntry({ id, submission }) {
    const stored = submission?.id ? await this.#api.findSubmission(submission.id, 0) : null;
    this.#isListed.set(id, stored?.status === "committed" && stored.sequence === submission?.sequence);
    this.#lookups.set(id, { unixMs: Date.now(), expiredLot: stored?.expired_lot });
  }

  /**
   * @param {QueueEntry[]} entries
   * @returns {QueueEntry[]} The issues whose verdict may change without a block and that are due for another lookup, the most
   *   overdue first.
   */
  #listDueIssues(entries) {
    /** @param {QueueEntry} entry */
    const getAgeMs = ({ id }) => Math.abs(Date.now() - (this.#lookups.get(id)?.unixMs ?? 0));
    return entries
      .filter((entry) => this.#isListed.get(entry.id) && isIssue(entry.request))
      .filter((entry) => entry.submission?.movements?.some(({ lot }) => lot))
      .filter((entry) => getAgeMs(entry) >= EXPIRY_LOOKUP_INTERVAL_MS && this.#queue.classifyVisit(entry) === "current")
      .sort((left, right) => getAgeMs(right) - getAgeMs(left));
  }

  /**
   * @param {QueueEntry} entry One whose reversal the node may not list.
   * @returns {Promise<boolean | null>} Whether the node can tell if it was reversed; `null` if it must be asked again.
   */
  async #checkLostEntry({ id, request, submission }) {
    const reversal = { kind: "reverse", target_sequence: Number(submission?.sequence) };
    let prediction;
    try {
      prediction = await this.#api.predictOutcome(reversal);
    } catch (error) {
      if (hasStatus(error, 503)) return null;
      if (!hasStatus(error, 422)) throw error;
      // The node asks only about an entry that it could still reverse. A refusal leaves only this entry in doubt.
      return isQuestion(error);
    }
    const { rejection_code: code, reason } = prediction;
    if (code === "already_reversed")
      await this.#queue.updateEntry(id, () => ({ state: "reversed", reason: reason ?? "" }));
    return code !== "not_reversible" || !isIssue(request);
  }

  /**
   * @param {QueueEntry} entry
   * @returns {number} The height up to which `entry` was checked.
   */
  #getCheckedHeight({ id, submission }) {
    return this.#checks.get(id)?.height ?? Number(submission?.height) - 1;
  }

  /**
   * @param {QueueEntry[]} entries
   * @returns {Promise<boolean>} Whether the node's list of reversals is complete. A gap in its history may hide some.
   */
  async #checkListedEntries(entries) {
    if (entries.length === 0) return true;
    const height = Math.min(...entries.map((entry) => this.#getCheckedHeight(entry)));
    const reversed = await this.#api.read("entries", { reversed_after: height, limit: MAX_LIST_LENGTH });
    for (const submission of /** @type {Submission[]} */ (reversed.entries)) {
      const entry = entries.find((candidate) => candidate.submission?.id === submission.id);
      if (entry && submission.reversed_by) await this.#queue.updateEntry(entry.id, () => convertToChanges(submission));
    }
    return !reversed.stale;
  }

  /** @param {QueueEntry[]} entries */
  async #fetchLedger(entries) {
    const { depot } = this.#api.session;
    const [{ flags }, lots, { waybills }] = await Promise.all([
      this.#api.read("flags", { depot }),
      fetchIssuedLots(
        this.#services,
        entries.filter(({ request }) => isIssue(request)),
      ),
      entries.some(({ request }) => hasWaybill(request)) ? this.#api.read("waybills", { depot }) : { waybills: [] },
    ]);
    return { flags, lots, waybills };
  }

  /** @returns {Promise<boolean>} Whether every entry that needs a lookup has had it. */
  async #checkEntries() {
    const entries = this.#queue.entries.filter(({ state }) => state === "applied").toReversed();
    for (const map of [this.#checks, this.#isListed, this.#lookups]) {
      for (const id of map.keys()) if (!entries.some((entry) => entry.id === id)) map.delete(id);
    }
    if (entries.length === 0) return true;
    const unixMs = Date.now();
    // The node may have lost its disk meanwhile.
    if (this.#hasFailed || isExpired(this.#pollUnixMs)) this.#isListed.clear();
    // Only the entries that could be green are looked up.
    const unknownEntries = entries.filter(
      (entry) =>
        !this.#isListed.has(entry.id) && (!isIssue(entry.request) || this.#queue.classifyVisit(entry) === "current"),
    );
    const deferredEntries = unknownEntries.splice(MAX_LOOKUP_COUNT);
    const lookupEntries = [...unknownEntries, ...this.#listDueIssues(entries)].slice(0, MAX_LOOKUP_COUNT);
    // Pending entries are read first, so a reversal that commits between two reads appears in at least one of them.
    const [{ height, stale, entries: pendingSubmissions }] = await Promise.all([
      this.#api.read("entries", { status: "pending", limit: MAX_LIST_LENGTH }),
      ...lookupEntries.map((entry) => this.#lookUpEntry(entry)),
    ]);
    // A node that is cut off still lists its submissions, but may lack a recall.
    if (stale || this.#services.statusFeed.lastStatus.stale)
      throw new Error("The depot's computer no longer follows the ledger.");
    const outdatedEntries = entries.filter(
      (entry) => !deferredEntries.includes(entry) && this.#getCheckedHeight(entry) !== height,
    );
    const ledger = outdatedEntries.length > 0 ? await this.#fetchLedger(entries) : this.#ledger;
    const listedEntries = outdatedEntries.filter(({ id }) => this.#isListed.get(id) !== false);
    if (!(await this.#checkListedEntries(listedEntries)))
      listedEntries.forEach(({ id }) => this.#isListed.set(id, false));
    const lostEntries = outdatedEntries
      .filter(({ id }) => this.#isListed.get(id) === false)
      .sort((left, right) => this.#getCheckedHeight(left) - this.#getCheckedHeight(right));
    deferredEntries.push(...lostEntries.splice(MAX_LOOKUP_COUNT));
    const results = await Promise.all(lostEntries.map((entry) => this.#checkLostEntry(entry)));

    for (const entry of entries.filter((candidate) => !deferredEntries.includes(candidate))) {
      if (results[lostEntries.indexOf(entry)] === null) continue;
      const isConclusive = outdatedEntries.includes(entry)
        ? (results[lostEntries.indexOf(entry)] ?? true)
        : (this.#checks.get(entry.id)?.isConclusive ?? false);
      this.#checks.set(entry.id, { height, unixMs, isConclusive });
    }
    this.#ledger = { ...ledger, pendingSubmissions };
    this.#pollUnixMs = unixMs;
    return deferredEntries.length === 0;
  }
}
