/** @file The fields of a request that name its goods. */

/** @import { EntryRequest, Lot } from "../types.js" */

/** @typedef {{item: string, quantity: number, row?: Lot}} Goods `row` is the lot and expiry date that the user chose. */

/**
 * @param {Goods[]} goods
 * @param {boolean} [allowsShortForm] Whether a single line may be written without `lines`.
 * @returns {Partial<EntryRequest>}
 */
export function createGoodsFields(goods, allowsShortForm = true) {
  const lines = goods.map(({ item, quantity, row }) => ({ item, quantity, lot: row?.lot }));
  const expectedLots = goods.flatMap(({ item, quantity, row }) =>
    row ? { item, quantity, lot: row.lot, expires_on: row.expires_on } : [],
  );
  return {
    ...(lines.length === 1 && allowsShortForm ? lines[0] : { lines }),
    expected_lots: expectedLots.length > 0 ? expectedLots : undefined,
  };
}
