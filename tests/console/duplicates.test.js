/** @file No event is booked twice, whichever devices enter it and whenever the node is out of reach. */

import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { describe, it } from "node:test";
import {
  answerQuestion,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  holdRequests,
  locateCard,
  locateRow,
  openPage,
  patchReplies,
  scanCard,
  setBasket,
  submitDialog,
  submitReceipt,
  submitRow,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { createCard, startFixture } from "./fixture.js";
import { submitCount } from "./stocktake.js";

const { devices } = await startFixture();
const [desktop, phone] = devices;

/**
 * @param {import("./fixture.js").Device} device
 * @param {string} query
 * @returns {Promise<number>} The number of the node's submissions that match `query`.
 */
async function countSubmissions({ node }, query) {
  return (await waitUntil(() => node.sendRequest(`entries?${query}`))).entries.length;
}

describe("duplicates", { concurrency: 2 }, () => {
  describe("at a node that keeps its disk", { concurrency: 3 }, () => {
    const { node, openAs, openCounter } = desktop;

    it("issues once for scans at the gate and at the scoop on two devices, and follows a reversal", async (test) => {
      const [gate, scoop, card] = [await openCounter(test), await openCounter(test), createCard()];
      await scanCard(gate, card);
      await locateCard(gate, `Card ${card}`)
        .getByText(/not confirmed|Entry \d/)
        .waitFor();
      await scanCard(scoop, card);
      const verdict = await assertVerdict(scoop, `Card ${card}`, "Issued earlier");
      await assertVerdict(gate, `Card ${card}`, "Hand over");
      const { entries } = await node.sendRequest(`entries?card=${card}`);
      assert.equal(entries.length, 1);

      await node.commitEntry({ kind: "reverse", target_sequence: entries[0].sequence });
      await waitForText(verdict, /do not hand over.*Reversed/i);
    });

    it("names and offers the items of a basket that the earlier issue lacks", async (test) => {
      const [page, card] = [await openCounter(test), createCard()];
      await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
      await setBasket(page, { oil: "1" });
      await scanCard(page, card);
      const verdict = await assertVerdict(page, `Card ${card}`, "Issued earlier");
      await waitForText(verdict, /It lacks 1 L oil\./);
      await clickButton(verdict, "Issue only what it lacks");
      await waitForText(verdict, /^✓ hand over/i);
      assert.deepEqual([await node.getUsedQuantity(card, "rice"), await node.getUsedQuantity(card, "oil")], [5, 1000]);
    });

    it("issues other items to a card on another device without a question", async (test) => {
      const [page, card] = [await openCounter(test), createCard()];
      await node.commitEntry({ kind: "issue", item: "oil", quantity: 500, household: card });
      await scanCard(page, card);
      await assertVerdict(page, `Card ${card}`, "Hand over");
    });

    it("issues once if two devices checked a card at the same time", async (test) => {
      const [first, second, card] = [await openCounter(test), await openCounter(test), createCard()];
      const release = await holdRequests(second, "**/v1/entries");
      await Promise.all([second.waitForRequest("**/v1/entries"), scanCard(second, card)]);
      await scanCard(first, card);
      await assertVerdict(first, `Card ${card}`, "Hand over");
      release();
      await assertVerdict(second, `Card ${card}`, "Issued earlier");
      assert.equal(await countSubmissions(desktop, `card=${card}`), 1);
    });

    it("receives once if two devices checked a load at the same time", async (test) => {
      const [first, second] = [await openAs(test, "clerk", "Stock"), await openAs(test, "secondClerk", "Stock")];
      const release = await holdRequests(second, "**/v1/entries");
      await Promise.all([second.waitForRequest("**/v1/entries"), submitReceipt(second, "oil", "730")]);
      await submitReceipt(first, "oil", "730");
      await assertVerdict(first, "Receive", "Recorded");
      release();
      await assertVerdict(second, "Receive", "Not sent");
      const { entries } = await node.sendRequest("entries?item=oil&without_card=true");
      assert.equal(entries.filter((/** @type {any} */ { entry }) => entry.quantity === 730_000).length, 1);
    });

    it("displays the earlier issue of a basket that exceeds the allowance, and issues the rest with one tap", async (test) => {
      const [page, card, servedCard] = [await openAs(test, "clerk", "Counter"), createCard(), createCard()];
      for (const quantity of [10, 20])
        await node.commitEntry({ kind: "issue", item: "rice", quantity, household: card });
      const { sequence } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 50, household: servedCard });
      await setBasket(page, { rice: "50" });
      for (const barcode of [servedCard, card]) await scanCard(page, barcode);
      await waitForText(
        await assertVerdict(page, `Card ${servedCard}`, "Issued earlier"),
        new RegExp(`Entry ${sequence} `),
      );
      const verdict = await assertVerdict(page, `Card ${card}`, "Issued earlier");
      await waitForText(verdict, /See also entry .*Possible now: 20 kg rice/);
      assert.equal(await node.getUsedQuantity(card, "rice"), 30);
      await clickButton(verdict, "Issue what remains");
      await waitForText(verdict, /^✓ hand over.*20 kg rice/i);
      assert.equal(await node.getUsedQuantity(card, "rice"), 50);
    });

    it("does not repeat a tally row by a scan, or a scan by a tally row with a lot", async (test) => {
      const [page, card] = [await openCounter(test), createCard()];
      const { date } = await node.sendRequest("status");
      await node.commitEntry({ kind: "late_issue", item: "rice", quantity: 5, household: card, issued_on: date });
      await scanCard(page, card);
      await assertVerdict(page, `Card ${card}`, "Issued earlier");

      const goods = { item: "amoxicillin", quantity: 10 };
      await node.commitEntry({ kind: "receive", ...goods, quantity: 99, lot: "L1", expires_on: "2089-01-31" });
      await node.commitEntry({ kind: "issue", ...goods, household: card });
      const tallyPage = await openAs(test, "supervisor", "Tally");
      await clickButton(tallyPage, "Book a sheet");
      const row = {
        "Date on the sheet": date,
        "Card number": String(card),
        amoxicillin: "10",
        "Lot of amoxicillin": "L1",
      };
      const dialog = await fillDialog(tallyPage, row);
      await clickButton(dialog, "Submit");
      await answerQuestion(tallyPage, /Already entered/, "Cancel");
    });

    it("holds an entry whose first try was lost if another device has entered it since", async (test) => {
      const page = await openAs(test, "clerk", "Stock");
      const unblock = await blockRequests(page, /\/v1\/entries(?!\?)/);
      await Promise.all([page.waitForRequest("**/v1/entries"), submitReceipt(page, "kerosene", "610")]);
      await node.commitEntry({ kind: "receive", item: "kerosene", quantity: 610 });
      unblock();
      const verdict = await assertVerdict(page, "Receive", "Not sent");
      await clickButton(verdict, "Cancel");
      await verdict.waitFor({ state: "detached" });
      assert.equal(await countSubmissions(desktop, "item=kerosene&without_card=true"), 1);
    });

    it("selects the first basket's issue after a second basket was refused", async (test) => {
      const [page, card] = [await openCounter(test), createCard()];
      await scanCard(page, card);
      const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
      await setBasket(page, { rice: "", kerosene: "11" });
      await scanCard(page, card);
      await clickButton(verdict, "Issue the new basket");
      await waitForText(verdict.first(), /do not hand over/i);
      await setBasket(page, { rice: "5", kerosene: "" });
      await scanCard(page, card);

      await waitForText(verdict.first(), /5 kg rice.*Entry \d+/);
      assert.equal(await node.getUsedQuantity(card, "rice"), 5);
    });

    for (const [name, stale] of Object.entries({ "is catching up": true, "has gone back in time": false })) {
      it(`issues nothing for a rescan while the node ${name}`, async (test) => {
        const [page, card] = [await openCounter(test), createCard()];
        await scanCard(page, card);
        const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
        await patchReplies(page, "**/v1/status", () => ({ stale, date: "2020-01-01" }));
        for (let count = 0; count < 3; count++) await page.waitForResponse("**/v1/status");
        await scanCard(page, card);

        await waitForText(verdict, /Issue again|Scanned again/);
        assert.equal((await node.sendRequest(`entries?card=${card}`)).entries.length, 1);
      });
    }

    it("holds a tally row that this device booked before and saved again without its node", async (test) => {
      const [page, card] = [await openAs(test, "supervisor", "Tally"), createCard()];
      const row = { "Date on the sheet": (await node.sendRequest("status")).date, rice: "5" };
      await submitRow(page, card, row);
      const verdict = await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
      const unblock = await blockRequests(page, "**/v1/**");
      await submitRow(page, card, row);
      await verdict.nth(1).waitFor();
      unblock();
      await waitForText(verdict.first(), /not sent.*Already entered by dara: .*5 kg rice, on \d+ \w+/i);
      assert.equal(await node.getUsedQuantity(card, "rice"), 5);
    });

    it("holds an entry that was saved during an outage if the node has an equal one", async (test) => {
      const page = await openAs(test, "clerk", "Stock");
      await locateRow(page, "Stock", "paracetamol").waitFor();
      const unblock = await blockRequests(page, "**/v1/**");
      await node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 70 });
      await (await submitReceipt(page, "paracetamol", "70")).waitFor({ state: "detached" });
      unblock();
      const verdict = await assertVerdict(page, "Receive", "Not sent");
      assert.equal(await countSubmissions(desktop, "item=paracetamol"), 1);

      await clickButton(verdict, "Submit it anyway");
      await waitForText(verdict, /^✓ recorded/i);
      assert.equal(await countSubmissions(desktop, "item=paracetamol"), 2);
    });

    it("keeps a dialog through Back and Escape while it waits for the node, and books it once", async (test) => {
      const page = await openAs(test, "clerk", "Stock");
      const release = await holdRequests(page, "**/v1/predictions*");
      await submitReceipt(page, "diesel", "600");
      for (const key of ["Escape", "Escape"]) await page.keyboard.press(key);
      await page.goBack();
      release();
      await page.locator("dialog").waitFor({ state: "detached" });
      await openPage(page, "Stock");

      await assertVerdict(page, "Receive", "Recorded");
      assert.equal(await countSubmissions(desktop, "item=diesel"), 1);
    });

    it("questions a receipt that the displayed total already includes, unless its quantity differs", async (test) => {
      await node.commitEntry({ kind: "receive", item: "beans", quantity: 800_000 });
      const page = await openAs(test, "clerk", "Stock");
      await submitReceipt(page, "beans", "800");
      await answerQuestion(page, /Already entered by .*receive, 800 kg beans/, "Cancel");
      await submitDialog(page, { Quantity: "300" });
      await assertVerdict(page, "Receive", "Recorded");
    });
  });

  describe("at a node that loses its disk", { concurrency: 1 }, () => {
    it("finds a receipt, a count and a tally row that applied before the node lost their ids, and lists each once", async (test) => {
      const [{ node, openAs }, card] = [phone, createCard()];
      const page = await openAs(test, "supervisor", "Stock");
      const unblock = await blockRequests(page, /\/v1\/entries\//);
      await submitReceipt(page, "diesel", "400");
      await waitForText(locateRow(page, "Stock", "diesel"), /20.400/);
      await submitCount(page, { kerosene: "19990" });
      await openPage(page, "Tally");
      await submitRow(page, card, { "Date on the sheet": (await node.sendRequest("status")).date, rice: "5" });
      await waitUntil(async () => assert.equal(await node.getUsedQuantity(card, "rice"), 5));
      await node.kill();
      await rm(node.dataDirectory, { recursive: true });
      // The check of an entry without an id is repeated after a 503, although the height stands still.
      let refusalCount = 0;
      await page.route("**/v1/predictions*", (route) =>
        route.request().postDataJSON().kind === "reverse" && refusalCount++ < 6
          ? route.fulfill({ status: 503, json: {} })
          : route.fallback(),
      );
      node.start();
      unblock();
      await clickButton(page.getByRole("dialog"), "Cancel");
      await openPage(page, "Entries");
      for (const subject of ["Receive", "Count", `Late issue to card ${card}`])
        await waitForText(locateCard(page, subject), /^✓ recorded/i);
      await page.reload();
      await waitForText(locateRow(page, "Entries", `card ${card}`), /Recorded/);
      assert.equal(await locateRow(page, "Entries", "Unknown").count(), 0);
      assert.equal(await node.getUsedQuantity(card, "rice"), 5);
    });

    it("issues once although the node lost its disk between a check and its try", async (test) => {
      const { node, openCounter } = phone;
      const [first, second, card] = [await openCounter(test), await openCounter(test), createCard()];
      await Promise.all(
        Array.from({ length: 8 }, () => node.commitEntry({ kind: "receive", item: "oil", quantity: 1 })),
      );
      await node.commitEntry({ kind: "issue", item: "oil", quantity: 500, household: card });
      const unblock = await blockRequests(first, /\/v1\/entries(?!\?)/);
      await Promise.all([first.waitForRequest("**/v1/entries"), scanCard(first, card)]);
      await node.kill();
      await rm(node.dataDirectory, { recursive: true });
      node.start();
      await scanCard(second, card);
      await assertVerdict(second, `Card ${card}`, "Hand over");
      unblock();
      await assertVerdict(first, `Card ${card}`, "Issued earlier");
      assert.equal(await node.getUsedQuantity(card, "rice"), 5);
    });

    it("finds, and does not repeat, an issue whose id the node lost with its disk", async (test) => {
      const { node, openAs, openCounter } = phone;
      const [page, card] = [await openCounter(test), createCard()];
      await page.route(/\/v1\/entries$/, async (route) => {
        await route.fetch();
        await route.abort();
      });
      const unblock = await blockRequests(page, /\/v1\/entries\//);
      await scanCard(page, card);
      await waitUntil(async () => assert.equal(await node.getUsedQuantity(card, "rice"), 5));
      const { sequence } = (await node.sendRequest(`entries?card=${card}`)).entries[0];
      await node.kill();
      await rm(node.dataDirectory, { recursive: true });
      await page.unroute(/\/v1\/entries$/);
      unblock();
      node.start();
      const verdict = locateCard(page, `Card ${card}`);
      await waitForText(verdict, /issued earlier/i);

      const entriesPage = await openAs(test, "supervisor", "Entries");
      await entriesPage.getByLabel("Entry number").fill(String(sequence));
      const row = locateRow(entriesPage, "Entries", `Card ${card}`);
      await waitForText(row.first(), /Recorded/);

      await scanCard(page, card);
      await waitForText(verdict.first(), new RegExp(`issued earlier.*Entry ${sequence}`, "i"));
      assert.equal(await node.getUsedQuantity(card, "rice"), 5);

      await clickButton(row, "Reverse");
      await submitDialog(entriesPage, { Reason: "entry_error" });
      await waitForText(verdict.first(), /do not hand over.*reversed/i);
    });
  });
});
