/** @file Replies of a valley with 150 depots, which is too large to run in a browser test. */

import { patchReplies } from "./browser.js";
import { addDays } from "./fixture.js";

/** @import { Catalog, DepotStatus, Overview, Supply } from "../../crates/node/console/types.js" */

export const DEPOT_COUNT = 150;

const PLACES = ["Lakeside", "Mill Road", "Hilltop", "Sainte-Thérèse", "Old Bridge", "Quarry", "Upper Meadow", "Ferry"];
const DEPOTS = [...Array(DEPOT_COUNT).keys()];

/**
 * @param {number} depot
 * @returns {string}
 */
export function createDepotName(depot) {
  const number = Math.floor(depot / PLACES.length);
  return `${PLACES[depot % PLACES.length]}${number > 0 ? ` ${number + 1}` : ""}`;
}

/**
 * @param {string} item
 * @returns {number} 400 of the item's display unit, in base units.
 */
function getDailyIssue(item) {
  return ["beans", "oil"].includes(item) ? 400_000 : 400;
}

/**
 * @param {string} item
 * @param {number} dayCount The days of need that the stock meets, out of 30.
 * @param {string} date
 * @returns {Supply}
 */
function createSupply(item, dayCount, date) {
  const [stock, need] = [getDailyIssue(item) * dayCount, getDailyIssue(item) * 30];
  const isRation = ["rice", "beans", "oil", "kerosene"].includes(item);
  return {
    item,
    stock,
    usable_stock: stock,
    in_transit: 0,
    usable_in_transit: 0,
    uncollected: isRation ? need / 4 : 0,
    next_entitlements: isRation ? (2 * need) / 3 : 0,
    other_use: isRation ? need / 12 : need,
    requested: 0,
    shortage: Math.max(0, need - stock),
    surplus: Math.max(0, stock - need),
    runs_short_on: stock < need ? addDays(date, dayCount) : null,
  };
}

/**
 * @param {string[]} itemCodes
 * @param {string} date
 * @returns {Overview} The first item lasts `149 - depot` days at each depot.
 */
function createOverview(itemCodes, date) {
  const depots = DEPOTS.map((depot) => ({
    depot,
    membership: "member",
    items: itemCodes.map((item, index) =>
      createSupply(item, index === 0 ? DEPOT_COUNT - 1 - depot : 25 + ((depot * 37) % (18 * index)), date),
    ),
  }));
  const totals = itemCodes.map((item, index) => {
    /** @param {"stock" | "uncollected" | "next_entitlements" | "other_use"} field */
    const sumField = (field) => depots.reduce((sum, { items }) => sum + Number(items[index]?.[field]), 0);
    const inTransit = 6 * index * getDailyIssue(item);
    return {
      ...createSupply(item, 30, date),
      stock: sumField("stock"),
      usable_stock: sumField("stock"),
      in_transit: inTransit,
      usable_in_transit: inTransit,
      uncollected: sumField("uncollected"),
      next_entitlements: sumField("next_entitlements"),
      other_use: sumField("other_use"),
      surplus: sumField("stock") + inTransit - 30 * DEPOT_COUNT * getDailyIssue(item),
    };
  });
  const transfers = DEPOTS.slice(0, 30).map((day) => ({
    sender: day,
    receiver: DEPOT_COUNT - 1 - day,
    item: "rice",
    quantity: getDailyIssue("rice") * (30 - day),
    lot: null,
    expires_on: null,
    needed_on: addDays(date, day),
  }));
  const lots = DEPOTS.slice(0, 40).map((depot) => ({
    depot,
    item: "amoxicillin",
    lot: `A${392 + depot}`,
    quantity: 500 + depot,
    expires_on: depot === 0 ? "2026-12-31" : "2027-02-28",
    is_expired: depot === 0,
    is_recalled: false,
    sender: null,
    waybill: null,
  }));
  const waybill = { sender: 1, receiver: 3, waybill: 412, reference: "TRK-07/114", sent_on: "2026-12-20" };
  /** @type {Omit<DepotStatus, "depot">} */
  const outage = {
    membership: "member",
    condition: "not_heard",
    problem: null,
    lag_blocks: 940,
    last_heard_age_s: 14_400,
    software_version: null,
  };
  return {
    date,
    observed_days: 30,
    totals,
    depots,
    suggested_transfers: transfers,
    suggested_transfer_count: transfers.length,
    expiring_lots: lots,
    expiring_lot_count: lots.length,
    old_waybills: [{ ...waybill, item: "rice", remaining_quantity: 2500, age_days: 19 }],
    old_waybill_count: 1,
    depots_down: [17, 88].map((depot) => ({ depot, ...outage })),
  };
}

/** @param {import("playwright-core").Page} page */
export async function mockLargeValley(page) {
  await patchReplies(
    page,
    "**/v1/catalog*",
    () => /** @satisfies {Partial<Catalog>} */ ({ depots: DEPOTS.map((depot) => ({ name: createDepotName(depot) })) }),
  );
  await patchReplies(page, "**/v1/overview*", (/** @type {Overview} */ { totals, date }) =>
    createOverview(
      totals.map(({ item }) => item),
      date,
    ),
  );
  await page.reload();
}
