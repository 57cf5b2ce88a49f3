/** @file Exact conversion of typed numbers to base units, whatever the keyboard's decimal mark. */

import { LARGER_UNITS, formatDecimal, formatUnit } from "./format.js";

/** @import { Amount, Item } from "./types.js" */

/** The ledger's limit on one quantity, in base units. */
const MAX_QUANTITY = 10n ** 12n;
const GROUPED_NUMBER =
  /^(?<integer>[1-9]\d{0,2}(?<group>[ ',.])\d{3}(\k<group>\d{3})*)((?!\k<group>)[.,](?<fraction>\d+))?$/;
const PLAIN_NUMBER = /^(?=.*\d)(?<integer>\d*)([.,](?<fraction>\d*))?$/;
/** The Arabic-Indic and the Persian digits. The last hexadecimal digit of each code point is its value. */
const ARABIC_DIGITS = /[٠-٩۰-۹]/g;
/** @type {[RegExp, string][]} The names of metric units, and their symbols. */
const UNIT_NAMES = [
  [/^(kilo|kilogram|kilogramme)$/, "kg"],
  [/^(tonne)$/, "t"],
  [/^(gram|gramme)$/, "g"],
  [/^(litre|liter|ltr|lt)$/, "l"],
  [/^(millilitre|milliliter)$/, "ml"],
];

/**
 * @param {string} text
 * @returns {string[]} Each value that `text` can mean, with a point and no grouping: none if it is not a number, and two
 *   for text such as `12.000`.
 */
export function parseNumber(text) {
  const normalizedText = text
    .normalize("NFKC")
    .trim()
    .replaceAll("’", "'")
    .replace(ARABIC_DIGITS, (digit) => String(digit.charCodeAt(0) % 16))
    .replace("٫", ",")
    .replaceAll("٬", "'");
  return [PLAIN_NUMBER, GROUPED_NUMBER].flatMap((pattern) => {
    const groups = pattern.exec(normalizedText)?.groups;
    if (!groups) return [];
    const { integer = "", fraction = "" } = groups;
    return `${BigInt(integer.replace(/\D/g, ""))}${`.${fraction}`.replace(/\.?0*$/, "")}`;
  });
}

/**
 * @param {string} number A result of `parseNumber`.
 * @returns {string} Text that `parseNumber` reads as `number` only.
 */
export function formatInputNumber(number) {
  return formatDecimal(parseNumber(number).length > 1 ? `${number}0` : number);
}

/**
 * @param {Item} item
 * @returns {Map<string, number>} The size of each of `item`'s units in base units. The first is the display unit.
 */
export function getUnitSizes(item) {
  const largerUnit = LARGER_UNITS.get(item.unit.toLowerCase());
  const sizes = new Map(largerUnit ? [[largerUnit, 1000]] : []).set(formatUnit(item.unit), 1);
  const kilogramSize = sizes.get("kg");
  if (kilogramSize) sizes.set("t", 1000 * kilogramSize);
  return new Map([...sizes, ...Object.entries(item.packs)]);
}

/**
 * @param {string} text For example `6 drums`.
 * @returns {{numberText: string, unitText: string}} `unitText` starts at the first letter.
 */
export function splitAmount(text) {
  const unitIndex = /\p{L}|$/u.exec(text)?.index;
  return { numberText: text.slice(0, unitIndex).trim(), unitText: text.slice(unitIndex).trim() };
}

/**
 * @param {Item} item
 * @param {string} unitText A symbol or a name, in any letter case, in the singular or the plural.
 * @returns {string | undefined} A key of `getUnitSizes(item)`.
 */
export function findUnit(item, unitText) {
  const name = unitText.toLowerCase().replace(/\.$/, "");
  const singulars = [name, name.replace(/s$/, ""), name.replace(/es$/, "")];
  const symbols = singulars.map((singular) => UNIT_NAMES.find(([pattern]) => pattern.test(singular))?.[1]);
  const units = [...getUnitSizes(item).keys()];
  return [...singulars, ...symbols].flatMap((each) => units.filter((unit) => unit.toLowerCase() === each))[0];
}

/**
 * @param {Item} item
 * @param {Amount} amount
 * @returns {number} Base units. Throws instead of rounding.
 */
export function convertToBaseUnits(item, { number, unit }) {
  const unitSize = getUnitSizes(item).get(unit);
  if (!unitSize) throw new Error(`${item.code} no longer has the unit ${unit}.`);
  const [integer = "", fraction = ""] = number.split(".");
  const [numerator, denominator] = [BigInt(integer + fraction) * BigInt(unitSize), 10n ** BigInt(fraction.length)];
  const text = `${formatDecimal(number)} ${unit}`;
  if (numerator % denominator !== 0n) throw new Error(`${text} is not a multiple of 1 ${formatUnit(item.unit)}.`);
  if (numerator / denominator > MAX_QUANTITY) throw new Error(`${text} is too large.`);
  return Number(numerator / denominator);
}

/**
 * @param {Item} item
 * @param {number} quantity Base units.
 * @returns {Amount} `quantity` in `item`'s display unit.
 */
export function convertToAmount(item, quantity) {
  const [[unit, unitSize] = ["", 1]] = getUnitSizes(item);
  // A quotient of at most 15 digits prints exactly.
  return { number: String(quantity / unitSize), unit };
}
