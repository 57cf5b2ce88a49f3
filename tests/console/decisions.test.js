/** @file What clerks decide about scans in an outage is known to the node, and so to every other device. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DAY_MS } from "../../crates/node/console/format.js";
import {
  advanceDeviceClock,
  answerQuestion,
  assertVerdict,
  blockRequests,
  clickButton,
  locateCard,
  locateRow,
  openPage,
  scanCard,
  setBasket,
  submitRow,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { addDays, startFixture } from "./fixture.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */

/** The console ignores a press that follows another one sooner. */
const DOUBLE_TAP_MS = 600;
/** Cards 1 to this one are at home in depot 0. */
const HOME_CARD_COUNT = 13;
const RATION_KG = 50;

const { cluster, devices } = await startFixture();
const [{ node, openAs }] = devices;
const remoteNodes = [cluster.getNode(2), cluster.getNode(3)];
const homeCards = Array.from({ length: HOME_CARD_COUNT }, (_, index) => `set-household ${index + 1} 1 --home-depot 0`);
const operations = ["set-late-issues true", `set-household ${HOME_CARD_COUNT + 1} 1`, ...homeCards].flatMap(
  (operation) => ["--then", operation],
);
await cluster.commitOperation("set-offline-counter", "true", ...operations);

/**
 * @param {TestContext} test
 * @param {"clerk" | "supervisor"} user
 * @returns {Promise<Page>} A counter whose basket is a whole allowance.
 */
async function openCounter(test, user) {
  const page = await openAs(test, user, "Counter");
  await setBasket(page, { rice: String(RATION_KG) });
  return page;
}

/**
 * Stalls the ledger, and lets the scans of `cards` wait.
 * @param {Page} page
 * @param {number[]} cards
 */
async function startOutage(page, cards) {
  for (const remoteNode of remoteNodes) await remoteNode.kill();
  for (const card of cards) await scanCard(page, card);
  for (const card of cards) await waitForText(locateCard(page, `Card ${card}`), /not confirmed it/);
}

/** @param {Page} supervisorPage */
async function openOfflineCounter(supervisorPage) {
  await clickButton(supervisorPage, "Open the offline counter");
  await waitForText(supervisorPage.getByRole("region", { name: "Offline counter" }), /is open/);
}

async function endOutage() {
  remoteNodes.forEach((remoteNode) => remoteNode.start());
  await waitUntil(async () => {
    assert.deepEqual((await node.sendRequest("entries?status=pending")).entries, []);
    assert.equal((await node.sendRequest("offline-counter")).is_open, false);
  });
}

/**
 * @param {Page} page
 * @param {number} card
 * @param {string} name
 */
async function pressCardButton(page, card, name) {
  await sleep(DOUBLE_TAP_MS);
  await clickButton(locateCard(page, `Card ${card}`), name);
}

/**
 * @param {Page} page
 * @param {number} card
 * @param {RegExp} pattern
 */
async function waitForCard(page, card, pattern) {
  await waitForText(locateCard(page, `Card ${card}`), pattern);
}

/**
 * @param {number[]} cards
 * @param {number[]} expectedRationCounts
 */
async function waitForRations(cards, expectedRationCounts) {
  const countRations = async (/** @type {number} */ card) => (await node.getUsedQuantity(card, "rice")) / RATION_KG;
  await waitUntil(async () => assert.deepEqual(await Promise.all(cards.map(countRations)), expectedRationCounts));
}

it("follows a reversal, a replaced card and further scans after Hand over offline", async (test) => {
  const page = await openCounter(test, "supervisor");
  await startOutage(page, []);
  await openOfflineCounter(page);
  for (const card of [1, 2, 3]) await scanCard(page, card);
  for (const card of [1, 2, 3]) await assertVerdict(page, `Card ${card}`, "Hand over offline");
  for (const card of [3, 3]) await scanCard(page, card);
  await waitForCard(page, 3, /issued earlier/i);
  await endOutage();

  const [{ sequence }] = (await node.sendRequest("entries?card=1")).entries;
  await node.commitEntry({ kind: "reverse", target_sequence: sequence });
  await node.commitEntry({ kind: "replace_card", household: 2, new_card: 902 });
  await waitForCard(page, 1, /do not hand over.*Reversed by entry/i);
  await waitForCard(page, 2, /do not hand over.*has been replaced/i);
});

it("applies the decisions of a device that reconnects after its scans have committed", async (test) => {
  const [page, supervisorPage] = [await openCounter(test, "clerk"), await openCounter(test, "supervisor")];
  await startOutage(page, [4, 5, 6]);
  await openOfflineCounter(supervisorPage);
  await locateCard(page, "Card 4").getByRole("button", { name: "Withdraw" }).waitFor();
  const reconnect = await blockRequests(page, "**/v1/**");
  await pressCardButton(page, 4, "Mark as given");
  await pressCardButton(page, 5, "Serve offline");
  await pressCardButton(page, 6, "Withdraw");
  await endOutage();
  reconnect();

  await waitForCard(page, 4, /already given/i);
  await waitForCard(page, 5, /^✓ hand over/i);
  await waitForCard(page, 6, /do not hand over.*supervisor must reverse it/i);
  const codes = [4, 6].map(
    async (card) => (await node.sendRequest(`entries?card=${card}`)).entries.at(-1).handover.code,
  );
  assert.deepEqual(await Promise.all(codes), ["already_given", "withdrawn"]);
  await waitUntil(async () => assert.equal((await node.sendRequest("flags")).flags[0].household, 6));
  await waitForRations([4, 5], [1, 1]);
});

it("corrects wrong cards and another device's scan at the offline counter, and keeps what it cannot replace", async (test) => {
  const [page, supervisorPage] = [await openCounter(test, "clerk"), await openCounter(test, "supervisor")];
  const homelessCard = HOME_CARD_COUNT + 1;
  await startOutage(page, [7, 8, homelessCard]);
  await pressCardButton(page, 7, "Wrong card");
  await openOfflineCounter(supervisorPage);
  await pressCardButton(page, 7, "Withdraw");
  await waitForCard(page, 7, /do not hand over.*withdrawn/i);
  await pressCardButton(page, homelessCard, "Mark as given");
  await waitForCard(page, homelessCard, /given on paper.*decision was refused/i);

  for (const card of [9, 10]) await scanCard(supervisorPage, card);
  await assertVerdict(supervisorPage, "Card 9", "Hand over offline");
  await pressCardButton(supervisorPage, 9, "Withdraw");
  await waitForCard(supervisorPage, 9, /do not hand over.*withdrawn/i);
  await scanCard(page, 11);
  await assertVerdict(page, "Card 11", "Hand over offline");
  await pressCardButton(page, 11, "Wrong card");
  await waitForCard(page, 11, /do not hand over/i);
  await scanCard(page, 10);
  await waitForCard(page, 10, /handed over offline/);

  await openPage(supervisorPage, "Entries");
  await waitForText(locateRow(supervisorPage, "Entries", "Card 10"), /Handed over offline/);
  await clickButton(locateRow(supervisorPage, "Entries", "Card 8"), "Withdraw");
  await clickButton(supervisorPage.getByRole("dialog"), "Withdraw the scan");
  await waitForCard(page, 8, /do not hand over.*withdrawn/i);
  await openPage(supervisorPage, "Counter");
  for (const card of [8, 9]) {
    await scanCard(supervisorPage, card);
    await waitForCard(supervisorPage, card, /hand over offline/i);
  }
  await endOutage();
  await waitForRations([7, 8, 9, homelessCard], [0, 1, 1, 1]);
  await waitForCard(page, homelessCard, /already given/i);
  await waitForCard(page, 11, /do not hand over.*Flagged as a wrong card/i);
});

it("keeps a paper mark that the node lacked when another device withdrew the scan", async (test) => {
  const [page, card] = [await openCounter(test, "supervisor"), 200];
  await cluster.commitOperation("set-household", String(card), "1");
  await startOutage(page, [card]);
  const reconnect = await blockRequests(page, "**/v1/**");
  await pressCardButton(page, card, "Given on paper");
  await waitForCard(page, card, /^… given on paper/i);
  const [scan] = (await node.sendRequest(`entries?card=${card}`)).entries;
  await node.sendRequest("entries", { id: "withdrawal", kind: "reverse", target_id: scan.id });
  await endOutage();
  reconnect();

  await waitForCard(page, card, /given, but not booked.*withdrawn/i);
  await pressCardButton(page, card, "Book it");
  await clickButton(page.getByRole("dialog"), "Submit");
  await waitForRations([card], [1]);
});

it("keeps an unsent scan that was given on paper when its card returns in a later visit", async (test) => {
  const [page, card] = [await openCounter(test, "clerk"), 201];
  await blockRequests(page, "**/v1/**");
  await scanCard(page, card);
  await pressCardButton(page, card, "Given on paper");
  await waitForCard(page, card, /^… given on paper/i);
  await page.evaluate(() => {
    const getUnixMs = Date.now;
    Date.now = () => getUnixMs() + 9 * 3_600_000;
  });
  await scanCard(page, card);
  const cards = locateCard(page, `Card ${card}`);
  await waitUntil(async () => assert.equal(await cards.count(), 2));
  assert.equal(await cards.getByRole("heading", { name: /given on paper/i }).count(), 1);
});

it("offers no Reverse beside a flag, which would only dismiss it", async (test) => {
  const page = await openAs(test, "supervisor", "Entries");
  await node.commitEntry({ kind: "flag", household: 3 });
  await waitForText(locateRow(page, "Entries", "Flag on card 3"), /Recorded$/);
});

it("multiplies a basket per person by the size that a pending split leaves", async (test) => {
  const [page, card] = [await openAs(test, "clerk", "Counter"), 100];
  await cluster.commitOperation("set-registration", "true", "--then", `set-household ${card} 6 --home-depot 0`);
  await setBasket(page, { rice: "10", "Multiply by the household's size": true });
  await startOutage(page, []);
  await node.sendRequest("entries", { id: "split", kind: "split_household", household: card, new_card: 101, size: 4 });
  await Promise.all([page.waitForResponse(/status=pending/), scanCard(page, card)]);
  await endOutage();
  await waitForCard(page, card, /^✓ hand over Card 100 20 kg/i);
});

it("says Issued earlier at a node that has restarted in the outage", async (test) => {
  const page = await openCounter(test, "supervisor");
  await node.commitEntry({ kind: "issue", item: "rice", quantity: 1, household: 12 });
  await startOutage(page, []);
  await openOfflineCounter(page);
  await node.kill();
  node.start();
  await waitUntil(() => node.sendRequest("status"));
  await scanCard(page, 12);
  await assertVerdict(page, "Card 12", "Issued earlier");
  await endOutage();
});

it("books a scan that is marked as given after midnight under its own date, so its row is a repetition", async (test) => {
  const [page, { date }] = [await openCounter(test, "supervisor"), await node.sendRequest("status")];
  await startOutage(page, [13]);
  await pressCardButton(page, 13, "Given on paper");
  await node.stateDate(addDays(date, 1));
  await advanceDeviceClock(page, DAY_MS);
  // Playwright's clock restarts `Event.timeStamp` at 0, so without a reload the next press would count as a double tap.
  await page.reload();
  await openOfflineCounter(page);
  await pressCardButton(page, 13, "Mark as given");
  await waitForCard(page, 13, /already given/i);
  remoteNodes.forEach((remoteNode) => remoteNode.start());
  for (const depotNode of cluster.nodes) await waitUntil(() => depotNode.stateDate(addDays(date, 1)));
  await waitUntil(async () => assert.deepEqual((await node.sendRequest("entries?status=pending")).entries, []));

  const tallyPage = await openAs(test, "supervisor", "Tally");
  await submitRow(tallyPage, 13, { "Date on the sheet": date, rice: String(RATION_KG) });
  await answerQuestion(tallyPage, /Already entered/, "Cancel");
  assert.equal((await node.sendRequest("entries?card=13")).entries[0].entry.occurred_on, date);
  await waitForRations([13], [1]);
});
