/** @file The cluster and the browser that the tests of one file share. */

import { after, describe } from "node:test";
import { DAY_MS } from "../../crates/node/console/format.js";
import { DESKTOP, PHONE, launchBrowser, openPage, setBasket, signIn } from "./browser.js";
import { startCluster } from "./cluster.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */

/** Markup, quotes, a right-to-left override and a long word. */
export const HOSTILE_TEXT = `"'><img src=x onerror=alert(1)><b>\u202e${"W".repeat(60)}`;

const TOKENS = /** @type {const} */ ({
  clerk: { name: "amina", role: "clerk", token: "clerk-token-0123456789" },
  secondClerk: { name: "chidi", role: "clerk", token: "second-token-0123456789" },
  supervisor: { name: "dara", role: "supervisor", token: "supervisor-token-0123456789" },
  auditor: { name: "bako", role: "auditor", token: "auditor-token-0123456789" },
  hostile: { name: HOSTILE_TEXT, role: "supervisor", token: "hostile-token-0123456789" },
});

const DEVICES = [
  { name: "desktop", decimalMark: ".", options: { viewport: DESKTOP, locale: "en-US" } },
  {
    name: "phone with a decimal comma",
    decimalMark: ",",
    options: { viewport: PHONE, locale: "de-DE", hasTouch: true, isMobile: true },
  },
];

/**
 * @typedef {object} Device A kind of device, at a depot of its own.
 * @property {number} depot
 * @property {import("./cluster.js").ClusterNode} node
 * @property {string} decimalMark
 * @property {(test: TestContext, user: keyof TOKENS, pageName: string) => Promise<Page>} openAs Uses a new profile.
 * @property {(test: TestContext) => Promise<Page>} openCounter As a clerk, with a basket of 5 kg of rice.
 */

let lastCard = 1000;

/**
 * @param {string} isoDate
 * @param {number} dayCount
 * @returns {string}
 */
export function addDays(isoDate, dayCount) {
  return new Date(Date.parse(isoDate) + dayCount * DAY_MS).toISOString().slice(0, 10);
}

/** @returns {number} A card that no other test of the file uses. */
export function createCard() {
  return ++lastCard;
}

/**
 * @param {Page} page
 * @param {keyof TOKENS} user
 */
export async function switchUser(page, user) {
  await page.goto(`${new URL(page.url()).origin}/#token=${TOKENS[user].token}`);
  await page.getByRole("banner").getByText(TOKENS[user].name).waitFor();
}

/**
 * Starts a cluster and Chromium, and stops them after the file's last test. Nodes 0 and 1 have a token for each user.
 * @param {number} [nodeCount]
 */
export async function startFixture(nodeCount = 4) {
  const [cluster, browser] = await Promise.all([startCluster(nodeCount), launchBrowser()]);
  after(() => Promise.all([browser.close(), cluster.stop()]));
  /** @type {(Device & {name: string})[]} */
  const devices = DEVICES.map(({ name, decimalMark, options }, depot) => {
    const node = cluster.getNode(depot);
    /** @type {Device["openAs"]} */
    async function openAs(test, user, pageName) {
      const page = await signIn(test, browser, { url: node.url, token: TOKENS[user].token }, options);
      await openPage(page, pageName);
      return page;
    }
    /** @type {Device["openCounter"]} */
    async function openCounter(test) {
      const page = await openAs(test, "clerk", "Counter");
      await setBasket(page, { rice: "5" });
      return page;
    }
    return { name, depot, node, decimalMark, openAs, openCounter };
  });
  await Promise.all(devices.map(({ node }) => node.addTokens(Object.values(TOKENS))));
  await Promise.all(cluster.nodes.map((node) => node.waitUntilReady()));

  /**
   * Defines one suite for each device. The suites run concurrently.
   * @param {string} title
   * @param {number} concurrency The number of concurrent tests in each suite.
   * @param {(device: Device) => void} defineTests
   */
  function describeOnDevices(title, concurrency, defineTests) {
    describe(title, { concurrency: true }, () => {
      for (const device of devices) describe(`on a ${device.name}`, { concurrency }, () => defineTests(device));
    });
  }

  return {
    cluster,
    browser,
    devices: /** @type {[desktop: Device, phone: Device]} */ (/** @type {Device[]} */ (devices)),
    describeOnDevices,
  };
}
