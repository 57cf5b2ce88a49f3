/** @file The dialogs that change one item's stock at this depot. */

import { createAmountInput } from "../amount-input.js";
import { createElement, createField, createHint } from "../dom.js";
import { formatDate, formatQuantity, getItem, getItemName } from "../format.js";
import { LOSS_REASONS, createChoiceSelect, createIgnoreCountsInput, createReasonSelect } from "../forms.js";
import { checkChosenLot } from "../lot-order.js";
import { createScannableInput } from "../scanner.js";
import { openEntryDialog } from "./entry-dialog.js";

/** @import { Child } from "../dom.js" */
/** @import { Balance, Context, EntryRequest, Lot } from "../types.js" */

/**
 * Opens a dialog for a quantity of `goods`.
 * @param {Context} context
 * @param {Balance | Lot} goods
 * @param {object} options
 * @param {string} options.kind
 * @param {string} options.verb Starts the title.
 * @param {Child[]} options.children
 * @param {() => Partial<EntryRequest>} options.getFields
 * @param {Lot[]} [options.sourceLots] The rows from which the ledger takes the quantity.
 */
function openQuantityDialog(context, goods, { kind, verb, children, getFields, sourceLots = [] }) {
  const { catalog } = context;
  const isCount = kind === "count";
  const lot = "lot" in goods ? goods.lot : undefined;
  const label = isCount ? "Counted quantity" : "Quantity";
  const amount = createAmountInput(catalog, getItem(catalog, goods.item), label, { isZeroAllowed: isCount });
  const title = `${verb} ${getItemName(catalog, goods.item)}${lot ? `, lot ${lot}` : ""}`;
  openEntryDialog(context, title, [amount.element, ...children], () => {
    const quantity = amount.getQuantity();
    if ("lot" in goods) checkChosenLot(sourceLots, goods, quantity);
    return { kind, item: goods.item, quantity, lot, ...getFields() };
  });
}

/**
 * @param {Context} context
 * @param {Balance} balance
 */
export function openReceiveDialog(context, balance) {
  const isLotTracked = getItem(context.catalog, balance.item).is_lot_tracked;
  const lot = createScannableInput();
  const expiry = createElement("input", { required: true, type: "date" });
  openQuantityDialog(context, balance, {
    kind: "receive",
    verb: "Receive",
    children: isLotTracked ? [createField("Lot", lot), createField("Expiry date", expiry)] : [],
    getFields: () => (isLotTracked ? { lot: lot.value.trim(), expires_on: expiry.value } : {}),
  });
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 * @param {Lot[]} lots This depot's lots.
 */
export function openSupplyDialog(context, goods, lots) {
  const recipients = context.catalog.recipients.filter((recipient) => !recipient.is_suspended);
  const recipient = createChoiceSelect(recipients.map(({ code, kind }) => [code, `${code} (${kind})`]));
  openQuantityDialog(context, goods, {
    kind: "issue",
    verb: "Supply",
    sourceLots: lots.filter((row) => !row.is_expired),
    children: [createField("Recipient", recipient)],
    getFields: () => ({ recipient: recipient.value }),
  });
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 * @param {Lot[]} lots This depot's lots. A count covers a lot code with all its expiry dates.
 * @param {number} [afterSequence] An entry of this depot that had committed before `goods` and `lots` were read.
 */
export function openCountDialog(context, goods, lots, afterSequence) {
  const ignoreCounts = createIgnoreCountsInput();
  const reason = createReasonSelect(["opening", "found", "scooping_loss", "entry_error", ...LOSS_REASONS]);
  reason.required = false;
  const rows = lots.filter(({ item, lot }) => "lot" in goods && item === goods.item && lot === goods.lot);
  const bookQuantity = "lot" in goods ? rows.reduce((sum, row) => sum + row.quantity, 0) : goods.stock;
  const expiryDates = rows.map((row) => formatDate(row.expires_on)).join(" and ");
  const bookText = formatQuantity(context.catalog, goods.item, bookQuantity);
  openQuantityDialog(context, goods, {
    kind: "count",
    verb: "Count",
    children: [
      createField("Reason for a difference", reason),
      rows.length > 1 && createHint(`Count the whole lot, with the expiry dates ${expiryDates}.`),
      createHint(`The difference from ${bookText} is applied, so entries made from now on are kept.`),
      ignoreCounts.element,
    ],
    getFields: () => ({
      book_quantity: bookQuantity,
      after_sequence: afterSequence,
      reason_code: reason.value || undefined,
      ignore_later_counts: ignoreCounts.getValue(),
    }),
  });
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 * @param {Lot[]} lots This depot's lots.
 */
export function openWriteOffDialog(context, goods, lots) {
  const reason = createReasonSelect(["recalled", "scooping_loss", ...LOSS_REASONS]);
  openQuantityDialog(context, goods, {
    kind: "write_off",
    verb: "Write off",
    sourceLots: lots,
    children: [createField("Reason", reason)],
    getFields: () => ({ reason_code: reason.value }),
  });
}

/**
 * @param {Context} context
 * @param {Lot} lot
 */
export function openExpiryDialog(context, { item, lot, expires_on: oldDate }) {
  const expiry = createElement("input", { required: true, type: "date" });
  const children = [createHint(`The recorded date is ${formatDate(oldDate)}.`), createField("Expiry date", expiry)];
  openEntryDialog(context, `Correct the expiry of lot ${lot}`, children, () => ({
    kind: "correct_expiry",
    item,
    lot,
    expires_on: expiry.value,
  }));
}
