/** @file The queue while replies are lost and nodes fail. The tests run in sequence, because they stop nodes. */

import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { it } from "node:test";
import {
  answerQuestion,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  locateCard,
  locateRow,
  openPage,
  scanCard,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { startFixture } from "./fixture.js";

/** @import { Page } from "playwright-core" */

const { cluster, devices } = await startFixture();
const [, phone] = devices;
const { node } = phone;

/**
 * @param {import("node:test").TestContext} test
 * @returns {Promise<Page>} A clerk's counter whose basket is 5 kg of rice.
 */
async function openCounter(test) {
  await node.waitUntilReady();
  return phone.openCounter(test);
}

it("retries a lost request with the same id after a reload", async (test) => {
  const page = await openCounter(test);
  /** @type {Record<string, unknown>[]} */
  const bodies = [];
  page.on("request", (request) => request.url().endsWith("/v1/entries") && bodies.push(request.postDataJSON()));
  const unblock = await blockRequests(page, "**/v1/entries");
  await Promise.all([page.waitForRequest("**/v1/entries"), scanCard(page, 11)]);
  await page.reload();
  await locateCard(page, "Card 11").waitFor();
  const cancelButton = locateCard(page, "Card 11").getByRole("button", { name: "Cancel" });
  assert.equal(await cancelButton.count(), 0, "a sent entry cannot be cancelled");
  unblock();

  await assertVerdict(page, "Card 11", "Hand over");
  const [firstBody, ...retryBodies] = bodies;
  const firstTriedHeight = retryBodies[0]?.first_tried_height;
  assert.ok(Number(firstTriedHeight) > 0);
  assert.equal(firstBody?.first_tried_height, undefined);
  for (const body of bodies) delete Object(body.repetition_check).age_s;
  for (const body of retryBodies) assert.deepEqual(body, { ...firstBody, first_tried_height: firstTriedHeight });
  assert.equal(await node.getUsedQuantity(11, "rice"), 5);
});

it("keeps the unsent entries of an open tab when the browser's data is cleared", async (test) => {
  const page = await openCounter(test);
  const unblock = await blockRequests(page, "**/v1/entries");
  await Promise.all([page.waitForRequest("**/v1/entries"), scanCard(page, 97)]);
  const session = await page.context().newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: new URL(node.url).origin, storageTypes: "all" });
  unblock();
  await assertVerdict(page, "Card 97", "Hand over");
  assert.equal(await node.getUsedQuantity(97, "rice"), 5);
});

it("sends a later scan while the node answers 503 to an earlier one", async (test) => {
  const page = await openCounter(test);
  let isHeld = true;
  await page.route("**/v1/entries", (route) =>
    isHeld && route.request().postDataJSON().household === 901
      ? route.fulfill({ status: 503, json: { detail: "the node waits for the depots to agree on today's date" } })
      : route.fallback(),
  );
  await scanCard(page, 901);
  await scanCard(page, 902);
  await assertVerdict(page, "Card 902", "Hand over");
  assert.equal(await node.getUsedQuantity(901, "rice"), 0);
  isHeld = false;
  await assertVerdict(page, "Card 901", "Hand over");
});

it("keeps the order of an item's entries behind a 503", async (test) => {
  const page = await openCounter(test);
  /** @type {string[]} */
  const sentKinds = [];
  let [isReceiptHeld, heldTryCount] = [true, 0];
  await page.route("**/v1/entries", (route) => {
    const { kind, household } = route.request().postDataJSON();
    if (household === 903) heldTryCount++;
    if (household === 903 || (kind === "receive" && isReceiptHeld)) return route.fulfill({ status: 503, json: {} });
    sentKinds.push(kind);
    return route.fallback();
  });
  await scanCard(page, 903);
  await openPage(page, "Stock");
  await (await submitReceipt(page, "rice", "500")).waitFor({ state: "detached" });
  await openPage(page, "Counter");
  await scanCard(page, 904);
  const firstTryCount = heldTryCount;
  await waitUntil(async () => assert.ok(heldTryCount > firstTryCount + 3));
  isReceiptHeld = false;
  await assertVerdict(page, "Card 904", "Hand over");
  assert.deepEqual(sentKinds, ["receive", "issue"]);
});

it("keeps an entry queued through a 429 and waits for Retry-After", async (test) => {
  const page = await openCounter(test);
  /** @type {number[]} */
  const tryTimesMs = [];
  await page.route("**/v1/entries", async (route) => {
    if (tryTimesMs.push(performance.now()) > 1) return route.continue();
    await route.fulfill({ status: 429, headers: { "Retry-After": "3" }, json: { detail: "the airtime is used up" } });
  });
  await scanCard(page, 15);
  await page.getByText("Retrying automatically. The radio is busy.").waitFor();
  await scanCard(page, 16);

  for (const card of [15, 16]) await assertVerdict(page, `Card ${card}`, "Hand over");
  const [firstTryMs = NaN, secondTryMs = NaN] = tryTimesMs;
  assert.ok(secondTryMs - firstTryMs >= 3000, `the retry came after ${secondTryMs - firstTryMs} ms`);
});

it("accepts scans while its node is down and issues each once, with two tabs open", async (test) => {
  const page = await openCounter(test);
  const secondTab = await page.context().newPage();
  await secondTab.goto(node.url);
  await secondTab.getByRole("navigation").waitFor();
  const stockPage = await phone.openAs(test, "auditor", "Stock");
  await locateRow(stockPage, "Stock", "rice").waitFor();
  await node.kill();
  await stockPage.getByText("Old data").waitFor();
  for (const card of [23, 21, 22]) await scanCard(page, card);
  await page.getByText("No connection").waitFor();
  await clickButton(locateCard(secondTab, "Card 23"), "Cancel");
  await locateCard(page, "Card 23").waitFor({ state: "detached" });
  node.start();

  for (const tab of [page, secondTab]) {
    for (const card of [21, 22]) await assertVerdict(tab, `Card ${card}`, "Hand over");
  }
  assert.deepEqual(await Promise.all([21, 22, 23].map((card) => node.getUsedQuantity(card, "rice"))), [5, 5, 0]);
});

it("never issues twice when the node loses its disk between two tries", async (test) => {
  const page = await openCounter(test);
  await page.route(/\/v1\/entries(?!\?card=)/, async (route) => {
    if (route.request().method() === "POST") await route.fetch();
    await route.abort();
  });
  await scanCard(page, 31);
  await waitUntil(async () => assert.equal(await node.getUsedQuantity(31, "rice"), 5));
  await node.kill();
  await rm(node.dataDirectory, { recursive: true });
  await page.unrouteAll({ behavior: "wait" });
  node.start();

  await waitForText(locateCard(page, "Card 31"), /ISSUED EARLIER.*Entry \d+ by amina/);
  assert.equal(await node.getUsedQuantity(31, "rice"), 5);

  // The issue is this scan's own, so dropping the scan would not correct it.
  await clickButton(locateCard(page, "Card 31"), "Wrong card");
  await waitForText(page.getByRole("dialog"), /^Flag a wrong card/);
});

it("notices the reversal of an entry that the node lost with its disk, and issues an equal new entry", async (test) => {
  const page = await openCounter(test);
  await scanCard(page, 41);
  const verdict = await assertVerdict(page, "Card 41", "Hand over");
  const [{ sequence }] = (await node.sendRequest("entries?card=41")).entries;
  await node.kill();
  await rm(node.dataDirectory, { recursive: true });
  await page.waitForEvent("requestfailed", (request) => request.url().includes("/v1/handovers"));
  node.start();
  await node.commitEntry({ kind: "reverse", target_sequence: sequence });
  await waitForText(verdict, /do not hand over.*reversed by entry/i);

  await clickButton(verdict, "Clear");
  await scanCard(page, 41);
  await waitForText(verdict, /^✓ hand over/i);
  assert.equal(await node.getUsedQuantity(41, "rice"), 5);
});

it("warns of a sheet's row whose scan the node lost with its disk", async (test) => {
  const { date } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: 47 });
  await node.kill();
  await rm(node.dataDirectory, { recursive: true });
  node.start();
  await node.waitUntilReady();
  const page = await phone.openAs(test, "supervisor", "Tally");
  await clickButton(page, "Book a sheet");
  const dialog = await fillDialog(page, { "Date on the sheet": String(date), "Card number": "47", rice: "5" });
  await clickButton(dialog, "Submit");
  await answerQuestion(page, /Already entered by \w+: card 47, 5 kg rice/, "Cancel");
});

it("delivers the queue and issues the basket that release 0.1.0 saved", async (test) => {
  const page = await openCounter(test);
  await page.evaluate(async () => {
    const [{ name = "" } = {}] = await indexedDB.databases();
    const basket = { lines: [{ item: "beans", amount: { number: ".50", unit: "kg" } }], isPerPerson: false };
    localStorage.setItem(`slotledger/v1/${name.split("/")[1]}/basket`, JSON.stringify(basket));
    const opening = indexedDB.open(name);
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const transaction = opening.result.transaction("entries", "readwrite");
    const request = { kind: "issue", household: 45, item: "rice", quantity: "1 bag" };
    transaction.objectStore("entries").add({
      id: "console-00000000000000000000000000000045",
      author: "amina",
      createdUnixMs: Date.now(),
      request,
      state: "queued",
      firstTriedHeight: null,
    });
    await new Promise((resolve) => (transaction.oncomplete = resolve));
  });
  await page.reload();
  await waitForText(await assertVerdict(page, "Card 45", "Hand over"), /25 kg rice/);
  await scanCard(page, 46);
  await waitForText(await assertVerdict(page, "Card 46", "Hand over"), /500 g beans/);
});

it("submits a pending entry again, once, after the node lost it with its disk", async (test) => {
  const page = await openCounter(test);
  const stoppedNodes = [cluster.getNode(2), cluster.getNode(3)];
  for (const stoppedNode of stoppedNodes) await stoppedNode.kill();
  await scanCard(page, 51);
  await locateCard(page, "Card 51").getByText("not confirmed").waitFor();
  await node.kill();
  await rm(node.dataDirectory, { recursive: true });
  [node, ...stoppedNodes].forEach((stoppedNode) => stoppedNode.start());

  // If the first try reached the air and commits after all, the node finds it among the entries without an id.
  await waitForText(locateCard(page, "Card 51"), /^(✓ hand over|\? issued earlier).*Entry \d+/i);
  assert.equal(await node.getUsedQuantity(51, "rice"), 5);
});
