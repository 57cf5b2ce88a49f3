/** @file The warning about a mistyped date. A count absorbs an entry that is dated before it, so its goods would vanish. */

import { DAY_MS, formatCount, formatDate, getItemName } from "../format.js";

/** @import { Context, EntryRequest, Prediction } from "../types.js" */

/** A document of this age is unusual, unlike a slip in the month or the year. */
const UNUSUAL_AGE_DAYS = 28;

/**
 * @param {Context} context
 * @param {string} item
 * @param {string} date
 * @returns {Promise<boolean>} Whether the last count of `item` follows `date`, and states that every document was booked.
 */
async function contradictsLastCount({ api }, item, date) {
  /** @param {import("../types.js").Submission} submission */
  const isCount = ({ entry, outcome, reversed_by: reversal }) =>
    entry.kind === "count" && outcome !== "rejected" && !reversal;
  const { submissions } = await api.searchSubmissions({ item, without_card: true }, isCount);
  const count = submissions.find(isCount);
  return (
    count !== undefined && !count.entry.has_unbooked_documents && (count.entry.counted_on ?? count.date ?? "") > date
  );
}

/**
 * @param {Context} context
 * @param {EntryRequest} request
 * @param {Prediction | null} prediction
 * @returns {Promise<string>} Why `request`'s `occurred_on` may be mistyped, or the empty string.
 */
export async function describeDoubtfulDate(context, { occurred_on: date = "" }, prediction) {
  const ageDays = (Date.parse(context.statusFeed.lastStatus.date) - Date.parse(date)) / DAY_MS;
  if (!(ageDays > 0)) return "";
  const adjustments = prediction?.movements.filter(({ kind }) => kind === "count_adjustment") ?? [];
  const items = [...new Set(adjustments.map(({ item }) => item))];
  const names = items.map((item) => getItemName(context.catalog, item)).join(", ");
  const effect = names && ` A count of ${names} follows it, so that stock will not change.`;
  const warning = `Check the date: ${formatDate(date)} is ${formatCount(ageDays, "day")} ago.${effect}`;
  if (ageDays >= UNUSUAL_AGE_DAYS) return warning;
  const contradictions = await Promise.all(items.map((item) => contradictsLastCount(context, item, date)));
  return contradictions.includes(true) ? `${warning} At that count, every document was said to be booked.` : "";
}
