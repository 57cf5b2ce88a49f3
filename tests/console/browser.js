/** @file Headless Chromium, and the actions of a console user. */

import assert from "node:assert/strict";
import { chromium } from "playwright-core";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

/** @import { Browser, Locator, Page } from "playwright-core" */

/** A name for loopback that Chromium does not treat as a secure context, like a node on a depot's network. */
export const INSECURE_HOST = "depot.test";
export const DESKTOP = { width: 1200, height: 760 };
export const PHONE = { width: 390, height: 664 };

/** @type {WeakMap<Page, number>} */
const lastKeyTimesMs = new WeakMap();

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
  if (process.env.CONSOLE_FROM_SOURCE) {
    await context.route(/\.(js|css)$/, (route) =>
      route.fulfill({ path: `crates/node/console${new URL(route.request().url()).pathname}` }),
    );
  }
  const page = await context.newPage();
  await page.goto(url);
  return { page, problems };
}

/**
 * Signs in for the duration of a test, which fails if the page reports a problem.
 * @param {import("node:test").TestContext} test
 * @param {Browser} browser
 * @param {{url: string, token: string}} credentials
 * @param {import("playwright-core").BrowserContextOptions} [options]
 * @returns {Promise<Page>}
 */
export async function signIn(test, browser, { url, token }, options) {
  const { page, problems } = await openConsole(browser, `${url}/#token=${token}`, options);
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
  const link = page.getByRole("navigation").getByRole("link", { name, exact: true });
  await link.click();
  await link.and(page.locator("[aria-current]")).waitFor();
}

/**
 * @param {Page} page
 * @param {Record<string, string | true>} fields Values by label; `true` ticks a checkbox.
 * @returns {Promise<Locator>} The open dialog. If it asks when goods moved, "Now" is chosen unless "Earlier" was.
 */
export async function fillDialog(page, fields) {
  const dialog = page.getByRole("dialog");
  for (const [label, value] of Object.entries(fields)) {
    const control = dialog.getByLabel(label, { exact: true });
    if (value === true) await control.check();
    else if (await control.evaluate((element) => element.tagName === "SELECT")) await control.selectOption(value);
    else await control.fill(value);
  }
  const now = dialog.getByRole("radio", { name: "Now" });
  if ((await now.count()) > (await dialog.getByRole("radio", { checked: true }).count())) await now.check();
  return dialog;
}

/**
 * Fills the open dialog, submits it and waits until it closes.
 * @param {Page} page
 * @param {Record<string, string | true>} [fields]
 */
export async function submitDialog(page, fields = {}) {
  const dialog = await fillDialog(page, fields);
  await dialog.getByRole("button", { name: /^(Submit|Save)$/ }).click();
  await waitUntil(async () => assert.deepEqual(await dialog.allInnerTexts(), []));
}

/**
 * Waits for a dialog with a question of the node, and presses one of its buttons.
 * @param {Page} page
 * @param {RegExp} expectedText
 * @param {string | RegExp} label
 */
export async function answerQuestion(page, expectedText, label) {
  const dialog = page.getByRole("alertdialog");
  await waitForText(dialog, expectedText);
  await dialog.getByRole("button", { name: label, exact: true }).click();
}

/**
 * Opens the dialog for tally rows unless it is open, and submits one row.
 * @param {Page} page The Tally page.
 * @param {number | string} card
 * @param {Record<string, string | true>} fields
 */
export async function submitRow(page, card, fields) {
  if ((await page.getByRole("dialog").count()) === 0) await clickButton(page, "Book a sheet");
  const dialog = await fillDialog(page, { ...fields, "Card number": String(card) });
  await clickButton(dialog, "Submit");
  return dialog;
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
 * Types wherever the focus is. The events carry their own times, so that the machine's load cannot change their intervals.
 * @param {Page} page
 * @param {string} text A newline is Enter.
 * @param {number} intervalMs
 * @param {number} [pauseMs] The least time since the page's previous key.
 */
export async function typeText(page, text, intervalMs, pauseMs = 1000) {
  const session = await page.context().newCDPSession(page);
  let timeMs = Math.max(Date.now(), (lastKeyTimesMs.get(page) ?? 0) + pauseMs);
  for (const character of text) {
    timeMs += intervalMs;
    const key =
      character === "\n"
        ? { key: "Enter", text: "\r", windowsVirtualKeyCode: 13 }
        : { key: character, text: character };
    await session.send("Input.dispatchKeyEvent", { type: "keyDown", timestamp: timeMs / 1000, ...key });
  }
  lastKeyTimesMs.set(page, timeMs);
  await session.detach();
}

/**
 * @param {Page} page
 * @param {number | string} barcode
 */
export async function scanCard(page, barcode) {
  await typeText(page, `${barcode}\n`, 10);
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

/**
 * Waits until all of `locator` is on the screen, without scrolling.
 * @param {Locator} locator
 */
export async function assertOnScreen(locator) {
  const viewport = locator.page().viewportSize() ?? assert.fail("the page has no viewport");
  await waitUntil(async () => {
    const box = (await locator.boundingBox()) ?? assert.fail(`${locator} is hidden`);
    const isInside =
      box.x >= 0 && box.y >= 0 && box.x + box.width <= viewport.width && box.y + box.height <= viewport.height + 1;
    assert.ok(isInside, `${locator} is at ${JSON.stringify(box)}`);
  });
}

/**
 * Makes the requests that match `pattern` fail without reaching the node.
 * @param {Page} page
 * @param {string | RegExp} pattern
 * @returns {Promise<() => void>} Lets them through again.
 */
export async function blockRequests(page, pattern) {
  let isBlocked = true;
  await page.route(pattern, (route) => (isBlocked ? route.abort() : route.fallback()));
  return () => void (isBlocked = false);
}

/**
 * Makes the requests that match `pattern` hang.
 * @param {Page | import("playwright-core").BrowserContext} page
 * @param {string | RegExp} pattern
 * @returns {Promise<() => void>} Sends them on, and lets later ones through.
 */
export async function holdRequests(page, pattern) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(undefined)));
  await page.route(pattern, (route) => released.then(() => route.fallback()));
  return release;
}

/**
 * Edits the node's JSON replies to the requests that match `pattern`.
 * @param {Page} page
 * @param {string | RegExp} pattern
 * @param {(reply: any) => object} getChanges
 */
export async function patchReplies(page, pattern, getChanges) {
  await page.route(pattern, async (route) => {
    try {
      const response = await route.fetch();
      const reply = await response.json();
      await route.fulfill({ response, json: { ...reply, ...getChanges(reply) } });
    } catch (error) {
      if (!/closed|disposed/.test(String(error))) throw error;
    }
  });
}

/**
 * Opens and fills the dialog that receives `item` from a supplier.
 * @param {Page} page
 * @param {string} item
 * @param {Record<string, string | true>} [fields]
 */
export async function openReceipt(page, item, fields = {}) {
  await clickButton(locateRow(page, "Stock", item), "Receive");
  return fillDialog(page, { "Where do the goods come from?": "supplier", Supplier: "Agency", ...fields });
}

/**
 * Submits the dialog that receives `quantity` of `item`, without waiting for it to close.
 * @param {Page} page
 * @param {string} item
 * @param {string} quantity
 */
export async function submitReceipt(page, item, quantity) {
  const dialog = await openReceipt(page, item, { Quantity: quantity });
  await clickButton(dialog, "Submit");
  return dialog;
}

/**
 * Stops the device's clock at `unixMs`. Playwright's clock replaces `Event.timeStamp` by the time of its first read, so a
 * loaded machine would split a scan. This keeps the native getter, which returns the times that `typeText` states.
 * @param {Page} page
 * @param {number} unixMs
 */
export async function setDeviceTime(page, unixMs) {
  /** @param {string} script */
  const runScript = async (script) => {
    await page.context().addInitScript(script);
    await page.evaluate(script);
  };
  await runScript(
    "void (globalThis.nativeTimeStamp ??= Object.getOwnPropertyDescriptor(Event.prototype, 'timeStamp'))",
  );
  await page.clock.setFixedTime(unixMs);
  await runScript("void Object.defineProperty(Event.prototype, 'timeStamp', globalThis.nativeTimeStamp)");
}

/**
 * The node keeps receiving the true time, so that the cluster's date stays the same for the other tests.
 * @param {Page} page
 * @param {number} durationMs
 */
export async function advanceDeviceClock(page, durationMs) {
  await page.route("**/v1/**", (route) =>
    route.fallback({ headers: { ...route.request().headers(), "slotledger-client-time": String(Date.now()) } }),
  );
  await setDeviceTime(page, Date.now() + durationMs);
}
