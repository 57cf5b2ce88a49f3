/** @file The search of the Entries page. The node filters by household, item and number, and this file by the rest. */

import { getLines } from "./entry.js";

/** @import { Context, Submission } from "./types.js" */

/**
 * @typedef {object} Search
 * @property {Record<string, string | boolean | undefined>} parameters The conditions that the node applies.
 * @property {string} [kind] `issue` includes `basket`.
 * @property {string} [date] The date of the booking.
 * @property {string} [text] A part of a lot, a reference, a supplier or a recipient.
 */

const PAGE_LENGTH = 50;
/** The number of entries that one page of a search with further conditions examines. */
const SCAN_LENGTH = 500;
/** Each entry of these kinds has goods and no card, so the node can skip the counter's entries. */
const STOCK_KINDS = ["receive", "transfer", "confirm", "write_off", "count", "correct_expiry"];

/**
 * @param {Submission} submission
 * @param {Search} search
 * @returns {boolean}
 */
function isMatch({ entry, movements, date: bookingDate }, { kind, date, text }) {
  const lots = [...getLines(entry), ...(movements ?? [])].map(({ lot }) => lot);
  const texts = [...lots, entry.reference, entry.supplier, entry.recipient];
  return (
    (!kind || kind === (entry.kind === "basket" ? "issue" : entry.kind)) &&
    (!date || date === bookingDate) &&
    (!text || texts.some((other) => other?.toUpperCase().includes(text.toUpperCase())))
  );
}

/**
 * @param {Context["api"]["read"]} read
 * @param {Search["parameters"]} parameters
 * @param {string} date
 * @returns {Promise<number>} The ticket that follows the entries up to `date`, found by bisection.
 */
async function findEndTicket(read, parameters, date) {
  /** @type {(before?: number) => Promise<Submission | undefined>} */
  const readLatest = async (before) => (await read("entries", { ...parameters, before, limit: 1 })).entries[0];
  let [lowTicket, highTicket] = [1, ((await readLatest())?.ticket ?? 0) + 1];
  while (lowTicket < highTicket) {
    const ticket = Math.ceil((lowTicket + highTicket) / 2);
    const latest = await readLatest(ticket);
    if (latest && (latest.status === "pending" || (latest.date ?? "") > date)) highTicket = latest.ticket;
    else lowTicket = ticket;
  }
  return highTicket;
}

/**
 * @param {Context["api"]["read"]} read
 * @param {Search} search
 * @param {number} [before] The `nextBefore` of the previous page.
 * @returns {Promise<{entries: Submission[], nextBefore?: number}>} A page may be empty although later ones are not.
 */
export async function fetchEntryPage(read, search, before) {
  const { kind, date, text } = search;
  const parameters = { ...search.parameters, without_card: STOCK_KINDS.includes(kind ?? "") || undefined };
  const limit = kind || date || text ? SCAN_LENGTH : PAGE_LENGTH;
  before ??= date ? await findEndTicket(read, parameters, date) : undefined;
  /** @type {{entries: Submission[]}} */
  const { entries } = await read("entries", { ...parameters, limit, before });
  // The entries without an id have the earlier try of a submission that has `equal_sequences`.
  const matches = entries.filter((submission) => !submission.equal_sequences && isMatch(submission, search));
  if (matches.length > PAGE_LENGTH)
    return { entries: matches.slice(0, PAGE_LENGTH), nextBefore: matches[PAGE_LENGTH - 1]?.ticket };
  const last = entries.at(-1);
  const isEnd = entries.length < limit || (date && last?.date && last.date < date);
  return { entries: matches, nextBefore: isEnd ? undefined : last?.ticket };
}
