/** @file Hand over appears only while a recent check supports it, and returns once the node confirms it again. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  assertVerdict,
  blockRequests,
  clickButton,
  holdRequests,
  locateCard,
  locateRow,
  openPage,
  scanCard,
  setBasket,
  submitDialog,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { createCard, startFixture } from "./fixture.js";

const { cluster, devices } = await startFixture();
const [desktop, phone] = devices;

describe("revalidation", { concurrency: true }, () => {
  const { node, openAs, openCounter } = desktop;

  /**
   * Receives a new lot and supplies `quantity` of its 30 doses to a clinic.
   * @param {import("node:test").TestContext} test
   * @param {string} quantity
   */
  async function supplyNewLot(test, quantity) {
    const lot = `L${createCard()}`;
    await node.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 30, lot, expires_on: "2089-01-31" });
    const page = await openAs(test, "clerk", "Stock");
    await clickButton(locateRow(page, "Lots", lot), "Supply");
    await submitDialog(page, { Quantity: quantity, Recipient: "clinic-1" });
    return { page, lot, verdict: await assertVerdict(page, "clinic-1", "Hand over") };
  }

  it("follows the recall and the release of a lot that the issue emptied", async (test) => {
    const { lot, verdict } = await supplyNewLot(test, "30");
    await cluster.commitOperation("recall-lot", "amoxicillin", lot);
    await waitForText(verdict, /do not hand over.*is now recalled/i);
    await cluster.commitOperation("release-lot", "amoxicillin", lot);
    await waitForText(verdict, /^✓ hand over/i);
  });

  it("stays red when the rest of an expired lot is written off", async (test) => {
    const { page, lot, verdict } = await supplyNewLot(test, "10");
    await node.commitEntry({ kind: "correct_expiry", item: "amoxicillin", lot, expires_on: "2020-01-31" });
    await waitForText(verdict, /do not hand over.*is now expired/i);
    await node.commitEntry({ kind: "write_off", item: "amoxicillin", lot, quantity: 20 });
    await page.reload();
    await assertVerdict(page, "clinic-1", "Do not hand over");
  });

  it("opens Tally, and leaves no card on screen, after officers removed the basket's pack", async (test) => {
    const [page, card] = [await openAs(test, "clerk", "Counter"), createCard()];
    await setBasket(page, { rice: "1", "Unit of rice": "bag" });
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Hand over");
    await cluster.changeItem("rice", { packs: { bag: 0, sack: 50 } });
    await page.reload();
    await assertVerdict(page, `Card ${card}`, "Hand over");
    await openPage(page, "Tally");
    assert.equal(await page.locator(".card").count(), 0);
    await waitForText(page.getByRole("region", { name: "Tally sheet" }), /rice \(kg\) Signature/);
  });

  it("withdraws hand over 20 s after the last check, while every request hangs", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    await page.clock.install();
    await page.reload();
    await page.getByRole("navigation").waitFor();
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    // The requests' own timeouts would end a poll, which also draws the cards.
    await page.evaluate(() => (AbortSignal.timeout = () => new AbortController().signal));
    await holdRequests(page, "**/v1/**");
    await page.waitForRequest(/handovers/);
    await page.clock.runFor(20_000);
    assert.equal(await verdict.getByRole("heading").textContent(), "Ask a supervisor");
  });

  it("stays red when the rest of a lot on hold is written off", async (test) => {
    const { page, lot, verdict } = await supplyNewLot(test, "10");
    await node.commitEntry({ kind: "hold_lot", item: "amoxicillin", lot });
    await waitForText(verdict, /do not hand over.*is now on hold/i);
    await node.commitEntry({ kind: "write_off", item: "amoxicillin", lot, quantity: 20 });
    await page.reload();
    await assertVerdict(page, "clinic-1", "Do not hand over");
  });

  it("does not turn green in a second tab that repeats a scan", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const otherTab = await page.context().newPage();
    await otherTab.goto(page.url());
    await otherTab.getByRole("heading", { name: "Queue" }).waitFor();
    await Promise.all([page, otherTab].map((tab) => scanCard(tab, card)));
    await waitUntil(async () => {
      const headings = [page, otherTab].map((tab) =>
        locateCard(tab, `Card ${card}`).getByRole("heading").textContent(),
      );
      assert.deepEqual((await Promise.all(headings)).sort(), ["Hand over", "Issued earlier"]);
    });
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  it("turns 150 cards green again on a slow network", async (test) => {
    const page = await phone.openCounter(test);
    await setBasket(page, { rice: "", beans: "1" });
    for (let count = 0; count < 150; count++) await scanCard(page, createCard());
    const summary = page.locator(".toolbar").getByRole("status");
    await waitForText(summary, /^150 to hand over$/);
    await page.route("**/v1/**", (route) => sleep(150).then(() => route.fallback()));
    const unblock = await blockRequests(page, "**/v1/**");
    await waitForText(summary, /^150 to check$/);
    unblock();
    await waitUntil(async () => assert.equal(await summary.innerText(), "150 to hand over"));
  });
});
