/** @file The network page: whether entries are confirmed and, if not, which depots to call. */

import { createDepotColumns } from "../columns.js";
import { createElement, createHint, createNote, createPanel, createTable, updateChildren, updateText } from "../dom.js";
import { formatDecimal, formatDuration, formatIdentifier, getDepotName } from "../format.js";
import { createRing } from "../ring.js";
import { describeState } from "../status-text.js";
import { createSurveyPanel } from "../survey.js";

/** @import { Column } from "../dom.js" */
/** @import { Catalog, Context, DepotStatus, Status } from "../types.js" */

const RING_INTERVAL_MS = 200;
const INITIAL_ROW_COUNT = 12;

/**
 * @param {Status["airtime"]} airtime
 * @returns {string}
 */
function describeAirtime(airtime) {
  if (!airtime) return "None";
  const [availableS, capacityS] = [airtime.available_us, airtime.capacity_us].map((us) => Math.floor(us / 1e6));
  return `${airtime.limit_percent}%, with ${availableS} of ${capacityS} s in the budget`;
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
 * @param {Catalog} catalog
 * @returns {{element: HTMLDetailsElement, update: (status: Status) => void}}
 */
function createTechnicalDetails(catalog) {
  const explanation = createHint("");
  const ring = createRing();
  const signatureMeter = createQuorumMeter("Signatures in this vote");
  const heardMeter = createQuorumMeter("Depots heard");
  const facts = createElement("dl", { className: "facts" });
  const counters = createElement("dl", { className: "facts" });
  const panels = createElement(
    "div",
    { className: "network-details" },
    createPanel("Slot ring", ring.element),
    createPanel("Consensus", signatureMeter.element, heardMeter.element, facts),
    createPanel("Radio since boot", counters),
  );
  /** @param {number[]} depots */
  const formatDepots = (depots) => depots.map((depot) => getDepotName(catalog, depot)).join(", ") || "None";

  /** @param {Status} status */
  function update(status) {
    updateText(explanation, status.explanation);
    ring.update(status);
    signatureMeter.update(status.voters.length, status);
    heardMeter.update(status.heard_nodes.length, status);
    updateFacts(facts, [
      ["Step", formatIdentifier(status.step ?? "none")],
      ["Leader", formatDepots(status.leader === null ? [] : [status.leader])],
      ["Coordinators", formatDepots(status.coordinators.map(({ depot }) => depot))],
      ["Last commit", `${formatDuration(status.commit_age_us / 1000)} ago`],
      ["Pending at this depot", formatDecimal(status.pending_count)],
      ["Suspects", formatDepots(status.suspects)],
      ["Software version", status.software_version],
      ["Rule version", String(status.rule_version)],
    ]);
    /** @type {[string, string][]} */
    const counterFacts = Object.entries(status.counters).map(([name, value]) =>
      name === "transmitted_us"
        ? ["Airtime", formatDuration(value / 1000)]
        : [formatIdentifier(name), formatDecimal(value)],
    );
    updateFacts(counters, [
      ["Clock", status.is_clock_synchronized ? "Synchronized" : "Not synchronized"],
      ["Jamming", status.is_jamming_suspected ? "Suspected" : "Not suspected"],
      ["Late frames", formatDecimal(status.radio.late_frame_count)],
      ["Duty limit", describeAirtime(status.airtime)],
      ...counterFacts,
    ]);
  }

  return {
    element: createElement("details", {}, createElement("summary", {}, "For technicians"), explanation, panels),
    update,
  };
}

/**
 * @param {DepotStatus} row
 * @returns {number} Depots with a problem come first, and inactive ones last.
 */
function getSortKey({ condition }) {
  return ["ok", "joining", "inactive"].indexOf(condition);
}

/**
 * @param {Catalog} catalog
 * @param {Status} status
 * @returns {string[]} One text for each coordinator that this depot suspects or does not hear.
 */
function describeCoordinatorProblems(catalog, status) {
  return status.coordinators.flatMap(({ depot, is_online, failed_term_count }) => {
    const name = getDepotName(catalog, depot);
    if (failed_term_count > 0) {
      return `Coordinator ${name} is suspected: entries were left waiting in ${failed_term_count} of its turns. Tell the officers.`;
    }
    return is_online ? [] : `Coordinator ${name} is not heard, or is far behind.`;
  });
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createNetworkPage(context) {
  const { catalog, statusFeed, signal } = context;
  const title = createElement("h2");
  const advice = createElement("p");
  const counts = createHint("");
  const coordinatorNotes = createElement("div");
  const summary = createElement("section", { ariaLabel: "State" }, title, advice, counts, coordinatorNotes);
  /** @type {Column<DepotStatus>[]} */
  const columns = [
    ...createDepotColumns(catalog),
    { title: "Version", render: (row) => row.software_version ?? "Unknown" },
    { title: "Problem", render: ({ problem }) => problem && createNote(problem), className: "wide" },
  ];
  const depotTable = createTable(columns, "", INITIAL_ROW_COUNT);
  const depotPanel = createPanel("Depots", depotTable.element);
  depotPanel.classList.add("three-columns");
  const details = createTechnicalDetails(catalog);

  function update() {
    const { status, error } = statusFeed;
    const texts = status ? describeState(catalog, status) : { title: "No connection", advice: error };
    depotPanel.hidden = details.element.hidden = counts.hidden = !status;
    summary.className = `panel state ${status?.state === "ready" ? "healthy" : "unhealthy"}`;
    updateText(title, texts.title);
    updateText(advice, texts.advice);
    updateChildren(
      coordinatorNotes,
      (status ? describeCoordinatorProblems(catalog, status) : []).map((text) => createElement("p", {}, text)),
    );
    if (!status) return;

    const hasFewDepots = status.state === "ready" && status.heard_nodes.length < status.quorum;
    const note = hasFewDepots
      ? " Entries were confirmed a moment ago, but will wait unless others are reached by relay."
      : "";
    updateText(
      counts,
      `${status.heard_nodes.length} of ${status.member_count} active depots are heard; ${status.quorum} are needed.${note}`,
    );
    depotTable.update(status.depots.toSorted((left, right) => getSortKey(left) - getSortKey(right)));
    if (details.element.open) details.update(status);
  }

  const timer = setInterval(() => details.element.open && !document.hidden && statusFeed.refresh(), RING_INTERVAL_MS);
  signal.addEventListener("abort", () => clearInterval(timer));
  statusFeed.addEventListener("change", update, { signal });
  details.element.ontoggle = update;
  update();
  return createElement("div", {}, summary, depotPanel, createSurveyPanel(context), details.element);
}
