/** @file The header, the navigation and the routing of a signed-in console. */

import { createAlert, createButton, createElement, updateText } from "./dom.js";
import { formatInteger } from "./format.js";
import { createCounterPage } from "./pages/counter.js";
import { createEntriesPage } from "./pages/entries.js";
import { createHouseholdsPage } from "./pages/households.js";
import { STATE_TEXTS, createNetworkPage } from "./pages/network.js";
import { createStockPage } from "./pages/stock.js";
import { createTransfersPage } from "./pages/transfers.js";
import { startPolling } from "./polling.js";
import { Queue } from "./queue.js";
import { StatusFeed } from "./status-feed.js";

/** @import { Api } from "./api.js" */
/** @import { Context, Role } from "./types.js" */

/** @typedef {{title: string, role: Role, create: (context: Context) => HTMLElement}} Page */

const CATALOG_INTERVAL_MS = 30_000;
/** @type {Role[]} Each role includes those before it. */
const ROLES = ["auditor", "clerk", "supervisor"];
/** @type {Page[]} */
const PAGES = [
  { title: "Counter", role: "clerk", create: createCounterPage },
  { title: "Stock", role: "auditor", create: createStockPage },
  { title: "Transfers", role: "auditor", create: createTransfersPage },
  { title: "Households", role: "auditor", create: createHouseholdsPage },
  { title: "Entries", role: "auditor", create: createEntriesPage },
  { title: "Network", role: "auditor", create: createNetworkPage },
];

/**
 * @param {Api} api
 * @param {StatusFeed} statusFeed
 * @param {() => void} signOut
 * @returns {HTMLElement}
 */
function createHeader({ session }, statusFeed, signOut) {
  const indicator = createElement("a", { className: "indicator", href: "#network" }, "Connecting");
  statusFeed.addEventListener("change", () => {
    const { status } = statusFeed;
    const isReady = status?.state === "ready";
    const problem = status ? STATE_TEXTS[status.state].title : "No connection";
    updateText(indicator, isReady ? `Block ${formatInteger(status.height)}` : problem);
    indicator.className = `indicator ${isReady ? "healthy" : "unhealthy"}`;
  });
  const userName = createElement("bdi", { className: "user-name" }, session.name);
  return createElement(
    "header",
    {},
    createElement("h1", {}, `Depot ${session.depot}`),
    indicator,
    createElement("p", { className: "user" }, userName, createElement("small", {}, session.role)),
    createButton("Sign out", signOut),
  );
}

/**
 * @param {Api} api
 * @param {() => void} signOut
 */
export async function startShell(api, signOut) {
  // The catalog only labels items, so a node that is still catching up may answer from its disk.
  const [queue, catalog] = await Promise.all([Queue.open(api), api.getStoredCatalog()]);
  const refreshCatalog = async () => Object.assign(catalog, await api.read("catalog"));
  startPolling({ task: refreshCatalog, intervalMs: CATALOG_INTERVAL_MS, reportError() {} });

  /** @param {Role} role */
  const hasRole = (role) => ROLES.indexOf(api.session.role) >= ROLES.indexOf(role);
  const statusFeed = new StatusFeed(api);
  const routes = PAGES.filter((page) => hasRole(page.role)).map((page) => ({
    page,
    link: createElement("a", { href: `#${page.title.toLowerCase()}` }, page.title),
  }));
  const stallAlert = createAlert();
  const content = createElement("div");
  let pageLifetime = new AbortController();

  function updateStallAlert() {
    const { status, error } = statusFeed;
    const cause = status?.state === "ready" ? "" : (status?.explanation ?? error);
    updateText(stallAlert, location.hash === "#network" ? "" : cause);
  }

  function displayPage() {
    const route = routes.find(({ link }) => link.hash === location.hash) ?? routes[0];
    if (!route) return;
    pageLifetime.abort();
    pageLifetime = new AbortController();
    routes.forEach(({ link }) => (link.ariaCurrent = link === route.link ? "page" : null));
    document.title = `${route.page.title} · Depot ${api.session.depot}`;
    document.querySelector("dialog")?.close();
    content.replaceChildren(
      route.page.create({ api, catalog, queue, statusFeed, hasRole, signal: pageLifetime.signal }),
    );
    content.querySelector(/** @type {"input"} */ (".card-input"))?.focus();
    updateStallAlert();
  }

  document.body.replaceChildren(
    createHeader(api, statusFeed, signOut),
    createElement("nav", {}, ...routes.map(({ link }) => link)),
    createElement("main", {}, stallAlert, content),
  );
  statusFeed.addEventListener("change", updateStallAlert);
  addEventListener("hashchange", displayPage);
  displayPage();
  if (hasRole("clerk")) queue.startDelivery();
}
