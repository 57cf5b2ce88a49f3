/** @file Bar charts of what depots have against what they need. */

import { createElement } from "./dom.js";
import { DAY_MS, formatCount, formatDate, formatQuantity } from "./format.js";

/** @import { Catalog, Supply } from "./types.js" */

const URGENT_DAYS = 7;
const BAND_LABELS = {
  short: `Short within ${URGENT_DAYS} days`,
  low: "Short later",
  sufficient: "Enough",
  unused: "No known need",
};
const SEGMENT_LABELS = {
  stock: "Stock",
  transit: "In transit",
  uncollected: "Uncollected rations",
  next: "Next rations",
  other: "Other use",
};

/**
 * @param {Supply} supply
 * @returns {number}
 */
export function sumNeeds({ uncollected, next_entitlements: nextEntitlements, other_use: otherUse }) {
  return uncollected + nextEntitlements + otherUse;
}

/**
 * @param {Supply} supply
 * @param {string} date The ledger's.
 * @returns {keyof BAND_LABELS}
 */
function classifySupply(supply, date) {
  if (supply.runs_short_on === null) return sumNeeds(supply) > 0 ? "sufficient" : "unused";
  return Date.parse(supply.runs_short_on) - Date.parse(date) < URGENT_DAYS * DAY_MS ? "short" : "low";
}

/**
 * @template {Supply} Row
 * @param {Row[]} supplies
 * @returns {Row[]} The earliest and largest shortage first, and then the smallest surplus.
 */
export function sortByUrgency(supplies) {
  /** @param {Supply} supply */
  const getUnixMs = ({ runs_short_on: date }) => (date === null ? Number.MAX_VALUE : Date.parse(date));
  return supplies.toSorted(
    (left, right) =>
      getUnixMs(left) - getUnixMs(right) || right.shortage - left.shortage || left.surplus - right.surplus,
  );
}

/**
 * @param {Catalog} catalog
 * @param {Supply} supply
 * @param {string} date The ledger's.
 * @returns {string}
 */
export function describeOutlook(catalog, supply, date) {
  const { item, shortage, surplus, runs_short_on: shortDate } = supply;
  if (shortDate === null) {
    if (sumNeeds(supply) === 0) return BAND_LABELS.unused;
    return surplus > 0 ? `${formatQuantity(catalog, item, surplus)} to spare` : BAND_LABELS.sufficient;
  }
  if (shortage === 0) return "Out of stock";
  const quantity = formatQuantity(catalog, item, shortage);
  return shortDate === date ? `${quantity} short, from today` : `${quantity} short, from ${formatDate(shortDate)}`;
}

/**
 * @param {Catalog} catalog
 * @param {Supply} supply
 * @returns {HTMLElement} The goods above the needs, on one scale.
 */
export function renderSupplyBars(catalog, supply) {
  const scale = Math.max(1, supply.usable_stock + supply.usable_in_transit, sumNeeds(supply));
  /** @type {[keyof SEGMENT_LABELS, number][][]} */
  const bars = [
    [
      ["stock", supply.usable_stock],
      ["transit", supply.usable_in_transit],
    ],
    [
      ["uncollected", supply.uncollected],
      ["next", supply.next_entitlements],
      ["other", supply.other_use],
    ],
  ];
  /** @param {[keyof SEGMENT_LABELS, number]} segment */
  function renderSegment([name, quantity]) {
    const title = `${SEGMENT_LABELS[name]}: ${formatQuantity(catalog, supply.item, quantity)}`;
    const element = createElement("span", { className: `segment-${name}`, title });
    element.style.width = `${((100 * quantity) / scale).toFixed(1)}%`;
    return element;
  }
  const segments = bars.map((bar) => bar.filter(([, quantity]) => quantity > 0).map(renderSegment));
  const ariaLabel = segments
    .flat()
    .map(({ title }) => title)
    .join("; ");
  const rows = segments.map((children) => createElement("div", {}, ...children));
  return createElement("div", { className: "supply-bars", role: "img", ariaLabel }, ...rows);
}

/**
 * @param {Supply[]} supplies One item's, at each depot.
 * @param {string} date The ledger's.
 * @returns {HTMLElement} A stacked bar with the number of depots in each band.
 */
export function renderDepotDistribution(supplies, date) {
  const bands = supplies.map((supply) => classifySupply(supply, date));
  const segments = Object.entries(BAND_LABELS).flatMap(([className, label]) => {
    const count = bands.filter((band) => band === className).length;
    const title = `${label}: ${formatCount(count, "depot")}`;
    const segment = createElement("span", { className, title }, String(count));
    segment.style.flexGrow = String(count);
    return count > 0 ? segment : [];
  });
  const ariaLabel = segments.map(({ title }) => title).join("; ");
  return createElement("div", { className: "depot-distribution", role: "img", ariaLabel }, ...segments);
}

/**
 * @param {Record<string, string>} labels
 * @param {string} classPrefix
 * @returns {HTMLElement}
 */
function createLegend(labels, classPrefix) {
  const items = Object.entries(labels).map(([name, label]) =>
    createElement("li", { className: classPrefix + name }, label),
  );
  return createElement("ul", { className: "legend supply-legend" }, ...items);
}

export const createBandLegend = () => createLegend(BAND_LABELS, "");
export const createSegmentLegend = () => createLegend(SEGMENT_LABELS, "segment-");
