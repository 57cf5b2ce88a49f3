/** @file The dialogs that take one item out of this depot's stock, or correct, hold or release a lot. */

import { createAmountInput } from "../amount-input.js";
import { createField, createHint } from "../dom.js";
import { formatDate, getItem, getItemName } from "../format.js";
import { LOSS_REASONS, createChoiceSelect, createReasonSelect } from "../forms.js";
import { describeLotOption } from "./dispatch.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createGoodsFields } from "./goods.js";
import { createDateInput, createTimeInput } from "./time-input.js";

/** @import { Balance, Context, EntryRequest, Lot } from "../types.js" */

/**
 * Opens a dialog for a quantity of `goods`.
 * @param {Context} context
 * @param {Balance | Lot} goods
 * @param {object} options
 * @param {string} options.verb Starts the title.
 * @param {string} options.timeLegend
 * @param {HTMLElement[]} options.fields
 * @param {() => Lot | undefined} [options.getRow] The lot, if `goods` is none.
 * @param {() => EntryRequest} options.getFields
 */
function openQuantityDialog(context, goods, { verb, timeLegend, fields, getRow, getFields }) {
  const { catalog } = context;
  const row = "lot" in goods ? goods : undefined;
  const amount = createAmountInput(catalog, getItem(catalog, goods.item), "Quantity");
  const time = createTimeInput(context, timeLegend);
  const title = `${verb} ${getItemName(catalog, goods.item)}${row ? `, lot ${row.lot}` : ""}`;
  openEntryDialog(context, title, [amount.element, ...fields, time.element], () => ({
    ...getFields(),
    ...createGoodsFields([{ item: goods.item, quantity: amount.getQuantity(), row: row ?? getRow?.() }]),
    occurred_on: time.getValue(),
  }));
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 */
export function openSupplyDialog(context, goods) {
  const recipients = context.catalog.recipients.filter((recipient) => !recipient.is_suspended);
  const recipient = createChoiceSelect(recipients.map(({ code, kind }) => [code, `${code} (${kind})`]));
  openQuantityDialog(context, goods, {
    verb: "Supply",
    timeLegend: "When are the goods handed over?",
    fields: [createField("Recipient", recipient)],
    getFields: () => ({ kind: "issue", recipient: recipient.value }),
  });
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 * @param {Lot[]} lots This depot's lots.
 */
export function openWriteOffDialog(context, goods, lots) {
  const rows = lots.filter(({ item }) => item === goods.item);
  /** @type {[string, string][]} */
  const lotOptions = rows.map((row) => [row.lot, describeLotOption(context.catalog, row)]);
  const lotSelect = createChoiceSelect([...lotOptions, ["(none)", "A lot that is no longer in stock"]]);
  const needsLot = !("lot" in goods) && getItem(context.catalog, goods.item).is_lot_tracked;
  const reason = createReasonSelect(["recalled", "scooping_loss", ...LOSS_REASONS]);
  openQuantityDialog(context, goods, {
    verb: "Write off",
    timeLegend: "When did the goods leave the stock?",
    fields: [...(needsLot ? [createField("Lot", lotSelect)] : []), createField("Reason", reason)],
    // Without a lot, the node asks which of the former ones it was.
    getRow: () => rows[lotSelect.selectedIndex - 1],
    getFields: () => ({ kind: "write_off", reason_code: reason.value }),
  });
}

/**
 * @param {Context} context
 * @param {Lot} lot
 */
export function openExpiryDialog(context, { item, lot, expires_on: oldDate }) {
  const expiry = createDateInput();
  const children = [createHint(`The recorded date is ${formatDate(oldDate)}.`), createField("Expiry date", expiry)];
  openEntryDialog(context, `Correct the expiry of lot ${lot}`, children, () => ({
    kind: "correct_expiry",
    item,
    lot,
    expires_on: expiry.value,
  }));
}

/**
 * @param {Context} context
 * @param {Lot} lot
 */
export function openHoldDialog(context, { item, lot }) {
  const hint = createHint("This depot cannot issue the lot until a supervisor releases it. Other depots still can.");
  openEntryDialog(context, `Put lot ${lot} on hold`, [hint], () => ({ kind: "hold_lot", item, lot }));
}

/**
 * @param {Context} context
 * @param {Pick<Lot, "lot" | "hold_sequence">} lot
 */
export function openReleaseDialog(context, { lot, hold_sequence: sequence }) {
  const hint = createHint("This depot can issue the lot again.");
  openEntryDialog(context, `Release lot ${lot}`, [hint], () => ({
    kind: "reverse",
    target_sequence: Number(sequence),
  }));
}
