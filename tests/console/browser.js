/** @file Headless Chromium, and the actions of a console user. */

import assert from "node:assert/strict";
import { chromium } from "playwright-core";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

/** @import { Browser, Locator, Page } from "playwright-core" */

/** A name for loopback that Chromium does not treat as a secure context, like a node on a depot's network. */
export const INSECURE_HOST = "depot.test";
export const DESKTOP = { width: 1200, height: 760 };
export const PHONE = { width: 360, height: 740 };

/** @returns {Promise<Browser>} */
export function launchBrowser() {
  const executablePath = process.env.CHROMIUM || assert.fail("Chromium is not on PATH and CHROMIUM is not set");
  return chromium.launch({
    executablePath,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-proxy-server",
      `--host-resolver-rules=MAP ${INSECURE_HOST} 127.0.0.1`,
    ],
  });
}

/**
 * Opens the console in a new browser profile.
 * @param {Browser} browser
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} [options]
 * @returns {Promise<{page: Page, problems: string[]}>} `problems` collects uncaught errors, violations of the content
 *   security policy and requests to other origins.
 */
export async function openConsole(browser, url, options = {}) {
  const context = await browser.newContext({ viewport: DESKTOP, ...options });
  context.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const problems = [];
  context.on("weberror", (error) => problems.push(String(error.error())));
  context.on("console", (message) => /Content.Security.Policy/.test(message.text()) && problems.push(message.text()));
  context.on("request", (request) => {
    const isForeign = request.url().startsWith("http") && new URL(request.url()).origin !== new URL(url).origin;
    if (isForeign) problems.push(`request to ${request.url()}`);
  });
  const page = await context.newPage();
  await page.goto(url);
  return { page, problems };
}

/**
 * Signs in for the duration of a test, which fails if the page reports a problem.
 * @param {import("node:test").TestContext} test
 * @param {Browser} browser
 * @param {{url: string, token: string}} credentials
 * @returns {Promise<Page>}
 */
export async function signIn(test, browser, { url, token }) {
  const { page, problems } = await openConsole(browser, `${url}/#token=${token}`);
  test.after(async () => {
    await page.context().close();
    assert.deepEqual(problems, []);
  });
  await page.getByRole("navigation").waitFor();
  return page;
}

/**
 * @param {Page | Locator} scope
 * @param {string} name
 */
export async function clickButton(scope, name) {
  await scope.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {Page} page
 * @param {string} name
 */
export async function openPage(page, name) {
  const link = page.getByRole("navigation").getByRole("link", { name });
  await link.click();
  await link.and(page.locator("[aria-current]")).waitFor();
}

/**
 * Fills the open dialog and submits it.
 * @param {Page} page
 * @param {Record<string, string | true>} fields Values by label; `true` ticks a checkbox.
 */
export async function submitDialog(page, fields) {
  const dialog = page.getByRole("dialog");
  for (const [label, value] of Object.entries(fields)) {
    const control = dialog.getByLabel(label, { exact: true });
    if (value === true) await control.check();
    else if (await control.evaluate((element) => element.tagName === "SELECT")) await control.selectOption(value);
    else await control.fill(value);
  }
  await dialog.getByRole("button", { name: /^(Submit|Save)$/ }).click();
  await dialog.waitFor({ state: "detached" });
}

/**
 * @param {Page} page
 * @param {Record<string, string | true>} fields
 */
export async function setBasket(page, fields) {
  await clickButton(page, "Change");
  await submitDialog(page, fields);
}

/**
 * Types as a barcode scanner does: without delays, wherever the focus is, and with a final Enter.
 * @param {Page} page
 * @param {number | string} barcode
 */
export async function scanCard(page, barcode) {
  await page.keyboard.type(`${barcode}\n`);
}

/**
 * @param {Page} page
 * @param {string} subject
 * @returns {Locator} The queue's cards about `subject`.
 */
export function locateCard(page, subject) {
  return page.locator(".card").filter({ has: page.getByText(subject, { exact: true }) });
}

/**
 * Waits until the only card about `subject` is final, and checks its heading.
 * @param {Page} page
 * @param {string} subject
 * @param {string | RegExp} expectedHeading
 * @returns {Promise<Locator>} The card.
 */
export async function assertVerdict(page, subject, expectedHeading) {
  const card = locateCard(page, subject);
  await card.and(page.locator(":not(.wait)")).waitFor();
  const heading = (await card.getByRole("heading").textContent()) ?? "";
  const message = `card: ${await card.innerText()}`;
  if (typeof expectedHeading === "string") assert.equal(heading, expectedHeading, message);
  else assert.match(heading, expectedHeading, message);
  return card;
}

/**
 * @param {Locator} locator
 * @param {RegExp} pattern Matched against the visible text, with each run of whitespace as one space.
 */
export async function waitForText(locator, pattern) {
  await waitUntil(async () => assert.match((await locator.innerText()).replace(/\s+/g, " ").trim(), pattern));
}

/**
 * @param {Page} page
 * @param {string} panelTitle
 * @param {string} text
 * @returns {Locator}
 */
export function locateRow(page, panelTitle, text) {
  return page.getByRole("region", { name: panelTitle, exact: true }).getByRole("row").filter({ hasText: text });
}
