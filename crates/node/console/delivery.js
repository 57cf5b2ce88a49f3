/** @file Sends the queue's entries, and retries each with its id until the node gives a final answer. */

import {
  ApiError,
  INVALID_REQUEST_STATUSES,
  getHouseholdPath,
  hasStatus,
  POSTPONED_MESSAGE_TEXT,
  isPostponedMessage,
  isQuestion,
} from "./api.js";
import { getValleyDate } from "./dates.js";
import { describeResult } from "./entry-text.js";
import {
  awaitsIssue,
  createIssueRequest,
  getDecidedId,
  getLines,
  getSubmissionState,
  isHouseholdIssue,
  isIssue,
  isOfflineKind,
  mayDependOn,
  multiplyLines,
} from "./entry.js";
import { DAY_MS } from "./format.js";
import { describeError, startPolling } from "./polling.js";
import { isFinal, isKept } from "./queue.js";
import { convertToFinalChanges } from "./revalidation.js";
import { isOutage } from "./status-text.js";

/** @import { Question } from "./question.js" */
/** @import { Catalog, EntryRequest, QueueEntry, Services, Submission } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
const COMMIT_WAIT_S = 5;
/** The time within which an entry commits, unless there is an outage. */
const COMMIT_DEADLINE_MS = 45_000;
const QUESTION_REFRESH_INTERVAL_MS = 10_000;
/** The node has recorded nothing for a try with one of these statuses, and would refuse it again. */
const FINAL_REFUSAL_STATUSES = [...INVALID_REQUEST_STATUSES, 403, 404, 409];
/** The kinds of entry that change the size of a card's household. */
const RESIZING_KINDS = ["register", "split_household", "merge_household", "replace_card"];

/**
 * @param {Submission} submission
 * @returns {Partial<QueueEntry>}
 */
export function convertToChanges(submission) {
  const { date: ledgerDate, remainders } = submission;
  return {
    state: getSubmissionState(submission),
    submission,
    reason: describeResult(submission),
    ledgerDate,
    remainders,
    question: undefined,
  };
}

/**
 * @param {QueueEntry} entry
 * @returns {Partial<QueueEntry>} An entry of which the node has refused every try is as if it had none.
 */
function closeRefusedTry({ openTryCount = 1, firstTriedHeight }) {
  return { openTryCount: openTryCount - 1, firstTriedHeight: openTryCount > 1 ? firstTriedHeight : null };
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean} Whether `entry` is a scan whose goods have left without a verdict.
 */
function isGiven({ request, isGivenOnPaper, isAlreadyGiven }) {
  return isIssue(request) && Boolean(isGivenOnPaper || isAlreadyGiven);
}

/**
 * @param {QueueEntry} entry
 * @returns {boolean} Whether `entry` states a person's decision, which is sent without a prediction.
 */
function isDecision(entry) {
  return isGiven(entry) || getDecidedId(entry.request) !== undefined;
}

/**
 * @param {unknown} left
 * @param {unknown} right
 * @returns {boolean}
 */
function isEqualJson(left, right) {
  return JSON.stringify(left) === JSON.stringify(right);
}

/**
 * @param {Question} [question]
 * @returns {string[]} What the user sees of `question`.
 */
function listTexts(question) {
  return question ? [question.text, ...question.answers.map(({ label }) => label)] : [];
}

/** Dispatches `change` when `error` changes. */
export class Delivery extends EventTarget {
  #api;
  #catalog;
  #queue;
  #statusFeed;
  #errors = { send: "", watch: "" };

  /** @param {Services & {catalog: Catalog}} services */
  constructor({ api, catalog, queue, statusFeed }) {
    super();
    this.#api = api;
    this.#catalog = catalog;
    this.#queue = queue;
    this.#statusFeed = statusFeed;
  }

  /** @returns {string} Why entries are delayed, or the empty string. */
  get error() {
    return this.#errors.send || this.#errors.watch;
  }

  /** Starts sending queued entries and watching pending ones. */
  startTasks() {
    const tasks = { send: () => this.#sendEntries(), watch: () => this.#watchEntries() };
    for (const name of /** @type {const} */ (["send", "watch"])) {
      const wake = startPolling({
        task: tasks[name],
        intervalMs: POLL_INTERVAL_MS,
        reportError: (message) => {
          if (this.#errors[name] === message) return;
          this.#errors[name] = message;
          this.dispatchEvent(new Event("change"));
        },
      });
      this.#queue.addEventListener("change", wake);
    }
    this.#statusFeed.addEventListener("change", () => this.#markDelayedIssues());
  }

  async #markDelayedIssues() {
    for (const entry of this.#queue.entries) {
      const isDelayed = isOutage(this.#statusFeed.status) || Date.now() - entry.createdUnixMs > COMMIT_DEADLINE_MS;
      if (isDelayed && !entry.wasDelayed && !isFinal(entry) && !entry.offlineEntry && isHouseholdIssue(entry.request))
        await this.#updateOpenEntry(entry.id, { wasDelayed: true });
    }
  }

  async #sendEntries() {
    await this.#queueFlags();
    await this.#followDecisions();
    await this.#reportPaperHandovers();
    let heldError;
    /** @type {EntryRequest[]} Later entries keep their order after these. A held issue has moved no goods yet. */
    const heldRequests = [];
    for (const entry of this.#queue.entries.filter(({ state }) => state === "queued")) {
      const holdEntry = () => isIssue(entry.request) || heldRequests.push(entry.request);
      if (heldRequests.some((request) => mayDependOn(request, entry.request))) {
        holdEntry();
        continue;
      }
      try {
        await this.#sendEntry(entry);
      } catch (error) {
        if (isQuestion(error)) {
          await this.#handleQuestion(entry, error.question, error.repeatedEntry);
        } else if (isKept(entry)) {
          // No refusal undoes a handover, so the entry stays until a node takes it.
          heldError = error;
          holdEntry();
        } else if (hasStatus(error, 409) && this.#usesOfflineCounter(entry.request) && !(await this.#isCounterOpen())) {
          return;
        } else if (error instanceof ApiError && error.status === 503 && this.#statusFeed.status?.state === "ready") {
          // The node holds an entry that depends on a doubtful date, but accepts those that do not.
          heldError = new Error(error.detail);
          holdEntry();
        } else if (isPostponedMessage(entry.request, error)) {
          await this.#recordRefusal(entry, POSTPONED_MESSAGE_TEXT);
        } else if (hasStatus(error, ...FINAL_REFUSAL_STATUSES)) {
          await this.#recordRefusal(entry, describeError(error));
        } else {
          throw error;
        }
      }
    }
    if (heldError) throw heldError;
  }

  /**
   * @param {EntryRequest} request
   * @returns {boolean}
   */
  #usesOfflineCounter(request) {
    return this.#statusFeed.lastStatus.offline_counter.is_open && isOfflineKind(request);
  }

  /** @returns {Promise<boolean>} Whether the offline counter is open now. It closes as soon as the node commits again. */
  async #isCounterOpen() {
    this.#statusFeed.lastStatus = await this.#api.getStatus();
    return this.#statusFeed.lastStatus.offline_counter.is_open;
  }

  /**
   * @param {EntryRequest} request
   * @returns {EntryRequest} The node knows a retry by its id, whether or not it is marked as the first try was.
   */
  #markOffline(request) {
    return this.#usesOfflineCounter(request) ? { ...request, is_offline: true } : request;
  }

  /** Gives each scan the node's answer to its withdrawal or replacement, and removes the entries that are kept no longer. */
  async #followDecisions() {
    for (const entry of this.#queue.entries) {
      const scan = this.#queue.entries.find(({ id }) => id === getDecidedId(entry.request));
      if (scan && entry.submission && entry.state !== "unknown") await this.#endScan(scan, entry);
      else if (scan && isFinal(entry))
        await this.#queue.updateEntry(scan.id, () => ({ decisionRefusal: entry.reason }));
      if (entry.isCleared && isFinal(entry)) await this.#queue.removeEntry(entry.id);
    }
  }

  /**
   * @param {QueueEntry} scan
   * @param {QueueEntry} decision Its withdrawal or replacement, which the node has accepted.
   */
  async #endScan({ id, state }, { request }) {
    if (state !== "refused") {
      const reason = (await this.#api.findSubmission(id, 0))?.handover?.reason ?? "The scan was withdrawn.";
      const flags = { needsFlag: false, isGivenOnPaper: false, wasDelayed: false, decisionRefusal: undefined };
      await this.#queue.updateEntry(id, () => ({ state: "refused", reason, ...flags }));
    }
    if (!request.replaces_id) return;
    // The node has created this withdrawal, and the device must keep it like any offline entry.
    await this.#queue.addWithdrawal(id, { isCleared: true, firstTriedHeight: this.#api.getKnownHeight() });
    await this.#queue.removeEntry(id);
  }

  /** Tells the node which of the scans that it has accepted were given on paper, so that no other device hands them over. */
  async #reportPaperHandovers() {
    for (const { id, state, isGivenOnPaper, isPaperReported, isAdopted } of this.#queue.entries) {
      const isAnswered = isPaperReported !== undefined;
      if (!isGivenOnPaper || isAnswered || isAdopted || !["pending", "applied"].includes(state)) continue;
      let isAccepted = true;
      try {
        await this.#api.markAsGiven(id);
      } catch (error) {
        if (!hasStatus(error, ...FINAL_REFUSAL_STATUSES)) throw error;
        isAccepted = false;
      }
      await this.#queue.updateEntry(id, () => ({ isPaperReported: isAccepted }));
    }
  }

  /** Flags the issues whose cards were reported as wrong while they were pending. */
  async #queueFlags() {
    for (const entry of this.#queue.entries.filter((other) => other.needsFlag && isFinal(other))) {
      if (
        entry.earlierIssues ||
        !["applied", "booked"].includes(entry.state) ||
        entry.submission?.outcome !== "applied"
      ) {
        await this.#queue.updateEntry(entry.id, () => ({ needsFlag: false }));
        // The scan has issued nothing, unless its outcome is unknown.
        if (entry.state !== "unknown") await this.#queue.removeEntry(entry.id);
        continue;
      }
      const flag = { kind: "flag", target_sequence: Number(entry.submission?.sequence) };
      await this.#queue.addEntry(flag, { id: `${entry.id}-flag` });
      await this.#queue.updateEntry(entry.id, () => ({ needsFlag: false }));
    }
  }

  /**
   * @param {QueueEntry} entry As it was before the refused try.
   * @param {string} reason
   */
  async #recordRefusal(entry, reason) {
    await this.#queue.updateEntry(entry.id, (stored) => {
      // Another tab may have had its try accepted, or may have given up while this tab's was open.
      if (!["queued", "unknown"].includes(stored.state)) return null;
      if (stored.firstTriedHeight === null) return { state: "refused", reason };
      // The refusal of a retry does not show that the earlier try was refused.
      return entry.firstTriedHeight === null ? null : { state: "unknown", reason };
    });
  }

  /**
   * @param {QueueEntry} entry
   * @param {Question} question
   * @param {Submission} [repeatedEntry] The latest entry that `entry` may repeat.
   */
  async #handleQuestion(entry, question, repeatedEntry) {
    // Another tab has sent the entry meanwhile.
    if (repeatedEntry?.id === entry.id) return this.#recordSubmission(entry, repeatedEntry);
    if (repeatedEntry?.status !== "committed" || !isHouseholdIssue(entry.request) || isDecision(entry))
      return this.#recordQuestion(entry, question, awaitsIssue(entry.request, repeatedEntry));
    // The scan displays the earlier issue, with what a further one could get.
    const request = await this.#resolveRequest(entry);
    const { remainders } = await this.#api.predictOutcome(request).catch(() => ({ remainders: undefined }));
    const earlierIssues = question.answers[0]?.fields.distinct_from;
    const changes = { request, remainders, earlierIssues, isPerPerson: false, isAdopted: true, isRescanned: true };
    await this.#queue.updateEntry(entry.id, (stored) =>
      stored.state === "queued" ? { ...convertToChanges(repeatedEntry), ...changes } : null,
    );
  }

  /**
   * @param {QueueEntry} entry
   * @param {Question | undefined} question Ignored if the user has answered another one meanwhile.
   * @param {boolean} isAwaitingIssue
   */
  async #recordQuestion(entry, question, isAwaitingIssue) {
    // The fields of an answer may differ in every reply, and each write starts another run at once.
    const isSame = isEqualJson(listTexts(entry.question), listTexts(question));
    const isFresh = Math.abs(Date.now() - (entry.askedUnixMs ?? 0)) < QUESTION_REFRESH_INTERVAL_MS;
    if (isSame && isFresh && entry.isAwaitingIssue === isAwaitingIssue) return;
    const changes = { question, isAwaitingIssue, askedUnixMs: Date.now() };
    await this.#queue.updateEntry(entry.id, (stored) =>
      stored.state === "queued" && isEqualJson(stored.answers, entry.answers) ? changes : null,
    );
  }

  /** @param {QueueEntry} entry */
  async #sendEntry(entry) {
    const { id, author, firstTriedHeight } = entry;
    const submission = firstTriedHeight !== null && (await this.#api.findSubmission(id, 0));
    if (submission) return this.#recordSubmission(entry, submission);
    if (entry.offlineEntry)
      return entry.question ? undefined : this.#recordSubmission(entry, await this.#api.resendEntry(entry));
    // The node records the token's name with an entry, so another user must first adopt it.
    if (author !== this.#api.session.name) return;
    const prerequisite = this.#queue.entries.find((other) => other.id === entry.prerequisiteId);
    if (prerequisite && firstTriedHeight === null && prerequisite.state !== "applied") {
      const cause = prerequisite.state === "unknown" ? "has no known result" : "failed";
      const reason = `The entry before it ${cause}. Check the waybill, and enter what it lacks.`;
      if (isFinal(prerequisite)) await this.#updateOpenEntry(id, { state: "refused", reason });
      return;
    }
    const isOutdated = !entry.isAwaitingIssue && this.#queue.classifyVisit(entry) === "earlier";
    if (isIssue(entry.request) && isOutdated && !isGiven(entry)) return this.#abandonIssue(entry);
    if (firstTriedHeight === null && (await this.#needsCurrentRegister(entry))) return;
    // A question ends with its cause. A prediction records nothing, so the user can cancel the entry at any time.
    if (entry.question) {
      if (isDecision(entry) && !entry.isAwaitingIssue) return;
      await this.#api.predictOutcome(this.#markOffline(await this.#resolveRequest(entry)), entry);
      return this.#recordQuestion(entry, undefined, false);
    }

    const changes = firstTriedHeight === null ? await this.#prepareFirstTry(entry) : {};
    const oldEntry = await this.#queue.updateEntry(id, (stored) => {
      if (isFinal(stored) || stored.question || stored.isGivenOnPaper !== entry.isGivenOnPaper) return null;
      if (!isEqualJson(stored.answers, entry.answers)) return null;
      if (stored.firstTriedHeight !== null) return { openTryCount: (stored.openTryCount ?? 1) + 1 };
      // If another tab's refusal has made this a first try, the next run prepares it.
      return firstTriedHeight === null ? { ...changes, openTryCount: 1 } : null;
    });
    if (!oldEntry) return;
    const newEntry = oldEntry.firstTriedHeight === null ? { ...oldEntry, ...changes } : oldEntry;
    if (newEntry.state !== "queued") return;
    try {
      await this.#submitEntry(newEntry, oldEntry.firstTriedHeight);
    } catch (error) {
      if (hasStatus(error, ...FINAL_REFUSAL_STATUSES, 429)) await this.#queue.updateEntry(id, closeRefusedTry);
      throw error;
    }
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Promise<boolean>} Whether `entry` must wait for a block: the household's size may have changed or be about
   *   to, or a card that the node does not know may have replaced one that has collected.
   */
  async #needsCurrentRegister({ request, isPerPerson }) {
    if (request.household === undefined || this.#usesOfflineCounter(request)) return false;
    if (isPerPerson) {
      /** @type {{entries: Submission[]}} */
      const { entries } = await this.#api.read("entries", { status: "pending", card: request.household });
      if (entries.some(({ entry }) => RESIZING_KINDS.includes(entry.kind))) return true;
    }
    if (!this.#statusFeed.lastStatus.stale) return false;
    const { stale, status } = await this.#api.read(getHouseholdPath(request.household));
    return stale && (Boolean(isPerPerson) || status === "unknown");
  }

  /**
   * Ends an issue whose household has left, unless another tab has tried it meanwhile. The node has no earlier try under
   * its id, but may have lost one with its disk.
   * @param {QueueEntry} entry
   */
  async #abandonIssue({ id, firstTriedHeight, question }) {
    const delay = question ? "its question had no answer" : "the depot's computer could not be reached";
    const cause = `${delay} for hours after the scan.`;
    const state = firstTriedHeight === null ? "refused" : "unknown";
    const reason = state === "refused" ? `Nothing was issued: ${cause}` : cause;
    await this.#queue.updateEntry(id, (stored) =>
      isFinal(stored) || stored.firstTriedHeight !== firstTriedHeight ? null : { state, reason },
    );
  }

  /**
   * @param {QueueEntry} entry
   * @param {number | null} firstTriedHeight `null` on the first try.
   */
  async #submitEntry(entry, firstTriedHeight) {
    try {
      const date = isGiven(entry) && { occurred_on: await this.#fetchScanDate(entry) };
      const request = { ...this.#markOffline(entry.request), ...date };
      await this.#recordSubmission(entry, await this.#api.submitEntry({ ...entry, request }, firstTriedHeight));
    } catch (error) {
      // After a lost disk, the node cannot tell a first try from a retry unless the client states a height.
      if (!(error instanceof ApiError && error.status === 428 && firstTriedHeight === null)) throw error;
      await this.#updateOpenEntry(entry.id, { firstTriedHeight: error.height });
      await this.#submitEntry(entry, error.height);
    }
  }

  /**
   * The ledger takes an undated scan's goods to leave at its commit, which may follow a count or a midnight that they
   * preceded. The device's clock tells only how many midnights have passed, because its date may be wrong.
   * @param {QueueEntry} scan
   * @returns {Promise<string>} The depot's date at the time of `scan`.
   */
  async #fetchScanDate({ createdUnixMs }) {
    const { date, depot_date: depotDate } = await this.#api.read("date");
    const getDayUnixMs = (/** @type {number} */ unixMs) => Date.parse(getValleyDate(this.#catalog, unixMs));
    const dayCount = Math.max(0, getDayUnixMs(Date.now()) - getDayUnixMs(createdUnixMs)) / DAY_MS;
    return new Date(Date.parse(depotDate ?? date) - dayCount * DAY_MS).toISOString().slice(0, 10);
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Promise<EntryRequest>} Its request, for the whole household.
   */
  async #resolveRequest({ request, isPerPerson, answers }) {
    if (!isPerPerson) return request;
    const { size, allowances } = await this.#api.read(getHouseholdPath(request.household));
    // A card that may not collect has size 0. It is submitted with factor 1, so that the ledger gives the reason.
    return { ...createIssueRequest(request, multiplyLines(getLines(request), size || 1, allowances)), ...answers };
  }

  /**
   * Fails while the node is down or catching up, so the entry stays untried and can be cancelled.
   * @param {QueueEntry} entry
   * @returns {Promise<Partial<QueueEntry>>}
   */
  async #prepareFirstTry(entry) {
    const request = await this.#resolveRequest(entry);
    if (isDecision(entry)) return { request, isPerPerson: false, firstTriedHeight: this.#api.getKnownHeight() };
    const { reason, remainders } = await this.#api.predictOutcome(this.#markOffline(request), entry);
    // A refusal that still holds is not worth a second entry's airtime.
    if (reason && (entry.isAfterRefusal || (isIssue(request) && this.#usesOfflineCounter(request))))
      return { request, isPerPerson: false, state: "refused", reason: describeResult({ reason }), remainders };
    return { request, isPerPerson: false, warning: reason, firstTriedHeight: this.#api.getKnownHeight() };
  }

  /**
   * @param {QueueEntry} entry
   * @param {Submission} submission
   */
  async #recordSubmission(entry, submission) {
    if (submission.entry.is_offline) return this.#recordOfflineSubmission(entry, submission);
    const lostTry = await this.#findLostTry(entry.id, submission);
    // Another device may have made an equal issue, and handed the goods over.
    const adoption = lostTry && { isAdopted: true, isRescanned: isIssue(entry.request) };
    const changes = { ...convertToChanges(lostTry ?? submission), ...adoption };
    // A scan that its withdrawal has reversed ends as if this device had seen that withdrawal in time.
    const handover = submission.decision && submission.handover;
    await this.#queue.updateEntry(entry.id, (stored) =>
      isFinal(stored) ? null : { ...changes, ...(handover && convertToFinalChanges(stored, handover)) },
    );
  }

  /**
   * @param {QueueEntry} entry
   * @param {Submission} submission Of the offline counter.
   */
  async #recordOfflineSubmission(entry, submission) {
    /** @type {Partial<QueueEntry>} */
    const changes = { ...convertToChanges(submission), offlineEntry: submission.entry };
    const isCopy = changes.state !== "applied" && changes.state !== "reversed";
    const isStandingIssue = isIssue(entry.request) && changes.state === "applied";
    if (submission.offline_outcome === "booked" && (isCopy || isStandingIssue)) changes.state = "booked";
    if (entry.request.replaces_id && !entry.submission) changes.isCleared = false;
    const isFailure = !submission.offline_outcome && changes.state !== "pending" && !entry.request.target_id;
    // Someone must book what the ledger has not.
    const failure = isFailure && { isCleared: false, isGivenOnPaper: isIssue(entry.request) };
    await this.#updateOpenEntry(entry.id, { ...changes, ...failure });
  }

  /**
   * @param {string} id
   * @param {Submission} submission The node's reply for `id`.
   * @returns {Promise<Submission | undefined>} An equal entry whose id the node has lost, which committed after the first
   *   try of `id` and belongs to no other entry of the queue.
   */
  async #findLostTry(id, { equal_sequences: sequences = [] }) {
    const { entries } = this.#queue;
    const firstTriedHeight = entries.find((entry) => entry.id === id)?.firstTriedHeight ?? Infinity;
    for (const sequence of sequences.toReversed()) {
      if (entries.some((entry) => entry.submission?.sequence === sequence)) continue;
      const [equalEntry] = (await this.#api.read("entries", { without_id: true, sequence })).entries;
      if (equalEntry?.height > firstTriedHeight) return equalEntry;
    }
    return undefined;
  }

  /** A depot's entries commit in order, so one long poll for the oldest serves all and spares the connection pool. */
  async #watchEntries() {
    for (const entry of this.#queue.entries.filter(({ state }) => state === "pending")) {
      const submission = await this.#api.findSubmission(entry.id, COMMIT_WAIT_S);
      if (submission && getSubmissionState(submission) === "pending") return;
      if (submission) await this.#recordSubmission(entry, submission);
      else await this.#updateOpenEntry(entry.id, { state: "queued" });
    }
  }

  /**
   * @param {string} id
   * @param {Partial<QueueEntry>} changes Ignored if the entry is final.
   */
  async #updateOpenEntry(id, changes) {
    await this.#queue.updateEntry(id, (entry) => (isFinal(entry) ? null : changes));
  }
}
