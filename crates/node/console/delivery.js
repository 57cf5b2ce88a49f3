/** @file Sends the queue's entries, and retries each with its id until the node gives a final answer. */

import { ApiError, INVALID_REQUEST_STATUSES, hasStatus, isQuestion } from "./api.js";
import {
  fetchCandidates,
  findEarlierIssue,
  getSubmissionKey,
  mayBeLostTry,
  mayHaveUnlistedIssue,
  selectDuplicates,
} from "./duplicates.js";
import { describeResult } from "./entry-text.js";
import { createIssueRequest, getLines, getSubmissionState, isIssue, multiplyLines } from "./entry.js";
import { describeError, startPolling } from "./polling.js";
import { isCardChecked, isFinal } from "./queue.js";
import { mayDependOn } from "./similarity.js";

/** @import { Services } from "./duplicates.js" */
/** @import { Question } from "./question.js" */
/** @import { EntryRequest, QueueEntry, Submission } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
const COMMIT_WAIT_S = 5;
/** The node has recorded nothing for a try with one of these statuses, and would refuse it again. */
const FINAL_REFUSAL_STATUSES = [...INVALID_REQUEST_STATUSES, 403, 404, 409];
/** The node has recorded nothing for a try with one of these statuses, but may accept the next. */
const TEMPORARY_REFUSAL_STATUSES = [412, 429];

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
  };
}

/**
 * @param {Submission} earlierIssue
 * @returns {Partial<QueueEntry>} The changes with which a scan displays `earlierIssue` instead of issuing again.
 */
function adoptIssue(earlierIssue) {
  return { ...convertToChanges(earlierIssue), isAdopted: true, isRescanned: true };
}

/**
 * @param {QueueEntry} entry
 * @returns {Partial<QueueEntry>} An entry of which the node has refused every try is as if it had none.
 */
function closeRefusedTry({ openTryCount = 1, firstTriedHeight }) {
  return { openTryCount: openTryCount - 1, firstTriedHeight: openTryCount > 1 ? firstTriedHeight : null };
}

/**
 * @param {unknown} left
 * @param {unknown} right
 * @returns {boolean}
 */
function isEqualJson(left, right) {
  return JSON.stringify(left) === JSON.stringify(right);
}

/** Dispatches `change` when `error` changes. */
export class Delivery extends EventTarget {
  #services;
  #api;
  #queue;
  #errors = { send: "", watch: "" };

  /** @param {Services} services */
  constructor(services) {
    super();
    this.#services = services;
    this.#api = services.api;
    this.#queue = services.queue;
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
  }

  async #sendEntries() {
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
        await (entry.question ? this.#recheckQuestion(entry) : this.#sendEntry(entry));
      } catch (error) {
        if (isQuestion(error)) {
          await this.#recordQuestion(entry, error.question);
          holdEntry();
          continue;
        }
        // Another device was faster. The next run starts at once, and checks this entry again before any later one.
        if (hasStatus(error, 412)) return;
        // The node holds an entry that depends on a disputed date, but accepts those that do not.
        if (hasStatus(error, 503) && entry.firstTriedHeight !== null) {
          heldError = error;
          holdEntry();
          continue;
        }
        if (!hasStatus(error, ...FINAL_REFUSAL_STATUSES)) throw error;
        await this.#queue.updateEntry(entry.id, (stored) => {
          // Another tab may have had its try accepted, or may have given up while this tab's was open.
          if (!["queued", "unknown"].includes(stored.state)) return null;
          if (stored.firstTriedHeight === null) return { state: "refused", reason: describeError(error) };
          // The refusal of a retry does not show that the earlier try was refused.
          return entry.firstTriedHeight === null ? null : { state: "unknown", reason: describeError(error) };
        });
      }
    }
    if (heldError) throw heldError;
  }

  /**
   * @param {QueueEntry} entry
   * @param {Question | undefined} question Ignored if the user has answered another one meanwhile.
   */
  async #recordQuestion(entry, question) {
    if (isEqualJson(entry.question, question)) return;
    await this.#queue.updateEntry(entry.id, (stored) =>
      stored.state === "queued" && isEqualJson(stored.answers, entry.answers) ? { question } : null,
    );
  }

  /**
   * A question ends with its cause. A prediction records nothing, so the user can cancel the entry at any time.
   * @param {QueueEntry} entry
   */
  async #recheckQuestion(entry) {
    await this.#api.predictOutcome(entry.request);
    await this.#recordQuestion(entry, undefined);
  }

  /** @param {QueueEntry} entry */
  async #sendEntry(entry) {
    const { id, author, firstTriedHeight } = entry;
    const submission = firstTriedHeight !== null && (await this.#api.findSubmission(id, 0));
    if (submission) return this.#recordSubmission(submission);
    // The node records the token's name with an entry, so another user must first adopt it.
    if (author !== this.#api.session.name) return;
    // Earlier releases saved a dialog's entry without its check.
    if (!entry.duplicateCheck && !entry.prerequisiteId && !isIssue(entry.request))
      return this.#updateOpenEntry(id, { duplicateCheck: { displayedHeight: Infinity, acceptedKeys: [] } });
    const prerequisite = this.#queue.entries.find((other) => other.id === entry.prerequisiteId);
    if (prerequisite && firstTriedHeight === null && prerequisite.state !== "applied") {
      const cause = prerequisite.state === "unknown" ? "has no known result" : "failed";
      const reason = `The entry before it ${cause}. Check the waybill, and enter what it lacks.`;
      if (isFinal(prerequisite)) await this.#updateOpenEntry(id, { state: "refused", reason });
      return;
    }

    const isOutdated = isIssue(entry.request) && this.#queue.classifyVisit(entry) === "earlier";
    if (isOutdated && firstTriedHeight === null) return this.#abandonIssue(entry, "refused");

    if (firstTriedHeight === null && (await this.#needsCurrentRegister(entry))) return;

    // Another device may have entered the same since the last try, so each try has a check of its own.
    const { request: checkedRequest, duplicateCheck, createdUnixMs } = entry;
    const isChecked = duplicateCheck !== undefined || isCardChecked(entry);
    const { candidates = [], checkedId } = isChecked
      ? await fetchCandidates(this.#services, checkedRequest, duplicateCheck, createdUnixMs)
      : {};
    // Another tab may have sent the entry meanwhile.
    if (duplicateCheck && !candidates.some((candidate) => candidate.id === id)) {
      const duplicates = selectDuplicates(this.#services, candidates, checkedRequest, duplicateCheck, createdUnixMs);
      if (duplicates.some((duplicate) => mayBeLostTry(duplicate, entry)))
        return this.#updateOpenEntry(id, { state: "unknown" });
      // A held entry is checked on, because the entries that it resembles may be rejected or reversed.
      const listKeys = (/** @type {Submission[]} */ submissions = []) => submissions.map(getSubmissionKey).join("\n");
      if (listKeys(duplicates) !== listKeys(entry.duplicates)) {
        await this.#queue.updateEntry(id, (stored) =>
          isFinal(stored) || stored.duplicateCheck?.acceptedKeys.length !== duplicateCheck.acceptedKeys.length
            ? null
            : { duplicates: duplicates.length > 0 ? duplicates : undefined },
        );
      }
      if (duplicates.length > 0 || entry.duplicates) return;
    }
    const earlierIssue = isCardChecked(entry) ? findEarlierIssue(this.#services, candidates, entry) : undefined;
    if (earlierIssue?.status === "pending") {
      if (entry.awaitedId !== earlierIssue.id) await this.#updateOpenEntry(id, { awaitedId: earlierIssue.id });
      return;
    }
    // An issue without an id may be this entry's earlier try.
    if (earlierIssue && firstTriedHeight !== null)
      return this.#updateOpenEntry(id, earlierIssue.id ? adoptIssue(earlierIssue) : { state: "unknown" });
    // The node has no earlier try under its id, but may have lost one with its disk.
    if (isOutdated) return this.#abandonIssue(entry, "unknown");

    const changes = firstTriedHeight === null ? await this.#prepareFirstTry(entry, candidates, earlierIssue) : {};
    const oldEntry = await this.#queue.updateEntry(id, (stored) => {
      if (isFinal(stored) || stored.duplicates || stored.question) return null;
      if (stored.firstTriedHeight !== null) return { openTryCount: (stored.openTryCount ?? 1) + 1 };
      // If another tab's refusal has made this a first try, the next run prepares it.
      return firstTriedHeight === null ? { ...changes, openTryCount: 1 } : null;
    });
    if (!oldEntry) return;
    const { request, state } = oldEntry.firstTriedHeight === null ? { ...oldEntry, ...changes } : oldEntry;
    if (state !== "queued") return;
    try {
      await this.#submitEntry(id, request, oldEntry.firstTriedHeight, checkedId);
    } catch (error) {
      if (hasStatus(error, ...FINAL_REFUSAL_STATUSES, ...TEMPORARY_REFUSAL_STATUSES))
        await this.#queue.updateEntry(id, closeRefusedTry);
      throw error;
    }
  }

  /**
   * @param {QueueEntry} entry
   * @returns {Promise<boolean>} Whether `entry` must wait until its node has caught up: the household's size may have
   *   changed, or a card that the node does not know may have replaced one that has collected.
   */
  async #needsCurrentRegister({ request, isPerPerson }) {
    if (!this.#services.statusFeed.lastStatus.stale || request.household === undefined) return false;
    const { stale, status } = await this.#api.read(`households/${encodeURIComponent(request.household)}`);
    return stale && (Boolean(isPerPerson) || status === "unknown");
  }

  /**
   * Ends an issue whose household has left, unless another tab has tried it meanwhile.
   * @param {QueueEntry} entry
   * @param {"refused" | "unknown"} state
   */
  async #abandonIssue({ id, firstTriedHeight }, state) {
    const cause = "the depot's computer could not be reached for hours after the scan.";
    const reason = state === "refused" ? `Nothing was issued: ${cause}` : cause;
    await this.#queue.updateEntry(id, (stored) =>
      isFinal(stored) || stored.firstTriedHeight !== firstTriedHeight ? null : { state, reason },
    );
  }

  /**
   * @param {string} id
   * @param {EntryRequest} request
   * @param {number | null} firstTriedHeight `null` on the first try.
   * @param {string} [checkedId]
   */
  async #submitEntry(id, request, firstTriedHeight, checkedId) {
    try {
      await this.#recordSubmission(await this.#api.submitEntry(id, request, firstTriedHeight, checkedId));
    } catch (error) {
      // After a lost disk, the node cannot tell a first try from a retry unless the client states a height.
      if (!(error instanceof ApiError && error.status === 428 && firstTriedHeight === null)) throw error;
      await this.#updateOpenEntry(id, { firstTriedHeight: error.height });
      await this.#submitEntry(id, request, error.height, checkedId);
    }
  }

  /**
   * Fails while the node is down or catching up, so the entry stays untried and can be cancelled.
   * @param {QueueEntry} entry
   * @param {Submission[]} candidates The node's entries that may concern `entry`.
   * @param {Submission} [earlierIssue] The one of `candidates` that a scan would repeat.
   * @returns {Promise<Partial<QueueEntry>>}
   */
  async #prepareFirstTry(entry, candidates, earlierIssue) {
    let { request } = entry;
    if (entry.isPerPerson) {
      const { size } = await this.#api.read(`households/${encodeURIComponent(request.household ?? "")}`);
      // A card that may not collect has size 0. It is submitted with factor 1, so that the ledger gives the reason.
      request = { ...createIssueRequest(request, multiplyLines(getLines(request), size || 1)), ...entry.answers };
    }
    const { reason, remainders, rejection_code: rejectionCode } = await this.#api.predictOutcome(request);
    // The ledger's refusal names the earlier collection and what remains.
    if (earlierIssue && rejectionCode !== "household_limit")
      return { ...adoptIssue(earlierIssue), request, isPerPerson: false };
    if (isCardChecked(entry) && !reason && (await mayHaveUnlistedIssue(this.#services, candidates, entry))) {
      const cause = "This card may have collected here just now, in an entry that the depot's computer does not have.";
      return { request, isPerPerson: false, state: "refused", reason: cause, isRescanned: true, isGapRefusal: true };
    }
    // A refusal that still holds is not worth a second entry's airtime.
    if (reason && entry.isAfterRefusal)
      return { request, isPerPerson: false, state: "refused", reason: describeResult({ reason }), remainders };
    return { request, isPerPerson: false, warning: reason, firstTriedHeight: this.#api.getKnownHeight() };
  }

  /** @param {Submission} submission */
  async #recordSubmission(submission) {
    await this.#updateOpenEntry(submission.id, {
      ...convertToChanges(submission),
      duplicates: undefined,
      question: undefined,
    });
  }

  /** A depot's entries commit in order, so one long poll for the oldest serves all and spares the connection pool. */
  async #watchEntries() {
    for (const { id } of this.#queue.entries.filter((entry) => entry.state === "pending")) {
      const submission = await this.#api.findSubmission(id, COMMIT_WAIT_S);
      if (submission && getSubmissionState(submission) === "pending") return;
      await (submission ? this.#recordSubmission(submission) : this.#updateOpenEntry(id, { state: "queued" }));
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
