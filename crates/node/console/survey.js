/** @file The network page's panel with the measured radio links. */

import { renderDepotName } from "./columns.js";
import {
  createAlert,
  createBadge,
  createElement,
  createField,
  createNote,
  createPanel,
  createSelect,
  createTable,
  updateChildren,
  updateText,
} from "./dom.js";
import { formatCount, formatDuration, getDepotName } from "./format.js";
import { startPolling } from "./polling.js";

/** @import { Column } from "./dom.js" */
/** @import { Catalog, Context } from "./types.js" */

/**
 * @typedef {object} DepotSurvey
 * @property {number} depot
 * @property {keyof REACH_BADGES} reach
 * @property {number | null} gateway
 * @property {number} good_link_count
 * @property {number} weak_link_count
 * @property {number | null} measurement_age_s
 * @property {boolean} is_relayed
 * @property {(number | null)[]} delivery_percents
 */

/**
 * @typedef {object} Survey
 * @property {number} quorum
 * @property {number} connected_member_count
 * @property {number} good_link_percent
 * @property {boolean} is_complete
 * @property {number[]} suggested_coordinators
 * @property {DepotSurvey[]} depots
 */

const REFRESH_INTERVAL_MS = 10_000;
const INITIAL_ROW_COUNT = 12;

/** The worst comes first. */
const REACH_BADGES = /** @type {const} */ ({
  no_links: ["stop", "No links"],
  not_heard: ["stop", "Not heard now"],
  weak_links: ["stop", "Weak links"],
  one_gateway: ["wait", "One gateway"],
  unknown: ["neutral", "Not known yet"],
  connected: ["go", "Connected"],
});

/**
 * @param {Catalog} catalog
 * @param {Survey} survey
 * @returns {string[]}
 */
function describeSurvey(catalog, survey) {
  const { connected_member_count: connectedCount, quorum, good_link_percent: goodPercent } = survey;
  const measuredCount = survey.depots.filter((row) => row.measurement_age_s !== null).length;
  if (!survey.is_complete) {
    return [
      `The survey is still running. Measurements of ${measuredCount} of ${survey.depots.length} depots have arrived.`,
    ];
  }
  const names = survey.suggested_coordinators.map((depot) => getDepotName(catalog, depot)).join(", ");
  return [
    `Good links join ${connectedCount} depots, and ${quorum} are needed. A good link delivers at least ${goodPercent}% of the frames.`,
    ...(names ? [`These depots have the best links for coordinators: ${names}.`] : []),
  ];
}

/**
 * @param {Catalog} catalog
 * @param {DepotSurvey} row
 * @returns {string | null}
 */
function describeProblem(catalog, { reach, gateway }) {
  if (reach === "no_links") return "This depot cannot be served. It is switched off, or out of range.";
  if (reach === "weak_links")
    return "Entries of this depot can be late, or stay unconfirmed. If it is switched on, raise its antenna.";
  return gateway === null ? null : `This depot has no good path if ${getDepotName(catalog, gateway)} fails.`;
}

/**
 * @param {DepotSurvey} row
 * @returns {string}
 */
function describeSource({ measurement_age_s: ageS, is_relayed: isRelayed }) {
  if (ageS === null) return "The measurement of this depot has not arrived. The other ends describe its links.";
  const age = formatDuration(1000 * ageS);
  return isRelayed
    ? `This depot measured its links ${age} ago, and other depots passed that on.`
    : `This depot measured its links ${age} ago.`;
}

/**
 * @param {Catalog} catalog
 * @param {number} ownDepot
 * @returns {{element: HTMLElement, update: (survey: Survey) => void}}
 */
function createLinkDetails(catalog, ownDepot) {
  /** @type {Column<{depot: number, percent: number | null}>[]} */
  const columns = [
    { title: "Link to", render: (row) => renderDepotName(catalog, row.depot), className: "key" },
    { title: "Frames delivered", render: ({ percent }) => (percent === null ? "Unknown" : `${percent}%`) },
  ];
  const table = createTable(columns, "This depot has no link that works in both directions.", INITIAL_ROW_COUNT);
  const [select, source] = [createSelect([]), createElement("p", { className: "hint" })];

  /** @param {Survey} survey */
  function update(survey) {
    const depot = Number(select.value || ownDepot);
    updateChildren(
      select,
      survey.depots.map((row) => new Option(getDepotName(catalog, row.depot), String(row.depot))),
    );
    const selected = survey.depots.find((row) => row.depot === depot) ?? survey.depots[0];
    if (!selected) return;
    select.value = String(selected.depot);
    select.onchange = () => update(survey);
    updateText(source, describeSource(selected));
    const links = survey.depots
      .filter((row) => row !== selected)
      .map((row) => ({
        depot: row.depot,
        percent: selected.delivery_percents[row.depot] ?? null,
      }));
    table.update(
      links.filter((link) => link.percent !== 0).sort((left, right) => (right.percent ?? 0) - (left.percent ?? 0)),
    );
  }

  const summary = createElement("summary", {}, "Links of one depot");
  return {
    element: createElement("details", {}, summary, createField("Depot", select), source, table.element),
    update,
  };
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createSurveyPanel({ api, catalog, statusFeed, signal }) {
  /** @type {Column<DepotSurvey & {problem: string | null}>[]} */
  const columns = [
    {
      title: "Depot",
      render: ({ depot, reach }) => [
        renderDepotName(catalog, depot),
        createBadge(REACH_BADGES[reach][0], REACH_BADGES[reach][1]),
      ],
      className: "key",
    },
    { title: "Good links", render: (row) => String(row.good_link_count), className: "number" },
    { title: "Weak links", render: (row) => String(row.weak_link_count), className: "number" },
    { title: "Problem", render: ({ problem }) => problem && createNote(problem), className: "wide" },
  ];
  const [alert, summary, table] = [createAlert(), createElement("div"), createTable(columns, "", INITIAL_ROW_COUNT)];
  const details = createLinkDetails(catalog, api.session.depot);
  const getRank = (/** @type {DepotSurvey} */ { reach }) => Object.keys(REACH_BADGES).indexOf(reach);
  /** @type {Survey | undefined} */
  let lastSurvey;

  async function loadSurvey() {
    /** @type {Survey} */
    const survey = await api.getSurvey();
    lastSurvey = survey;
    displaySurvey(survey);
    details.update(survey);
  }

  /** @param {Survey} survey Its measurements are averages, so they outlast a depot that has stopped. */
  function displaySurvey(survey) {
    const silentDepots = statusFeed.lastStatus.depots.filter((row) => row.condition === "not_heard");
    /** @param {DepotSurvey} row */
    const isOutdated = ({ depot, reach }) => reach === "connected" && silentDepots.some((row) => row.depot === depot);
    const outdatedCount = survey.depots.filter(isOutdated).length;
    const notes =
      outdatedCount > 0
        ? [`These figures include ${formatCount(outdatedCount, "depot")} that this depot no longer hears.`]
        : [];
    updateChildren(
      summary,
      [...describeSurvey(catalog, survey), ...notes].map((text) => createElement("p", {}, text)),
    );
    const rows = survey.depots.map((row) => ({
      ...row,
      reach: isOutdated(row) ? /** @type {const} */ ("not_heard") : row.reach,
      problem: describeProblem(catalog, row),
    }));
    table.update(
      rows.sort((left, right) => getRank(left) - getRank(right) || left.good_link_count - right.good_link_count),
    );
  }

  /** @param {string} message */
  function reportError(message) {
    updateText(alert, message && "The links cannot be loaded. Any figures below are old.");
  }

  statusFeed.addEventListener("change", () => lastSurvey && displaySurvey(lastSurvey), { signal });
  startPolling({ task: loadSurvey, intervalMs: REFRESH_INTERVAL_MS, reportError, signal });
  return createPanel("Radio links", alert, summary, table.element, details.element);
}
