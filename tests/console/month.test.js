/** @file An ordinary month at one depot. It has its own cluster, because it changes the ledger's date. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { DAY_MS } from "../../crates/node/console/format.js";
import {
  assertVerdict,
  clickButton,
  fillDialog,
  locateRow,
  openPage,
  openReceipt,
  scanCard,
  setBasket,
  submitDialog,
  waitForText,
  setDeviceTime,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { createCard, startFixture } from "./fixture.js";
import { clearResults, fetchStock, startCount, submitSheet } from "./stocktake.js";

const { cluster, devices } = await startFixture();
const [, { depot, node, openAs }] = devices;
const firstUnixMs = Date.parse((await node.sendRequest("status")).date) + DAY_MS / 2;

/**
 * @param {number} dayIndex
 * @returns {string}
 */
function getDate(dayIndex) {
  return new Date(firstUnixMs + dayIndex * DAY_MS).toISOString().slice(0, 10);
}

it("meets one question per stocktake and ends with the true stock", async (test) => {
  const page = await openAs(test, "supervisor", "Counter");
  /** @type {Promise<string | undefined>[]} */
  const refusals = [];
  page.on("response", (response) => {
    if (response.status() === 422)
      refusals.push(response.json().then(({ question, detail }) => question?.code ?? detail));
  });
  /** What is physically in the store: kg of rice, L of diesel, and doses of each lot. */
  const store = { rice: 100_000, diesel: 20_000, A1: 0, B2: 0 };

  /**
   * The node has run for a working day, of which the test took only seconds, and is off overnight.
   * @param {number} dayIndex
   */
  async function startDay(dayIndex) {
    await node.kill();
    await node.addRunningTime(DAY_MS / 3);
    node.start();
    await node.waitUntilReady();
    await setDeviceTime(page, firstUnixMs + dayIndex * DAY_MS);
    await cluster.commitOperation("set-date", getDate(dayIndex));
    await page.reload();
    await openPage(page, "Stock");
  }

  /** @param {Record<string, string | true>} [fields] */
  async function submitEntry(fields) {
    await submitDialog(page, fields);
    await clearResults(page);
  }

  /** @param {number} cardCount */
  async function serveHouseholds(cardCount) {
    await openPage(page, "Counter");
    for (const card of Array.from({ length: cardCount }, createCard)) {
      await scanCard(page, card);
      await assertVerdict(page, `Card ${card}`, "Hand over");
      store.rice -= 5;
    }
    await openPage(page, "Stock");
  }

  async function supplyGenerator() {
    await clickButton(locateRow(page, "Stock", "diesel"), "Supply");
    await submitDialog(page, { Quantity: "200", Recipient: "generator-1" });
    await page.locator(".card").first().and(page.locator(".go")).getByRole("button", { name: "Handed over" }).click();
    await openPage(page, "Stock");
    store.diesel -= 200;
  }

  /** @param {import("../../crates/node/console/types.js").Line[]} lines */
  async function sendTruck(lines) {
    const request = { kind: "transfer", counterparty: depot, lines };
    const { sequence, height } = await cluster.getNode(2).commitEntry(request);
    await waitUntil(() => node.sendRequest(`waybills?min_height=${height}`));
    return `2-${sequence}`;
  }

  async function assertTrueStock() {
    const [rice, diesel] = [await fetchStock(node, "rice"), await fetchStock(node, "diesel")];
    const [A1, B2] = [await fetchStock(node, "amoxicillin", "A1"), await fetchStock(node, "amoxicillin", "B2")];
    assert.deepEqual({ rice, diesel, A1, B2 }, store);
  }

  await setBasket(page, { rice: "5" });
  await openPage(page, "Stock");
  await openReceipt(page, "amoxicillin", { Quantity: "500", Lot: "A1", "Expiry date": "2090-01-31" });
  await submitEntry();
  await cluster
    .getNode(2)
    .commitEntry({ kind: "receive", item: "amoxicillin", quantity: 300, lot: "B2", expires_on: "2091-01-31" });
  store.A1 += 500;

  await startDay(1);
  store.rice -= 40;
  await startCount(page);
  const firstCounts = { rice: `${store.rice}`, diesel: `${store.diesel}`, "amoxicillin, lot A1": `${store.A1}` };
  await serveHouseholds(2);
  await openPage(page, "Stocktake");
  await submitSheet(page, firstCounts);
  await clearResults(page);
  await openPage(page, "Stock");
  await supplyGenerator();
  await openReceipt(page, "diesel", { Quantity: "6 drums" });
  await submitEntry();
  store.diesel += 1200;
  await assertTrueStock();

  await startDay(9);
  await supplyGenerator();
  const firstWaybill = await sendTruck([{ item: "rice", quantity: 2000 }]);
  await openPage(page, "Transfers");
  await clickButton(locateRow(page, "Incoming", firstWaybill), "Confirm arrival");
  await submitEntry({ "Kept of 2\u202f000 kg rice": "1950", "Any remainder": "damaged" });
  store.rice += 1950;
  await openPage(page, "Stock");
  await openReceipt(page, "diesel", { Quantity: "6 drums", Earlier: true, Date: getDate(7) });
  await submitEntry();
  store.diesel += 1200;
  await assertTrueStock();

  await startDay(17);
  await serveHouseholds(3);
  await clickButton(locateRow(page, "Stock", "rice"), "Transfer");
  await submitEntry({ "To depot": "3", rice: "40 bags" });
  await clickButton(locateRow(page, "Lots", "A1"), "Write off");
  await submitEntry({ Quantity: "20", Reason: "cold_chain", Earlier: true, Date: getDate(16) });
  [store.rice, store.A1] = [store.rice - 1000, store.A1 - 20];
  await assertTrueStock();

  // One truck is unloaded but not confirmed, and one is still on the road.
  await startDay(30);
  await supplyGenerator();
  const unloadedWaybill = await sendTruck([
    { item: "rice", quantity: 500 },
    { item: "amoxicillin", quantity: 300 },
  ]);
  const lateWaybill = await sendTruck([{ item: "diesel", quantity: 900 }]);
  [store.rice, store.diesel, store.B2] = [store.rice + 500 - 65, store.diesel - 12, 300];
  await startCount(page);
  await page.getByRole("checkbox", { name: `Waybill ${unloadedWaybill} ` }).click();
  await clickButton(await fillDialog(page, {}), "Submit");
  await page.getByRole("checkbox", { checked: true }).waitFor();
  const { rice, diesel, A1, B2 } = store;
  await submitSheet(page, {
    rice: `${rice}`,
    diesel: `${diesel}`,
    "amoxicillin, lot A1": `${A1}`,
    "amoxicillin, lot B2": `${B2}`,
  });
  await waitForText(page.getByRole("list", { name: "Queue" }), /Shortage: 65 kg rice/);
  await clearResults(page);
  await openPage(page, "Stock");
  await clickButton(locateRow(page, "Stock", "diesel"), "Receive");
  await page.getByLabel("Where do the goods come from?").selectOption(lateWaybill);
  await clickButton(page, "Keep everything");
  await submitEntry();
  store.diesel += 900;
  await serveHouseholds(1);
  await assertTrueStock();
  assert.deepEqual(await Promise.all(refusals), ["unbooked_documents", "unbooked_documents"]);
});
