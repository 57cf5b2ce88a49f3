/** @file Goods that were given on paper are booked exactly once, with each question answered once for a sheet. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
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
  setBasket,
  submitDialog,
  submitRow,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { addDays, createCard, startFixture } from "./fixture.js";

const { cluster, devices } = await startFixture();
const [desktop, phone] = devices;
const { node, openAs } = phone;
const { date: today } = await node.sendRequest("status");

/**
 * @param {string} item
 * @returns {Promise<number>}
 */
async function getStock(item) {
  const { balances } = await node.sendRequest(`balances?depot=${phone.depot}`);
  return balances.find((/** @type {{item: string}} */ balance) => balance.item === item).stock;
}

describe("a tally sheet", { concurrency: 3 }, () => {
  it("prints on one page, with a column for each item of the basket and no broken heading", async (test) => {
    const page = await desktop.openAs(test, "clerk", "Counter");
    const sevenItems = { beans: "1", kerosene: "1", diesel: "1", paracetamol: "10", amoxicillin: "10" };
    for (const [basket, rowCount] of /** @type {const} */ ([
      [{ rice: "10", oil: "1" }, 20],
      [sevenItems, 12],
    ])) {
      await page.emulateMedia({ media: "screen" });
      await openPage(page, "Counter");
      await setBasket(page, basket);
      await openPage(page, "Tally");
      assert.equal(await page.getByRole("button", { name: "Book a sheet" }).count(), 0);
      await page.emulateMedia({ media: "print" });
      await waitForText(
        page.locator("body"),
        /^Tally sheet: Depot \d Date .* Card number Household size rice \(kg\) 10 kg per household .*Signature 1 .* Booked by Booked on$/,
      );
      assert.equal(await page.locator(".sheet tbody tr").count(), rowCount);
      const brokenWords = await page.locator(".sheet th").evaluateAll((headers) =>
        headers.flatMap(({ firstChild: text }) => {
          const range = new Range();
          range.setStart(text ?? document, 0);
          range.setEnd(text ?? document, text?.textContent?.split(" ")[0]?.length ?? 0);
          return range.getClientRects().length > 1 ? range.toString() : [];
        }),
      );
      assert.deepEqual(brokenWords, []);
      for (const format of ["A4", "Letter"]) {
        const pdf = await page.pdf({ format, preferCSSPageSize: true });
        assert.equal(pdf.toString("latin1").match(/\/Type \/Page\b/g)?.length, 1, format);
      }
    }
  });

  it("marks a row that is over the allowance in its dialog, on its card and under Entries", async (test) => {
    const [page, card, excessCard] = [await openAs(test, "supervisor", "Tally"), createCard(), createCard()];
    const dialog = await submitRow(page, card, { "Date on the sheet": today, rice: "50", beans: "1,5" });
    await dialog.getByText(`Card ${card} of`).waitFor();
    await submitRow(page, excessCard, { rice: "60", beans: "1,5" });
    await waitForText(dialog.getByRole("alert"), /over its allowance of rice\./);
    await clickButton(await fillDialog(page, { "Submit it anyway": true }), "Submit");
    await dialog.getByText(`Card ${excessCard} of`).waitFor();
    await clickButton(dialog, "Cancel");

    await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
    await assertVerdict(page, `Late issue to card ${excessCard}`, "Recorded, over the allowance");
    const [reply] = (await node.sendRequest(`entries?card=${excessCard}`)).entries;
    assert.deepEqual([reply.over_allowance, reply.movements.length], [["rice"], 2]);
    assert.equal(await node.getUsedQuantity(excessCard, "rice"), 60);
    await openPage(page, "Entries");
    await waitForText(locateRow(page, "Entries", `card ${excessCard}`), /over the allowance/);
  });

  it("asks about a row that is booked or scanned already", async (test) => {
    const [page, bookedCard, scannedCard] = [await openAs(test, "supervisor", "Tally"), createCard(), createCard()];
    await node.commitEntry({ kind: "late_issue", item: "rice", quantity: 6, household: bookedCard, issued_on: today });
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: scannedCard });
    await submitRow(page, `0${bookedCard}`, { "Date on the sheet": today, rice: "6" });
    await answerQuestion(page, /Already entered by \w+: card \d+, 6 kg rice/, "Cancel");
    await submitRow(page, scannedCard, {});
    await answerQuestion(page, /Already entered by \w+: card \d+, 5 kg rice/, "Submit it anyway");
    await assertVerdict(page, `Late issue to card ${scannedCard}`, "Recorded");
    assert.deepEqual(
      [await node.getUsedQuantity(bookedCard, "rice"), await node.getUsedQuantity(scannedCard, "rice")],
      [6, 11],
    );
  });

  it("asks once whether a count saw its goods, and again for another item's count or another sheet", async (test) => {
    const page = await openAs(test, "supervisor", "Tally");
    for (const item of ["kerosene", "diesel"])
      await node.commitEntry({ kind: "count", item, quantity: 19_990, has_unbooked_documents: true });
    /** @type {[Record<string, string>, RegExp | null][]} */
    const rows = [
      [{ "Date on the sheet": today, kerosene: "4" }, /^Yes/],
      [{ kerosene: "6" }, null],
      [{ diesel: "1" }, /^No/],
      [{ diesel: "2" }, null],
      [{ "Date on the sheet": addDays(today, -1), diesel: "10" }, null],
      [{ "Date on the sheet": today, kerosene: "5" }, /^No/],
    ];
    for (const [fields, answer] of rows) {
      const card = createCard();
      const dialog = await submitRow(page, card, fields);
      if (answer) await answerQuestion(page, /before .*count/, answer);
      await dialog.getByText(`Card ${card} of`).waitFor();
      await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
    }
    await page.getByText("A count has already allowed for 6 L kerosene").waitFor();
    assert.deepEqual([await getStock("kerosene"), await getStock("diesel")], [19_985, 19_987]);
  });

  it("asks once for the lot", async (test) => {
    const [page, cards] = [await openAs(test, "supervisor", "Tally"), [createCard(), createCard()]];
    for (const [lot, expiresOn] of Object.entries({ EARLY: "2089-01-31", LATE: "2090-01-31" }))
      await node.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 90, lot, expires_on: expiresOn });
    await clickButton(page, "Book a sheet");
    await fillDialog(page, { "Date on the sheet": today });
    for (const card of cards) {
      const dialog = await submitRow(page, card, { amoxicillin: "10" });
      if (card === cards[0]) await answerQuestion(page, /lot/, /LATE/);
      await dialog.getByText(`Card ${card} of`).waitFor();
      await waitForText(await assertVerdict(page, `Late issue to card ${card}`, "Recorded"), /\(lot LATE\)/);
    }
  });
});

it("asks again about a count that is made while a sheet is booked", async (test) => {
  const [page, count] = [await openAs(test, "supervisor", "Tally"), { kind: "count", has_unbooked_documents: true }];
  for (const [quantity, answer] of /** @type {const} */ ([
    [1000, /^No/],
    [992, /^Yes/],
  ])) {
    await node.commitEntry({ ...count, item: "kerosene", quantity });
    const card = createCard();
    await submitRow(page, card, { ...(quantity === 1000 && { "Date on the sheet": today }), kerosene: "4" });
    await answerQuestion(page, /already gone/, answer);
    await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
  }
  assert.equal(await getStock("kerosene"), 992);
});

it("books an unsent scan that was given on paper under its date, and asks about a count that followed", async (test) => {
  const [page, card, stock] = [await openAs(test, "supervisor", "Counter"), createCard(), await getStock("oil")];
  const otherPage = await openAs(test, "clerk", "Counter");
  for (const device of [page, otherPage]) await setBasket(device, { oil: "1" });
  const [unblock, verdict] = [await blockRequests(page, "**/v1/**"), locateCard(page, `Card ${card}`)];
  await scanCard(page, card);
  await clickButton(verdict, "Given on paper");
  await node.commitEntry({ kind: "count", item: "oil", quantity: stock - 1000, has_unbooked_documents: true });
  unblock();
  await waitForText(verdict, /already gone/);
  await page.waitForTimeout(500);
  await verdict.getByRole("button", { name: /^Yes/ }).click();
  await waitForText(verdict, /already given/i);
  await scanCard(otherPage, card);
  await assertVerdict(otherPage, `Card ${card}`, "Issued earlier");
  assert.deepEqual([await getStock("oil"), await node.getUsedQuantity(card, "oil")], [stock - 1000, 1000]);
});

it("replaces a scan by its row if their quantities differ", async (test) => {
  const [page, card, stock] = [await openAs(test, "supervisor", "Tally"), createCard(), await getStock("rice")];
  await node.commitEntry({ kind: "issue", item: "rice", quantity: 10, household: card });
  await submitRow(page, card, { "Date on the sheet": today, rice: "20" });
  await answerQuestion(page, /10 kg rice.*This row has card \d+, 20 kg rice/, /^Same handover/);
  await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
  assert.deepEqual([await getStock("rice"), await node.getUsedQuantity(card, "rice")], [stock - 20, 20]);
});

it("books each handover of a stall once, whether its scan applies or is refused", async (test) => {
  const [page, tallyPage] = [await openAs(test, "supervisor", "Counter"), await openAs(test, "supervisor", "Tally")];
  // The ledger will refuse the scans of the last two.
  const cards = [createCard(), createCard(), createCard(), createCard()];
  const [markedCard, unmarkedCard, refusedMarkedCard, refusedCard] = cards.map((card) => `Card ${card}`);
  for (const household of cards.slice(2)) {
    await desktop.node.commitEntry({ kind: "issue", item: "rice", quantity: 48, household });
    await waitUntil(async () => assert.equal(await node.getUsedQuantity(household, "rice"), 48));
  }
  const stock = await getStock("rice");
  await setBasket(page, { rice: "5" });
  const stoppedNodes = [cluster.getNode(2), cluster.getNode(3)];
  for (const stoppedNode of stoppedNodes) await stoppedNode.kill();
  for (const card of cards) await scanCard(page, card);
  await waitForText(page.getByRole("alert"), /serve them on a tally sheet/);
  for (const card of cards) await waitForText(locateCard(page, `Card ${card}`), /not confirmed it|to be refused/);
  for (const subject of [markedCard, refusedMarkedCard]) {
    await page.waitForTimeout(500);
    await clickButton(locateCard(page, String(subject)), "Given on paper");
  }
  for (const card of [Number(cards[1]), Number(cards[3])]) {
    const dialog = await submitRow(tallyPage, card, { "Date on the sheet": today, rice: "5" });
    await dialog.getByText(`Card ${card} of`).waitFor();
    await waitForText(locateCard(tallyPage, `Late issue to card ${card}`), /has no result yet/);
  }
  stoppedNodes.forEach((stoppedNode) => stoppedNode.start());

  await assertVerdict(page, String(markedCard), "Already given");
  await waitForText(await assertVerdict(page, String(unmarkedCard), "Hand over"), /if the goods were given on paper/);
  await waitForText(await assertVerdict(page, String(refusedCard), "Do not hand over"), /must book its row/);
  await assertVerdict(tallyPage, `Late issue to card ${cards[1]}`, "Not sent");
  await assertVerdict(tallyPage, `Late issue to card ${cards[3]}`, "Recorded, over the allowance");
  await clickButton(await assertVerdict(page, String(refusedMarkedCard), "Given, but not booked"), "Book it");
  await clickButton(page.getByRole("dialog"), "Submit");
  await submitDialog(page, { "Submit it anyway": true });
  await assertVerdict(page, `Late issue to card ${cards[2]}`, "Recorded, over the allowance");
  assert.equal(await getStock("rice"), stock - 20);
});
