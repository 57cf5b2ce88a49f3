/** @file Requests for stock and messages, from one depot's console to another's. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { assertVerdict, clickButton, fillDialog, locateRow, openPage, submitDialog, waitForText } from "./browser.js";
import { waitUntil } from "./cluster.js";
import { HOSTILE_TEXT, startFixture } from "./fixture.js";

const { devices, describeOnDevices } = await startFixture();

describeOnDevices("requests and messages", 2, ({ depot, node, openAs }) => {
  const otherDevice = depot === 0 ? devices[1] : devices[0];

  it("fills a request with two waybills of the other depot, and withdraws another", async (test) => {
    const page = await openAs(test, "supervisor", "Transfers");
    await clickButton(page, "Request stock");
    for (const [item, quantity] of Object.entries({ rice: "4 bag", oil: "2500 ml" })) {
      await clickButton(await fillDialog(page, { "Item to add": item }), "Add");
      await fillDialog(page, { [item]: quantity });
    }
    await submitDialog(page, { "From depot": String(otherDevice.depot) });
    await assertVerdict(page, `Request for stock from Depot ${otherDevice.depot}`, "Recorded");

    const otherPage = await otherDevice.openAs(test, "clerk", "Transfers");
    await otherPage.locator('nav a[href="#transfers"][data-count="1"]').waitFor();
    const otherRow = locateRow(otherPage, "Requests of other depots", "100 kg rice");
    await clickButton(otherRow, "Fill");
    await submitDialog(otherPage, { rice: "70" });
    await waitForText(otherRow, /70 kg on waybill \d+-\d+ 30 kg still needed/);
    await clickButton(otherRow, "Fill");
    await submitDialog(otherPage);
    await otherRow.waitFor({ state: "detached" });
    await waitForText(
      locateRow(page, "Own requests", "100 kg rice"),
      /Filled .* 70 kg on .* 30 kg on .* 2[.,]5 L on waybill/,
    );

    await node.commitEntry({ kind: "request_stock", item: "diesel", quantity: 7 + depot });
    await locateRow(otherPage, "Requests of other depots", `${7 + depot} L diesel`).waitFor();
    await clickButton(locateRow(page, "Own requests", "diesel"), "Withdraw");
    await submitDialog(page);
    await locateRow(otherPage, "Requests of other depots", "diesel").waitFor({ state: "detached" });
  });

  it("delivers a message as text, counts it as unread and refuses one that is too long", async (test) => {
    const text = `${depot} ${HOSTILE_TEXT}`;
    const page = await openAs(test, "clerk", "Messages");
    await clickButton(page, "Write a message");
    const dialog = await fillDialog(page, { To: "all", Message: "م".repeat(61) });
    const input = dialog.getByLabel("Message", { exact: true });
    assert.match(await input.evaluate((/** @type {HTMLInputElement} */ field) => field.validationMessage), /too long/);
    await submitDialog(page, { Message: text });
    await assertVerdict(page, "Message to all depots", "Recorded");

    const otherPage = await otherDevice.openAs(test, "auditor", "Stock");
    const link = otherPage.locator('nav a[href="#messages"]');
    await waitUntil(async () => assert.equal(await link.getAttribute("data-count"), "1"));
    await openPage(otherPage, "Messages");
    const row = locateRow(otherPage, "Messages", `${depot} "'>`);
    assert.equal(await row.locator(".message-text").textContent(), text);
    await waitForText(row, new RegExp(`^Depot ${depot} amina .*All depots`));
    assert.equal(await otherPage.locator("main img, main b").count(), 0);
    assert.equal(await otherPage.evaluate(() => document.documentElement.scrollWidth), otherPage.viewportSize()?.width);
    await waitUntil(async () => assert.equal(await link.getAttribute("data-count"), ""));
  });

  it("keeps a message that the node has no room for out of the queue", async (test) => {
    const page = await openAs(test, "secondClerk", "Messages");
    const problem = { status: 429, detail: "the depot's previous message is still on its way" };
    await page.route("**/v1/predictions*", (route) => route.fulfill({ status: 429, json: problem }));
    await clickButton(page, "Write a message");
    const dialog = await fillDialog(page, { To: "3", Message: "Second" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /Send the message again soon/);
    assert.equal(await page.locator(".card-subject").count(), 0);
  });
});
