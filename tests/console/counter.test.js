/** @file The counter on a healthy cluster. Each test has its own browser profile and card numbers. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  INSECURE_HOST,
  assertVerdict,
  clickButton,
  locateCard,
  openPage,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  waitForText,
} from "./browser.js";
import { startFixture } from "./fixture.js";

const { cluster, browser, node, getCredentials } = await startFixture();
const clerk = getCredentials("clerk");

describe("counter", { concurrency: 3 }, () => {
  it("queues consecutive scans and issues each basket exactly", async (test) => {
    const page = await signIn(test, browser, clerk);
    await setBasket(page, { rice: "1", "Unit of rice": "bag", beans: "2.5", oil: "750", "Unit of oil": "ml" });
    const cards = [101, 102, 103, 104, 105, 106, 107, 108];
    for (const card of cards) await scanCard(page, card);

    for (const card of cards) {
      const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
      await waitForText(verdict, /25 kg rice.*2\.5 kg beans.*750 ml oil/);
      const usedQuantities = await Promise.all(
        ["rice", "beans", "oil"].map((item) => node.getUsedQuantity(card, item)),
      );
      assert.deepEqual(usedQuantities, [25, 2500, 750]);
    }
    assert.deepEqual(
      await page.locator(".card-subject").allTextContents(),
      cards.map((card) => `Card ${card}`),
    );
  });

  it("works over plain HTTP, outside a secure context", async (test) => {
    const page = await signIn(test, browser, { ...clerk, url: clerk.url.replace("127.0.0.1", INSECURE_HOST) });
    assert.equal(await page.evaluate(() => isSecureContext), false);
    await setBasket(page, { rice: "5" });
    await scanCard(page, 151);
    await assertVerdict(page, "Card 151", "Hand over");
  });

  it("rejects the whole basket and names the depot that already served the card", async (test) => {
    await cluster.getNode(2).commitEntry({ kind: "issue", item: "rice", quantity: 50, household: 201 });
    const page = await signIn(test, browser, clerk);
    await setBasket(page, { rice: "5", beans: "1" });
    await scanCard(page, 201);

    const verdict = await assertVerdict(page, "Card 201", "Do not hand over");
    await waitForText(verdict, /collected at depot 2 on .*0 kg of rice left/i);
    assert.equal(await node.getUsedQuantity(201, "beans"), 0);
  });

  it("says hand over at exactly one of two depots that serve one card at once", async (test) => {
    const pages = await Promise.all([signIn(test, browser, clerk), signIn(test, browser, cluster.getNode(1))]);
    for (const page of pages) await setBasket(page, { rice: "30" });
    await Promise.all(pages.map((page) => scanCard(page, 301)));

    const verdicts = await Promise.all(pages.map((page) => assertVerdict(page, "Card 301", /hand over/i)));
    const headings = await Promise.all(verdicts.map((verdict) => verdict.getByRole("heading").textContent()));
    assert.deepEqual(headings.sort(), ["Do not hand over", "Hand over"]);
  });

  it("moves a card that is scanned again to the front instead of issuing twice", async (test) => {
    const page = await signIn(test, browser, clerk);
    await setBasket(page, { rice: "5" });
    for (const barcode of ["401", "402", "402", "000402"]) await scanCard(page, barcode);

    await assertVerdict(page, "Card 402", "Hand over");
    assert.deepEqual(await page.locator(".card-subject").allTextContents(), ["Card 402", "Card 401"]);
    assert.equal(await node.getUsedQuantity(402, "rice"), 5);

    await page.keyboard.press("F2");
    await locateCard(page, "Card 402").waitFor({ state: "detached" });
    assert.deepEqual(await page.locator(".card-subject").allTextContents(), ["Card 401"]);
  });

  it("takes a scan while a button has the focus, without pressing the button", async (test) => {
    const page = await signIn(test, browser, clerk);
    await setBasket(page, { rice: "5" });
    await scanCard(page, 501);
    await (await assertVerdict(page, "Card 501", "Hand over")).getByRole("button").focus();
    await scanCard(page, 502);

    await assertVerdict(page, "Card 502", "Hand over");
    assert.equal(await locateCard(page, "Card 501").count(), 1);
  });

  it("clears one card on a double click", async (test) => {
    const page = await signIn(test, browser, clerk);
    await setBasket(page, { rice: "5" });
    for (const card of [551, 552]) await scanCard(page, card);
    await assertVerdict(page, "Card 552", "Hand over");
    await locateCard(page, "Card 551").getByRole("button").dblclick({ delay: 40 });
    await locateCard(page, "Card 551").waitFor({ state: "detached" });

    await page.reload();
    await page.getByRole("navigation").waitFor();
    assert.deepEqual(await page.locator(".card-subject").allTextContents(), ["Card 552"]);
  });

  it("does not submit a dialog when a card is scanned into it", async (test) => {
    const page = await signIn(test, browser, clerk);
    await clickButton(page, "Change");
    await scanCard(page, 601);

    assert.equal(await page.getByRole("dialog").getByLabel("rice", { exact: true }).inputValue(), "601");
    await page.keyboard.press("Escape");
    await waitForText(page.getByRole("region", { name: "Basket" }), /Empty/);
    assert.equal(await page.locator(".card").count(), 0);
  });

  it("refuses invalid barcodes and an empty basket before anything is queued", async (test) => {
    const page = await signIn(test, browser, clerk);
    await scanCard(page, 701);
    await waitForText(page.getByRole("alert"), /Do not hand over for 701\. The basket is empty/);
    await setBasket(page, { rice: "5" });
    for (const barcode of ["A701", "4294967296", "7e2", "-701", "70.1"]) {
      await page.getByRole("button", { name: "Change" }).focus();
      await scanCard(page, barcode);
      await page.getByRole("alert").getByText(`“${barcode}” is not a card number`).waitFor();
    }
    assert.equal(await page.locator(".card").count(), 0);
  });

  it("displays the node's refusal of excess precision and continues with the next entry", async (test) => {
    const page = await signIn(test, browser, clerk);
    await setBasket(page, { rice: "1.5" });
    await scanCard(page, 801);
    await waitForText(await assertVerdict(page, "Card 801", "Do not hand over"), /excess precision/);

    await setBasket(page, { rice: "2" });
    await scanCard(page, 802);
    await assertVerdict(page, "Card 802", "Hand over");
    assert.equal(await node.getUsedQuantity(801, "rice"), 0);
  });

  it("withdraws hand over when the entry is reversed, and refuses a second reversal", async (test) => {
    const page = await signIn(test, browser, node);
    await setBasket(page, { rice: "5" });
    await scanCard(page, 901);
    const sequence = (await (await assertVerdict(page, "Card 901", "Hand over")).innerText()).match(/Entry (\d+)/)?.[1];

    await openPage(page, "Entries");
    for (const expectedHeading of ["Recorded", "Not recorded"]) {
      await clickButton(page.getByRole("row", { name: /Card 901/ }), "Reverse");
      await submitDialog(page, { Reason: "entry_error" });
      const verdict = await assertVerdict(page, `Reversal of entry ${sequence}`, expectedHeading);
      if (expectedHeading === "Not recorded") await waitForText(verdict, /already reversed/);
      await clickButton(verdict, "Clear");
      await verdict.waitFor({ state: "detached" });
    }
    assert.equal(await node.getUsedQuantity(901, "rice"), 0);
    await openPage(page, "Counter");
    await assertVerdict(page, "Card 901", "Do not hand over");
  });
});
