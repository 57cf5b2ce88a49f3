/** @file The console books the lot and the card that the user chose, and displays true figures. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  assertVerdict,
  clickButton,
  fillDialog,
  locateRow,
  openPage,
  patchReplies,
  setBasket,
  submitDialog,
  typeText,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { startFixture } from "./fixture.js";

const { cluster, devices } = await startFixture();
const [{ node, openAs }, phone] = devices;

describe("displayed values", { concurrency: 3 }, () => {
  it("books the chosen expiry date of a lot, and refuses more than that date has", async (test) => {
    const goods = { item: "amoxicillin", lot: "X1" };
    const sender = cluster.getNode(2);
    await node.commitEntry({ kind: "receive", ...goods, quantity: 30, expires_on: "2089-01-31" });
    await sender.commitEntry({ kind: "receive", ...goods, quantity: 70, expires_on: "2090-01-31" });
    await sender.commitEntry({ kind: "transfer", ...goods, quantity: 70, counterparty: 0 });
    await node.commitEntry({ kind: "confirm", ...goods, quantity: 70, counterparty: 2 });
    const page = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(page, "Lots", "2090"), "Write off");
    const dialog = await fillDialog(page, { Quantity: "75", Reason: "damaged" });
    await clickButton(dialog, "Submit");
    await waitForText(
      dialog.getByRole("alert"),
      /would take stock of lot X1 that expires on 31 Jan 2089, not 31 Jan 2090/,
    );
    await clickButton(dialog, "Cancel");
    /** @type {Record<string, Record<string, string>>} */
    const dialogs = {
      "Write off": { Quantity: "10", Reason: "damaged" },
      Supply: { Quantity: "10", Recipient: "clinic-1" },
      Transfer: { amoxicillin: "10", "To depot": "1" },
    };
    for (const [index, [name, fields]] of Object.entries(dialogs).entries()) {
      await clickButton(locateRow(page, "Lots", "2090"), name);
      await submitDialog(page, fields);
      // A supply leads to the counter.
      await openPage(page, "Stock");
      await waitForText(locateRow(page, "Lots", "2090"), new RegExp(` ${60 - 10 * index} dose`));
    }
    await clickButton(locateRow(page, "Lots", "2089"), "Write off");
    await submitDialog(page, { Quantity: "5", Reason: "damaged" });
    await waitForText(locateRow(page, "Lots", "2089"), /25 dose/);

    await node.commitEntry({ kind: "transfer", ...goods, quantity: 65, counterparty: 1 });
    const receiverPage = await phone.openAs(test, "clerk", "Transfers");
    await clickButton(locateRow(receiverPage, "Incoming", "25 dose"), "Confirm arrival");
    await submitDialog(receiverPage, {
      "Kept of 25 dose amoxicillin (lot X1)": "0",
      "Kept of 40 dose amoxicillin (lot X1)": "40",
      "Any remainder": "transit",
    });
    await openPage(receiverPage, "Stock");
    await waitForText(locateRow(receiverPage, "Lots", "X1"), /2090.* 40 dose/);
  });

  it("counts an old waybill once, and lists the goods of a reversed return once", async (test) => {
    const lines = [
      { item: "rice", quantity: 40 },
      { item: "oil", quantity: 3000 },
    ];
    const { sequence: waybill } = await cluster.getNode(3).commitEntry({ kind: "transfer", counterparty: 0, lines });
    const page = await openAs(test, "supervisor", "Entries");
    const { transfers } = await waitUntil(async () => {
      const reply = await node.sendRequest("transfers?depot=3");
      assert.equal(reply.transfers.length, 2);
      return reply;
    });
    const rows = transfers.map((/** @type {object} */ row) => ({ ...row, age_days: 10 }));
    await patchReplies(page, "**/v1/overview*", () => ({ old_waybills: rows, old_waybill_count: 2 }));
    await openPage(page, "Valley");
    await waitForText(page.getByRole("button", { name: /Waybills open/ }), /^1 ?Waybills/);

    await node.commitEntry({ kind: "return", counterparty: 3, waybill: Number(waybill) });
    await openPage(page, "Entries");
    await clickButton(locateRow(page, "Entries", "Return to"), "Reverse");
    await submitDialog(page, { Reason: "entry_error" });
    const subject = await page.locator(".card-subject").innerText();
    const verdict = await assertVerdict(page, subject, "Recorded");
    assert.deepEqual(await verdict.locator(".card-goods li").allTextContents(), ["40 kg rice", "3 L oil"]);
  });

  it("prints a ration in the unit of its column", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { oil: "500", "Unit of oil": "ml" });
    await openPage(page, "Tally");
    await waitForText(page.getByRole("region", { name: "Tally sheet" }), /oil \(L\) 0\.5 L per household/);
  });

  it("asks which card is meant if a typed number ends like a scan", async (test) => {
    const page = await openAs(test, "supervisor", "Tally");
    await clickButton(page, "Book a sheet");
    const dialog = await fillDialog(page, { "Date on the sheet": (await node.sendRequest("status")).date, rice: "5" });
    const field = dialog.getByLabel("Card number", { exact: true });
    await field.focus();
    await typeText(page, "10", 150);
    await typeText(page, "45\n", 40, 700);
    assert.equal(await field.inputValue(), "1045");
    assert.equal(await dialog.locator("input.scannable:invalid").count(), 1);
    await clickButton(dialog, "1045");
    await clickButton(dialog, "Submit");
    await assertVerdict(page, "Late issue to card 1045", "Recorded");
  });
});
