/** @file The dialogs that change stock, and how Entries displays their effects. Concurrent tests use different items. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  answerQuestion,
  assertOnScreen,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  locateCard,
  locateRow,
  openPage,
  openReceipt,
  scanCard,
  submitDialog,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { startFixture } from "./fixture.js";
import { fillSheet, startCount, submitSheet } from "./stocktake.js";

const { describeOnDevices } = await startFixture();

describeOnDevices("stock", 3, ({ node, decimalMark, openAs }) => {
  it("asks what 12.000 means, and displays each amount before Submit", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    await openReceipt(page, "paracetamol");
    const dialog = await fillDialog(page, { Quantity: "1 000" });
    await waitForText(dialog.getByRole("status"), /^= 1 000 tablet paracetamol$/);
    for (const [text, expected] of Object.entries({
      "12,5": /not a multiple of 1 tablet/,
      0: /above 0/,
      "12.000": /What does “12.000” mean/,
    })) {
      await fillDialog(page, { Quantity: text });
      await clickButton(dialog, "Submit");
      await waitForText(dialog.getByRole("status"), expected);
    }
    await dialog.getByRole("button", { name: /^12\s000 tablet$/ }).click();
    await waitForText(dialog.getByRole("status"), /^= 12 000 tablet paracetamol$/);
    await submitDialog(page);

    await waitForText(await assertVerdict(page, "Receive", "Recorded"), /12 000 tablet/);
    const { entries } = await node.sendRequest("entries?item=paracetamol");
    assert.deepEqual([entries.length, entries[0].entry.quantity], [1, 12_000]);
  });

  it("keeps a dialog's input after a predicted refusal, which it states in display units", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    const row = locateRow(page, "Stock", "beans");
    await clickButton(row, "Write off");
    await submitDialog(page, { Quantity: "12,5", Reason: "damaged" });
    await waitForText(row, new RegExp(`19 987[${decimalMark}]5 kg`));
    await assertVerdict(page, "Write off", "Recorded");

    await clickButton(row, "Write off");
    const dialog = await fillDialog(page, { Quantity: "30 000", Reason: "stolen" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), new RegExp(`will be refused.*19 987[${decimalMark}]5 kg`));
    await assertOnScreen(dialog.getByRole("alert"));
    await submitDialog(page, { Quantity: "30" });
    await openPage(page, "Entries");
    await page.getByLabel("Item", { exact: true }).selectOption("beans");
    await waitForText(locateRow(page, "Entries", "30 kg beans"), /Write off.*Reason: stolen.*Recorded/);
  });

  it("keeps a dialog's input after an invalid lot, then counts, corrects and writes off the lot", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await openReceipt(page, "amoxicillin");
    const dialog = await fillDialog(page, { Quantity: "500", Lot: "A392 #174", "Expiry date": "2090-01-31" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /invalid lot "A392 #174"/i);
    await dialog.getByLabel("Lot", { exact: true }).focus();
    await scanCard(page, "A392/174");
    await submitDialog(page);
    const lotRow = locateRow(page, "Lots", "A392/174");
    await waitForText(lotRow, /31 Jan 2090 500 dose/);
    await assertVerdict(page, "Receive", "Recorded");

    // An issue commits while the count of 495 against 500 is being entered, so both differences apply.
    await startCount(page);
    await node.commitEntry({ kind: "issue", item: "amoxicillin", quantity: 10, recipient: "clinic-1" });
    await fillSheet(page, { "amoxicillin, lot A392/174": "495" });
    await page.getByLabel("Reason for amoxicillin, lot A392/174").selectOption("missing");
    await submitSheet(page, {});
    await openPage(page, "Stock");
    await waitForText(lotRow, /485 dose/);
    await clickButton(lotRow, "Write off");
    await submitDialog(page, { Quantity: "5", Reason: "cold_chain" });
    await clickButton(lotRow, "Correct expiry");
    await submitDialog(page, { "Expiry date": "2091-01-31" });
    await waitForText(lotRow, /31 Jan 2091 480 dose/);

    await openPage(page, "Entries");
    await page.getByLabel("Item", { exact: true }).selectOption("amoxicillin");
    await waitForText(
      locateRow(page, "Entries", "495 dose"),
      /Count.*Shortage: 5 dose amoxicillin \(lot A392\/174\) Reason: missing/,
    );
  });

  it("asks about an equal entry that another device made meanwhile, or that was unsent here", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const dialog = await openReceipt(page, "diesel", { Quantity: "200" });
    await node.commitEntry({ kind: "receive", item: "diesel", quantity: 200 });
    const unblock = await blockRequests(page, "**/v1/entries");
    await clickButton(dialog, "Submit");
    await answerQuestion(page, /Already entered by .*receive, 200 L diesel/, "Submit it anyway");
    await dialog.waitFor({ state: "detached" });

    await submitReceipt(page, "diesel", "200");
    await answerQuestion(page, /Already entered/, "Submit it anyway");
    await dialog.waitFor({ state: "detached" });
    unblock();
    const cards = locateCard(page, "Receive");
    await waitForText(cards.first(), /not sent.*Already entered by amina/i);
    await clickButton(cards.first(), "Cancel");
    await waitForText(cards.filter({ hasText: "Recorded", hasNotText: "Already" }), /^✓ recorded/i);
    await waitForText(locateRow(page, "Stock", "diesel"), /20 400 L/);
  });

  it("pages through the entries, and searches them by card, item and number", async (test) => {
    const { sequence } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 7, household: 77 });
    await Promise.all(
      Array.from({ length: 50 }, () => node.commitEntry({ kind: "receive", item: "oil", quantity: 1 })),
    );
    const page = await openAs(test, "auditor", "Entries");
    const rows = page.getByRole("region", { name: "Entries" }).locator("tbody tr");
    await rows.nth(49).waitFor();
    assert.equal(await locateRow(page, "Entries", "Card 77").count(), 0);
    await clickButton(page, "Older");
    await waitForText(locateRow(page, "Entries", "Card 77"), /7 kg rice.*Recorded/);
    await clickButton(page, "Newer");

    /** @type {[string, (value: string) => Promise<unknown>][]} */
    const searches = [
      ["0077", (value) => page.getByLabel("Card", { exact: true }).fill(value)],
      ["rice", (value) => page.getByLabel("Item", { exact: true }).selectOption(value)],
      [String(sequence), (value) => page.getByLabel("Entry number").fill(value)],
    ];
    for (const [value, setFilter] of searches) {
      await rows.nth(49).waitFor();
      await setFilter(value);
      await locateRow(page, "Entries", "Card 77").waitFor();
      assert.equal(await rows.count(), 1);
      await setFilter("");
    }
  });
});
