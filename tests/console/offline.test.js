/** @file The offline counter at a depot whose radio is cut off, while the other three depots commit. */

import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  answerQuestion,
  assertVerdict,
  clickButton,
  locateCard,
  locateRow,
  openPage,
  scanCard,
  setBasket,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { addDays, startFixture } from "./fixture.js";

/** @import { Page } from "playwright-core" */

/** The depot that is cut off has the phone, because officers use node 0. */
const HOME_DEPOT = 1;
/** The period of kerosene is 7 days from the genesis. */
const PERIOD_DAYS = 7;
/** The console ignores a press that follows another one sooner. */
const DOUBLE_TAP_MS = 600;
const RATION = { kerosene: "10" };

const { cluster, devices } = await startFixture();
const { node, openAs } = devices[HOME_DEPOT];
const otherNode = cluster.getNode(0);
const startDate = (await otherNode.sendRequest("status")).date;
const radio = await insertRelay();
let dayIndex = 0;

/** Forwards the node's datagrams to and from the medium while `isConnected`. */
async function insertRelay() {
  const configPath = node.command[node.command.indexOf("--config") + 1] ?? "";
  const config = await readFile(configPath, "utf8");
  const [setting = "", mediumPort] = /medium_address = "127\.0\.0\.1:(\d+)"/.exec(config) ?? [];
  const [socket, relay] = [createSocket("udp4").bind(0, "127.0.0.1"), { isConnected: true }];
  let nodePort = 0;
  socket.on("message", (datagram, { port }) => {
    const isFromMedium = port === Number(mediumPort);
    if (!isFromMedium) nodePort = port;
    if (relay.isConnected) socket.send(datagram, isFromMedium ? nodePort : Number(mediumPort), "127.0.0.1");
  });
  after(() => socket.close());
  await once(socket, "listening");
  await writeFile(configPath, config.replace(setting, `medium_address = "127.0.0.1:${socket.address().port}"`));
  await restartNode();
  await node.waitUntilReady();
  return relay;
}

async function restartNode() {
  await node.kill();
  node.start();
}

/**
 * Every supervisor states the date, as after each power cut. The ledger follows the three connected depots.
 * @param {number} newDayIndex
 */
async function stateDay(newDayIndex) {
  dayIndex = newDayIndex;
  const date = addDays(startDate, dayIndex);
  for (const depotNode of cluster.nodes) await waitUntil(() => depotNode.stateDate(date));
  await waitUntil(async () => assert.equal((await otherNode.sendRequest("status")).date, date));
}

/**
 * @param {number} card
 * @returns {Promise<string | null | undefined>} Why depot 0 does not give `card` any kerosene, if it does not.
 */
async function collectElsewhere(card) {
  const request = { kind: "issue", item: "kerosene", quantity: 1, household: card };
  return (await otherNode.commitEntry(request)).rejection_code;
}

/**
 * @param {Page} page
 * @param {number} card
 * @param {string} expectedHeading
 */
async function serveCard(page, card, expectedHeading) {
  await scanCard(page, card);
  const verdict = await assertVerdict(page, `Card ${card}`, expectedHeading);
  const text = await verdict.innerText();
  await sleep(DOUBLE_TAP_MS);
  await verdict.getByRole("button").last().click();
  await verdict.waitFor({ state: "hidden" });
  return text;
}

/**
 * Insists on another issue to a card that the node has served within the last hours.
 * @param {Page} page
 * @param {number} card
 * @param {string} expectedHeading
 */
async function serveCardAgain(page, card, expectedHeading) {
  await scanCard(page, card);
  const verdict = locateCard(page, `Card ${card}`);
  await verdict.and(page.locator(".check")).waitFor();
  await pressCardButton(page, card, "Issue again");
  await verdict.getByRole("heading", { name: expectedHeading, exact: true }).waitFor();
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

/** @returns {Promise<number>} The home depot's kerosene according to depot 0. */
async function getStock() {
  /** @type {{balances: {item: string, stock: number}[]}} */
  const { balances } = await otherNode.sendRequest(`balances?depot=${HOME_DEPOT}`);
  return balances.find(({ item }) => item === "kerosene")?.stock ?? NaN;
}

/**
 * @param {Page} page
 * @returns {import("playwright-core").Locator}
 */
function locatePanel(page) {
  return page.getByRole("region", { name: "Offline counter" });
}

const homeCards = [11, 12, 13, 14, 15, 16, 17].flatMap((card) => [
  "--then",
  `set-household ${card} 1 --home-depot ${HOME_DEPOT}`,
]);
await cluster.commitOperation("set-offline-counter", "true", "--then", "set-collection home_depot", ...homeCards);

it("serves for two days across a period's end and power cuts, and no household collects twice", async (test) => {
  const [openingStock, page] = [await getStock(), await openAs(test, "supervisor", "Counter")];
  await stateDay(PERIOD_DAYS - 1);
  await setBasket(page, RATION);
  await serveCard(page, 11, "Hand over");

  radio.isConnected = false;
  for (const card of [12, 13, 14]) await scanCard(page, card);
  await waitUntil(async () =>
    assert.equal((await node.sendRequest("entries?status=pending&allow_stale=true")).entries.length, 3),
  );
  await clickButton(page, "Open the offline counter");
  await pressCardButton(page, 12, "Withdraw");
  await waitForText(locateCard(page, "Card 12"), /The scan was withdrawn/);
  await pressCardButton(page, 13, "Mark as given");
  await waitForText(page.locator("main"), /Already given/i);
  await pressCardButton(page, 14, "Serve offline");
  await waitForText(page.locator("main"), /Hand over offline/i);
  assert.match(await serveCard(page, 15, "Hand over offline"), /No other depot has seen it/);
  assert.match(await serveCard(page, 99, "Do not hand over"), /home/);
  assert.equal(await collectElsewhere(15), "away_from_home");
  const householdsPage = await openAs(test, "secondClerk", "Households");
  for (const [card, expectedText] of Object.entries({ 12: /10 L\s+0 L\s+10 L/, 14: /10 L\s+10 L\s+0 L/ })) {
    await scanCard(householdsPage, card);
    await householdsPage.getByRole("heading", { name: `Card ${card}` }).waitFor();
    await waitForText(locateRow(householdsPage, "Household", "kerosene"), expectedText);
  }
  await householdsPage.close();

  // The counter stays open through a power cut, and remembers whom it has served.
  await restartNode();
  await stateDay(dayIndex);
  const secondPage = await openAs(test, "clerk", "Counter");
  await setBasket(secondPage, RATION);
  for (const card of [11, 15]) await serveCardAgain(secondPage, card, "Do not hand over");

  await cluster.commitRemoteOperation("set-household", "15", "--home-depot", "0");
  await restartNode();
  await stateDay(PERIOD_DAYS);
  const nextDayPage = await openAs(test, "clerk", "Counter");
  await setBasket(nextDayPage, RATION);
  for (const card of [11, 15]) await serveCardAgain(nextDayPage, card, "Hand over offline");
  assert.equal(await collectElsewhere(15), "awaits_acknowledgement");
  await openPage(page, "Stock");
  await submitReceipt(page, "kerosene", "200");
  await waitForText(page.locator("main"), /Stored offline/i);

  await restartNode();
  await stateDay(PERIOD_DAYS + 1);
  radio.isConnected = true;
  // Cards 11 and 15 have collected in both periods, 13 and 14 in the first, and 12 never.
  await waitUntil(async () => assert.equal(await getStock(), openingStock + 200 - 6 * 10));
  await waitUntil(async () =>
    assert.deepEqual((await otherNode.sendRequest("offline-counter")).unacknowledged_depots, []),
  );
  assert.equal(await collectElsewhere(15), "household_limit");
  const usedQuantities = await Promise.all(
    [11, 12, 13, 14, 15].map((card) => otherNode.getUsedQuantity(card, "kerosene")),
  );
  assert.deepEqual(usedQuantities, [10, 0, 0, 0, 10]);
  await locatePanel(nextDayPage).waitFor({ state: "hidden" });
  await serveCard(nextDayPage, 12, "Hand over");
});

it("resends a device's handovers after a lost disk; each lost with its device costs that ration", async (test) => {
  const openingStock = await getStock();
  const [page, lostPage] = [await openAs(test, "supervisor", "Counter"), await openAs(test, "clerk", "Counter")];
  for (const device of [page, lostPage]) await setBasket(device, RATION);
  radio.isConnected = false;
  await clickButton(page, "Open the offline counter");
  await waitForText(locatePanel(lostPage), /is open/);
  await serveCard(page, 16, "Hand over offline");
  await serveCard(lostPage, 17, "Hand over offline");

  await lostPage.close();
  await node.kill();
  await rm(node.dataDirectory, { recursive: true });
  await rm(join(node.dataDirectory, "../node.unbooked"));
  node.start();
  radio.isConnected = true;
  await stateDay(dayIndex);
  await waitForText(locatePanel(page), /new or restored.*keeps no offline entries/);
  assert.match(await serveCard(page, 17, "Do not hand over"), /every device has resent/);
  await clickButton(page, "Every device has resent");
  await clickButton(page, "Yes, serve households again");
  await locatePanel(page).waitFor({ state: "hidden" });

  await waitUntil(async () => assert.equal(await otherNode.getUsedQuantity(16, "kerosene"), 10));
  await serveCard(page, 17, "Hand over");
  // Three rations have left the store.
  await waitUntil(async () => assert.equal(await getStock(), openingStock - 2 * 10));
});

it("asks whether a delivery that is entered anew has supplied the offline handovers", async (test) => {
  await stateDay(2 * PERIOD_DAYS);
  await node.commitEntry({ kind: "write_off", item: "kerosene", quantity: await getStock(), occurred_on: "now" });
  const [lostPage, page] = [await openAs(test, "clerk", "Stock"), await openAs(test, "supervisor", "Counter")];
  await setBasket(page, RATION);
  radio.isConnected = false;
  await submitReceipt(lostPage, "kerosene", "50");
  await waitUntil(async () =>
    assert.equal((await node.sendRequest("entries?status=pending&allow_stale=true")).entries.length, 1),
  );
  await lostPage.close();
  await clickButton(page, "Open the offline counter");
  await waitForText(locatePanel(page), /is open/);
  await serveCard(page, 13, "Hand over offline");

  await node.kill();
  await rm(node.dataDirectory, { recursive: true });
  node.start();
  radio.isConnected = true;
  await stateDay(dayIndex);
  await waitUntil(async () => assert.equal(await otherNode.getUsedQuantity(13, "kerosene"), 10));
  await openPage(page, "Stock");
  await submitReceipt(page, "kerosene", "50");
  await answerQuestion(page, /more than the booked stock: 10 l of kerosene/i, "Yes, it was here during the outage");
  await waitUntil(async () => assert.equal(await getStock(), 40));
});
