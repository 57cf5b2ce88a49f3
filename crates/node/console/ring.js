/** @file The slot ring: one segment for each depot, in index order, and a hand on the current slot's owner. */

import { createElement, updateText } from "./dom.js";
import { formatDecimal } from "./format.js";

/** @import { Status } from "./types.js" */

const RING_RADIUS = 78;
const MAX_LABEL_COUNT = 16;
const SEGMENT_LABELS = {
  signed: "Signed",
  heard: "Heard",
  unheard: "Not heard",
  inactive: "Not active",
};

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 * @returns {SVGElement}
 */
function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children);
  return element;
}

/**
 * @param {number} turns The clockwise angle from the top, as a fraction of a full turn.
 * @param {number} radius
 * @returns {{x: number, y: number}}
 */
function getPoint(turns, radius) {
  return { x: radius * Math.sin(2 * Math.PI * turns), y: -radius * Math.cos(2 * Math.PI * turns) };
}

/**
 * @param {number} depot
 * @param {number} nodeCount
 * @returns {SVGElement}
 */
function createSegment(depot, nodeCount) {
  const halfWidth = 0.5 - Math.min(0.12, nodeCount * 0.004);
  const start = getPoint((depot - halfWidth) / nodeCount, RING_RADIUS);
  const end = getPoint((depot + halfWidth) / nodeCount, RING_RADIUS);
  const d = `M ${start.x} ${start.y} A ${RING_RADIUS} ${RING_RADIUS} 0 0 1 ${end.x} ${end.y}`;
  return createSvgElement("path", { d }, createSvgElement("title", {}, `Depot ${depot}`));
}

/**
 * @param {Status} status
 * @param {number} depot
 * @returns {keyof SEGMENT_LABELS}
 */
function classifyDepot(status, depot) {
  if (status.depots[depot]?.membership !== "member") return "inactive";
  if (status.voters.includes(depot)) return "signed";
  return status.heard_nodes.includes(depot) ? "heard" : "unheard";
}

/** @returns {{element: HTMLElement, update: (status: Status) => void}} */
export function createRing() {
  const segments = createSvgElement("g", { class: "segments" });
  const labels = createSvgElement("g", { class: "ring-labels" });
  const hand = createSvgElement("path", { class: "ring-hand", d: "M 0 -68 L 4 -57 L -4 -57 Z" });
  const heightText = createSvgElement("text", { class: "ring-height", y: -2 });
  const slotText = createSvgElement("text", { class: "ring-caption", y: 17 });
  const ownerText = createSvgElement("text", { class: "ring-caption", y: 28 });
  const caption = createSvgElement("text", { class: "ring-caption", y: -22 }, "Block");
  const attributes = { class: "ring", viewBox: "-102 -102 204 204", role: "img", "aria-label": "Slot ring" };
  const svg = createSvgElement("svg", attributes, segments, labels, hand, caption, heightText, slotText, ownerText);
  const legend = Object.entries(SEGMENT_LABELS).map(([className, label]) => createElement("li", { className }, label));

  /** @param {number} nodeCount */
  function resizeRing(nodeCount) {
    const depots = [...Array(nodeCount).keys()];
    const labelStep = nodeCount <= MAX_LABEL_COUNT ? 1 : 5 * Math.ceil(nodeCount / MAX_LABEL_COUNT / 5);
    segments.replaceChildren(...depots.map((depot) => createSegment(depot, nodeCount)));
    labels.replaceChildren(
      ...depots
        .filter((depot) => depot % labelStep === 0 && depot <= nodeCount - labelStep / 2)
        .map((depot) => createSvgElement("text", getPoint(depot / nodeCount, RING_RADIUS + 16), String(depot))),
    );
  }

  return {
    element: createElement("div", {}, svg, createElement("ul", { className: "legend" }, ...legend)),
    update(status) {
      const { node_count: nodeCount, slot, slot_owner: owner } = status;
      if (segments.children.length !== nodeCount) resizeRing(nodeCount);
      [...segments.children].forEach((segment, depot) => segment.setAttribute("class", classifyDepot(status, depot)));
      hand.setAttribute("visibility", owner === null ? "hidden" : "visible");
      hand.setAttribute("transform", `rotate(${(360 * (owner ?? 0)) / nodeCount})`);
      updateText(heightText, formatDecimal(status.height));
      updateText(slotText, slot === null ? "No slot grid" : `Slot ${formatDecimal(slot)}`);
      updateText(ownerText, owner === null ? "" : `Owner: depot ${owner}`);
    },
  };
}
