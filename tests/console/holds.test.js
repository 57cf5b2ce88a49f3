/** @file A depot's hold on a lot. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { assertVerdict, clickButton, locateRow, openReceipt, submitDialog, waitForText } from "./browser.js";
import { startFixture } from "./fixture.js";

const { describeOnDevices } = await startFixture();

describeOnDevices("holds", 1, ({ node, openAs }) => {
  it("withdraws the verdict of a lot that a clerk holds, until a supervisor releases it", async (test) => {
    await node.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 30, lot: "A1", expires_on: "2089-01-31" });
    const counterPage = await openAs(test, "clerk", "Stock");
    await clickButton(locateRow(counterPage, "Lots", "A1"), "Supply");
    await submitDialog(counterPage, { Quantity: "5", Recipient: "clinic-1" });
    const verdict = await assertVerdict(counterPage, "clinic-1", "Hand over");

    const page = await openAs(test, "secondClerk", "Stock");
    const row = locateRow(page, "Lots", "A1");
    await clickButton(row, "Hold");
    await submitDialog(page);
    await waitForText(row, /On hold/);
    assert.deepEqual(await row.getByRole("button").allTextContents(), ["Transfer", "Supply"]);
    await waitForText(verdict, /do not hand over.*Lot A1 is now on hold/i);
    const supply = { kind: "issue", item: "amoxicillin", quantity: 1, recipient: "clinic-1" };
    assert.match((await node.sendRequest("predictions", supply)).reason, /lot A1 is on hold/);

    const dialog = await openReceipt(page, "amoxicillin", { Lot: "a1" });
    await dialog.getByText("Lot A1 is on hold at this depot.").waitFor();
    await clickButton(dialog, "Cancel");

    const supervisorPage = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(supervisorPage, "Lots", "A1"), "Release");
    await submitDialog(supervisorPage);
    await row.getByRole("button", { name: "Hold" }).waitFor();
    await page.getByRole("heading", { name: "Released" }).waitFor();
    await verdict.filter({ hasText: "is now on hold" }).waitFor({ state: "detached" });
    await assertVerdict(counterPage, "clinic-1", "Hand over");
  });

  it("releases a held lot that has run out", async (test) => {
    const goods = { item: "amoxicillin", lot: "B2" };
    await node.commitEntry({ kind: "receive", ...goods, quantity: 5, expires_on: "2089-01-31" });
    await node.commitEntry({ kind: "hold_lot", ...goods });
    await node.commitEntry({ kind: "write_off", ...goods, quantity: 5 });
    const page = await openAs(test, "supervisor", "Stock");
    const row = locateRow(page, "On hold without stock", "B2");
    await clickButton(row, "Release");
    await submitDialog(page);
    await row.waitFor({ state: "hidden" });
    const lots = await node.sendRequest(`lots?depot=${(await node.sendRequest("session")).depot}`);
    assert.equal(lots.empty_lot_holds, undefined);
  });
});
