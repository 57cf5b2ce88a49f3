/** @file The input for a quantity: a number, a unit that is selected or typed, and the amount that they mean. */

import { createButton, createElement, createField, createSelect } from "./dom.js";
import { describeLine } from "./entry-text.js";
import { formatDecimal, formatQuantity } from "./format.js";
import { describeError } from "./polling.js";
import { convertToBaseUnits, findUnit, formatInputNumber, getUnitSizes, parseNumber, splitAmount } from "./quantity.js";

/** @import { Amount, Catalog, Item } from "./types.js" */

/**
 * @typedef {object} AmountInput
 * @property {HTMLElement} element
 * @property {HTMLInputElement} input It is invalid unless its text is empty or means exactly one quantity.
 * @property {HTMLSelectElement} unitSelect
 * @property {() => Amount} getAmount
 * @property {(amount: Amount) => void} setAmount
 * @property {(quantity: number) => void} setQuantity In base units.
 * @property {() => number} getQuantity Base units; 0 if the text is empty.
 */

/**
 * @param {Catalog} catalog
 * @param {Item} item
 * @param {string} label
 * @param {{isRequired?: boolean, isZeroAllowed?: boolean}} [options]
 * @returns {AmountInput}
 */
export function createAmountInput(catalog, item, label, { isRequired = true, isZeroAllowed = !isRequired } = {}) {
  const input = createElement("input", { inputMode: "decimal", autocomplete: "off", required: isRequired });
  const unitSelect = createSelect(
    [...getUnitSizes(item)].map(([unit, size]) => [
      unit,
      Object.hasOwn(item.packs, unit) ? `${unit} (${formatQuantity(catalog, item.code, size)})` : unit,
    ]),
  );
  unitSelect.ariaLabel = `Unit of ${item.name ?? item.code}`;
  const preview = createElement("output");

  /** The selected unit before the text named one. */
  let untypedUnit = "";

  const listNumbers = () => parseNumber(splitAmount(input.value).numberText);
  const getAmount = () => ({ number: listNumbers()[0] ?? "0", unit: unitSelect.value });
  const getQuantity = () => convertToBaseUnits(item, getAmount());

  /** @param {Amount} amount */
  function setAmount({ number, unit }) {
    input.value = formatInputNumber(number);
    [unitSelect.value, untypedUnit] = [unit, ""];
    input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  /** @param {number} quantity */
  function setQuantity(quantity) {
    const units = [...getUnitSizes(item)];
    const [unit] = units.find(([name, size]) => !Object.hasOwn(item.packs, name) && quantity % size === 0) ?? [
      item.unit,
    ];
    setAmount({ number: String(quantity / (getUnitSizes(item).get(unit) ?? 1)), unit });
  }

  /**
   * @param {string[]} numbers The values that the text can mean.
   * @returns {string}
   */
  function describeAmount(numbers) {
    if (input.value === "") return "";
    if (numbers.length === 0) throw new Error(`“${input.value}” is not a number such as ${formatDecimal(12.5)}.`);
    const { unitText } = splitAmount(input.value);
    if (unitText && !findUnit(item, unitText))
      throw new Error(`“${unitText}” is not one of the units ${[...getUnitSizes(item).keys()].join(", ")}.`);
    if (numbers.length > 1) throw new Error(`What does “${input.value}” mean?`);
    if (getQuantity() === 0 && !isZeroAllowed) throw new Error("The quantity must be above 0.");
    return `= ${describeLine(catalog, { item: item.code, quantity: getQuantity() })}`;
  }

  /**
   * Makes a typed unit and the selected one agree. The one that `event` changed takes precedence, and a typed
   * unit ends with its text.
   * @param {Event} event
   */
  function synchronizeUnit({ target }) {
    const { numberText, unitText } = splitAmount(input.value);
    const typedUnit = findUnit(item, unitText);
    if (target === unitSelect) {
      if (typedUnit) input.value = numberText;
      untypedUnit = "";
    } else if (typedUnit) {
      untypedUnit ||= unitSelect.value;
      unitSelect.value = typedUnit;
    } else if (untypedUnit) {
      [unitSelect.value, untypedUnit] = [untypedUnit, ""];
    }
  }

  /** @param {Event} event */
  function updatePreview(event) {
    synchronizeUnit(event);
    const numbers = listNumbers();
    try {
      preview.textContent = describeAmount(numbers);
      input.setCustomValidity("");
    } catch (error) {
      const unit = unitSelect.value;
      const { unitText } = splitAmount(input.value);
      const choices = (numbers.length > 1 && (!unitText || findUnit(item, unitText)) ? numbers : []).map((number) =>
        createButton(`${formatDecimal(number)} ${unit}`, () => setAmount({ number, unit })),
      );
      preview.replaceChildren(describeError(error), ...choices);
      input.setCustomValidity(describeError(error));
    }
    preview.classList.toggle("invalid", input.validity.customError);
  }

  const children = [createField(label, input), unitSelect, preview];
  const element = createElement("div", { className: "amount", oninput: updatePreview }, ...children);
  return { element, input, unitSelect, getAmount, setAmount, setQuantity, getQuantity };
}
