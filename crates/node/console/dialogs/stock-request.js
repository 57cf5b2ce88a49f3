/** @file The dialogs that request stock and withdraw a request. */

import { createAmountInput } from "../amount-input.js";
import { createField, createHint } from "../dom.js";
import { getItem, getItemName } from "../format.js";
import { openEntryDialog } from "./entry-dialog.js";
import { createCounterpartySelect, createLineList } from "./line-list.js";

/** @import { Context } from "../types.js" */
/** @import { ProposedGoods } from "./line-list.js" */

const ANY_DEPOT = "any";

/**
 * @param {Context} context
 * @param {ProposedGoods[]} [firstGoods]
 * @param {number} [counterparty]
 */
export function openRequestDialog(context, firstGoods = [], counterparty) {
  const { catalog } = context;
  const depotSelect = createCounterpartySelect(context, [[ANY_DEPOT, "Any depot"]], counterparty);
  const lines = createLineList(catalog, firstGoods, ({ item, proposedQuantity }) => {
    const amount = createAmountInput(catalog, getItem(catalog, item), getItemName(catalog, item));
    if (proposedQuantity) amount.setQuantity(proposedQuantity);
    return {
      children: [amount.element],
      input: amount.input,
      getLine: () => ({ item, quantity: amount.getQuantity() }),
    };
  });
  openEntryDialog(context, "Request stock", [createField("From depot", depotSelect), ...lines.elements], () => ({
    kind: "request_stock",
    counterparty: depotSelect.value === ANY_DEPOT ? undefined : Number(depotSelect.value),
    lines: lines.getLines(),
  }));
}

/**
 * @param {Context} context
 * @param {number} sequence
 */
export function openWithdrawRequestDialog(context, sequence) {
  const hint = createHint("The request disappears at every depot. Goods that were sent for it stay on their way.");
  openEntryDialog(context, "Withdraw the request", [hint], () => ({ kind: "reverse", target_sequence: sequence }));
}
