/**
 * @file This device's entries, from the scan until the user clears their result. Each is saved with its id before the
 * first try and retried with that id until the node gives a final answer. All tabs share one queue.
 */

import { hasStatus } from "./api.js";
import { describeError, startPolling } from "./polling.js";
import { QueueStore } from "./queue-store.js";

/** @import { Api } from "./api.js" */
/** @import { EntryRequest, QueueEntry, Submission } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
const COMMIT_WAIT_S = 5;
const MALFORMED_STATUSES = [400, 413, 415, 422];

/** @returns {string} 128 random bits. `crypto.randomUUID` is unavailable over plain HTTP. */
function generateId() {
  const words = crypto.getRandomValues(new Uint32Array(4));
  return `console-${Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("")}`;
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean}
 */
export function isFinal(entry) {
  return entry.state !== "queued" && entry.state !== "pending";
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean} Whether `entry` has a result or was never sent. Any other entry may still commit.
 */
export function isRemovable(entry) {
  return isFinal(entry) || entry.firstTriedHeight === null;
}

/**
 * @param {EntryRequest} request
 * @returns {boolean}
 */
export function isIssue(request) {
  return request.kind === "issue" || request.kind === "basket";
}

/**
 * @param {Submission} submission
 * @returns {QueueEntry["state"]}
 */
export function getSubmissionState({ status, outcome }) {
  if (status !== "committed") return status;
  return outcome === "applied" ? "applied" : "rejected";
}

/** Dispatches `change` when `entries` or `deliveryError` may have changed. */
export class Queue extends EventTarget {
  /** @type {QueueEntry[]} */
  entries = [];
  #api;
  #store;
  #otherTabs;
  #errors = { send: "", watch: "" };
  /** @type {(() => void)[]} */
  #wakeFunctions = [];

  /**
   * @param {Api} api
   * @returns {Promise<Queue>}
   */
  static async open(api) {
    const name = `slotledger/${api.chainId}/${api.session.depot}/queue`;
    const queue = new Queue(api, await QueueStore.open(name), new BroadcastChannel(name));
    await queue.#reloadEntries();
    return queue;
  }

  /**
   * @param {Api} api
   * @param {QueueStore} store
   * @param {BroadcastChannel} otherTabs
   */
  constructor(api, store, otherTabs) {
    super();
    this.#api = api;
    this.#store = store;
    this.#otherTabs = otherTabs;
    otherTabs.onmessage = () => this.#reloadEntries();
  }

  /** @returns {string} Why entries are delayed, or the empty string. */
  get deliveryError() {
    return this.#errors.send || this.#errors.watch;
  }

  /** Starts sending queued entries and watching pending ones. */
  startDelivery() {
    const tasks = { send: () => this.#sendEntries(), watch: () => this.#watchEntries() };
    this.#wakeFunctions = /** @type {const} */ (["send", "watch"]).map((name) =>
      startPolling({
        task: tasks[name],
        intervalMs: POLL_INTERVAL_MS,
        reportError: (message) => {
          if (this.#errors[name] === message) return;
          this.#errors[name] = message;
          this.dispatchEvent(new Event("change"));
        },
      }),
    );
  }

  /**
   * Saves a new entry, unless `isDuplicate` matches an existing one.
   * @param {EntryRequest} request
   * @param {(entry: QueueEntry) => boolean} [isDuplicate]
   * @returns {Promise<{id: string, isNew: boolean}>}
   */
  addEntry(request, isDuplicate = () => false) {
    return this.#write((entries, store) => {
      const duplicate = entries.find(isDuplicate);
      if (duplicate) return { id: duplicate.id, isNew: false };
      /** @type {Omit<QueueEntry, "key">} */
      const entry = {
        id: generateId(),
        author: this.#api.session.name,
        createdUnixMs: Date.now(),
        request,
        state: "queued",
        firstTriedHeight: null,
      };
      store.add(entry);
      return { id: entry.id, isNew: true };
    });
  }

  /**
   * Removes the entry with `id` unless it may still commit.
   * @param {string} id
   */
  async removeEntry(id) {
    await this.#write((entries, store) => {
      const entry = entries.find((candidate) => candidate.id === id);
      if (entry && isRemovable(entry)) store.delete(entry.key);
    });
  }

  async #sendEntries() {
    // The node records the token's name with an entry, so only the author's token may submit it.
    const entries = this.entries.filter(({ state, author }) => state === "queued" && author === this.#api.session.name);
    for (const entry of entries) {
      try {
        await this.#sendEntry(entry);
      } catch (error) {
        if (!hasStatus(error, ...MALFORMED_STATUSES, 403, 409)) throw error;
        // After a change of the token's role or of a pack's size, an earlier try may still have been accepted.
        const isRefused = hasStatus(error, ...MALFORMED_STATUSES) || entry.firstTriedHeight === null;
        const state = isRefused ? "refused" : "unknown";
        await this.#updateEntry(entry.id, () => ({ state, reason: describeError(error) }));
      }
    }
  }

  /** @param {QueueEntry} entry */
  async #sendEntry({ id, request, firstTriedHeight }) {
    // The prediction fails while the node is down or catching up, so the entry stays untried and can be cancelled.
    const prediction = firstTriedHeight === null && { warning: await this.#api.predictRejection(request) };
    const knownHeight = this.#api.getKnownHeight();
    const oldEntry = await this.#updateEntry(id, (entry) =>
      entry.firstTriedHeight === null ? { ...prediction, firstTriedHeight: knownHeight } : {},
    );
    if (oldEntry) await this.#recordSubmission(id, await this.#api.submitEntry(id, request, oldEntry.firstTriedHeight));
  }

  /** A depot's entries commit in order, so one long poll for the oldest serves all and spares the connection pool. */
  async #watchEntries() {
    for (const { id } of this.entries.filter((entry) => entry.state === "pending")) {
      const submission = await this.#api.findSubmission(id, COMMIT_WAIT_S);
      if (submission?.status === "pending") return;
      if (submission) await this.#recordSubmission(id, submission);
      else await this.#updateEntry(id, () => ({ state: "queued" }));
    }
  }

  /**
   * @param {string} id
   * @param {Submission} submission
   */
  async #recordSubmission(id, submission) {
    const state = getSubmissionState(submission);
    if (state === "applied" && submission.entry.kind === "reverse") {
      await this.#write((entries, store) => {
        const target = entries.find((entry) => entry.submission?.sequence === submission.entry.target_sequence);
        if (target) store.put({ ...target, state: "reversed", reason: `Reversed by entry ${submission.sequence}.` });
      });
    }
    await this.#updateEntry(id, () => ({ state, submission, reason: submission.reason ?? undefined }));
  }

  /**
   * @param {string} id
   * @param {(entry: QueueEntry) => Partial<QueueEntry>} getChanges
   * @returns {Promise<QueueEntry | null>} The entry before the update; `null` if it is final or was removed.
   */
  #updateEntry(id, getChanges) {
    return this.#write((entries, store) => {
      const entry = entries.find((candidate) => candidate.id === id);
      if (!entry || isFinal(entry)) return null;
      store.put({ ...entry, ...getChanges(entry) });
      return entry;
    });
  }

  /**
   * @template Result
   * @param {(entries: QueueEntry[], store: IDBObjectStore) => Result} write
   * @returns {Promise<Result>}
   */
  async #write(write) {
    const result = await this.#store.runTransaction(write);
    this.#otherTabs.postMessage(null);
    await this.#reloadEntries();
    return result;
  }

  async #reloadEntries() {
    this.entries = await this.#store.getEntries();
    this.dispatchEvent(new Event("change"));
    this.#wakeFunctions.forEach((wake) => wake());
  }
}
