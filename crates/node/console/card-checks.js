/** @file Keeps checking the cards of recorded issues, because any depot may replace one and officers may suspend it. */

import { getHouseholdPath } from "./api.js";
import { isHouseholdIssue } from "./entry.js";
import { startPolling } from "./polling.js";

/** @import { Household, QueueEntry, Services } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
/** The cards take turns, on one connection, so that their checks do not delay a scan. */
const MAX_ROUTINE_CHECK_COUNT = 4;

export class CardChecks {
  #services;
  /** @type {Map<string, Pick<Household, "status" | "height"> & {rescanCount?: number}>} By the entry's id. */
  #checks = new Map();

  /**
   * @param {Services} services
   * @param {() => void} handleChange
   */
  constructor(services, handleChange) {
    this.#services = services;
    const task = () => this.#checkCards(handleChange);
    services.queue.addEventListener("change", startPolling({ task, intervalMs: POLL_INTERVAL_MS, reportError() {} }));
  }

  /**
   * @param {QueueEntry} entry An applied issue.
   * @returns {Household["status"] | "unchecked" | undefined} It is `unchecked` after each scan that issued nothing. The
   *   ledger has checked the card of any other scan.
   */
  getStatus({ id, request, isAdopted, rescanCount }) {
    const check = this.#checks.get(id);
    const needsCheck = isHouseholdIssue(request) && (isAdopted || rescanCount);
    return needsCheck && (!check || check.rescanCount !== rescanCount) ? "unchecked" : check?.status;
  }

  /** @param {() => void} handleChange */
  async #checkCards(handleChange) {
    const { api, queue } = this.#services;
    const issues = queue.entries.filter(({ state, request }) => state === "applied" && isHouseholdIssue(request));
    for (const id of this.#checks.keys()) if (!issues.some((entry) => entry.id === id)) this.#checks.delete(id);
    /** @param {QueueEntry} entry */
    const getCheckedHeight = ({ id, submission }) => this.#checks.get(id)?.height ?? Number(submission?.height);
    const routineIssues = issues
      .filter((entry) => getCheckedHeight(entry) < api.getKnownHeight() && queue.classifyVisit(entry) === "current")
      .sort((left, right) => getCheckedHeight(left) - getCheckedHeight(right))
      .slice(0, MAX_ROUTINE_CHECK_COUNT);
    const uncheckedIssues = issues.filter((entry) => this.getStatus(entry) === "unchecked");
    for (const entry of new Set([...uncheckedIssues.toReversed(), ...routineIssues])) {
      /** @type {Household} */
      const { status, height } = await api.read(getHouseholdPath(entry.request.household));
      const oldStatus = this.getStatus(entry);
      this.#checks.set(entry.id, { status, height, rescanCount: entry.rescanCount });
      if (status !== oldStatus) handleChange();
    }
  }
}
