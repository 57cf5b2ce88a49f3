/** @file No dialog drops, guesses or hides a part of its input. Each test has an item of its own at each depot. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  assertVerdict,
  clickButton,
  fillDialog,
  locateRow,
  openPage,
  openReceipt,
  submitDialog,
  waitForText,
} from "./browser.js";
import { startFixture } from "./fixture.js";
import { clearResults, fetchStock } from "./stocktake.js";

/** @import { Locator } from "playwright-core" */

const { cluster, describeOnDevices } = await startFixture();
await cluster.commitOperation("recall-lot", "amoxicillin", "BAD");

/**
 * Presses Submit, and checks that the browser refuses the form because of the input `label`.
 * @param {Locator} dialog
 * @param {string} label
 */
async function assertInvalid(dialog, label) {
  await clickButton(dialog, "Submit");
  assert.equal(await dialog.getByLabel(label, { exact: true }).and(dialog.locator(":invalid:focus")).count(), 1);
}

describeOnDevices("dialogs", 3, ({ depot, node, openAs }) => {
  const otherDepot = depot + 2;
  const otherNode = cluster.getNode(otherDepot);

  for (const [item, choice, outcome] of /** @type {const} */ ([
    ["diesel", "return", /300 L returned/],
    ["kerosene", "damaged", /300 L lost \(damaged\)/],
  ])) {
    it(`does not take a load into stock whose remainder is chosen as ${choice}`, async (test) => {
      const { sequence } = await otherNode.commitEntry({ kind: "transfer", counterparty: depot, item, quantity: 300 });
      const page = await openAs(test, "clerk", "Transfers");
      const waybill = `Waybill ${otherDepot}-${sequence}`;
      await clickButton(locateRow(page, "Incoming", waybill), "Confirm arrival");
      await clickButton(page, "Keep everything");
      const dialog = await fillDialog(page, { "Any remainder": choice });
      await clickButton(dialog, "Submit");
      await waitForText(dialog.getByRole("alert"), /keep the whole load here, so nothing is left for “(Goes|Is lost)/);
      await clickButton(dialog, "Keep nothing");
      await clickButton(await fillDialog(page, { "Any remainder": "" }), "Submit");
      await waitForText(dialog.getByRole("alert"), /Choose what happens to the remainder: 300 L/);
      await submitDialog(page, { "Any remainder": choice });
      await waitForText(locateRow(page, "Closed", waybill), outcome);
      assert.equal(await fetchStock(node, item), 20_000);
    });
  }

  it("sends no truck with a line that is empty or not added, and keeps it through Back and Escape", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    await openPage(page, "Transfers");
    await clickButton(page, "Send goods");
    for (const item of ["rice", "paracetamol"])
      await clickButton(await fillDialog(page, { "Item to add": item }), "Add");
    const dialog = await fillDialog(page, { "To depot": String(otherDepot), rice: "2 bags", "Item to add": "beans" });
    await page.goBack();
    await waitForText(dialog.getByRole("alert"), /Cancel to discard/);
    for (const key of ["Escape", "Escape"]) await page.keyboard.press(key);
    await dialog.waitFor();

    await assertInvalid(dialog, "paracetamol");
    await clickButton(dialog, "Remove paracetamol");
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /Enter the quantity of beans, or remove its line/);
    await submitDialog(page, { beans: "40 kg" });
    await assertVerdict(page, `Transfer to Depot ${otherDepot}`, /^Send with waybill/);
    assert.deepEqual([await fetchStock(node, "rice"), await fetchStock(node, "beans")], [99_950, 19_960_000]);
  });

  it("needs a time, reads a typed unit, and refuses a foreign one", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const oldStock = await fetchStock(node, "oil");
    await clickButton(locateRow(page, "Stock", "oil"), "Receive");
    const dialog = page.getByRole("dialog");
    await dialog.getByLabel("Where do the goods come from?").selectOption("supplier");
    await dialog.getByLabel("Supplier", { exact: true }).fill("Agency");
    await dialog.getByLabel("Quantity").fill("6 bags");
    await waitForText(dialog.getByRole("status"), /“bags” is not one of the units L, ml/);
    await dialog.getByLabel("Quantity").fill("1200 ML");
    await assertInvalid(dialog, "Now");
    await submitDialog(page, { "Delivery note number": "DN-77" });
    await waitForText(await assertVerdict(page, "Receive", "Recorded"), /From Agency\. Reference DN-77/);
    assert.equal(await fetchStock(node, "oil"), oldStock + 1200);
  });

  it("marks an expired or recalled lot before it is received, sent or confirmed", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const dialog = await openReceipt(page, "amoxicillin", { Quantity: "80", Lot: "bad", "Expiry date": "2090-01-31" });
    await dialog.getByText("Lot BAD is recalled.").waitFor();
    await assertInvalid(await fillDialog(page, { Lot: "NEW", "Expiry date": "2290-01-31" }), "Expiry date");
    await fillDialog(page, { Lot: "OLD", "Expiry date": "2020-01-31" });
    await dialog.getByText("Lot OLD expired on 31 Jan 2020.").waitFor();
    await assertInvalid(dialog, "Receive it although it cannot be issued");
    await submitDialog(page, { "Receive it although it cannot be issued": true });
    await clearResults(page);

    await clickButton(locateRow(page, "Lots", "OLD"), "Transfer");
    await fillDialog(page, { "To depot": String(otherDepot), amoxicillin: "30" });
    await dialog.getByText("Lot OLD expired on 31 Jan 2020.").waitFor();
    await assertInvalid(dialog, "Send it although it cannot be issued");
    await submitDialog(page, { "Send it although it cannot be issued": true });
    await clearResults(page);
    assert.equal(await fetchStock(node, "amoxicillin", "OLD"), 50);

    const goods = { item: "amoxicillin", lot: "OLDER", quantity: 5 };
    await otherNode.commitEntry({ kind: "receive", ...goods, expires_on: "2019-01-31" });
    await otherNode.commitEntry({ kind: "transfer", ...goods, counterparty: depot });
    await openPage(page, "Transfers");
    await clickButton(locateRow(page, "Incoming", "OLDER"), "Confirm arrival");
    await dialog.getByText("Lot OLDER expired on 31 Jan 2019.").waitFor();
  });
});
