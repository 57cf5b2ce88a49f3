/** @file Exact parsing, conversion and formatting of quantities. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { formatQuantity } from "../../crates/node/console/format.js";
import {
  convertToAmount,
  convertToBaseUnits,
  findUnit,
  formatInputNumber,
  parseNumber,
  splitAmount,
} from "../../crates/node/console/quantity.js";

const beans = { code: "beans", category: "ration", unit: "g", is_lot_tracked: false, packs: { bag: 50_000 } };

it("reads every spelling of a number, and both values of an ambiguous one", () => {
  const cases = {
    12.5: ["12.5", "12,5", " 12,50 ", "012.5", "１２．５"],
    1000: ["1000", "1 000", "1\u00a0000", "1\u202f000", "1'000", "1’000", "1.000,0", "1,000.00", "1000.000"],
    1234567: ["1.234.567", "1,234,567"],
    0.125: ["0.125", "0,125", ",125"],
    "12 or 12000": ["12.000", "12,000"],
    "1.25 or 1250": ["1.250"],
    "": ["", ".", "-1", "1e3", "1 0", "12 34", "1.2.3", "1,000,00", "1.000.5", "5 kg", "0x10"],
  };
  for (const [expected, texts] of Object.entries(cases)) {
    for (const text of texts) assert.equal(parseNumber(text).join(" or "), expected, `text: ${text}`);
  }
});

it("reads a typed unit in any letter case, by name and in the plural, and no other word", () => {
  const diesel = { ...beans, unit: "l", packs: { drum: 200, box: 20 } };
  const readAmount = (/** @type {typeof beans | typeof diesel} */ item, /** @type {string} */ text) => {
    const { numberText, unitText } = splitAmount(text);
    return [numberText, findUnit(item, unitText)];
  };
  assert.deepEqual(readAmount(diesel, "1200 l"), ["1200", "L"]);
  assert.deepEqual(readAmount(diesel, "1 200Litres "), ["1 200", "L"]);
  assert.deepEqual(readAmount(diesel, "6 drums"), ["6", "drum"]);
  assert.deepEqual(readAmount(diesel, "2 Boxes"), ["2", "box"]);
  assert.deepEqual(readAmount(beans, "12,5 KGS"), ["12,5", "kg"]);
  for (const text of ["6 kg", "1e3", "6 drums 20 l", "1O0", "6"]) assert.equal(readAmount(diesel, text)[1], undefined);
});

it("converts to base units exactly, or refuses", () => {
  assert.equal(convertToBaseUnits(beans, { number: "1.005", unit: "kg" }), 1005);
  assert.equal(convertToBaseUnits(beans, { number: "0.07", unit: "bag" }), 3500);
  assert.throws(() => convertToBaseUnits(beans, { number: "1.0005", unit: "kg" }), /not a multiple of 1 g/);
  assert.throws(() => convertToBaseUnits(beans, { number: "9007199254740993", unit: "g" }), /too large/);
  assert.throws(() => convertToBaseUnits(beans, { number: "1", unit: "tin" }), /no longer has the unit tin/);
});

it("writes each quantity into an input so that it reads back unchanged", () => {
  for (const quantity of [0, 1, 125, 1255, 12_000, 999_999, 12_000_000, 999_999_999_999]) {
    const { number, unit } = convertToAmount(beans, quantity);
    const quantities = parseNumber(formatInputNumber(number)).map((value) =>
      convertToBaseUnits(beans, { number: value, unit }),
    );
    assert.deepEqual(quantities, [quantity]);
  }
});

it("displays grams as kilograms without rounding", () => {
  const catalog = { items: [beans], recipients: [] };
  assert.deepEqual(
    [0, 999, 1000, 1001, 12_500, 20_000_000].map((quantity) =>
      formatQuantity(catalog, "beans", quantity).replace(",", "."),
    ),
    ["0 kg", "999 g", "1 kg", "1.001 kg", "12.5 kg", "20\u202f000 kg"],
  );
});

it("reads tonnes, an abbreviation with a period, and Arabic and Persian digits", () => {
  assert.equal(convertToBaseUnits(beans, { number: "2", unit: findUnit(beans, "tonnes") ?? "" }), 2_000_000);
  for (const text of ["l.", "lt", "Ltr."]) assert.equal(findUnit({ ...beans, unit: "l" }, text), "L");
  assert.deepEqual(["١٢٠٠", "۱۲٫۵"].flatMap(parseNumber), ["1200", "12.5"]);
});
