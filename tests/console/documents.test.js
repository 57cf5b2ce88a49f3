/** @file Documents that are late, typed twice or outdated end with the true stock. Concurrent tests use different items. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  answerQuestion,
  assertVerdict,
  clickButton,
  fillDialog,
  holdRequests,
  locateRow,
  openPage,
  openReceipt,
  submitDialog,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { addDays, startFixture } from "./fixture.js";
import { clearResults, fetchStock, fillSheet, startCount, submitSheet } from "./stocktake.js";

/** @import { Line } from "../../crates/node/console/types.js" */

const { cluster, devices } = await startFixture();
const [desktop, phone] = devices;
const { date: today } = await desktop.node.sendRequest("status");
const createEarlierTime = (/** @type {number} */ dayCount) => ({
  Earlier: /** @type {const} */ (true),
  Date: addDays(today, -dayCount),
});

/**
 * @param {number} sender
 * @param {number} receiver
 * @param {Line[]} lines
 * @returns {Promise<{kind: string, counterparty: number, waybill: number, occurred_on: string}>} A confirmation without goods.
 */
async function sendTruck(sender, receiver, lines) {
  const { sequence, height } = await cluster
    .getNode(sender)
    .commitEntry({ kind: "transfer", counterparty: receiver, lines });
  await waitUntil(() => cluster.getNode(receiver).sendRequest(`waybills?min_height=${height}`));
  return { kind: "confirm", counterparty: sender, waybill: Number(sequence), occurred_on: "now" };
}

describe("documents", { concurrency: 4 }, () => {
  const { node, openAs } = desktop;

  it("questions a delivery note that is booked again with another date or quantity, and no other note", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    const note = { Supplier: "Port Fuel", "Delivery note number": "DN-4471", Quantity: "6 drums" };
    await openReceipt(page, "diesel", note);
    await submitDialog(page);
    await clearResults(page);
    const otherPage = await openAs(test, "clerk", "Stock");
    const dialog = await openReceipt(otherPage, "diesel", { ...note, ...createEarlierTime(1) });
    for (const fields of [{ Quantity: "1 200 l" }, { Quantity: "1190", "Delivery note number": "dn 4471" }]) {
      await clickButton(await fillDialog(otherPage, /** @type {Record<string, string>} */ ({ ...fields })), "Submit");
      await answerQuestion(otherPage, /Already entered by dara.*DN-4471/, "Cancel");
      await waitForText(dialog.getByRole("alert"), /Nothing was recorded/);
    }
    await submitDialog(otherPage, { Quantity: "1200", "Delivery note number": "DN-4472" });
    await clearResults(otherPage);
    assert.equal(await fetchStock(node, "diesel"), 22_400);
  });

  it("questions a write-off that is booked as earlier and as now, but not those of two earlier dates", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    const fillWriteOff = async (/** @type {Record<string, string | true>} */ time) => {
      await clickButton(locateRow(page, "Stock", "beans"), "Write off");
      return fillDialog(page, { Quantity: "35", Reason: "damaged", ...time });
    };
    for (const dayCount of [2, 1]) {
      await fillWriteOff(createEarlierTime(dayCount));
      await submitDialog(page);
      await clearResults(page);
    }
    await clickButton(await fillWriteOff({}), "Submit");
    await answerQuestion(page, /Already entered by dara: write off, 35 kg beans/, "Cancel");
    assert.equal(await fetchStock(node, "beans"), 19_930_000);
  });

  it("books a submitted form whose tab is closed while it waits for the node", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    await holdRequests(page, "**/v1/predictions*");
    const prediction = page.waitForRequest("**/v1/predictions*");
    await submitReceipt(page, "paracetamol", "300");
    await prediction;
    const [url, otherPage] = [page.url(), await page.context().newPage()];
    await page.close();
    await otherPage.goto(url);
    await assertVerdict(otherPage, "Receive", "Recorded");
    assert.equal(await fetchStock(node, "paracetamol"), 50_300);
  });

  it("closes a submitted form that a second tab has queued, and asks no question about it", async (test) => {
    const page = await phone.openAs(test, "clerk", "Stock");
    const release = await holdRequests(page, "**/v1/predictions*");
    const prediction = page.waitForRequest("**/v1/predictions*");
    await submitReceipt(page, "rice", "40");
    await prediction;
    // A frozen tab claims no entry.
    await page.evaluate(() => void (BroadcastChannel.prototype.postMessage = () => {}));
    const otherPage = await page.context().newPage();
    await otherPage.goto(page.url());
    await assertVerdict(otherPage, "Receive", "Recorded");
    release();
    await waitUntil(async () => assert.deepEqual(await page.locator("dialog").allInnerTexts(), []));
    await assertVerdict(page, "Receive", "Recorded");
    assert.equal(await fetchStock(phone.node, "rice"), 100_040);
  });

  it("displays the warning of a form that is being checked while a second tab opens", async (test) => {
    const page = await phone.openAs(test, "supervisor", "Stock");
    const release = await holdRequests(page, "**/v1/predictions*");
    await clickButton(locateRow(page, "Stock", "kerosene"), "Write off");
    const dialog = await fillDialog(page, { Quantity: "900000", Reason: "damaged" });
    await Promise.all([page.waitForRequest("**/v1/predictions*"), clickButton(dialog, "Submit")]);
    const otherPage = await page.context().newPage();
    await otherPage.goto(page.url());
    await locateRow(otherPage, "Stock", "kerosene").waitFor();
    release();
    await waitForText(dialog.getByRole("alert"), /This will be refused/);
    assert.deepEqual((await phone.node.sendRequest("entries?item=kerosene")).entries, []);
  });

  it("books a submitted form whose page is reloaded while it waits for the node", async (test) => {
    const page = await phone.openAs(test, "clerk", "Stock");
    const release = await holdRequests(page, "**/v1/predictions*");
    const prediction = page.waitForRequest("**/v1/predictions*");
    await submitReceipt(page, "diesel", "70");
    await prediction;
    await page.reload();
    release();
    await assertVerdict(page, "Receive", "Recorded");
    assert.equal(await fetchStock(phone.node, "diesel"), 20_070);
  });

  it("ends a typed unit with its text, also on a reloaded sheet, and keeps a selected one", async (test) => {
    const page = await phone.openAs(test, "supervisor", "Stock");
    const dialog = await openReceipt(page, "diesel", { Quantity: "6 drums" });
    await fillDialog(page, { Quantity: "1200" });
    await waitForText(dialog.getByRole("status").first(), /= 1 200 L diesel/);
    await fillDialog(page, { "Unit of diesel": "drum", Quantity: "3" });
    await waitForText(dialog.getByRole("status").first(), /= 600 L diesel/);
    await clickButton(dialog, "Cancel");
    await startCount(page);
    await fillSheet(page, { diesel: "6 drums" });
    await page.reload();
    await fillSheet(page, { diesel: "1200" });
    await waitForText(page.getByRole("group", { name: "Count of diesel" }), /= 1 200 L diesel/);
    await clickButton(page, "Another lot of amoxicillin");
    await clickButton(await fillDialog(page, { Lot: "NEW 1", "Expiry date": "2090-01-31" }), "Save");
    await waitForText(dialog.getByRole("alert"), /NEW 1/);
  });

  it("warns of a date that lets a count absorb a delivery, unless that count expected documents", async (test) => {
    for (const [item, isExpected] of /** @type {const} */ ([
      ["rice", false],
      ["oil", true],
    ])) {
      const quantity = await fetchStock(node, item);
      await node.commitEntry({ kind: "count", item, quantity, has_unbooked_documents: isExpected });
    }
    const page = await openAs(test, "clerk", "Stock");
    const dialog = await openReceipt(page, "rice", { Quantity: "500" });
    for (const dayCount of [365, 2]) {
      await clickButton(await fillDialog(page, createEarlierTime(dayCount)), "Submit");
      await waitForText(dialog.getByRole("alert"), new RegExp(`is ${dayCount} days ago.*rice.*will not change`));
    }
    await submitDialog(page, { Now: true });
    await openReceipt(page, "oil", { Quantity: "70", ...createEarlierTime(2) });
    await submitDialog(page);
    await clearResults(page);
    assert.equal(await fetchStock(node, "rice"), 100_500);
  });

  it("writes off a lot that was counted as 0", async (test) => {
    const goods = { item: "amoxicillin", lot: "AB-3" };
    await node.commitEntry({ kind: "receive", ...goods, quantity: 700, expires_on: "2090-01-31" });
    await node.commitEntry({ kind: "count", ...goods, quantity: 0, has_unbooked_documents: true });
    const page = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(page, "Stock", "amoxicillin"), "Write off");
    const fields = { Quantity: "700", Lot: "(none)", Reason: "damaged", ...createEarlierTime(0) };
    await clickButton(await fillDialog(page, fields), "Submit");
    await answerQuestion(page, /Which lot/, "Lot AB-3");
    await answerQuestion(page, /gone when the count was taken/, "Yes, they were gone before the count");
    await waitForText(await assertVerdict(page, "Write off", "Recorded"), /already allowed for 700 dose/);
  });

  it("books a write-off and a transfer against the later expiry date of a lot", async (test) => {
    const goods = { item: "amoxicillin", lot: "AB-1" };
    await phone.node.commitEntry({ kind: "receive", ...goods, quantity: 500, expires_on: "2090-03-31" });
    await cluster.getNode(3).commitEntry({ kind: "receive", ...goods, quantity: 80, expires_on: "2090-09-30" });
    await phone.node.commitEntry({ ...(await sendTruck(3, 1, [{ ...goods, quantity: 80 }])), ...goods, quantity: 80 });
    const page = await phone.openAs(test, "supervisor", "Stock");
    const row = locateRow(page, "Lots", "30 Sep");
    await clickButton(row, "Write off");
    await submitDialog(page, { Quantity: "10", Reason: "damaged" });
    await clearResults(page);
    await clickButton(row, "Transfer");
    await submitDialog(page, { "To depot": "2", amoxicillin: "20" });
    await waitForText(row, / 50 dose/);
    await waitForText(locateRow(page, "Lots", "31 Mar"), / 500 dose/);
  });

  it("says what a take-back would book after the receiver has confirmed a part", async (test) => {
    const confirmation = await sendTruck(1, 3, [{ item: "beans", quantity: 400_000 }]);
    const page = await phone.openAs(test, "supervisor", "Transfers");
    await clickButton(locateRow(page, "Outgoing", "beans"), "Take back");
    const { height } = await cluster.getNode(3).commitEntry({ ...confirmation, item: "beans", quantity: 150_000 });
    await waitUntil(() => phone.node.sendRequest(`waybills?min_height=${height}`));
    const dialog = await fillDialog(page, {});
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /This takes back 250 kg beans/);
  });

  it("says what a request still needs after another depot has filled a part", async (test) => {
    await cluster.getNode(2).commitEntry({ kind: "request_stock", item: "paracetamol", quantity: 3000 });
    const page = await phone.openAs(test, "clerk", "Transfers");
    await clickButton(locateRow(page, "Requests of other depots", "paracetamol"), "Fill");
    const transfer = { kind: "transfer", item: "paracetamol", quantity: 2000, counterparty: 2 };
    const { height } = await cluster.getNode(3).commitEntry(transfer);
    await waitUntil(() => phone.node.sendRequest(`waybills?min_height=${height}`));
    const dialog = await fillDialog(page, {});
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /Still needed: 1 000 tablet/);
  });

  it("counts the first of a waybill's two loads, and not the second", async (test) => {
    const confirmation = await sendTruck(2, 0, [{ item: "kerosene", quantity: 500 }]);
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    for (const quantity of [300, 200]) await node.commitEntry({ ...confirmation, item: "kerosene", quantity });
    await page.getByRole("checkbox", { name: /^Entry .*200 L kerosene/ }).waitFor();
    await page.getByRole("checkbox", { name: /^Entry .*300 L kerosene/ }).click();
    await page.getByRole("checkbox", { name: /^Waybill .*kerosene/ }).waitFor({ state: "detached" });
    await submitSheet(page, { kerosene: "20300" });
    await waitForText(await assertVerdict(page, "Count", "Recorded"), /No difference/);
    assert.equal(await fetchStock(node, "kerosene"), 20_500);
  });

  it("confirms the rest of a partly confirmed waybill that is ticked", async (test) => {
    const oil = { item: "oil", quantity: 100_000 };
    const confirmation = await sendTruck(2, 1, [oil, { item: "kerosene", quantity: 400 }]);
    const page = await phone.openAs(test, "supervisor", "Stock");
    await startCount(page);
    await phone.node.commitEntry({ ...confirmation, lines: [oil] });
    await page.getByRole("checkbox", { name: /^Entry .*100 L oil/ }).click();
    await page.getByRole("checkbox", { name: /^Waybill .*: 400 L kerosene$/ }).click();
    await submitDialog(page);
    await clearResults(page);
    await submitSheet(page, { kerosene: "20400", oil: "9100" });
    await clearResults(page);
    assert.deepEqual(
      [await fetchStock(phone.node, "kerosene"), await fetchStock(phone.node, "oil")],
      [20_400, 9_100_000],
    );
    await openPage(page, "Transfers");
    await locateRow(page, "Closed", "kerosene").waitFor();
  });
});

it("marks the tokens and the valley as old as soon as the node does not answer", async (test) => {
  const pages = [await phone.openAs(test, "supervisor", "Tokens"), await phone.openAs(test, "auditor", "Valley")];
  for (const page of pages) await page.getByText(/^As of/).waitFor();
  for (const page of pages) await holdRequests(page, /\/v1\/(tokens|overview)/);
  await phone.node.kill();
  for (const page of pages) {
    await page.getByText(/^Old data/).waitFor();
    assert.equal(await page.getByText("does not answer").count(), 1);
  }
});
