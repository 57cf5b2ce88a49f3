/** @file A verdict stays true while time passes, cards are scanned again and other devices act. */

import assert from "node:assert/strict";
import { it } from "node:test";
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
  patchReplies,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { createCard, startFixture, switchUser } from "./fixture.js";

/** The console ignores a second tap within this time. */
const DOUBLE_TAP_MS = 500;

const { cluster, browser, describeOnDevices } = await startFixture();

describeOnDevices("verdicts", 3, ({ node, decimalMark, openAs, openCounter }) => {
  /** @param {import("node:test").TestContext} test */
  async function issueToNewCard(test) {
    const [page, card] = [await openCounter(test), createCard()];
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    return { page, card, verdict, sequence: Number((await verdict.innerText()).match(/Entry (\d+)/)?.[1]) };
  }

  /**
   * @param {number} card
   * @param {number} expectedQuantity
   */
  async function waitForUsedRice(card, expectedQuantity) {
    await waitUntil(async () => assert.equal(await node.getUsedQuantity(card, "rice"), expectedQuantity));
  }

  it("says hand over at exactly one of two depots that serve one card at once", async (test) => {
    const [otherPage, card] = [await signIn(test, browser, cluster.getNode(2)), createCard()];
    const pages = [await openAs(test, "clerk", "Counter"), otherPage];
    for (const page of pages) await setBasket(page, { rice: "30" });
    await Promise.all(pages.map((page) => scanCard(page, card)));

    const verdicts = await Promise.all(pages.map((page) => assertVerdict(page, `Card ${card}`, /hand over/i)));
    const headings = await Promise.all(verdicts.map((verdict) => verdict.getByRole("heading").textContent()));
    assert.deepEqual(headings.sort(), ["Do not hand over", "Hand over"]);
  });

  it("turns red after a reversal on another device, stays red after a reload, and serves the next scan", async (test) => {
    const { page, card, verdict } = await issueToNewCard(test);
    const supervisorPage = await openAs(test, "supervisor", "Entries");
    const row = locateRow(supervisorPage, "Entries", `Card ${card}`);
    await clickButton(row, "Reverse");
    await submitDialog(supervisorPage, { Reason: "entry_error" });
    await waitForText(verdict, /do not hand over.*Reversed by entry \d+/i);
    await waitForText(row, /Reversed by entry \d+\.$/);

    await page.reload();
    await assertVerdict(page, `Card ${card}`, "Do not hand over");
    assert.equal(await node.getUsedQuantity(card, "rice"), 0);
    await scanCard(page, card);
    await waitForText(verdict, /^✓ hand over/i);
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("displays no stored green card that it cannot check", async (test) => {
    const { page, card, verdict, sequence } = await issueToNewCard(test);
    const unblock = await blockRequests(page, /\/v1\/(entries|handovers)/);
    await advanceDeviceClock(page, 60_000);
    await waitForText(verdict, /ask a supervisor/i);
    await node.commitEntry({ kind: "reverse", target_sequence: sequence });
    await page.addInitScript(() => {
      const recordGreenCard = () => document.querySelector(".card.go") && sessionStorage.setItem("was-green", "true");
      new MutationObserver(recordGreenCard).observe(document, { childList: true, subtree: true });
    });
    await page.reload();
    await assertVerdict(page, `Card ${card}`, "Ask a supervisor");
    unblock();

    await waitForText(verdict, /do not hand over/i);
    assert.equal(await page.evaluate(() => sessionStorage.getItem("was-green")), null);
  });

  it("selects a rescanned card instead of issuing twice, and questions a further scan", async (test) => {
    const { page, card, verdict } = await issueToNewCard(test);
    const otherCard = createCard();
    for (const barcode of [otherCard, otherCard, `000${card}`]) await scanCard(page, barcode);
    await assertVerdict(page, `Card ${otherCard}`, "Hand over");
    await waitForText(verdict, /^✓ hand over.*Scanned again/i);
    assert.deepEqual(await page.locator(".card-subject").allTextContents(), [`Card ${card}`, `Card ${otherCard}`]);

    await scanCard(page, card);
    await waitForText(verdict, /issued earlier/i);
    for (const servedCard of [card, otherCard]) assert.equal(await node.getUsedQuantity(servedCard, "rice"), 5);
    await page.keyboard.press("F2");
    await verdict.waitFor({ state: "detached" });
    assert.deepEqual(await page.locator(".card-subject").allTextContents(), [`Card ${otherCard}`]);
  });

  it("questions an uncleared green card after an hour", async (test) => {
    const { page, card, verdict } = await issueToNewCard(test);
    await advanceDeviceClock(page, 3_600_000);
    await waitForText(verdict, /issued earlier/i);
    await scanCard(page, card);
    await waitForText(verdict, /issued earlier.*Issue again/i);
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("drops a mistyped scan of a served card, and does not flag that card's handover", async (test) => {
    const { page, card, verdict } = await issueToNewCard(test);
    await scanCard(page, card);
    await waitForText(verdict, /Scanned again/);
    await clickButton(verdict, "Wrong card");
    await answerQuestion(page, /Which time/, /^Only the last/);
    await waitForText(verdict, /^✓ hand over.*Entry \d+\.(?! Scanned)/i);
    await waitUntil(async () => {
      await page.keyboard.press("F2");
      assert.equal(await verdict.count(), 0);
    });

    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Issued earlier");
    await page.waitForTimeout(DOUBLE_TAP_MS);
    await clickButton(verdict, "Wrong card");
    await verdict.waitFor({ state: "detached" });
    assert.equal(await page.locator("dialog").count(), 0);
    assert.equal((await node.sendRequest(`entries?card=${card}`)).entries.length, 1);
  });

  it("flags a card that was reported as wrong while it was pending, and never turns it green", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await page.evaluate(() => {
      const recordGreenCard = () => document.querySelector(".counter .card.go") && (document.title = "green");
      new MutationObserver(recordGreenCard).observe(document, { childList: true, subtree: true });
    });
    const unblock = await blockRequests(page, /\/v1\/entries\//);
    await scanCard(page, card);
    const verdict = locateCard(page, `Card ${card}`);
    await clickButton(verdict, "Wrong card");
    await waitForText(verdict, /do not hand over/i);
    unblock();
    await waitForText(verdict, /do not hand over.*Flagged as a wrong card/i);
    const supervisorPage = await openAs(test, "supervisor", "Entries");
    const { sequence } = (await node.sendRequest(`entries?card=${card}`)).entries.at(-1);
    await locateRow(supervisorPage, "Flagged for a supervisor", `Entry ${sequence}`).waitFor();
    assert.notEqual(await page.title(), "green");
  });

  it("follows the node's verdict on a lot's expiry while the height stands still", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    let isExpired = false;
    const handover = { is_allowed: false, code: "lot_blocked", reason: "lot AX-7 is now expired" };
    await patchReplies(page, "**/v1/handovers*", () => (isExpired ? { by_sequence: [handover] } : {}));
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    isExpired = true;
    await waitForText(verdict, /do not hand over.*Lot AX-7 is now expired/i);
    isExpired = false;
    await waitForText(verdict, /^✓ hand over/i);
  });

  it("withdraws a green card while its node reports that it lags", async (test) => {
    const { page, verdict } = await issueToNewCard(test);
    let isStale = true;
    const handover = { is_allowed: false, code: "unchecked", reason: "the node lacks later blocks" };
    await patchReplies(page, "**/v1/handovers*", () => (isStale ? { by_sequence: [handover] } : {}));
    await waitForText(verdict, /ask a supervisor/i);
    isStale = false;
    await waitForText(verdict, /^✓ hand over/i);
  });

  it("does not spend an allowance on a scan that waited unsent overnight", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const unblock = await blockRequests(page, "**/v1/predictions*");
    await scanCard(page, card);
    await locateCard(page, `Card ${card}`).waitFor();
    await advanceDeviceClock(page, DAY_MS / 2);
    await waitForText(await assertVerdict(page, `Card ${card}`, "Do not hand over"), /Nothing was issued/);
    unblock();
    await scanCard(page, card);
    await waitForText(locateCard(page, `Card ${card}`), /^✓ hand over/i);
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("offers the new basket if a card is scanned again after the basket changed", async (test) => {
    const { page, card, verdict } = await issueToNewCard(test);
    await setBasket(page, { rice: "", beans: "1" });
    await scanCard(page, card);
    await clickButton(verdict, "Issue the new basket");
    await waitForText(verdict.first(), /^✓ hand over.*1 kg beans/i);
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("checks a refusal again when its card is scanned again", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const otherNode = cluster.getNode(2);
    const { sequence } = await otherNode.commitEntry({ kind: "issue", item: "rice", quantity: 50, household: card });
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Do not hand over");
    const firstId = await verdict.getAttribute("id");
    await scanCard(page, card);
    await page.locator(`#${firstId}`).waitFor({ state: "detached" });
    await assertVerdict(page, `Card ${card}`, "Do not hand over");
    assert.equal(
      (await node.sendRequest(`entries?card=${card}`)).entries.length,
      1,
      "the second refusal is not transmitted",
    );

    await otherNode.commitEntry({ kind: "reverse", target_sequence: Number(sequence) });
    await waitForUsedRice(card, 0);
    await scanCard(page, card);
    await waitForText(verdict, /^✓ hand over/i);
  });

  it("lists what remains of each item of a refused basket, and issues that", async (test) => {
    const [page, card] = [await openAs(test, "clerk", "Counter"), createCard()];
    const { allowances } = await node.sendRequest(`households/${card}`);
    const beansLimit = allowances.find((/** @type {{item: string}} */ { item }) => item === "beans").limit;
    const lines = [
      { item: "rice", quantity: 50 },
      { item: "beans", quantity: beansLimit - 1500 },
    ];
    await cluster.getNode(2).commitEntry({ kind: "basket", household: card, lines });
    await setBasket(page, { rice: "5", beans: "2", oil: "1" });
    await scanCard(page, card);

    const verdict = await assertVerdict(page, `Card ${card}`, "Do not hand over");
    await waitForText(
      verdict,
      new RegExp(`rice: 0 kg left beans: 1[${decimalMark}]5 kg left oil: \\S+ L left .*collected at depot 2`, "i"),
    );
    assert.equal(await node.getUsedQuantity(card, "oil"), 0);
    await clickButton(verdict, "Issue what remains");
    await waitForText(verdict, /^✓ hand over Card \d+ 1.5 kg beans ?1 L oil /i);
    assert.equal(await node.getUsedQuantity(card, "beans"), beansLimit);
  });

  it("gives the next clerk the verdict of an entry whose reply was lost", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await page.route(/\/v1\/entries(?!\?card=)/, async (route) => {
      if (!route.request().headers().authorization?.includes("clerk-token")) return route.fallback();
      if (route.request().method() === "POST") await route.fetch();
      await route.abort();
    });
    await scanCard(page, card);
    await waitForUsedRice(card, 5);
    await waitForText(locateCard(page, `Card ${card}`), /^… wait/i);
    await switchUser(page, "secondClerk");

    await assertVerdict(page, `Card ${card}`, "Hand over");
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("sends one clerk's lost request in the next clerk's name only on request", async (test) => {
    const [page, card, laterCard] = [await openCounter(test), createCard(), createCard()];
    const unblock = await blockRequests(page, "**/v1/entries");
    await Promise.all([page.waitForRequest("**/v1/entries"), scanCard(page, card)]);
    await switchUser(page, "secondClerk");
    unblock();
    await scanCard(page, laterCard);
    await assertVerdict(page, `Card ${laterCard}`, "Hand over");
    assert.equal(await node.getUsedQuantity(card, "rice"), 0);

    await clickButton(locateCard(page, `Card ${card}`), "Send in my name");
    await assertVerdict(page, `Card ${card}`, "Hand over");
    assert.equal((await node.sendRequest(`entries?card=${card}`)).entries[0].submitted_by, "chidi");
  });

  it("lets a clerk flag a wrong card, which a supervisor finds and reverses", async (test) => {
    const { page, card, verdict, sequence } = await issueToNewCard(test);
    await clickButton(verdict, "Wrong card");
    await submitDialog(page);
    await waitForText(verdict, /do not hand over.*Flagged/i);

    const supervisorPage = await openAs(test, "supervisor", "Entries");
    const flagRow = locateRow(supervisorPage, "Flagged for a supervisor", `Entry ${sequence}`);
    await waitForText(flagRow, /amina/);
    await clickButton(flagRow, "Show");
    await clickButton(locateRow(supervisorPage, "Entries", `Card ${card}`), "Reverse");
    await submitDialog(supervisorPage, { Reason: "entry_error" });
    await flagRow.waitFor({ state: "detached" });
    await waitForText(verdict, /do not hand over.*Reversed/i);
    assert.equal(await node.getUsedQuantity(card, "rice"), 0);
  });

  it("names the lots to take from the shelf, and withdraws hand over after a recall", async (test) => {
    const [oldLot, newLot] = [`OLD${createCard()}`, `NEW${createCard()}`];
    await Promise.all([
      node.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 30, lot: oldLot, expires_on: "2089-01-31" }),
      node.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 90, lot: newLot, expires_on: "2090-01-31" }),
    ]);
    const page = await openAs(test, "clerk", "Stock");
    await clickButton(locateRow(page, "Stock", "amoxicillin"), "Supply");
    await submitDialog(page, { Quantity: "40", Recipient: "clinic-1" });
    const verdict = await assertVerdict(page, "clinic-1", "Hand over");
    const goods = [`30 dose amoxicillin (lot ${oldLot})`, `10 dose amoxicillin (lot ${newLot})`];
    assert.deepEqual(await verdict.locator(".card-goods li").allTextContents(), goods);

    await cluster.commitOperation("recall-lot", "amoxicillin", newLot);
    await waitForText(verdict, new RegExp(`do not hand over.*Lot ${newLot} is now recalled`, "i"));
    await openPage(page, "Stock");
    await waitForText(locateRow(page, "Lots", newLot), /Recalled/);
  });
});
