/** @file The header, the navigation and the routing of a signed-in console. */

import { Delivery } from "./delivery.js";
import { openDateDialog } from "./dialogs/date.js";
import { createAlert, createButton, createElement, createNote, updateText } from "./dom.js";
import { formatDate, getDepotName } from "./format.js";
import { startNotices } from "./notices.js";
import { createCounterPage } from "./pages/counter.js";
import { createEntriesPage } from "./pages/entries.js";
import { createHouseholdsPage } from "./pages/households.js";
import { createMessagesPage } from "./pages/messages.js";
import { createNetworkPage } from "./pages/network.js";
import { createStockPage } from "./pages/stock.js";
import { createStocktakePage } from "./pages/stocktake.js";
import { createTallyPage } from "./pages/tally.js";
import { createTokensPage } from "./pages/tokens.js";
import { createTransfersPage } from "./pages/transfers.js";
import { createValleyPage } from "./pages/valley.js";
import { startPolling } from "./polling.js";
import { Queue } from "./queue.js";
import { Revalidation } from "./revalidation.js";
import { findCardField } from "./scanner.js";
import { StatusFeed } from "./status-feed.js";
import { describeDateConflict, describeState, isOutage } from "./status-text.js";

/** @import { Api } from "./api.js" */
/** @import { Context, Role } from "./types.js" */

/** @typedef {{title: string, role: Role, create: (context: Context) => HTMLElement}} Page */

const LOST_BLOCKS_ADVICE =
  "This device has seen blocks that the ledger no longer has. Continue only if the operator confirms that they were " +
  "given up. Their entries must be entered again.";
const CATALOG_INTERVAL_MS = 10_000;
const PAPER_ADVICE = "If households cannot wait, serve them on a tally sheet.";
/** @type {Role[]} Each role includes those before it. */
const ROLES = ["auditor", "clerk", "supervisor"];
/** @type {Page[]} */
const PAGES = [
  { title: "Counter", role: "clerk", create: createCounterPage },
  { title: "Stock", role: "auditor", create: createStockPage },
  { title: "Transfers", role: "auditor", create: createTransfersPage },
  { title: "Stocktake", role: "supervisor", create: createStocktakePage },
  { title: "Households", role: "auditor", create: createHouseholdsPage },
  { title: "Entries", role: "auditor", create: createEntriesPage },
  { title: "Tally", role: "clerk", create: createTallyPage },
  { title: "Valley", role: "auditor", create: createValleyPage },
  { title: "Messages", role: "auditor", create: createMessagesPage },
  { title: "Network", role: "auditor", create: createNetworkPage },
  { title: "Tokens", role: "supervisor", create: createTokensPage },
];

/**
 * @param {Pick<Context, "api" | "catalog" | "statusFeed">} context
 * @param {() => void} signOut
 * @returns {HTMLElement}
 */
function createHeader({ api: { session }, catalog, statusFeed }, signOut) {
  const title = createElement("h1");
  const indicator = createElement("a", { href: "#network" });

  function updateHeader() {
    const { status } = statusFeed;
    updateText(title, getDepotName(catalog, session.depot));
    updateText(
      indicator,
      status ? describeState(catalog, status).title : statusFeed.isTokenRefused ? "No access" : "No connection",
    );
    indicator.className = `indicator ${status?.state === "ready" ? "healthy" : "unhealthy"}`;
  }

  statusFeed.addEventListener("change", updateHeader);
  updateHeader();
  const userName = createElement("bdi", { className: "user-name" }, session.name);
  const user = createElement("p", { className: "user" }, userName, createNote(session.role));
  return createElement("header", {}, title, indicator, user, createButton("Sign out", signOut));
}

/**
 * @param {Api} api
 * @param {() => void} signOut
 * @param {HTMLElement} scanAlert
 */
export async function startShell(api, signOut, scanAlert) {
  // A node that is still catching up answers with the catalog on its disk.
  const [firstStatus, catalog] = await Promise.all([api.getStatus(), api.getStoredCatalog()]);
  const statusFeed = new StatusFeed(api, firstStatus);
  const queue = await Queue.open(api, catalog, statusFeed);
  const omittedFields = { late_issues: null, utc_offset: undefined };
  const refreshCatalog = async () => Object.assign(catalog, omittedFields, await api.read("catalog"));
  startPolling({ task: refreshCatalog, intervalMs: CATALOG_INTERVAL_MS, reportError() {} });

  /** @param {Role} role */
  const hasRole = (role) => ROLES.indexOf(api.session.role) >= ROLES.indexOf(role);
  const delivery = new Delivery({ api, catalog, queue, statusFeed });
  const revalidation = new Revalidation({ api, queue, statusFeed });
  const services = { api, catalog, queue, delivery, revalidation, statusFeed, hasRole };
  const routes = PAGES.filter((page) => hasRole(page.role)).map((page) => ({
    page,
    link: createElement("a", { href: `#${page.title.toLowerCase()}` }, page.title),
  }));
  const [stateAlert, dateAlert] = [createAlert(), createAlert()];
  const content = createElement("div");
  const dateText = createElement("span");
  const dateButton = hasRole("supervisor") && createButton("Set the date", () => openDateDialog(services));
  const dateBar = createElement("p", { className: "hint date-bar" }, dateText, dateButton);
  const resetButton = createButton("Continue without those blocks", () => {
    api.resetKnownHeight(statusFeed.lastStatus.height);
    location.reload();
  });
  const heightAlert = createElement("p", { className: "alert", role: "alert" }, LOST_BLOCKS_ADVICE, " ", resetButton);
  let pageLifetime = new AbortController();

  function updateAlerts() {
    const { status, error } = statusFeed;
    const isExplained = status?.state === "ready" || location.hash === "#network";
    const advice = status ? describeState(catalog, status).advice : error;
    const hasPaperFallback =
      isOutage(status) &&
      !statusFeed.isTokenRefused &&
      !status?.offline_counter.is_open &&
      hasRole("clerk") &&
      catalog.late_issues;
    updateText(stateAlert, isExplained ? "" : hasPaperFallback ? `${advice} ${PAPER_ADVICE}` : advice);
    if (!api.hasLostBlocks) heightAlert.remove();
    else if (!heightAlert.isConnected) stateAlert.before(heightAlert);
    updateText(dateAlert, status ? describeDateConflict(catalog, status, Date.now()) : "");
    updateText(dateText, `The ledger's date is ${formatDate(statusFeed.lastStatus.date)}.`);
    // The button follows the alarm, and is otherwise at the foot of the page.
    const predecessor = dateAlert.textContent ? dateAlert : content;
    if (predecessor.nextSibling !== dateBar) predecessor.after(dateBar);
  }

  function displayPage() {
    const route = routes.find(({ link }) => link.hash === location.hash) ?? routes[0];
    if (!route) return;
    pageLifetime.abort();
    pageLifetime = new AbortController();
    routes.forEach(({ link }) => (link.ariaCurrent = link === route.link ? "page" : null));
    document.title = `${route.page.title} · ${getDepotName(catalog, api.session.depot)}`;
    document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
    // If the new page fails, the old one must not stay on screen without its updates.
    content.replaceChildren();
    content.replaceChildren(route.page.create({ ...services, signal: pageLifetime.signal }));
    findCardField()?.focus();
    updateAlerts();
  }

  document.body.replaceChildren(
    createHeader(services, signOut),
    createElement("nav", {}, ...routes.map(({ link }) => link)),
    createElement("main", {}, stateAlert, dateAlert, scanAlert, content),
  );
  statusFeed.addEventListener("change", updateAlerts);
  addEventListener("hashchange", displayPage);
  addEventListener("hashchange", () => (scanAlert.textContent = ""));
  scanAlert.onclick = () => (scanAlert.textContent = "");
  startNotices(
    api,
    routes.map(({ link }) => link),
  );
  displayPage();
  if (hasRole("clerk")) delivery.startTasks();
}
