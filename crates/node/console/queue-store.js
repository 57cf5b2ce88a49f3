/**
 * @file The queue's storage. It is IndexedDB because a transaction is atomic across tabs and, with strict durability,
 * on disk when it completes; `localStorage` guarantees neither. A reload aborts open transactions, so a new entry
 * is first written to a synchronous log in `localStorage`.
 */

/** @import { NewQueueEntry, QueueEntry } from "./types.js" */

const SCHEMA_VERSION = 1;
const STORE_NAME = "entries";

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

export class QueueStore {
  #database;
  #logPrefix;
  #logCount = 0;

  /**
   * @param {string} name
   * @returns {Promise<QueueStore>}
   */
  static async open(name) {
    const request = indexedDB.open(name, SCHEMA_VERSION);
    request.onupgradeneeded = () =>
      request.result.createObjectStore(STORE_NAME, { keyPath: "key", autoIncrement: true });
    return new QueueStore(await awaitRequest(request));
  }

  /** @param {IDBDatabase} database */
  constructor(database) {
    this.#database = database;
    this.#logPrefix = `${database.name}/log/`;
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
    return () => {
      const isUnchanged = localStorage.getItem(key) === record;
      localStorage.removeItem(key);
      return isUnchanged;
    };
  }

  /** @returns {NewQueueEntry[]} The entries whose transactions may not have completed, in order. */
  getLoggedEntries() {
    return Object.entries(localStorage)
      .filter(([key]) => key.startsWith(this.#logPrefix))
      .map(([, text]) => JSON.parse(text))
      .sort((left, right) => left.index - right.index)
      .map(({ entry }) => entry);
  }

  /** @returns {Promise<QueueEntry[]>} The entries in insertion order. */
  getEntries() {
    return awaitRequest(this.#database.transaction(STORE_NAME).objectStore(STORE_NAME).getAll());
  }

  /**
   * Runs `write` on the current entries in one transaction, and resolves with its result once that is durable.
   * @template Result
   * @param {(entries: QueueEntry[], store: IDBObjectStore) => Result} write
   * @returns {Promise<Result>}
   */
  async runTransaction(write) {
    const transaction = this.#database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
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
