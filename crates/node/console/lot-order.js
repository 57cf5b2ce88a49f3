/** @file A request names a lot by its code, and the ledger takes the code's earliest expiry date first. */

import { formatDate } from "./format.js";

/** @import { Lot } from "./types.js" */

export const STOCK_ADVICE = "Book one date at a time, the earlier first, or correct the lot's expiry date.";

/**
 * Throws if the ledger would take other expiry dates than the user chose.
 * @param {Lot[]} lots The rows from which the ledger takes.
 * @param {(row: Lot) => number} getQuantity The quantity that the user chose of each.
 * @param {string} advice
 */
export function checkLotOrder(lots, getQuantity, advice) {
  for (const row of lots.filter((candidate) => getQuantity(candidate) > 0)) {
    const otherRow = lots.find(
      (other) =>
        other !== row &&
        other.item === row.item &&
        other.lot === row.lot &&
        (other.expires_on < row.expires_on ? getQuantity(other) < other.quantity : getQuantity(row) > row.quantity),
    );
    if (otherRow) {
      const dates = `expires on ${formatDate(otherRow.expires_on)}, not ${formatDate(row.expires_on)}`;
      throw new Error(`The ledger would take stock of lot ${row.lot} that ${dates}. ${advice}`);
    }
  }
}

/**
 * @param {Lot[]} lots The rows from which the ledger takes.
 * @param {Lot} chosenRow
 * @param {number} quantity
 */
export function checkChosenLot(lots, chosenRow, quantity) {
  const otherRows = lots.filter((row) => row.lot !== chosenRow.lot || row.expires_on !== chosenRow.expires_on);
  const getQuantity = (/** @type {Lot} */ row) => (row === chosenRow ? quantity : 0);
  checkLotOrder([chosenRow, ...otherRows], getQuantity, STOCK_ADVICE);
}
