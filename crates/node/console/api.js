/**
 * @file The HTTP client. It remembers the highest height that it saw and never accepts a read below it. Each request
 * carries the device's time, from which a node without a clock learns the date.
 */

/** @import { Question } from "./question.js" */
/** @import { Card, Catalog, EntryRequest, Handover, NewQueueEntry, Prediction, Session, Status, Submission } from "./types.js" */

const REQUEST_TIMEOUT_MS = 12_000;
const SEARCH_LIMIT = 200;
export const INVALID_REQUEST_STATUSES = [400, 413, 415, 422];
export const POSTPONED_MESSAGE_TEXT =
  "The radio is busy with this depot's earlier entries. Send the message again soon.";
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
   * @param {{detail?: string, question?: Question, repeated_entry?: Submission}} [problem]
   */
  constructor(status, message, headers = new Headers(), problem = {}) {
    super(message);
    this.detail = problem.detail ?? message;
    this.question = problem.question;
    this.repeatedEntry = problem.repeated_entry;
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
 * An entry may wait on this device while another count is made, so its answers must name the counts that they are about.
 * @param {Question} question
 * @param {Partial<EntryRequest>} request
 * @returns {Question}
 */
function bindAnswersToCounts(question, { counted_sequences: counted = [], uncounted_sequences: uncounted = [] }) {
  const { count_sequences: counts } = question;
  /** @param {boolean} isCounted */
  const createLists = (isCounted) => ({
    counted_sequences: counted.concat(isCounted ? (counts ?? []) : []),
    uncounted_sequences: uncounted.concat(isCounted ? [] : (counts ?? [])),
  });
  const answers = question.answers.map(({ label, fields }) => ({
    label,
    fields: counts && "is_counted" in fields ? createLists(fields.is_counted) : fields,
  }));
  return { ...question, answers };
}

/**
 * @param {string} token
 * @param {string} path Relative to `/v1/`.
 * @param {object} [body]
 * @param {string} [method]
 * @param {number} [depot] The depot whose queue the request comes from.
 * @returns {Promise<{reply: any, headers: Headers}>}
 */
async function sendRequest(token, path, body, method = body ? "POST" : "GET", depot = undefined) {
  let response, reply;
  try {
    response = await fetch(`v1/${path}`, {
      headers: {
        Authorization: `Bearer ${token}`,
        "Slotledger-Client-Time": String(Date.now()),
        ...(depot !== undefined && { "Slotledger-Depot": String(depot) }),
        ...(body && { "Content-Type": "application/json" }),
      },
      method,
      ...(body && { body: JSON.stringify(body) }),
      cache: "no-store",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    reply = await response.json();
  } catch {
    throw new ApiError(0, "The depot's computer does not answer. Check its power and this device's connection.");
  }
  if (!response.ok) {
    reply.question &&= bindAnswersToCounts(reply.question, body ?? {});
    throw new ApiError(response.status, STATUS_MESSAGES[response.status] ?? reply.detail, response.headers, reply);
  }
  return { reply, headers: response.headers };
}

/**
 * @param {Pick<NewQueueEntry, "createdUnixMs" | "duplicateCheck">} entry
 * @returns {object} The `repetition_check`, with which the node asks before it records an event twice.
 */
function createRepetitionCheck({ createdUnixMs, duplicateCheck }) {
  return {
    created_unix_ms: createdUnixMs,
    age_s: Math.max(0, Math.round((Date.now() - createdUnixMs) / 1000)),
    displayed_height: duplicateCheck?.displayedHeight,
    displayed_date: duplicateCheck?.displayedDate,
  };
}

/**
 * Throws for `.` and `..`, which a browser resolves as relative paths even if they are percent-encoded.
 * @param {Card} [card]
 * @returns {string}
 */
export function getHouseholdPath(card = "") {
  if (/^\.{0,2}$/.test(String(card))) throw new ApiError(422, `invalid card "${card}": expected letters or digits`);
  return `households/${encodeURIComponent(card)}`;
}

export class Api {
  #token;
  #heightKey;
  /** Whether the node has caught up and then lost contact. It still queues entries, whose checks need its stored data. */
  #allowsStale = false;
  /** Whether the last status was current and yet below the known height, as after the operators have given up blocks. */
  hasLostBlocks = false;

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

  /** @param {number} height The ledger's height after it has given up later blocks. */
  resetKnownHeight(height) {
    localStorage.setItem(this.#heightKey, String(height));
  }

  /** @returns {Promise<Status>} */
  async getStatus() {
    const knownHeight = this.getKnownHeight();
    const status = await this.#send("status");
    this.hasLostBlocks = !status.stale && status.height < knownHeight;
    this.#allowsStale = status.offline_counter.is_open || (status.is_recovered && status.stale);
    return status;
  }

  /** @returns {Promise<import("./survey.js").Survey>} The measured radio links, in every state of the node. */
  getSurvey() {
    return this.#send("survey");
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
   * @returns {Promise<{submissions: Submission[]}>} The latest matches, newest first, followed by those whose ids the
   *   node has lost.
   */
  async searchSubmissions(filter, isLast = () => true) {
    const limit = Number(filter.limit ?? SEARCH_LIMIT);
    const lists = [undefined, true].map(async (isWithoutId) => {
      /** @type {Submission[]} */
      const entries = [];
      for (;;) {
        const before = entries.at(-1)?.ticket;
        const page = await this.read("entries", { ...filter, without_id: isWithoutId, before, limit });
        entries.push(...page.entries);
        if (page.entries.length < limit || page.entries.some(isLast)) return entries;
      }
    });
    return { submissions: (await Promise.all(lists)).flat() };
  }

  /**
   * @param {EntryRequest} request
   * @param {Pick<NewQueueEntry, "createdUnixMs" | "duplicateCheck">} [entry] Makes the node look for a repetition.
   * @returns {Promise<Prediction>} The outcome of `request` if it committed next.
   */
  predictOutcome(request, entry) {
    const body = { ...request, repetition_check: entry && createRepetitionCheck(entry) };
    return this.#send(`predictions?min_height=${this.getKnownHeight()}&allow_stale=${this.#allowsStale}`, body);
  }

  /**
   * @param {NewQueueEntry} entry
   * @param {number | null} firstTriedHeight `null` on the first try.
   * @returns {Promise<Submission>}
   */
  submitEntry(entry, firstTriedHeight) {
    return this.#send("entries", {
      ...entry.request,
      id: entry.id,
      first_tried_height: firstTriedHeight ?? undefined,
      repetition_check: createRepetitionCheck(entry),
    });
  }

  /**
   * @param {NewQueueEntry} entry Its `offlineEntry` is sent, which the ledger books at most once.
   * @returns {Promise<Submission>}
   */
  resendEntry({ id, offlineEntry, answers }) {
    return this.#send("entries", { ...answers, ...offlineEntry, id });
  }

  /**
   * @param {string[]} ids
   * @param {number[]} sequences
   * @returns {Promise<{by_id: (Handover | null)[], by_sequence: Handover[]}>} The node's present verdicts.
   */
  queryHandovers(ids, sequences) {
    return this.#send(`handovers?min_height=${this.getKnownHeight()}&allow_stale=true`, { ids, sequences });
  }

  /** @param {string} id That of a scan whose goods were given on paper. */
  async markAsGiven(id) {
    await this.#send(`entries/${encodeURIComponent(id)}/given`, undefined, "PUT");
  }

  /** @param {{is_open?: boolean, has_every_device_resent?: boolean}} update */
  async updateOfflineCounter(update) {
    await this.#send("offline-counter", update, "PUT");
  }

  /**
   * States the valley's present date and time for this depot.
   * @param {string} date
   * @param {string} time `HH:MM`.
   */
  async stateDate(date, time) {
    await this.#send("date", { date, time }, "PUT");
  }

  /**
   * @param {string} name
   * @param {string} role
   * @returns {Promise<{name: string, role: Session["role"], token: string}>}
   */
  addToken(name, role) {
    return this.#send("tokens", { name, role });
  }

  /** @param {string} name */
  async revokeToken(name) {
    await this.#send(`tokens/${encodeURIComponent(name)}`, undefined, "DELETE");
  }

  /**
   * @param {string} path
   * @param {object} [body]
   * @param {string} [method]
   * @returns {Promise<any>}
   */
  async #send(path, body, method) {
    const { reply, headers } = await sendRequest(this.#token, path, body, method, this.session.depot);
    const height = Number(headers.get("Slotledger-Height"));
    if (height > this.getKnownHeight()) localStorage.setItem(this.#heightKey, String(height));
    return reply;
  }
}

/**
 * @param {{kind: string}} request
 * @param {unknown} error
 * @returns {boolean} Whether the node has no room for a message now. It must not wait in the queue, ahead of the scans.
 */
export function isPostponedMessage({ kind }, error) {
  return kind === "message" && hasStatus(error, 429);
}
