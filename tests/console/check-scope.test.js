/** @file The check for an earlier entry covers the right times and entries, and its question names what it found. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  advanceDeviceClock,
  ageCollections,
  assertVerdict,
  blockRequests,
  clickButton,
  expectKnownBug,
  fillDialog,
  holdRequests,
  locateCard,
  locateRow,
  openPage,
  openReceipt,
  patchReplies,
  patchSubmissions,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { createCard, startFixture, switchUser } from "./fixture.js";

/** @import { Page } from "playwright-core" */
/** @import { Submission } from "../../crates/node/console/types.js" */

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;

const { browser, cluster, devices } = await startFixture();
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

  it("holds a saved receipt whose item was counted since, although another receipt followed", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const reconnect = await saveReceipt(page, "diesel");
    await node.commitEntry({ kind: "count", item: "diesel", quantity: 20_500 });
    await node.commitEntry({ kind: "receive", item: "diesel", quantity: 120 });
    reconnect();
    await waitForText(await assertVerdict(page, "Receive", "Not sent"), /has counted this item since/);
  });

  it("questions a receipt behind another device's count during its dialog, but not behind its own", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(page, "Stock", "kerosene"), "Count");
    await submitDialog(page, { "Counted quantity": "20000" });
    await submitReceipt(page, "kerosene", "300");
    await assertVerdict(page, "Receive", "Recorded");

    await waitForText(locateRow(page, "Stock", "kerosene"), /20.300/);
    await openReceipt(page, "kerosene");
    await node.commitEntry({ kind: "count", item: "kerosene", quantity: 20_350 });
    const dialog = await fillDialog(page, { Quantity: "500" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /has counted this item since/);
  });

  it("compares a saved receipt with the 30 minutes before it was saved", async (test) => {
    await node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 500 });
    const page = await openAs(test, "clerk", "Stock");
    await patchSubmissions(page, ({ submitted_unix_ms: unixMs }) => ({ submitted_unix_ms: unixMs - HOUR_MS }));
    const reconnect = await saveReceipt(page, "paracetamol");
    await advanceDeviceClock(page, HOUR_MS);
    reconnect();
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

  it("takes an imported row for a recent issue only if it has a recent date or none", async (test) => {
    const page = await openCounter(test);
    const { date: today } = await node.sendRequest("status");
    for (const [date, heading] of [
      ["2020-01-01", "Hand over"],
      [today, "Issued earlier"],
      [undefined, "Issued earlier"],
    ]) {
      const [card, source] = [createCard(), encodeURIComponent(JSON.stringify({ file: "f", date }))];
      const row = { id: `row-${card}`, kind: "issue", item: "rice", quantity: 5, household: card };
      await node.sendRequest(`entries?source=${source}`, row);
      await scanCard(page, card);
      await assertVerdict(page, `Card ${card}`, heading);
    }
  });

  it("questions a tally row whose card was scanned on its local date, a day earlier in UTC", async (test) => {
    const [page, card] = [await signIn(test, browser, node, { timezoneId: "Pacific/Efate" }), createCard()];
    const { date } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    const scanUnixMs = Date.parse(date ?? "") - 2 * HOUR_MS;
    const scanDate = new Date(scanUnixMs).toISOString().slice(0, 10);
    await patchSubmissions(page, () => ({ date: scanDate, submitted_unix_ms: scanUnixMs }));
    await openPage(page, "Tally");
    await clickButton(page, "Book a sheet");
    const dialog = await fillDialog(page, { "Date on the sheet": date ?? "", "Card number": String(card), rice: "5" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /Already entered/);
  });

  it("does not question a tally row because of a later scan or an imported row of another day", async (test) => {
    const [page, card] = [await openAs(test, "supervisor", "Tally"), createCard()];
    const scan = { kind: "issue", item: "rice", quantity: 5, household: card };
    const { date } = await node.commitEntry(scan, `console-${card}`);
    const row = encodeURIComponent(JSON.stringify({ file: "f", date: "2020-01-01" }));
    await node.sendRequest(`entries?wait_s=120&source=${row}`, { ...scan, id: `row-${card}` });
    const laterDay = { date: "2099-01-01", submitted_unix_ms: Date.parse("2099-01-01") };
    await patchSubmissions(page, ({ source }) => (source ? {} : laterDay));
    await clickButton(page, "Book a sheet");
    const dialog = await fillDialog(page, { "Date on the sheet": date ?? "", "Card number": String(card), rice: "5" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog, /is saved/);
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
    await waitForText(dialog.getByRole("alert"), /Already entered/);
  });

  it("asks about a saved receipt and an item without a limit that a gap of the history may hide", async (test) => {
    const [page, card] = [await openAs(test, "clerk", "Stock"), createCard()];
    const { date, height } = await node.sendRequest("status");
    await patchReplies(page, /without_id=true/, () => ({ gap_end_date: date }));
    await patchReplies(page, "**/v1/status", () => ({ history_gaps: [{ last_height: height + 1000 }] }));
    (await saveReceipt(page, "oil"))();
    await waitForText(await assertVerdict(page, "Receive", "Not sent"), /lacks entries/);

    await openPage(page, "Counter");
    await setBasket(page, { paracetamol: "10" });
    await scanCard(page, card);
    await clickButton(await assertVerdict(page, `Card ${card}`, "Do not hand over"), "Issue again");
    await waitForText(locateCard(page, `Card ${card}`).first(), /^✓ hand over/i);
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

  it("counts a recurring stock while the depot's latest entries are pending", async (test) => {
    await phone.node.commitEntry({ kind: "count", item: "diesel", quantity: 19_990 });
    await phone.node.commitEntry({ kind: "receive", item: "diesel", quantity: 10 });
    const page = await phone.openAs(test, "supervisor", "Counter");
    await patchReplies(
      page,
      /entries\?limit=20&allow_stale=true(&min_height=\d+)?$/,
      (/** @type {{entries: Submission[]}} */ { entries }) => ({
        entries: Array(20).fill({ ticket: Number(entries[0]?.ticket) + 1, status: "pending" }),
      }),
    );
    await openPage(page, "Stock");
    await clickButton(locateRow(page, "Stock", "diesel"), "Count");
    await submitDialog(page, { "Counted quantity": "19995" });
    await assertVerdict(page, "Count", "Recorded");
  });

  it("does not repeat an issue that was pending for hours when the card was scanned", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    /** @type {Submission["status"]} */
    let status = "pending";
    await patchSubmissions(page, ({ submitted_unix_ms: unixMs }) => ({
      status,
      submitted_unix_ms: unixMs - 9 * HOUR_MS,
    }));
    await scanCard(page, card);
    for (let count = 0; count < 4; count++) await page.waitForResponse(/entries\?card=/);
    status = "committed";
    await assertVerdict(page, `Card ${card}`, "Issued earlier");
  });

  it("sends a saved correction of an expiry date although its lot was counted since", async (test) => {
    const goods = { item: "amoxicillin", lot: "L7", quantity: 40 };
    await node.commitEntry({ kind: "receive", ...goods, expires_on: "2099-01-31" });
    const page = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(page, "Lots", "L7"), "Correct expiry");
    const unblock = await blockRequests(page, "**/v1/**");
    await submitDialog(page, { "Expiry date": "2098-01-31" });
    await node.commitEntry({ kind: "count", ...goods });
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

  it("is expected to take an issue for recent after a night in which the node's clock stood still", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const { date } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    const noonUnixMs = Date.parse(date ?? "") + 1.5 * DAY_MS;
    await advanceDeviceClock(page, noonUnixMs - Date.now());
    await patchReplies(page, "**/v1/status", () => ({ date: new Date(noonUnixMs).toISOString().slice(0, 10) }));
    for (let count = 0; count < 3; count++) await page.waitForResponse("**/v1/status");
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, /./);
    expectKnownBug("a stopped clock keeps an issue recent", (await node.getUsedQuantity(card, "rice")) === 10);
  });

  it("finds an issue from before a step of the node's clock", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    await patchSubmissions(page, ({ submitted_unix_ms: unixMs }) => ({
      submitted_unix_ms: unixMs - 9 * HOUR_MS,
      clock_step_s: 9 * 3600,
    }));
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Issued earlier");
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("issues anew a day or a week after the correction of a clock that was a month ahead", async (test) => {
    const page = await openCounter(test);
    let [dayCount, stepS] = [0, 0];
    await patchSubmissions(page, ({ submitted_unix_ms: unixMs, date }) => ({
      submitted_unix_ms: unixMs + (30 - dayCount) * DAY_MS,
      clock_step_s: stepS,
      date: date && new Date(Date.parse(date) - dayCount * DAY_MS).toISOString().slice(0, 10),
    }));
    // In the second case the week has passed in a step of the clock.
    for ([dayCount, stepS] of /** @type {const} */ ([
      [1, -30 * 86_400],
      [7, -23 * 86_400],
    ])) {
      await ageCollections(page, dayCount);
      const card = createCard();
      await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
      await scanCard(page, card);
      await assertVerdict(page, `Card ${card}`, "Hand over");
    }
  });

  it("is expected to miss an issue from before a step of the node's clock and a restart", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    await patchSubmissions(page, ({ submitted_unix_ms: unixMs }) => ({ submitted_unix_ms: unixMs - 9 * HOUR_MS }));
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, /./);
    expectKnownBug("a clock step hides an issue", (await node.getUsedQuantity(card, "rice")) === 5);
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

  it("keeps a reversed issue after a step of the device's clock, but not after a night", async (test) => {
    const page = await openCounter(test);
    let ageMs = 0;
    await patchSubmissions(page, ({ submitted_unix_ms: unixMs }) => ({ submitted_unix_ms: unixMs - ageMs }));
    for (const [nodeAgeMs, heading, usedQuantity] of /** @type {const} */ ([
      [0, "Do not hand over", 0],
      [9 * HOUR_MS, "Hand over", 5],
    ])) {
      const card = createCard();
      await scanCard(page, card);
      const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
      const [firstId, sequence] = [
        await verdict.getAttribute("id"),
        /Entry (\d+)/.exec(await verdict.innerText())?.[1],
      ];
      await node.commitEntry({ kind: "reverse", target_sequence: Number(sequence) });
      await waitForText(verdict, /do not hand over/i);
      await advanceDeviceClock(page, 9 * HOUR_MS + nodeAgeMs);
      ageMs = nodeAgeMs;
      await scanCard(page, card);
      await page.locator(`#${firstId}`).waitFor({ state: "detached" });
      await assertVerdict(page, `Card ${card}`, heading);
      assert.equal(await node.getUsedQuantity(card, "rice"), usedQuantity);
    }
  });

  it("finds an issue from before a restart with which the node's clock left the ledger's date", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    await page.route("**/v1/**", async (route) => {
      const response = await route.fetch().catch(() => null);
      if (!response) return;
      const headers = { ...response.headers(), date: new Date(Date.now() + 30 * DAY_MS).toUTCString() };
      await route.fulfill({ response, headers, json: { ...(await response.json()), start_ticket: undefined } });
    });
    await page.waitForResponse("**/v1/status");
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Issued earlier");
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

  it("questions a tally row whose card was scanned before a correction of the node's clock", async (test) => {
    const [page, card] = [await signIn(test, browser, node, { timezoneId: "America/Guatemala" }), createCard()];
    const { date } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    const sheetUnixMs = Date.parse(date ?? "") - DAY_MS;
    const sheetDate = new Date(sheetUnixMs).toISOString().slice(0, 10);
    const step = { submitted_unix_ms: sheetUnixMs + 5 * HOUR_MS, clock_step_s: 11 * 3600 };
    await patchSubmissions(page, () => ({ date: sheetDate, ...step }));
    await openPage(page, "Tally");
    await clickButton(page, "Book a sheet");
    const dialog = await fillDialog(page, { "Date on the sheet": sheetDate, "Card number": String(card), rice: "5" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /Already entered/);
  });

  it("asks about an item without a limit in a gap, beside one with a limit", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const { date } = await node.commitEntry({ kind: "issue", item: "paracetamol", quantity: 10, household: card });
    await patchReplies(page, /entries\?card=/, (/** @type {{entries: object[]}} */ { entries }) => ({
      entries: entries.map((submission) => ({ ...submission, outcome: "rejected" })),
      gap_end_date: date,
    }));
    await setBasket(page, { paracetamol: "10" });
    await scanCard(page, card);
    await waitForText(await assertVerdict(page, `Card ${card}`, "Do not hand over"), /may have collected/);
    assert.equal(await node.getUsedQuantity(card, "rice"), 0);
  });

  it("asks about a receipt behind a gap that the page's total includes, unless the gap is old", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    let { date } = await node.sendRequest("status");
    await patchReplies(page, /without_id=true/, () => ({ gap_end_date: date }));
    await patchReplies(page, "**/v1/status", () => ({ history_gaps: [{ last_height: 1 }] }));
    const dialog = await submitReceipt(page, "beans", "321");
    await waitForText(dialog.getByRole("alert"), /lacks entries/);
    await page.keyboard.press("Escape");
    date = "2020-01-01";
    await blockRequests(page, "**/v1/entries");
    await Promise.all([page.waitForRequest("**/v1/entries"), submitReceipt(page, "beans", "321")]);
  });

  it("does not offer a clerk to send a supervisor's saved entry", async (test) => {
    const page = await phone.openAs(test, "supervisor", "Stock");
    await blockRequests(page, /\/v1\/entries\?without_card/);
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
    const statuses = [412, 429];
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
