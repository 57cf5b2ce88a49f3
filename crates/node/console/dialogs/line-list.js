/** @file The lines of goods in a dialog, to which the user adds items. */

import { createButton, createElement, createField, createSelect } from "../dom.js";
import { getDepotName, getItemName } from "../format.js";
import { createChoiceSelect } from "../forms.js";

/** @import { Catalog, Context } from "../types.js" */
/** @import { Goods } from "./goods.js" */

/** @typedef {{item: string, lot?: string, expires_on?: string, proposedQuantity?: number}} ProposedGoods */
/** @typedef {{children: import("../dom.js").Child[], input: HTMLInputElement, getLine: () => Goods}} LineInput */

/**
 * @param {Catalog} catalog
 * @param {ProposedGoods[]} firstGoods
 * @param {(goods: ProposedGoods) => LineInput} createLine
 * @returns {{elements: HTMLElement[], getLines: () => Goods[]}} `getLines` throws if there is none, or one is incomplete.
 */
export function createLineList(catalog, firstGoods, createLine) {
  /** @param {ProposedGoods} goods */
  function createRemovableLine(goods) {
    const line = createLine(goods);
    const removeButton = createButton(`Remove ${getItemName(catalog, goods.item)}`, () => element.remove(), "link");
    /** @type {HTMLElement} */
    const element = createElement("div", { className: "line" }, ...line.children, removeButton);
    return { ...line, element };
  }

  const lines = firstGoods.map(createRemovableLine);
  const itemSelect = createChoiceSelect(catalog.items.map(({ code }) => [code, getItemName(catalog, code)]));
  itemSelect.required = false;

  function addLine() {
    if (!itemSelect.value) return itemSelect.focus();
    const line = createRemovableLine({ item: itemSelect.value });
    lines.push(line);
    addition.before(line.element);
    itemSelect.value = "";
    line.input.focus();
  }

  function getLines() {
    if (itemSelect.value) {
      const itemName = getItemName(catalog, itemSelect.value);
      addLine();
      throw new Error(`Enter the quantity of ${itemName}, or remove its line.`);
    }
    const goods = lines.filter(({ element }) => element.isConnected).map(({ getLine }) => getLine());
    if (goods.length === 0) throw new Error("Add an item and enter its quantity.");
    return goods;
  }

  const addition = createElement(
    "div",
    { className: "amount" },
    createField("Item to add", itemSelect),
    createButton("Add", addLine),
  );
  return { elements: [...lines.map(({ element }) => element), addition], getLines };
}

/**
 * @param {Context} context
 * @param {[value: string, label: string][]} firstOptions
 * @param {number} [selectedDepot]
 * @returns {HTMLSelectElement} Its further options are the other active depots.
 */
export function createCounterpartySelect({ api, catalog, statusFeed }, firstOptions, selectedDepot) {
  const depots = statusFeed.lastStatus.depots.filter(
    (row) => row.membership === "member" && row.depot !== api.session.depot,
  );
  /** @type {[string, string][]} */
  const options = depots.map(({ depot }) => [String(depot), getDepotName(catalog, depot)]);
  return createSelect([["", "Choose…"], ...firstOptions, ...options], String(selectedDepot));
}
