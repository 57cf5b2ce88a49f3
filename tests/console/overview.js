/** @file Replies of a valley with 150 depots, which is too large to run in a browser test. */

import { patchReplies } from "./browser.js";

/** @import { Catalog, DepotStatus, Overview } from "../../crates/node/console/types.js" */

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
 * @param {string[]} itemCodes
 * @returns {Overview} The first item lasts `149 - depot` days at each depot.
 */
function createOverview(itemCodes) {
  const depots = DEPOTS.map((depot) => ({
    depot,
    membership: "member",
    items: itemCodes.map((item, index) => {
      const days = index === 0 ? DEPOT_COUNT - 1 - depot : 7 + ((depot * 37) % (18 * index));
      return {
        item,
        stock: getDailyIssue(item) * days,
        usable_stock: getDailyIssue(item) * days,
        in_transit: 0,
        usable_in_transit: 0,
        days_of_cover_after_arrival: null,
        days_of_cover: index > 2 && depot % index === 0 ? null : days,
      };
    }),
  }));
  const totals = itemCodes.map((item, index) => {
    const stock = depots.reduce((sum, { items }) => sum + Number(items[index]?.stock), 0);
    return {
      item,
      stock,
      usable_stock: stock,
      in_transit: 6 * index * getDailyIssue(item),
      usable_in_transit: 6 * index * getDailyIssue(item),
      days_of_cover_after_arrival: null,
      days_of_cover: stock / getDailyIssue(item) / DEPOT_COUNT,
    };
  });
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
    totals,
    depots,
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
  await patchReplies(page, "**/v1/overview*", (/** @type {Overview} */ { totals }) =>
    createOverview(totals.map(({ item }) => item)),
  );
  await page.reload();
}
