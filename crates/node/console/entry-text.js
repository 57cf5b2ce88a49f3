/** @file Text for an entry: its subject, its goods and its effects. */

import { getLines } from "./entry.js";
import { formatDate, formatIdentifier, formatQuantity, formatSentence, getDepotName, getItemName } from "./format.js";

/** @import { Catalog, EntryRequest, Line, Submission } from "./types.js" */

/** The console displays a refusal's remainders separately. */
const REMAINDERS_CLAUSE = /; this basket can have .*/;
/** The kinds of movement that are a side effect of an entry, not its goods. */
const DIFFERENCE_KINDS = ["count_adjustment", "transit_loss"];

/**
 * @param {Catalog} catalog
 * @param {Line} line
 * @returns {string}
 */
export function describeLine(catalog, { item, quantity, lot }) {
  return `${formatQuantity(catalog, item, quantity)} ${getItemName(catalog, item)}${lot ? ` (lot ${lot})` : ""}`;
}

/**
 * @param {Catalog} catalog
 * @param {Pick<Submission, "entry" | "movements">} submission
 * @returns {string[]} One text for each line of goods, or for each lot once the ledger has picked the lots.
 */
export function describeGoods(catalog, { entry, movements }) {
  // A return at the receiver, and its reversal, have each quantity twice: arriving and leaving.
  const isLeaving = entry.kind === "return" || movements?.some(({ kind }) => kind === "transfer_out");
  const movedLines = (movements ?? [])
    .filter(({ kind }) => (isLeaving ? kind === "transfer_out" : !DIFFERENCE_KINDS.includes(kind)))
    .map((movement) => describeLine(catalog, { ...movement, quantity: Math.abs(movement.quantity) }));
  if (entry.kind === "correct_expiry" || entry.kind === "hold_lot")
    return [`${getItemName(catalog, entry.item ?? "")} (lot ${entry.lot})`];
  return movedLines.length > 0 ? movedLines : getLines(entry).map((line) => describeLine(catalog, line));
}

/**
 * @param {Catalog} catalog
 * @param {Pick<Submission, "entry" | "movements">} submission
 * @returns {string[]} The entry's losses, differences, reason, dates and reference.
 */
export function describeDetails(catalog, { entry, movements }) {
  const differences = (movements ?? [])
    .filter(({ kind }) => DIFFERENCE_KINDS.includes(kind))
    .map((movement) => {
      if (movement.quantity === 0) return "No difference";
      const goods = describeLine(catalog, { ...movement, quantity: Math.abs(movement.quantity) });
      // Such an adjustment cancels the entry's own movement.
      if (movement.kind === "count_adjustment" && entry.kind !== "count" && !movement.is_reversal)
        return `A count has already allowed for ${goods}`;
      const isSurplus = movement.quantity > 0 !== movement.is_reversal;
      const label = movement.kind === "transit_loss" ? "Lost in transit" : isSurplus ? "Surplus" : "Shortage";
      return `${label}${movement.is_reversal ? ", now undone" : ""}: ${goods}`;
    });
  const reason = entry.reason_code ?? entry.loss_reason;
  return [
    ...differences,
    reason && `Reason: ${formatIdentifier(reason).toLowerCase()}`,
    entry.issued_on && `Handed out on ${formatDate(entry.issued_on)}`,
    /^\d/.test(entry.occurred_on ?? "") && `Moved on ${formatDate(entry.occurred_on ?? "")}`,
    entry.counted_on && `Counted on ${formatDate(entry.counted_on)}`,
    entry.expires_on && `Expires on ${formatDate(entry.expires_on)}`,
    entry.text && `“\u2068${entry.text}\u2069”`,
    entry.supplier && `From ${entry.supplier}`,
    entry.reference && `Reference ${entry.reference}`,
    entry.waybill !== undefined && entry.counterparty !== undefined && `Waybill ${entry.counterparty}-${entry.waybill}`,
  ].filter((text) => typeof text === "string");
}

/**
 * @param {Catalog} catalog
 * @param {EntryRequest} request
 * @returns {string} What the entry does and to whom, without its goods.
 */
export function describeSubject(catalog, request) {
  const { kind, household, recipient, counterparty, target_sequence: targetSequence } = request;
  const depotName = counterparty === undefined ? "" : getDepotName(catalog, counterparty);
  switch (kind) {
    case "issue":
    case "basket":
      return recipient ?? `Card ${household}`;
    case "late_issue":
      return `Late issue to ${recipient ?? `card ${household}`}`;
    case "transfer":
      return `Transfer to ${depotName}`;
    case "confirm":
      return `Arrival from ${depotName}`;
    case "return":
      return depotName ? `Return to ${depotName}` : `Transfer ${request.waybill} taken back`;
    case "reverse":
      return targetSequence === undefined ? "Withdrawal of a scan" : `Reversal of entry ${targetSequence}`;
    case "flag":
      return targetSequence === undefined ? `Flag on card ${household}` : `Flag on entry ${targetSequence}`;
    case "replace_card":
      return `Card ${household} replaced by ${request.new_card}`;
    case "register":
      return `Card ${household} registered for ${request.size}`;
    case "split_household":
      return `${request.size} of card ${household} split off to ${request.new_card}`;
    case "merge_household":
      return `${request.size ?? "All"} of card ${household} moved to ${request.new_card}`;
    case "request_stock":
      return depotName ? `Request for stock from ${depotName}` : "Request for stock from any depot";
    case "message":
      return depotName ? `Message to ${depotName}` : "Message to all depots";
    case "hold_lot":
      return "Hold on a lot";
    case "admin":
      return "Officers' operation";
    default:
      return formatIdentifier(kind);
  }
}

/**
 * @param {Catalog} catalog
 * @param {Pick<Submission, "over_allowance">} result
 * @returns {string} Which allowances a late issue exceeds, or the empty string.
 */
export function describeExcess(catalog, { over_allowance: items = [] }) {
  const names = items.map((item) => getItemName(catalog, item)).join(", ");
  return names && `With this, the household is over its allowance of ${names}`;
}

/**
 * @param {Partial<Pick<Submission, "entry" | "reason" | "reversed_by">>} submission
 * @returns {string} Why the entry has no effect, or the empty string.
 */
export function describeResult({ entry, reason, reversed_by: reversal }) {
  if (!reversal) return formatSentence(reason?.replace(REMAINDERS_CLAUSE, "") ?? "");
  const author = reversal.sequence === null ? "the officers" : `entry ${reversal.sequence}`;
  return `${entry?.kind === "flag" ? "Dismissed" : "Reversed"} by ${author}.`;
}
