/** @file The goods that each scan issues. The basket is a setting of this device, which all its tabs share. */

import { createAmountInput } from "./amount-input.js";
import { createElement, createHint } from "./dom.js";
import { MAX_LINE_COUNT } from "./entry.js";
import { findItem, getItem } from "./format.js";
import { openDialog } from "./forms.js";
import { convertToBaseUnits } from "./quantity.js";

/** @import { AmountInput } from "./amount-input.js" */
/** @import { Basket, Catalog, Context, Item, Line } from "./types.js" */

/**
 * @param {Context} context
 * @returns {string}
 */
export function getBasketKey({ api }) {
  return `slotledger/v1/${api.chainId}/basket`;
}

/**
 * @param {Context} context
 * @returns {Basket} Callers must not cache it, because another tab may change it.
 */
export function loadBasket(context) {
  return JSON.parse(localStorage.getItem(getBasketKey(context)) ?? "null") ?? { lines: [], isPerPerson: false };
}

/**
 * @param {Catalog} catalog
 * @param {Pick<Basket, "lines">} basket
 * @returns {Line[]} In base units.
 */
export function getBasketLines(catalog, { lines }) {
  return lines.map(({ item, amount }) => ({ item, quantity: convertToBaseUnits(getItem(catalog, item), amount) }));
}

/**
 * Creates an optional amount input for each of `items`.
 * @param {Catalog} catalog
 * @param {Item[]} items
 * @returns {{element: HTMLElement, inputs: Map<string, AmountInput>, getLines: () => Basket["lines"]}}
 */
export function createBasketInput(catalog, items) {
  const inputs = new Map(
    items.map((item) => [item.code, createAmountInput(catalog, item, item.name ?? item.code, { isRequired: false })]),
  );
  return {
    element: createElement("div", { className: "basket-rows" }, ...[...inputs.values()].map(({ element }) => element)),
    inputs,
    getLines() {
      const filledInputs = [...inputs].filter(([, input]) => input.getQuantity() > 0);
      if (filledInputs.length === 0 || filledInputs.length > MAX_LINE_COUNT) {
        throw new Error(`Enter a quantity for 1 to ${MAX_LINE_COUNT} items; ${filledInputs.length} have one.`);
      }
      return filledInputs.map(([item, input]) => ({ item, amount: input.getAmount() }));
    },
  };
}

/**
 * @param {Context} context
 * @param {() => void} handleSuccess
 */
export function openBasketDialog(context, handleSuccess) {
  const basket = loadBasket(context);
  const { element, inputs, getLines } = createBasketInput(context.catalog, context.catalog.items);
  basket.lines.forEach(({ item, amount }) => inputs.get(item)?.setAmount(amount));
  const perPersonInput = createElement("input", { type: "checkbox", checked: basket.isPerPerson });
  openDialog({
    title: "Basket",
    children: [
      createHint("Leave the other items empty. A card gets all of the basket or none."),
      element,
      createElement("label", { className: "checkbox" }, perPersonInput, "Multiply by the household's size"),
    ],
    submitLabel: "Save",
    submit() {
      const newBasket = { lines: getLines(), isPerPerson: perPersonInput.checked };
      localStorage.setItem(getBasketKey(context), JSON.stringify(newBasket));
    },
    handleSuccess,
  });
}

/**
 * @param {Context} context
 * @returns {Item[]} The columns of a tally sheet: the basket's items or, without a basket, the rations.
 */
export function listSheetItems(context) {
  const { catalog } = context;
  const basketItems = loadBasket(context).lines.flatMap(({ item }) => findItem(catalog, item) ?? []);
  const rations = catalog.items.filter(({ category }) => category === "ration");
  return basketItems.length > 0 ? basketItems : rations.slice(0, MAX_LINE_COUNT);
}
