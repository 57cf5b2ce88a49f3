/** @file The dialogs that add an entry to the queue. */

import { createElement, createField, createSelect } from "./dom.js";
import { describeGoods, describeSubject, formatQuantity } from "./format.js";
import {
  convertToQuantity,
  createAmountInput,
  createCardInput,
  createReasonSelect,
  openDialog,
  parseCardNumber,
} from "./forms.js";
import { isIssue } from "./queue.js";

/** @import { Child } from "./dom.js" */
/** @import { Balance, Context, EntryRequest, Item, Lot, ReasonCode, Submission, Transfer } from "./types.js" */

/** @type {ReasonCode[]} */
const LOSS_REASONS = ["damaged", "stolen", "missing", "expired", "cold_chain", "other"];

/**
 * @param {Context} context
 * @param {string} title
 * @param {Child[]} children
 * @param {() => EntryRequest} createRequest
 */
function openEntryDialog(context, title, children, createRequest) {
  async function submit() {
    const request = createRequest();
    await context.queue.addEntry(request);
    if (isIssue(request)) location.hash = "#counter";
    scrollTo(0, 0);
  }
  openDialog({ title, children, submitLabel: "Submit", submit });
}

/**
 * @param {Context} context
 * @param {Balance | Lot | Transfer} goods
 * @param {string} label
 * @returns {{element: HTMLElement, item: Item, getLine: () => Pick<EntryRequest, "item" | "quantity" | "lot">}}
 */
function createLineInput({ catalog }, goods, label) {
  const item = catalog.items.find(({ code }) => code === goods.item);
  if (!item) throw new Error(`item ${goods.item} is not in the loaded catalog`);
  const { element, getAmount } = createAmountInput(catalog, item, label);
  const lot = "lot" in goods ? goods.lot : undefined;
  return { element, item, getLine: () => ({ item: item.code, quantity: convertToQuantity(getAmount()), lot }) };
}

/**
 * @param {Balance | Lot} goods
 * @returns {string}
 */
function formatGoodsName(goods) {
  return "lot" in goods ? `${goods.item}, lot ${goods.lot}` : goods.item;
}

/**
 * @param {string} text
 * @returns {HTMLElement}
 */
function createHint(text) {
  return createElement("p", { className: "hint" }, text);
}

/**
 * @param {Context} context
 * @param {Balance} balance
 */
export function openReceiveDialog(context, balance) {
  const { element, item, getLine } = createLineInput(context, balance, "Quantity");
  const lot = createElement("input", { required: true, autocomplete: "off" });
  const expiry = createElement("input", { required: true, type: "date" });
  const lotFields = item.is_lot_tracked ? [createField("Lot", lot), createField("Expiry date", expiry)] : [];
  openEntryDialog(context, `Receive ${item.code}`, [element, ...lotFields], () => ({
    kind: "receive",
    ...getLine(),
    ...(item.is_lot_tracked && { lot: lot.value.trim(), expires_on: expiry.value }),
  }));
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 */
export function openTransferDialog(context, goods) {
  const { element, getLine } = createLineInput(context, goods, "Quantity");
  const depot = createElement("input", { required: true, inputMode: "numeric", pattern: String.raw`\d{1,3}` });
  openEntryDialog(context, `Transfer ${formatGoodsName(goods)}`, [element, createField("To depot", depot)], () => ({
    kind: "transfer",
    ...getLine(),
    counterparty: Number(depot.value),
  }));
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 */
export function openRecipientIssueDialog(context, goods) {
  const { element, getLine } = createLineInput(context, goods, "Quantity");
  const recipients = context.catalog.recipients.filter((recipient) => !recipient.is_suspended);
  const recipient = createSelect(recipients.map(({ code, kind }) => [code, `${code} (${kind})`]));
  openEntryDialog(context, `Supply ${formatGoodsName(goods)}`, [element, createField("Recipient", recipient)], () => ({
    kind: "issue",
    ...getLine(),
    recipient: recipient.value,
  }));
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 */
export function openCountDialog(context, goods) {
  const { element, getLine } = createLineInput(context, goods, "Counted quantity");
  const reason = createReasonSelect(["opening", "found", "scooping_loss", "entry_error", ...LOSS_REASONS]);
  reason.required = false;
  const bookQuantity = "lot" in goods ? goods.quantity : goods.stock;
  const bookText = formatQuantity(context.catalog, goods.item, bookQuantity);
  const children = [
    createHint(`The difference from ${bookText} is applied, so entries made from now on are kept.`),
    element,
    createField("Reason for a difference", reason),
  ];
  openEntryDialog(context, `Count ${formatGoodsName(goods)}`, children, () => ({
    kind: "count",
    ...getLine(),
    book_quantity: bookQuantity,
    reason_code: reason.value || undefined,
  }));
}

/**
 * @param {Context} context
 * @param {Balance | Lot} goods
 */
export function openWriteOffDialog(context, goods) {
  const { element, getLine } = createLineInput(context, goods, "Quantity");
  const reason = createReasonSelect(["recalled", "scooping_loss", ...LOSS_REASONS]);
  openEntryDialog(context, `Write off ${formatGoodsName(goods)}`, [element, createField("Reason", reason)], () => ({
    kind: "write_off",
    ...getLine(),
    reason_code: reason.value,
  }));
}

/**
 * @param {Context} context
 * @param {Transfer} transfer
 */
export function openConfirmDialog(context, transfer) {
  const { element, getLine } = createLineInput(context, transfer, "Quantity that arrived");
  const remainder = createSelect([
    ["", "Stays in transit"],
    ...LOSS_REASONS.map((code) => /** @type {[string, string]} */ ([code, `Is lost: ${code.replace("_", " ")}`])),
  ]);
  remainder.required = false;
  const expected = formatQuantity(context.catalog, transfer.item, transfer.remaining_quantity);
  const children = [
    createHint(`${expected} ${transfer.item} is in transit from depot ${transfer.sender}.`),
    element,
    createField("Any remainder", remainder),
  ];
  openEntryDialog(context, `Confirm waybill ${transfer.sender}-${transfer.waybill}`, children, () => ({
    kind: "confirm",
    ...getLine(),
    counterparty: transfer.sender,
    waybill: transfer.waybill,
    loss_reason: remainder.value || undefined,
  }));
}

/**
 * @param {Context} context
 * @param {Submission} submission An applied entry.
 */
export function openReverseDialog(context, { entry, sequence }) {
  const reason = createReasonSelect(["entry_error", "other"]);
  const description = `${describeSubject(entry)}: ${describeGoods(context.catalog, entry).join(", ")}`;
  const children = [createHint(`${description}. A reversal cannot be undone.`), createField("Reason", reason)];
  openEntryDialog(context, `Reverse entry ${sequence}`, children, () => ({
    kind: "reverse",
    target_sequence: sequence ?? undefined,
    reason_code: reason.value,
  }));
}

/**
 * @param {Context} context
 * @param {number} card
 */
export function openReplaceCardDialog(context, card) {
  const newCard = createCardInput();
  const hint = createHint("The old card is blocked at every depot. What the household collected carries over.");
  openEntryDialog(context, `Replace card ${card}`, [hint, createField("New card number", newCard)], () => ({
    kind: "replace_card",
    household: card,
    new_card: parseCardNumber(newCard.value),
  }));
}
