/** @file The check for an earlier entry covers the right times and entries, and its question names what it found. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  advanceDeviceClock,
  answerQuestion,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  holdRequests,
  locateCard,
  locateRow,
  openPage,
  openReceipt,
  patchReplies,
  scanCard,
  setBasket,
  submitDialog,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { createCard, startFixture, switchUser } from "./fixture.js";
import { submitCount } from "./stocktake.js";

/** @import { Page } from "playwright-core" */

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;

const { cluster, devices } = await startFixture();
const [{ node, openAs, openCounter }, phone] = devices;

/**
 * Saves a receipt of 500 of `item` without a connection.
 * @param {Page} page
 * @param {string} item
 * @returns {Promise<() => void>} Restores the connection.
 */
async function saveReceipt(page, item) {
  await locateRow(page, "Stock", item).waitFor();
  const unblock = await blockRequests(page, "**/v1/**");
  await (await submitReceipt(page, item, "500")).waitFor({ state: "detached" });
  return unblock;
}

describe("the check for an earlier entry", { concurrency: 4 }, () => {
  it("finds an equal receipt behind a page of others, and names it among them", async (test) => {
    const page = await phone.openAs(test, "clerk", "Stock");
    const reconnect = await saveReceipt(page, "paracetamol");
    await phone.node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 500 });
    for (let round = 0; round < 14; round++) {
      const receive = () => phone.node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 7 });
      await Promise.all(Array.from({ length: 15 }, receive));
    }
    reconnect();
    await waitForText(await assertVerdict(page, "Receive", "Not sent"), /Already entered[^.]* 500 .*207 more entries/);
  });

  it("asks whether a count saw a receipt that was saved before it, although another receipt followed", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const reconnect = await saveReceipt(page, "diesel");
    await node.commitEntry({ kind: "count", item: "diesel", quantity: 20_500, has_unbooked_documents: false });
    await node.commitEntry({ kind: "receive", item: "diesel", quantity: 120 });
    reconnect();
    const verdict = await assertVerdict(page, "Receive", "Not sent");
    await clickButton(verdict, "Submit it anyway");
    await waitForText(verdict, /before .*count/);
    await page.waitForTimeout(500);
    await verdict.getByRole("button", { name: /^Yes/ }).click();
    await waitForText(verdict, /^✓ recorded/i);
    await waitForText(locateRow(page, "Stock", "diesel"), /20.620 L/);
  });

  it("questions a receipt behind another device's count during its dialog, but not behind its own", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await submitCount(page, { kerosene: "20000" });
    await openPage(page, "Stock");
    await submitReceipt(page, "kerosene", "300");
    await assertVerdict(page, "Receive", "Recorded");

    await waitForText(locateRow(page, "Stock", "kerosene"), /20.300/);
    const dialog = await openReceipt(page, "kerosene", { Quantity: "500" });
    await node.commitEntry({ kind: "count", item: "kerosene", quantity: 20_350, has_unbooked_documents: false });
    await clickButton(dialog, "Submit");
    await answerQuestion(page, /before .*count/, /^No/);
    await waitForText(locateRow(page, "Stock", "kerosene"), /20.850/);
  });

  it("tells the node how long a saved receipt has waited", async (test) => {
    await node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 500 });
    const page = await openAs(test, "clerk", "Stock");
    const reconnect = await saveReceipt(page, "paracetamol");
    await advanceDeviceClock(page, HOUR_MS);
    const request = page.waitForRequest("**/v1/predictions*");
    reconnect();
    assert.ok((await request).postDataJSON().repetition_check.age_s >= 3600);
    await assertVerdict(page, "Receive", "Not sent");
  });

  it("does not send a scan hours after its first try was lost", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const unblock = await blockRequests(page, "**/v1/entries");
    await Promise.all([page.waitForRequest("**/v1/entries"), scanCard(page, card)]);
    await advanceDeviceClock(page, DAY_MS / 2);
    await waitForText(await assertVerdict(page, `Card ${card}`, "Do not hand over"), /could not be reached for hours/);
    unblock();
    assert.equal(await node.getUsedQuantity(card, "rice"), 0);
  });

  it("takes an imported row for a recent issue only if it has today's date or none", async (test) => {
    const page = await openCounter(test);
    await setBasket(page, { rice: "", paracetamol: "5" });
    const { date: today } = await node.sendRequest("status");
    for (const [date, heading] of [
      [new Date(Date.parse(today) - DAY_MS).toISOString().slice(0, 10), "Hand over"],
      [today, "Issued earlier"],
      ["unknown", "Issued earlier"],
    ]) {
      const card = createCard();
      const row = { kind: "issue", item: "paracetamol", quantity: 5, household: card, occurred_on: date };
      assert.equal((await node.commitEntry(row)).outcome, "applied");
      await scanCard(page, card);
      await assertVerdict(page, `Card ${card}`, heading);
    }
  });

  it("questions a confirmation behind one that names no waybill", async (test) => {
    const goods = { item: "kerosene", quantity: 1000 };
    const { sequence } = await cluster
      .getNode(2)
      .commitEntry({ kind: "transfer", ...goods, counterparty: phone.depot });
    const page = await phone.openAs(test, "clerk", "Transfers");
    await clickButton(locateRow(page, "Incoming", `2-${sequence}`), "Confirm arrival");
    await phone.node.commitEntry({ kind: "confirm", ...goods, quantity: 400, counterparty: 2 });
    const dialog = await fillDialog(page, { "Any remainder": "return" });
    await dialog.getByLabel(/^Kept of/).fill("400");
    await clickButton(dialog, "Submit");
    await answerQuestion(page, /Already entered/, "Cancel");
  });

  it("does not repeat another device's issue of the new basket", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    await setBasket(page, { rice: "", kerosene: "2" });
    await node.commitEntry({ kind: "issue", item: "kerosene", quantity: 2, household: card });
    await scanCard(page, card);
    await clickButton(verdict, "Issue the new basket");
    await waitForText(verdict.first(), /issued earlier/i);
    assert.equal(await node.getUsedQuantity(card, "kerosene"), 2);
  });

  it("sends a saved correction of an expiry date although its lot was counted since", async (test) => {
    const goods = { item: "amoxicillin", lot: "L7", quantity: 40 };
    await node.commitEntry({ kind: "receive", ...goods, expires_on: "2099-01-31" });
    const page = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(page, "Lots", "L7"), "Correct expiry");
    const unblock = await blockRequests(page, "**/v1/**");
    await submitDialog(page, { "Expiry date": "2098-01-31" });
    await node.commitEntry({ kind: "count", ...goods, has_unbooked_documents: false });
    unblock();
    await waitForText(page.locator(".card"), /^✓ recorded/i);
  });

  it("keeps a card green when the device's clock and the ledger pass midnight together", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const midnightUnixMs = Date.parse((await node.sendRequest("status")).date) + DAY_MS;
    await advanceDeviceClock(page, midnightUnixMs - 5000 - Date.now());
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Hand over");
    await advanceDeviceClock(page, midnightUnixMs + 5000 - Date.now());
    await patchReplies(page, "**/v1/status", () => ({ date: new Date(midnightUnixMs).toISOString().slice(0, 10) }));
    for (let count = 0; count < 3; count++) await page.waitForResponse("**/v1/status");
    await assertVerdict(page, `Card ${card}`, "Hand over");
  });

  it("withdraws its question when the entry that it names is reversed", async (test) => {
    const page = await phone.openAs(test, "clerk", "Stock");
    const reconnect = await saveReceipt(page, "oil");
    const { sequence } = await phone.node.commitEntry({ kind: "receive", item: "oil", quantity: 500_000 });
    reconnect();
    const verdict = await assertVerdict(page, "Receive", "Not sent");
    await phone.node.commitEntry({ kind: "reverse", target_sequence: Number(sequence) });
    await waitForText(verdict, /^✓ recorded/i);
  });

  it("does not issue again after a step of the device's clock", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await scanCard(page, card);
    const firstId = await (await assertVerdict(page, `Card ${card}`, "Hand over")).getAttribute("id");
    await advanceDeviceClock(page, 9 * HOUR_MS);
    await scanCard(page, card);
    await page.locator(`#${firstId}`).waitFor({ state: "detached" });
    await assertVerdict(page, `Card ${card}`, "Issued earlier");
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("serves a card whose issue was reversed once, also after a step of the device's clock", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    const [{ sequence }] = (await node.sendRequest(`entries?card=${card}`)).entries;
    await node.commitEntry({ kind: "reverse", target_sequence: sequence });
    await waitForText(verdict, /do not hand over/i);
    await advanceDeviceClock(page, 9 * HOUR_MS);
    await scanCard(page, card);
    await waitForText(verdict, /^✓ hand over/i);
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("does not issue the first of two uncleared baskets again after a step of the device's clock", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    await setBasket(page, { rice: "", kerosene: "2" });
    await scanCard(page, card);
    await clickButton(verdict, "Issue the new basket");
    await waitForText(verdict.first(), /^✓ hand over.*kerosene/i);
    await setBasket(page, { rice: "5", kerosene: "" });
    await advanceDeviceClock(page, 9 * HOUR_MS);
    await scanCard(page, card);
    await verdict.filter({ hasText: /has issued this already/ }).waitFor();
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("does not offer a clerk to send a supervisor's saved entry", async (test) => {
    const page = await phone.openAs(test, "supervisor", "Stock");
    await blockRequests(page, "**/v1/predictions*");
    await clickButton(locateRow(page, "Stock", "rice"), "Write off");
    await submitDialog(page, { Quantity: "3", Reason: "stolen" });
    await switchUser(page, "clerk");
    await openPage(page, "Stock");
    const verdict = locateCard(page, "Write off");
    await waitForText(verdict, /Saved on this device by dara/);
    assert.deepEqual(await verdict.getByRole("button").allInnerTexts(), ["Cancel"]);
  });

  it("says that an entry is not recorded if the node has refused each of its tries", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const statuses = [429, 429];
    await page.route("**/v1/entries", (route) =>
      route.fulfill({ status: statuses.shift() ?? 422, json: { detail: "no" } }),
    );
    await submitReceipt(page, "beans", "41");
    await assertVerdict(page, "Receive", "Not recorded");
  });

  it("keeps an accepted entry although a slower tab's prediction is refused", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const slowTab = await page.context().newPage();
    await slowTab.goto(page.url());
    await slowTab.getByRole("navigation").waitFor();
    await slowTab.route("**/v1/predictions*", (route) => route.fulfill({ status: 422, json: { detail: "no" } }));
    const [releaseSlowTab, releasePage, releaseResult] = [
      await holdRequests(slowTab, "**/v1/predictions*"),
      await holdRequests(page, "**/v1/predictions*"),
      await holdRequests(page.context(), /\/v1\/entries\//),
    ];
    await Promise.all([slowTab.waitForRequest("**/v1/predictions*"), scanCard(page, card)]);
    releasePage();
    await waitForText(locateCard(page, `Card ${card}`), /not confirmed/);
    await Promise.all([slowTab.waitForResponse("**/v1/predictions*"), releaseSlowTab()]);
    releaseResult();
    await assertVerdict(page, `Card ${card}`, "Hand over");
  });
});
