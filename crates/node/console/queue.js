/** @file This device's entries, from the scan until the user clears their result. All tabs share one queue. */

import { getMidnightUnixMs } from "./dates.js";
import { getDecidedId, isIssue } from "./entry.js";
import { DAY_MS } from "./format.js";
import { QueueStore } from "./queue-store.js";

/** @import { Api } from "./api.js" */
/** @import { StatusFeed } from "./status-feed.js" */
/** @import { Catalog, DistinctFrom, EntryRequest, NewQueueEntry, QueueEntry } from "./types.js" */

/** Within this time of its scan, an issue is taken to belong to the household's current visit. */
const VISIT_DURATION_MS = 30 * 60_000;
/** After this time it is taken to belong to an earlier visit. In between, the clerk is asked. */
const SHIFT_DURATION_MS = 8 * 3_600_000;
const ID_PREFIX = "console-";
const TAB_ID_KEY = "slotledger/v1/tab";
/** An applied entry that nobody cleared is removed after this time. It remains on the node. */
const RETENTION_MS = 7 * DAY_MS;

/** @returns {string} 128 random bits. `crypto.randomUUID` is unavailable over plain HTTP. */
export function generateId() {
  const words = crypto.getRandomValues(new Uint32Array(4));
  return `${ID_PREFIX}${Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("")}`;
}

/** @returns {string} The same value for as long as this tab is open, also after a reload. */
function getTabId() {
  const tabId = sessionStorage.getItem(TAB_ID_KEY) ?? generateId();
  sessionStorage.setItem(TAB_ID_KEY, tabId);
  return tabId;
}

/**
 * @param {NewQueueEntry} entry
 * @returns {boolean}
 */
export function isFinal(entry) {
  return entry.state !== "queued" && entry.state !== "pending";
}

/**
 * @param {NewQueueEntry} entry
 * @returns {boolean} Whether the offline counter has accepted `entry`, and no block has it yet.
 */
export function isKept(entry) {
  return entry.offlineEntry !== undefined && !isFinal(entry);
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean} Whether `entry` has a result, was never sent or is held back. Any other entry may still commit.
 */
export function isRemovable(entry) {
  if (isKept(entry)) return false;
  return isFinal(entry) ? !entry.needsFlag : entry.firstTriedHeight === null || entry.question !== undefined;
}

/**
 * @param {QueueEntry[]} entries Those of one card.
 * @returns {{distinct_from: DistinctFrom}} The answer that a further issue repeats none of those that `entries` display.
 */
export function acceptDisplayedIssues(entries) {
  const answers = entries.flatMap(({ request, earlierIssues }) => [request.distinct_from ?? {}, earlierIssues ?? {}]);
  const sequences = entries.flatMap(({ submission }) => submission?.sequence ?? []);
  return {
    distinct_from: {
      ids: [...new Set([...entries.map(({ id }) => id), ...answers.flatMap(({ ids = [] }) => ids)])],
      sequences: [...new Set([...sequences, ...answers.flatMap((answer) => answer.sequences ?? [])])],
      includes_unlisted: answers.some((answer) => answer.includes_unlisted),
    },
  };
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean}
 */
function isRefusal({ state }) {
  return state === "rejected" || state === "refused";
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean} Whether the goods of `entry` have left without a verdict, and the ledger may lack them.
 */
function isUnbookedHandover({ state, isGivenOnPaper, isAlreadyGiven }) {
  return Boolean(isGivenOnPaper || isAlreadyGiven) && !["applied", "booked", "reversed"].includes(state);
}

/** Dispatches `change` when `entries` may have changed. */
export class Queue extends EventTarget {
  /** @type {QueueEntry[]} In insertion order. */
  entries = [];
  #userName;
  #catalog;
  #statusFeed;
  #store;
  #otherTabs;

  /**
   * @param {Api} api
   * @param {Catalog} catalog
   * @param {StatusFeed} statusFeed
   * @returns {Promise<Queue>}
   */
  static async open(api, catalog, statusFeed) {
    const name = `slotledger/${api.chainId}/${api.session.depot}/queue`;
    const store = new QueueStore(name);
    const queue = new Queue(api.session.name, catalog, statusFeed, store, new BroadcastChannel(name));
    for (const entry of await store.fetchAbandonedEntries(getTabId())) await queue.#insertEntry(entry);
    await queue.#write((entries, objectStore) => {
      const oldEntries = entries.filter(
        (entry) => ["applied", "booked"].includes(entry.state) && Date.now() - entry.createdUnixMs > RETENTION_MS,
      );
      oldEntries.forEach(({ key }) => objectStore.delete(key));
    });
    return queue;
  }

  /**
   * @param {string} userName
   * @param {Catalog} catalog
   * @param {StatusFeed} statusFeed
   * @param {QueueStore} store
   * @param {BroadcastChannel} otherTabs
   */
  constructor(userName, catalog, statusFeed, store, otherTabs) {
    super();
    this.#userName = userName;
    this.#catalog = catalog;
    this.#statusFeed = statusFeed;
    this.#store = store;
    this.#otherTabs = otherTabs;
    otherTabs.onmessage = () => this.#reloadEntries();
    store.addEventListener("clear", () => this.#restoreEntries());
  }

  /** Saves again what only this device may have. Another tab may have done so, or may have added entries. */
  async #restoreEntries() {
    const openEntries = this.entries.filter((entry) => !isFinal(entry) || isUnbookedHandover(entry));
    await this.#write((entries, store) => {
      for (const entry of openEntries.filter(({ id }) => !entries.some((other) => other.id === id))) {
        /** @type {Partial<QueueEntry>} */
        const newEntry = { ...entry };
        delete newEntry.key;
        store.add(newEntry);
      }
    });
  }

  /**
   * Uses the ledger's date as well as the device's clock, because that may have been reset. A clock or a date that went
   * back does not show how much time has passed.
   * @param {QueueEntry} entry
   * @returns {"current" | "uncertain" | "earlier"} The visit to which `entry` belongs.
   */
  classifyVisit({ createdUnixMs, ledgerDate }) {
    const ageMs = Date.now() - createdUnixMs;
    const { date, stale } = this.#statusFeed.lastStatus;
    const dayCount = ledgerDate && !stale ? (Date.parse(date) - Date.parse(ledgerDate)) / DAY_MS : 0;
    if (ageMs > SHIFT_DURATION_MS || dayCount > 1) return "earlier";
    const sinceMidnightMs = Date.now() - getMidnightUnixMs(this.#catalog, date);
    const isAfterMidnight = dayCount === 1 && Math.abs(sinceMidnightMs) < VISIT_DURATION_MS;
    return Math.abs(ageMs) > VISIT_DURATION_MS || (dayCount !== 0 && !isAfterMidnight) ? "uncertain" : "current";
  }

  /**
   * @param {QueueEntry} scan
   * @returns {boolean} Whether the clerk has withdrawn or replaced `scan`, and the node has not answered that.
   */
  isBeingWithdrawn({ id, state }) {
    return state !== "refused" && this.entries.some((entry) => getDecidedId(entry.request) === id);
  }

  /**
   * @param {QueueEntry} entry
   * @returns {boolean} Whether this tab has only repeated the scan of another tab, whose user may hand over the goods.
   */
  isScannedInOtherTab({ repeatingTabIds = [] }) {
    return repeatingTabIds.includes(getTabId());
  }

  /**
   * @param {EntryRequest} request
   * @param {Partial<NewQueueEntry>} [fields] Override the defaults.
   * @returns {Promise<{id: string, isNew: boolean}>} If `isNew` is false, the scan selected the card's existing entry.
   */
  addEntry(request, fields = {}) {
    return this.#insertEntry(this.#createEntry(request, fields));
  }

  /**
   * Saves an entry without queuing it. The next tab that opens queues it, since this one may have ended.
   * @param {EntryRequest} request
   * @param {Partial<NewQueueEntry>} fields As for `addEntry`, whose `id` must be the same.
   * @returns {() => boolean} Removes the entry from the log. Returns false if another tab has queued it.
   */
  logEntry(request, fields) {
    return this.#store.logEntry(this.#createEntry(request, fields));
  }

  /**
   * @param {EntryRequest} request
   * @param {Partial<NewQueueEntry>} fields
   * @returns {NewQueueEntry}
   */
  #createEntry(request, fields) {
    return {
      id: generateId(),
      author: this.#userName,
      createdUnixMs: Date.now(),
      request,
      state: "queued",
      firstTriedHeight: null,
      tabId: getTabId(),
      ...fields,
    };
  }

  /**
   * @param {string} scanId
   * @param {Partial<NewQueueEntry>} [fields]
   */
  async addWithdrawal(scanId, fields) {
    await this.addEntry(
      { kind: "reverse", target_id: scanId, is_offline: true },
      { id: `${scanId}-withdrawal`, ...fields },
    );
  }

  /**
   * @param {string} id
   * @param {string} label That of an answer to the entry's question.
   */
  async answerQuestion(id, label) {
    await this.updateEntry(id, ({ question, request, answers }) => {
      const fields = question?.answers.find((answer) => answer.label === label)?.fields;
      if (!fields) return null;
      return { question: undefined, request: { ...request, ...fields }, answers: { ...answers, ...fields } };
    });
  }

  /**
   * Removes the entry with `id` unless it may still commit, and the entries that cannot be sent without it. An offline
   * entry is only hidden until it is booked.
   * @param {string} id
   */
  async removeEntry(id) {
    await this.#write((entries, store) => {
      const entry = entries.find((candidate) => candidate.id === id);
      if (entry && isKept(entry)) store.put({ ...entry, isCleared: true, isAlreadyGiven: true });
      if (!entry || !isRemovable(entry)) return;
      const dependents = entry.state === "applied" ? [] : entries.filter((other) => other.prerequisiteId === id);
      [entry, ...dependents.filter(isRemovable)].forEach(({ key }) => store.delete(key));
    });
  }

  /**
   * @param {string} id
   * @param {(entry: QueueEntry) => Partial<QueueEntry> | null} getChanges
   * @returns {Promise<QueueEntry | null>} The entry before the update; `null` if it was removed or the changes are `null`.
   */
  updateEntry(id, getChanges) {
    return this.#write((entries, store) => {
      const entry = entries.find((candidate) => candidate.id === id);
      const changes = entry && getChanges(entry);
      if (!changes) return null;
      store.put({ ...entry, ...changes });
      return entry;
    });
  }

  /**
   * @param {NewQueueEntry} newEntry
   * @returns {Promise<{id: string, isNew: boolean}>}
   */
  async #insertEntry(newEntry) {
    const removeFromLog = this.#store.logEntry(newEntry);
    try {
      return await this.#write((entries, store) => {
        const { id, replacedId } = newEntry;
        const replacedEntry = entries.find((entry) => entry.id === replacedId);
        // A replayed log entry, or a second tap on a button that replaces an entry.
        if (entries.some((entry) => entry.id === id) || (replacedId && !replacedEntry)) return { id, isNew: false };
        if (replacedEntry) store.delete(replacedEntry.key);
        if (newEntry.isScan && !isFinal(newEntry)) {
          return this.#insertScan(
            newEntry,
            entries.filter((entry) => entry !== replacedEntry),
            store,
          );
        }
        store.add(newEntry);
        return { id, isNew: true };
      });
    } finally {
      removeFromLog();
    }
  }

  /**
   * A card is scanned at the gate and again at the scoop, so a second scan in one visit must not issue again.
   * @param {NewQueueEntry} scan
   * @param {QueueEntry[]} entries
   * @param {IDBObjectStore} store
   * @returns {{id: string, isNew: boolean}}
   */
  #insertScan(scan, entries, store) {
    const cardEntries = entries.filter(
      ({ request, scanSuffix, submission }) =>
        isIssue(request) &&
        request.household === scan.request.household &&
        !scanSuffix &&
        (submission || !request.replaces_id),
    );
    const isOutdated = (/** @type {QueueEntry} */ entry) =>
      entry.state === "reversed" || ((isRemovable(entry) || isKept(entry)) && this.classifyVisit(entry) === "earlier");
    const visitEntries = cardEntries.filter(
      (entry) => !isOutdated(entry) && (!isRefusal(entry) || entry.isGivenOnPaper),
    );
    const previous = cardEntries.at(-1);
    const isAfterRefusal = previous !== undefined && isRefusal(previous) && !previous.isGivenOnPaper;
    // Only the refused basket itself is checked again while another issue of this visit stands.
    const isRetry = isAfterRefusal && previous.basketText === scan.basketText;
    const selected =
      visitEntries.findLast(({ basketText }) => basketText === scan.basketText) ?? (!isRetry && visitEntries.at(-1));
    if (selected) {
      store.put({
        ...selected,
        author: scan.author,
        rescanCount: (selected.rescanCount ?? 0) + Number(isFinal(selected) || isKept(selected)),
        repeatingTabIds: [
          ...(selected.repeatingTabIds ?? []),
          ...(scan.tabId && scan.tabId !== selected.tabId ? [scan.tabId] : []),
        ],
        isRescanned: true,
        isCleared: false,
      });
      return { id: selected.id, isNew: false };
    }
    const unclearedSequence =
      previous?.state === "applied" ? previous.submission?.sequence : previous?.unclearedSequence;
    if (previous && !isKept(previous) && !isUnbookedHandover(previous)) store.delete(previous.key);
    const answers = visitEntries.length > 0 ? acceptDisplayedIssues(visitEntries) : undefined;
    store.add({ ...scan, request: { ...scan.request, ...answers }, answers, isAfterRefusal, unclearedSequence });
    return { id: scan.id, isNew: true };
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
  }
}
