/**
 * @file The HTTP client. It remembers the highest height that it saw and never accepts a read below it. Each request
 * carries the device's time, from which a node without a clock learns the date.
 */

/** @import { Question } from "./question.js" */
/** @import { Card, Catalog, EntryRequest, Prediction, Session, Status, Submission } from "./types.js" */

const REQUEST_TIMEOUT_MS = 12_000;
const SEARCH_LIMIT = 200;
export const INVALID_REQUEST_STATUSES = [400, 413, 415, 422];
/** @type {Record<number, string>} These replace the node's messages, which are written for technicians. */
const STATUS_MESSAGES = {
  401: "Your access token is no longer valid. Sign out and sign in again.",
  429: "The radio is busy.",
  503: "The depot's computer is not up to date yet.",
};

/** A request failed. `status` is 0 if no complete reply arrived. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   * @param {Headers} [headers]
   * @param {{question?: Question}} [problem]
   */
  constructor(status, message, headers = new Headers(), problem = {}) {
    super(message);
    this.question = problem.question;
    this.status = status;
    this.retryAfterMs = 1000 * Number(headers.get("Retry-After"));
    this.height = Number(headers.get("Slotledger-Height"));
  }
}

/**
 * @param {unknown} error
 * @param {number[]} statuses
 * @returns {boolean}
 */
export function hasStatus(error, ...statuses) {
  return error instanceof ApiError && statuses.includes(error.status);
}

/**
 * @param {unknown} error
 * @returns {error is ApiError & {question: Question}} Whether the node has recorded nothing, and needs an answer first.
 */
export function isQuestion(error) {
  return error instanceof ApiError && error.question !== undefined;
}

/**
 * @param {string} token
 * @param {string} path Relative to `/v1/`.
 * @param {object} [body] Makes the request a POST.
 * @returns {Promise<{reply: any, headers: Headers}>}
 */
async function sendRequest(token, path, body) {
  let response, reply;
  try {
    response = await fetch(`v1/${path}`, {
      headers: {
        Authorization: `Bearer ${token}`,
        "Slotledger-Client-Time": String(Date.now()),
        ...(body && { "Content-Type": "application/json" }),
      },
      ...(body && { method: "POST", body: JSON.stringify(body) }),
      cache: "no-store",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    reply = await response.json();
  } catch {
    throw new ApiError(0, "The depot's computer does not answer. Check its power and this device's connection.");
  }
  if (!response.ok) {
    throw new ApiError(response.status, STATUS_MESSAGES[response.status] ?? reply.detail, response.headers, reply);
  }
  return { reply, headers: response.headers };
}

export class Api {
  /** The node's clock at its last reply. */
  nodeUnixMs = 0;
  #token;
  #heightKey;
  /** Whether the node has caught up and then lost contact. It still queues entries, whose checks need its stored data. */
  #allowsStale = false;

  /**
   * @param {string} token
   * @returns {Promise<Api>}
   */
  static async connect(token) {
    const [session, status] = await Promise.all([sendRequest(token, "session"), sendRequest(token, "status")]);
    return new Api(token, session.reply, status.reply.chain_id);
  }

  /**
   * @param {string} token
   * @param {Session} session
   * @param {string} chainId
   */
  constructor(token, session, chainId) {
    this.#token = token;
    this.#heightKey = `slotledger/v1/${chainId}/height`;
    this.session = session;
    this.chainId = chainId;
  }

  /** @returns {number} The highest height that any tab of this browser saw on this chain. */
  getKnownHeight() {
    return Number(localStorage.getItem(this.#heightKey));
  }

  /** @returns {Promise<Status>} */
  async getStatus() {
    const status = await this.#send("status");
    this.#allowsStale = status.is_recovered && status.stale;
    return status;
  }

  /** @returns {Promise<Catalog>} The catalog on the node's disk, even if the node has not caught up. */
  getStoredCatalog() {
    return this.#send("catalog?allow_stale=true");
  }

  /**
   * @param {string} path
   * @param {Record<string, string | number | boolean | undefined>} [parameters] Those that are `undefined` are omitted.
   * @returns {Promise<any>}
   */
  read(path, parameters = {}) {
    const query = { allow_stale: this.#allowsStale || undefined, ...parameters, min_height: this.getKnownHeight() };
    const pairs = Object.entries(query).filter(([, value]) => value !== undefined);
    return this.#send(`${path}?${new URLSearchParams(pairs.map(([name, value]) => [name, String(value)]))}`);
  }

  /**
   * @param {string} id
   * @param {number} waitS The longest time for which the node holds the reply while the entry is pending.
   * @returns {Promise<Submission | null>} `null` if the node does not know `id`.
   */
  async findSubmission(id, waitS) {
    try {
      return await this.read(`entries/${encodeURIComponent(id)}`, { wait_s: waitS });
    } catch (error) {
      if (hasStatus(error, 404)) return null;
      throw error;
    }
  }

  /**
   * @param {Record<string, string | number | boolean | undefined>} filter
   * @param {(submission: Submission) => boolean} [isLast] The search continues until a page has such a match.
   * @returns {Promise<{submissions: Submission[], gapEndDate?: string, formerCards: Card[]}>} The latest matches, newest
   *   first, followed by those whose ids the node has lost. A gap in its history may hide further ones up to `gapEndDate`.
   */
  async searchSubmissions(filter, isLast = () => true) {
    const limit = Number(filter.limit ?? SEARCH_LIMIT);
    const replies = await Promise.all(
      [undefined, true].map(async (isWithoutId) => {
        /** @type {Submission[]} */
        const entries = [];
        for (;;) {
          const before = entries.at(-1)?.ticket;
          const page = await this.read("entries", { ...filter, without_id: isWithoutId, before, limit });
          for (const each of page.entries)
            entries.push({ ...each, isSinceStart: !isWithoutId && each.ticket >= (page.start_ticket ?? Infinity) });
          if (page.entries.length < limit || page.entries.some(isLast)) return { ...page, entries };
        }
      }),
    );
    const submissions = replies.flatMap(({ entries }) => entries);
    return {
      submissions,
      gapEndDate: replies[1].gap_end_date ?? undefined,
      formerCards: replies[0].former_cards ?? [],
    };
  }

  /**
   * @param {EntryRequest} request
   * @returns {Promise<Prediction>} The outcome of `request` if it committed next.
   */
  predictOutcome(request) {
    return this.#send(`predictions?min_height=${this.getKnownHeight()}&allow_stale=${this.#allowsStale}`, request);
  }

  /**
   * @param {string} id
   * @param {EntryRequest} request
   * @param {number | null} firstTriedHeight `null` on the first try.
   * @param {string} [checkedId] The node answers 412 if it has a later entry that `request` may repeat.
   * @returns {Promise<Submission>}
   */
  submitEntry(id, request, firstTriedHeight, checkedId) {
    const envelope = { id, first_tried_height: firstTriedHeight ?? undefined, checked_id: checkedId };
    return this.#send("entries", { ...request, ...envelope });
  }

  /**
   * @param {string} path
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  async #send(path, body) {
    const { reply, headers } = await sendRequest(this.#token, path, body);
    this.nodeUnixMs = Date.parse(headers.get("Date") ?? "") || this.nodeUnixMs;
    const height = Number(headers.get("Slotledger-Height"));
    if (height > this.getKnownHeight()) localStorage.setItem(this.#heightKey, String(height));
    return reply;
  }
}
