/** @file Stocktakes among late, early and pending documents end with the true stock. Concurrent tests use different items. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  advanceDeviceClock,
  answerQuestion,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  locateRow,
  openPage,
  openReceipt,
  signIn,
  submitDialog,
  waitForText,
  setDeviceTime,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { startFixture } from "./fixture.js";
import { clearResults, fetchStock, fillSheet, reviewSheet, startCount, submitCount, submitSheet } from "./stocktake.js";

/** @import { Page } from "playwright-core" */
/** @import { EntryRequest, Line } from "../../crates/node/console/types.js" */

const { cluster, browser, devices, describeOnDevices } = await startFixture();
const { date: today } = await cluster.getNode(0).sendRequest("status");
const EARLIER_TODAY = { Earlier: /** @type {const} */ (true), Date: today };

/**
 * @param {Page} page
 * @param {string} name
 */
function locateCount(page, name) {
  return page.getByRole("group", { name: `Count of ${name}`, exact: true });
}

/**
 * @param {number} depot
 * @param {Line[]} lines
 * @returns {Promise<string>} The name of the waybill that brings `lines` to `depot`, once its node has it.
 */
async function sendTruck(depot, lines) {
  const sender = depot + 2;
  const { sequence, height } = await cluster
    .getNode(sender)
    .commitEntry({ kind: "transfer", counterparty: depot, lines });
  await waitUntil(() => cluster.getNode(depot).sendRequest(`waybills?min_height=${height}`));
  return `${sender}-${sequence}`;
}

/**
 * @param {Page} page
 * @param {string} waybill
 */
async function tickWaybill(page, waybill) {
  const checkbox = page.getByRole("checkbox", { name: `Waybill ${waybill} ` });
  await checkbox.click();
  await page.getByRole("dialog").waitFor();
  await submitDialog(page);
  assert.ok(await checkbox.isChecked());
}

describeOnDevices("counts", 3, ({ depot, node, openAs }) => {
  it("keeps the stock when a receipt that the count saw is booked after it", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await submitCount(page, { diesel: "21000" }, { hasUnbookedDocuments: true });
    await clearResults(page);
    await node.commitEntry({ kind: "issue", item: "diesel", quantity: 200, recipient: "generator-1" });
    await openPage(page, "Stock");
    await clickButton(await openReceipt(page, "diesel", { Quantity: "1000", ...EARLIER_TODAY }), "Submit");
    await answerQuestion(page, /1 ?000 L .*diesel.*count/i, "Yes, they were counted");
    await clearResults(page);
    assert.equal(await fetchStock(node, "diesel"), 20_800);
    await openPage(page, "Entries");
    await waitForText(locateRow(page, "Entries", "1 000 L diesel").filter({ hasText: "Receive" }), /Recorded/);
  });

  it("books a counted truck once, with the true shortage, when its waybill is ticked", async (test) => {
    const waybill = await sendTruck(depot, [{ item: "rice", quantity: 500 }]);
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await fillSheet(page, { rice: "100200" });
    await waitForText(locateCount(page, "rice"), /Book: 100 000 kg\. Surplus: 200 kg/);
    await tickWaybill(page, waybill);
    await waitForText(locateCount(page, "rice"), /Book: 100 500 kg\. Shortage: 300 kg/);
    await reviewSheet(page, {});
    await waitForText(page.getByRole("dialog"), /rice 100 200 kg, book 100 500 kg Shortage: 300 kg/);
    await submitDialog(page);
    await waitForText(await assertVerdict(page, "Count", "Recorded"), /Shortage: 300 kg rice/);
    assert.equal(await fetchStock(node, "rice"), 100_200);
  });

  it("shows a waybill's goods once after its confirmation is reversed and made again", async (test) => {
    const goods = { item: "amoxicillin", quantity: 70, lot: "TWICE" };
    await cluster.getNode(depot + 2).commitEntry({ kind: "receive", ...goods, expires_on: "2099-01-31" });
    const waybill = await sendTruck(depot, [goods]);
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await tickWaybill(page, waybill);
    const row = page.getByRole("group", { name: /^Count of .*TWICE/ });
    await waitForText(row, /Book: 70 dose/);
    const { sequence } = await waitUntil(async () => {
      /** @type {{entries: import("../../crates/node/console/types.js").Submission[]}} */
      const { entries } = await node.sendRequest("entries?item=amoxicillin");
      const isOwn = (/** @type {EntryRequest} */ entry) => `${entry.counterparty}-${entry.waybill}` === waybill;
      return entries.find(({ entry, outcome }) => isOwn(entry) && outcome) ?? assert.fail("not committed");
    });
    await node.commitEntry({ kind: "reverse", target_sequence: Number(sequence) });
    await waitForText(row, /Book: 0 dose/);
    await tickWaybill(page, waybill);
    await waitForText(row, /Book: 70 dose/);
    await waitForText(page.getByText(`Waybill ${waybill} is confirmed`).first(), /confirmed: 70 dose [^,]*$/);
  });

  it("books one loss when counted goods are written off afterwards", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await submitCount(page, { kerosene: "19750" }, { hasUnbookedDocuments: true });
    await clearResults(page);
    await openPage(page, "Stock");
    await clickButton(locateRow(page, "Stock", "kerosene"), "Write off");
    await clickButton(await fillDialog(page, { Quantity: "250", Reason: "damaged", ...EARLIER_TODAY }), "Submit");
    await answerQuestion(page, /250 L .*kerosene/i, "Yes, they were gone before the count");
    await clearResults(page);
    assert.equal(await fetchStock(node, "kerosene"), 19_750);
  });

  it("confirms the waybill of a depot's truck that a clerk starts to receive", async (test) => {
    const oldStock = await fetchStock(node, "paracetamol");
    const waybill = await sendTruck(depot, [{ item: "paracetamol", quantity: 700 }]);
    const page = await openAs(test, "clerk", "Stock");
    await clickButton(locateRow(page, "Stock", "paracetamol"), "Receive");
    const dialog = await fillDialog(page, { "Where do the goods come from?": "depot" });
    assert.equal(await dialog.getByLabel("Quantity").isVisible(), false);
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /need its waybill/);
    await dialog.getByLabel("Where do the goods come from?").selectOption(waybill);
    await clickButton(dialog, "Keep everything");
    await submitDialog(page);
    await clearResults(page);
    await openPage(page, "Transfers");
    await waitForText(locateRow(page, "Closed", `Waybill ${waybill}`), /700 tablet arrived/);
    assert.equal(await fetchStock(node, "paracetamol"), oldStock + 700);
  });

  it("keeps its cut-off and its input through a reload, and flags a missing digit", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    const cutOff = await page.locator(".cut-off").innerText();
    await fillSheet(page, { beans: "2020" });
    await node.commitEntry({ kind: "issue", item: "beans", quantity: 150_000, recipient: "clinic-1" });
    await page.reload();
    await waitForText(locateCount(page, "beans"), /Book: 20 000 kg\. Shortage: 17 980 kg \(90%\)/);
    assert.equal(await page.locator(".cut-off").innerText(), cutOff);

    await reviewSheet(page, {});
    const dialog = page.getByRole("dialog");
    await clickButton(dialog, "Submit");
    await waitForText(dialog, /Not counted, and left as they are: rice; .*Large differences: beans/);
    await clickButton(dialog, "Cancel");
    await submitSheet(page, { beans: "20200" });
    await clearResults(page);
    assert.equal(await fetchStock(node, "beans"), 20_050_000);
  });

  it("counts a lot that a truck brings, one that the book lacks, and one that is at 0", async (test) => {
    const goods = { item: "amoxicillin", quantity: 40 };
    await cluster.getNode(depot + 2).commitEntry({ kind: "receive", ...goods, lot: "TRUCK", expires_on: "2090-01-31" });
    await node.commitEntry({ kind: "receive", ...goods, lot: "EMPTY", expires_on: "2091-01-31" });
    await node.commitEntry({ kind: "issue", ...goods, lot: "EMPTY", recipient: "clinic-1" });
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await tickWaybill(page, await sendTruck(depot, [goods]));
    for (const [lot, date] of Object.entries({ found: "2092-01-31", empty: "2091-01-31" })) {
      await clickButton(page, "Another lot of amoxicillin");
      await submitDialog(page, { Lot: lot, "Expiry date": date });
    }
    await clickButton(page, "Another lot of amoxicillin");
    const dialog = await fillDialog(page, { Lot: "truck", "Expiry date": "2090-01-31" });
    await clickButton(dialog, "Save");
    await waitForText(dialog.getByRole("alert"), /Lot TRUCK has a row already/);
    await clickButton(dialog, "Cancel");
    const quantities = Object.entries({ TRUCK: 38, FOUND: 12, EMPTY: 3 });
    await submitSheet(
      page,
      Object.fromEntries(quantities.map(([lot, count]) => [`amoxicillin, lot ${lot}`, `${count}`])),
    );
    await clearResults(page);
    for (const [lot, quantity] of quantities) assert.equal(await fetchStock(node, "amoxicillin", lot), quantity);
  });

  it("prints a sheet that is typed in on another device after goods have moved", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await page.emulateMedia({ media: "print" });
    const paper = await page.locator("body").innerText();
    assert.match(paper, /^Stocktake: Depot \d\s+Cut-off: .*\soil\s+9\s000 L\s+L\s.*Typed in by$/s);
    await node.commitEntry({ kind: "issue", item: "oil", quantity: 150_000, recipient: "clinic-1" });

    const otherPage = await openAs(test, "supervisor", "Stocktake");
    await clickButton(otherPage, "Type in an earlier count");
    const fields = { Date: today, "After entry": /after entry (\d+)/.exec(paper)?.[1] ?? "" };
    await clickButton(await fillDialog(otherPage, fields), "Open");
    await reviewSheet(otherPage, { oil: "9200" });
    await waitForText(otherPage.getByRole("dialog"), /oil 9 200 L, book 9 000 L Surplus: 200 L/);
    await submitDialog(otherPage);
    await clearResults(otherPage);
    assert.equal(await fetchStock(node, "oil"), 9_050_000);
  });
});

describeOnDevices("later counts", 1, ({ depot, node, openAs }) => {
  it("names every counted item of a waybill in one question that a clerk can answer", async (test) => {
    const waybill = await sendTruck(depot, [
      { item: "rice", quantity: 500 },
      { item: "diesel", quantity: 300 },
    ]);
    const [rice, diesel] = [(await fetchStock(node, "rice")) + 490, (await fetchStock(node, "diesel")) + 300];
    const page = await openAs(test, "supervisor", "Stock");
    await submitCount(page, { rice: String(rice), diesel: String(diesel) }, { hasUnbookedDocuments: true });
    await clearResults(page);

    const clerkPage = await openAs(test, "clerk", "Transfers");
    await clickButton(locateRow(clerkPage, "Incoming", `Waybill ${waybill}`), "Confirm arrival");
    await clickButton(clerkPage, "Keep everything");
    await clickButton(await fillDialog(clerkPage, EARLIER_TODAY), "Submit");
    await answerQuestion(clerkPage, /500 kg .*rice.*300 L .*diesel/i, "Yes, they were counted (all 2)");
    await clearResults(clerkPage);
    assert.deepEqual([await fetchStock(node, "rice"), await fetchStock(node, "diesel")], [rice, diesel]);
  });

  it("includes a counted truck that a clerk has confirmed since the cut-off", async (test) => {
    const waybill = await sendTruck(depot, [{ item: "kerosene", quantity: 400 }]);
    const trueStock = (await fetchStock(node, "kerosene")) + 395;
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    const clerkPage = await openAs(test, "clerk", "Transfers");
    await clickButton(locateRow(clerkPage, "Incoming", `Waybill ${waybill}`), "Confirm arrival");
    await clickButton(clerkPage, "Keep everything");
    await submitDialog(clerkPage);
    await clearResults(clerkPage);

    await page.getByRole("checkbox", { name: /^Entry .*400 L kerosene/ }).click();
    await page.getByRole("checkbox", { checked: true }).waitFor();
    await submitSheet(page, { kerosene: String(trueStock) });
    await clearResults(page);
    assert.equal(await fetchStock(node, "kerosene"), trueStock);
  });

  it("includes a counted delivery that a clerk has booked as now since the cut-off, and no later one", async (test) => {
    const oldStock = await fetchStock(node, "diesel");
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    const receipt = { kind: "receive", item: "diesel", occurred_on: "now" };
    for (const quantity of [600, 90]) await node.commitEntry({ ...receipt, quantity });
    await page.getByRole("checkbox", { name: "Receive, 600 L diesel" }).click();
    await fillSheet(page, { diesel: String(oldStock + 595) });
    await waitForText(locateCount(page, "diesel"), /Shortage: 5 L/);
    await submitSheet(page, {});
    await clearResults(page);
    assert.equal(await fetchStock(node, "diesel"), oldStock + 595 + 90);
  });

  it("does not date a waiting receipt by the midnight of the device's wrong clock", async (test) => {
    const [page, oldStock] = [await openAs(test, "supervisor", "Stock"), await fetchStock(node, "oil")];
    await submitCount(page, { oil: String(oldStock / 1000) });
    await clearResults(page);
    await openPage(page, "Stock");
    await advanceDeviceClock(page, Date.parse(today) - 10_000 - Date.now());
    const unblock = await blockRequests(page, "**/v1/entries");
    await openReceipt(page, "oil", { Quantity: "300" });
    await submitDialog(page);
    await setDeviceTime(page, Date.parse(today) + 20_000);
    unblock();
    await clickButton(page, "No, they arrived after the count");
    await clearResults(page);
    assert.equal(await fetchStock(node, "oil"), oldStock + 300_000);
  });

  it("takes no cut-off while a receipt is unsent on the device", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    const unblock = await blockRequests(page, "**/v1/entries");
    await openReceipt(page, "rice", { Quantity: "77" });
    await submitDialog(page);
    await openPage(page, "Stocktake");
    await clickButton(page, "Start count");
    await page.getByText("Send or cancel them first").waitFor();
    unblock();
    await clearResults(page);
    const trueStock = await fetchStock(node, "rice");
    await submitCount(page, { rice: String(trueStock) });
    await waitForText(await assertVerdict(page, "Count", "Recorded"), /No difference/);
    assert.equal(await fetchStock(node, "rice"), trueStock);
  });

  it("asks whether a supply preceded a count that has only a date", async (test) => {
    // No other test has moved beans at that depot today.
    const otherNode = cluster.getNode(depot + 2);
    await otherNode.commitEntry({ kind: "issue", item: "beans", quantity: 150_000, recipient: "clinic-1" });
    const page = await signIn(test, browser, otherNode);
    await openPage(page, "Stocktake");
    await clickButton(page, "Type in an earlier count");
    await clickButton(await fillDialog(page, { Date: today }), "Open");
    await reviewSheet(page, { beans: "20200" });
    await answerQuestion(page, /150 kg/, "No, after the count");
    await submitDialog(page);
    await clearResults(page);
    assert.equal(await fetchStock(otherNode, "beans"), 20_050_000);
  });
});

it("counts the true stock in a stall, while a receipt waits", async (test) => {
  const [{ node, openAs }] = devices;
  const trueStock = (await fetchStock(node, "diesel")) + 650 - 20;
  const page = await openAs(test, "supervisor", "Stock");
  const remoteNodes = cluster.nodes.slice(2);
  for (const remoteNode of remoteNodes) await remoteNode.kill();
  await waitUntil(async () => assert.notEqual((await node.sendRequest("status")).state, "ready"));
  await openReceipt(page, "diesel", { Quantity: "650" });
  await submitDialog(page);
  await page.getByText("The other depots have not confirmed it yet").waitFor();

  await startCount(page);
  await reviewSheet(page, { diesel: String(trueStock) });
  await waitForText(page.getByRole("dialog"), /Shortage: 20 L/);
  await submitDialog(page);
  for (const remoteNode of remoteNodes) remoteNode.start();
  await clearResults(page);
  assert.equal(await fetchStock(node, "diesel"), trueStock);
});
