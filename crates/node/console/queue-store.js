/**
 * @file The queue's storage. It is IndexedDB because a transaction is atomic across tabs and, with strict durability,
 * on disk when it completes; `localStorage` guarantees neither. A reload aborts open transactions, so a new entry
 * is first written to a synchronous log in `localStorage`. If the browser's data is cleared, an open tab writes back
 * the entries that it still needs.
 */

/** @import { NewQueueEntry, QueueEntry } from "./types.js" */

const SCHEMA_VERSION = 1;
const STORE_NAME = "entries";
/** A tab that does not claim its log records within this time has ended or is frozen. */
const CLAIM_TIMEOUT_MS = 3000;
const REOPEN_INTERVAL_MS = 200;

/**
 * @template Result
 * @param {IDBRequest<Result>} request
 * @returns {Promise<Result>}
 */
function awaitRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Dispatches `clear` when the browser has deleted the database. */
export class QueueStore extends EventTarget {
  #database;
  #logPrefix;
  #logCount = 0;
  /** @type {Set<string>} The ids of this tab's log records. */
  #loggedIds = new Set();
  /** Carries `null` to ask for the other tabs' `#loggedIds`, and each answer. */
  #claimChannel;

  /** @param {string} name */
  constructor(name) {
    super();
    this.#database = this.#openDatabase(name);
    this.#logPrefix = `${name}/log/`;
    this.#claimChannel = new BroadcastChannel(this.#logPrefix);
    this.#claimChannel.onmessage = ({ data }) => data ?? this.#claimChannel.postMessage([...this.#loggedIds]);
  }

  /**
   * @param {string} name
   * @returns {Promise<IDBDatabase>}
   */
  async #openDatabase(name) {
    const request = indexedDB.open(name, SCHEMA_VERSION);
    request.onupgradeneeded = () =>
      request.result.createObjectStore(STORE_NAME, { keyPath: "key", autoIncrement: true });
    const database = await awaitRequest(request);
    database.onclose = () => {
      this.#database = this.#reopenDatabase(name);
      this.dispatchEvent(new Event("clear"));
    };
    return database;
  }

  /**
   * The browser aborts each request until it has deleted the data.
   * @param {string} name
   * @returns {Promise<IDBDatabase>}
   */
  async #reopenDatabase(name) {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, REOPEN_INTERVAL_MS));
      try {
        return await this.#openDatabase(name);
      } catch (error) {
        if (!(error instanceof DOMException && error.name === "AbortError")) throw error;
      }
    }
  }

  /**
   * @param {NewQueueEntry} entry
   * @returns {() => boolean} Removes `entry` from the log. Returns false if another tab has replayed it meanwhile.
   */
  logEntry(entry) {
    const key = this.#logPrefix + entry.id;
    // A replay overwrites the record, with another `nonce`, before it removes it.
    const record = JSON.stringify({ index: this.#logCount++, entry, nonce: Math.random() });
    localStorage.setItem(key, record);
    this.#loggedIds.add(entry.id);
    return () => {
      this.#loggedIds.delete(entry.id);
      const isUnchanged = localStorage.getItem(key) === record;
      localStorage.removeItem(key);
      return isUnchanged;
    };
  }

  /**
   * A running tab completes its own entries, and its form may still have a warning to display.
   * @param {string} tabId This tab's. Its records are from before a reload.
   * @returns {Promise<NewQueueEntry[]>} The logged entries that no other tab claims, in order.
   */
  async fetchAbandonedEntries(tabId) {
    const unclaimedIds = new Set(this.#getLoggedEntries().map(({ id }) => id));
    const listUnclaimed = () => this.#getLoggedEntries().filter(({ id }) => unclaimedIds.has(id));
    await new Promise((resolve) => {
      const resolveIfClaimed = () => listUnclaimed().every((entry) => entry.tabId === tabId) && resolve(undefined);
      this.#claimChannel.addEventListener("message", (/** @type {MessageEvent<string[] | null>} */ { data }) => {
        data?.forEach((id) => unclaimedIds.delete(id));
        resolveIfClaimed();
      });
      this.#claimChannel.postMessage(null);
      setTimeout(resolve, CLAIM_TIMEOUT_MS);
      resolveIfClaimed();
    });
    return listUnclaimed();
  }

  /** @returns {NewQueueEntry[]} The entries whose transactions may not have completed, in order. */
  #getLoggedEntries() {
    return Object.entries(localStorage)
      .filter(([key]) => key.startsWith(this.#logPrefix))
      .map(([, text]) => JSON.parse(text))
      .sort((left, right) => left.index - right.index)
      .map(({ entry }) => entry);
  }

  /** @returns {Promise<QueueEntry[]>} The entries in insertion order. */
  async getEntries() {
    return awaitRequest((await this.#database).transaction(STORE_NAME).objectStore(STORE_NAME).getAll());
  }

  /**
   * Runs `write` on the current entries in one transaction, and resolves with its result once that is durable.
   * @template Result
   * @param {(entries: QueueEntry[], store: IDBObjectStore) => Result} write
   * @returns {Promise<Result>}
   */
  async runTransaction(write) {
    const transaction = (await this.#database).transaction(STORE_NAME, "readwrite", { durability: "strict" });
    const completion = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(new Error(`This device cannot save the queue: ${transaction.error?.message}`));
    });
    const store = transaction.objectStore(STORE_NAME);
    const writing = awaitRequest(store.getAll()).then((entries) => write(entries, store));
    const [result] = await Promise.all([writing, completion]);
    return result;
  }
}
