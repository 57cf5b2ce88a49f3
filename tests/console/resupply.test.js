/** @file Shortages that follow from entitlements, and the transfers that meet them. */

import { it } from "node:test";
import { assertVerdict, clickButton, locateRow, submitDialog, waitForText } from "./browser.js";
import { startFixture } from "./fixture.js";

const { cluster, devices, describeOnDevices } = await startFixture();
await cluster.commitOperation("set-household", "1", "9", "--home-depot", "0");
await cluster.commitOperation("set-household", "2", "9", "--home-depot", "1");

describeOnDevices("resupply", 1, ({ depot, node, openAs }) => {
  it("shows the shortage of the next ration, and requests the suggested transfer", async (test) => {
    await node.commitEntry({ kind: "write_off", item: "rice", quantity: 99_400 });
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 400, household: depot + 1 });
    const page = await openAs(test, "clerk", "Valley");
    const row = locateRow(page, "By depot", `Depot ${depot}`);
    await waitForText(row, /200 kg 500 kg 50 kg uncollected 300 kg short, from \d/);
    await row.getByRole("img", { name: "Stock: 200 kg; Uncollected rations: 50 kg; Next rations: 450 kg" }).waitFor();
    await page.getByLabel("Horizon").selectOption("60");
    const suggestion = locateRow(page, "Suggested transfers", `→ Depot ${depot}`).filter({ hasText: "750 kg rice" });
    await clickButton(suggestion, "Request");
    const sender = Number(await page.getByLabel("From depot").inputValue());
    await submitDialog(page);
    await assertVerdict(page, `Request for stock from Depot ${sender}`, "Recorded");
    await cluster.getNode(sender).commitEntry({ kind: "transfer", item: "rice", quantity: 750, counterparty: depot });
    await waitForText(row, /200 kg 750 kg 950 kg 50 kg uncollected Enough/);
  });
});

// One after the other, because two shortages of the same dates would share each lot.
for (const { depot, node, openAs } of devices) {
  it(`sends the suggested lot from depot ${depot} to a depot whose own lot is on hold`, async (test) => {
    const [receiver, lot] = [cluster.getNode(depot + 2), `L${depot}`];
    const goods = { item: "amoxicillin", expires_on: `209${depot}-01-01` };
    await receiver.commitEntry({ kind: "receive", ...goods, lot: "BAD", quantity: 1000 });
    await receiver.commitEntry({ kind: "issue", item: goods.item, quantity: 1 + depot, recipient: "clinic-1" });
    await receiver.commitEntry({ kind: "hold_lot", item: goods.item, lot: "BAD" });
    await node.commitEntry({ kind: "receive", ...goods, lot, quantity: 30 });
    const page = await openAs(test, "clerk", "Valley");
    await clickButton(locateRow(page, "Suggested transfers", `30 dose amoxicillin (lot ${lot})`), "Send");
    await submitDialog(page);
    const verdict = page.locator(".card.go");
    await waitForText(verdict, new RegExp(`Transfer to Depot [23] 30 dose amoxicillin \\(lot ${lot}\\)`));
  });
}
