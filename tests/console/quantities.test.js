/** @file Exact arithmetic and formatting of quantities. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { formatQuantity } from "../../crates/node/console/format.js";
import { convertToQuantity } from "../../crates/node/console/forms.js";

it("multiplies a decimal amount by a household's size without rounding", () => {
  /** @type {[number: string, factor: number, expected: string][]} */
  const cases = [
    ["0.1", 3, "0.3 kg"],
    [".05", 1, "0.05 kg"],
    ["12.5", 9, "112.5 kg"],
    ["007", 2, "14 kg"],
    ["0", 1, "0 kg"],
    ["9007199254740993", 1, "9007199254740993 kg"],
  ];
  for (const [number, factor, expected] of cases)
    assert.equal(convertToQuantity({ number, unit: "kg" }, factor), expected);
});

it("displays grams as kilograms without rounding", () => {
  const beans = { code: "beans", category: "ration", unit: "g", period_days: null, is_lot_tracked: false, packs: {} };
  const catalog = { items: [beans], recipients: [] };
  assert.deepEqual(
    [0, 999, 1000, 1001, 12_500, 20_000_000].map((quantity) => formatQuantity(catalog, "beans", quantity)),
    ["0 g", "999 g", "1 kg", "1.001 kg", "12.5 kg", "20\u202f000 kg"],
  );
});
