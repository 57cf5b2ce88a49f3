/** @file The goods that each scan issues. The basket is a setting of this device. */

import { createElement } from "./dom.js";
import { convertToQuantity, createAmountInput, openDialog } from "./forms.js";

/** @import { Basket, Context, EntryRequest } from "./types.js" */

/** The ledger's limit on the lines of one entry. */
const MAX_LINE_COUNT = 8;

/**
 * @param {Context} context
 * @returns {string}
 */
function getStorageKey({ api }) {
  return `slotledger/v1/${api.chainId}/basket`;
}

/**
 * @param {Context} context
 * @returns {Basket}
 */
export function loadBasket(context) {
  return JSON.parse(localStorage.getItem(getStorageKey(context)) ?? "null") ?? { lines: [], isPerPerson: false };
}

/**
 * @param {Basket} basket
 * @param {number} household
 * @param {number} factor Multiplies every quantity.
 * @returns {EntryRequest}
 */
export function createIssueRequest(basket, household, factor) {
  const lines = basket.lines.map(({ item, amount }) => ({ item, quantity: convertToQuantity(amount, factor) }));
  return lines.length === 1 ? { kind: "issue", household, ...lines[0] } : { kind: "basket", household, lines };
}

/**
 * @param {Context} context
 * @param {Basket} basket
 * @param {(basket: Basket) => void} handleSave
 */
export function openBasketDialog(context, basket, handleSave) {
  const rows = context.catalog.items.map((item) => {
    const amount = basket.lines.find((line) => line.item === item.code)?.amount;
    const row = createAmountInput(context.catalog, item, item.code, amount);
    row.input.required = false;
    return { item: item.code, ...row };
  });
  const perPersonInput = createElement("input", { type: "checkbox", checked: basket.isPerPerson });
  openDialog({
    title: "Basket",
    children: [
      createElement("p", { className: "hint" }, "Leave the other items empty. A card gets all of the basket or none."),
      createElement("div", { className: "basket-rows" }, ...rows.map((row) => row.element)),
      createElement("label", { className: "checkbox" }, perPersonInput, "Multiply by the household's size"),
    ],
    submitLabel: "Save",
    submit() {
      const lines = rows
        .map(({ item, getAmount }) => ({ item, amount: getAmount() }))
        .filter(({ amount }) => Number(amount.number) > 0);
      if (lines.length === 0 || lines.length > MAX_LINE_COUNT) {
        throw new Error(`A basket has 1 to ${MAX_LINE_COUNT} items; this one has ${lines.length}.`);
      }
      const newBasket = { lines, isPerPerson: perPersonInput.checked };
      localStorage.setItem(getStorageKey(context), JSON.stringify(newBasket));
      handleSave(newBasket);
    },
  });
}
