/** @file Bar charts of days of cover: how long a stock lasts at its recent rate of issue. */

import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Cover } from "./types.js" */

const SHORT_DAYS = 7;
const LOW_DAYS = 30;
const FULL_BAR_DAYS = 60;
const YEAR_DAYS = 365;
const BAND_LABELS = {
  short: `Under ${SHORT_DAYS} days`,
  low: `${SHORT_DAYS} to ${LOW_DAYS - 1} days`,
  sufficient: `${LOW_DAYS} days or more`,
  unused: "No recent issues",
};

/**
 * @param {Cover} cover
 * @returns {keyof BAND_LABELS}
 */
function classifyCover({ days_of_cover: days }) {
  if (days === null) return "unused";
  if (days < SHORT_DAYS) return "short";
  return days < LOW_DAYS ? "low" : "sufficient";
}

/**
 * @param {Cover} cover
 * @returns {boolean}
 */
export function isShort(cover) {
  return classifyCover(cover) === "short";
}

/**
 * @template {Cover} Row
 * @param {Row[]} covers
 * @returns {Row[]} The most urgent first.
 */
export function sortByCover(covers) {
  /** @param {Cover} cover */
  const getDays = (cover) => cover.days_of_cover ?? Number.MAX_VALUE;
  return covers.toSorted(
    (left, right) =>
      getDays(left) - getDays(right) ||
      left.usable_stock + left.usable_in_transit - (right.usable_stock + right.usable_in_transit),
  );
}

/**
 * @param {Pick<Cover, "days_of_cover" | "usable_stock">} cover
 * @returns {string}
 */
export function formatCover({ days_of_cover: days, usable_stock: usableStock }) {
  if (days === null) return usableStock === 0 ? "None held" : "No issues";
  if (days < 1) return usableStock === 0 ? "Out of stock" : "Under a day";
  return days > YEAR_DAYS ? "Over a year" : formatCount(Math.floor(days), "day");
}

/**
 * @param {Cover} cover
 * @returns {HTMLElement}
 */
export function renderCoverBar(cover) {
  const bar = createElement("span", { className: classifyCover(cover) });
  bar.style.setProperty("--fraction", Math.min(1, (cover.days_of_cover ?? 0) / FULL_BAR_DAYS).toFixed(3));
  return createElement("div", { className: "cover-bar" }, bar, formatCover(cover));
}

/**
 * @param {Cover[]} covers One item's, at each depot.
 * @returns {HTMLElement} A stacked bar with the number of depots in each band.
 */
export function renderCoverDistribution(covers) {
  const bands = covers.map(classifyCover);
  const segments = Object.entries(BAND_LABELS).flatMap(([className, label]) => {
    const count = bands.filter((band) => band === className).length;
    const segment = createElement(
      "span",
      { className, title: `${label}: ${formatCount(count, "depot")}` },
      String(count),
    );
    segment.style.flexGrow = String(count);
    return count > 0 ? segment : [];
  });
  const ariaLabel = segments.map(({ title }) => title).join("; ");
  return createElement("div", { className: "cover-distribution", role: "img", ariaLabel }, ...segments);
}

/** @returns {HTMLElement} */
export function createCoverLegend() {
  const labels = Object.entries(BAND_LABELS).map(([className, label]) => createElement("li", { className }, label));
  return createElement("ul", { className: "legend cover-legend" }, ...labels);
}
