/** @file The network page: whether blocks commit and, if not, why. */

import { createElement, createPanel, updateChildren, updateText } from "../dom.js";
import { formatDuration, formatIdentifier, formatInteger } from "../format.js";
import { createRing } from "../ring.js";

/** @import { Context, Status } from "../types.js" */

/** @type {Record<Status["state"], {title: string, advice: string}>} */
export const STATE_TEXTS = {
  ready: { title: "Committing", advice: "" },
  no_radio: { title: "No radio", advice: "Check the radio's power and cable." },
  not_a_member: { title: "Not a member", advice: "" },
  synchronizing: { title: "Finding the slot grid", advice: "" },
  catching_up: { title: "Catching up", advice: "Leave the node on. It resumes by itself." },
  recovering: { title: "Rejoining", advice: "Leave the node on. It resumes by itself." },
  no_quorum: { title: "No quorum", advice: "Check this antenna, then call the depots that are not heard." },
  electing: { title: "Electing a leader", advice: "No action is needed unless this lasts for minutes." },
  stalled: { title: "Stalled", advice: "Check for interference on the channel." },
};

/** @type {Record<string, string>} */
const STEP_TEXTS = {
  elect: "Electing a leader",
  collect: "Collecting entries",
  notarize: "First vote (notarize)",
  finalize: "Second vote (finalize)",
  serve: "Serving lagging nodes",
  idle: "Idle",
};

/**
 * @param {number[]} depots
 * @returns {string}
 */
function formatDepots(depots) {
  return depots.join(", ") || "None";
}

/**
 * @param {string} label
 * @returns {{element: HTMLElement, update: (count: number, status: Status) => void}}
 */
function createQuorumMeter(label) {
  const text = createElement("strong");
  const progress = createElement("progress", { ariaLabel: label });
  return {
    element: createElement("div", { className: "meter" }, createElement("span", {}, label), text, progress),
    update(count, { quorum }) {
      updateText(text, `${count} (quorum ${quorum})`);
      Object.assign(progress, { max: quorum, value: count, className: count >= quorum ? "reached" : "" });
    },
  };
}

/**
 * @param {Element} list
 * @param {[term: string, description: string][]} facts
 */
function updateFacts(list, facts) {
  const rows = facts.map(([term, description]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, description)),
  );
  updateChildren(list, rows);
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createNetworkPage({ statusFeed, signal }) {
  const title = createElement("h2");
  const explanation = createElement("p");
  const advice = createElement("p", { className: "hint" });
  const summary = createElement("section", { ariaLabel: "State" }, title, explanation, advice);
  const ring = createRing();
  const signatureMeter = createQuorumMeter("Signatures in this vote");
  const heardMeter = createQuorumMeter("Depots heard");
  const facts = createElement("dl", { className: "facts" });
  const counters = createElement("dl", { className: "facts" });
  const details = createElement(
    "div",
    { className: "network-details" },
    createPanel("Slot ring", ring.element),
    createPanel("Consensus", signatureMeter.element, heardMeter.element, facts),
    createPanel("Radio since boot", counters),
  );

  function update() {
    const { status, error } = statusFeed;
    details.hidden = !status;
    summary.className = `panel state ${status?.state === "ready" ? "healthy" : "unhealthy"}`;
    updateText(title, status ? STATE_TEXTS[status.state].title : "No status");
    updateText(explanation, status?.explanation ?? error);
    updateText(advice, status ? STATE_TEXTS[status.state].advice : "");
    if (!status) return;

    ring.update(status);
    signatureMeter.update(status.voters.length, status);
    heardMeter.update(status.heard_nodes.length, status);
    const unheardDepots = [...Array(status.node_count).keys()].filter((depot) => !status.heard_nodes.includes(depot));
    updateFacts(facts, [
      ["Step", STEP_TEXTS[status.step ?? ""] ?? "None"],
      ["Leader", status.leader === null ? "None" : `Depot ${status.leader}`],
      ["Last commit", `${formatDuration(status.commit_age_us / 1000)} ago`],
      ["Pending at this depot", formatInteger(status.pending_count)],
      ["Depots not heard", formatDepots(unheardDepots)],
      ["Proven offenders", formatDepots(status.offenders)],
      ["Suspects", formatDepots(status.suspects)],
    ]);
    updateFacts(counters, [
      ["Clock", status.is_clock_synchronized ? "Synchronized" : "Not synchronized"],
      ["Jamming", status.is_jamming_suspected ? "Suspected" : "Not suspected"],
      ["Late frames", formatInteger(status.radio.late_frame_count)],
      ...Object.entries(status.counters).map(
        ([name, value]) =>
          /** @type {[string, string]} */ (
            name === "transmitted_us"
              ? ["Airtime", formatDuration(value / 1000)]
              : [formatIdentifier(name), formatInteger(value)]
          ),
      ),
    ]);
  }

  statusFeed.addEventListener("change", update, { signal });
  statusFeed.pollEverySlot(signal);
  update();
  return createElement("div", {}, summary, details);
}
