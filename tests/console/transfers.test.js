/** @file Waybills with several lines and lots, from dispatch to their remainder's end. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  locateCard,
  locateRow,
  openPage,
  signIn,
  submitDialog,
  waitForText,
} from "./browser.js";
import { startFixture } from "./fixture.js";
import { startCount, submitSheet } from "./stocktake.js";

/** @import { Line, Lot } from "../../crates/node/console/types.js" */

const { cluster, browser, describeOnDevices } = await startFixture();

describeOnDevices("transfers", 3, ({ depot, node, openAs }) => {
  const otherDepot = depot + 2;
  const otherNode = cluster.getNode(otherDepot);

  /**
   * Sends `lines` from the other depot, and opens their confirmation at this one.
   * @param {import("node:test").TestContext} test
   * @param {Line[]} lines
   */
  async function openArrival(test, lines) {
    const { sequence } = await otherNode.commitEntry({ kind: "transfer", counterparty: depot, lines });
    const page = await openAs(test, "clerk", "Transfers");
    const waybill = `${otherDepot}-${sequence}`;
    await clickButton(locateRow(page, "Incoming", waybill), "Confirm arrival");
    return { page, waybill };
  }

  it("sends one waybill with several lines and a reference, names its lots, and takes it back", async (test) => {
    await node.commitEntry({
      kind: "receive",
      item: "amoxicillin",
      quantity: 90,
      lot: "FIRST",
      expires_on: "2080-01-31",
    });
    const page = await openAs(test, "supervisor", "Transfers");
    await clickButton(page, "Send goods");
    for (const [item, quantity] of Object.entries({ rice: "1 000", amoxicillin: "60" })) {
      await clickButton(await fillDialog(page, { "Item to add": item }), "Add");
      await fillDialog(page, { [item]: quantity });
    }
    await submitDialog(page, { "To depot": String(otherDepot), Reference: "TRK-07/114" });
    const verdict = await assertVerdict(page, `Transfer to Depot ${otherDepot}`, /^Send with waybill \d-\d+$/);
    await waitForText(verdict, /1 000 kg rice.*60 dose amoxicillin \(lot FIRST\).*TRK-07\/114/);

    await clickButton(locateRow(page, "Outgoing", "TRK-07/114"), "Take back");
    await submitDialog(page);
    await waitForText(locateRow(page, "Closed", "TRK-07/114"), /1 000 kg returned.*60 dose returned/);
    await waitForText(verdict, /^(?!.*send with)/i);
  });

  it("books the lot that arrived, and shows the loss of the other at both depots", async (test) => {
    await Promise.all(
      Object.entries({ EARLY: "2089-01-31", LATE: "2090-01-31" }).map(([lot, date]) =>
        otherNode.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 100, lot, expires_on: date }),
      ),
    );
    const { page, waybill } = await openArrival(test, [
      { item: "amoxicillin", quantity: 200 },
      { item: "oil", quantity: 1255 },
    ]);
    await clickButton(page.getByRole("dialog"), "Keep everything");
    const dialog = await fillDialog(page, {
      "Kept of 100 dose amoxicillin (lot EARLY)": "0",
      "Any remainder": "damaged",
    });
    await dialog.getByText("Remainder: 100 dose amoxicillin (lot EARLY).").waitFor();
    await submitDialog(page);
    await assertVerdict(page, `Arrival from Depot ${otherDepot}`, "Recorded");

    /** @type {{lots: Lot[]}} */
    const { lots } = await node.sendRequest(`lots?depot=${depot}`);
    assert.deepEqual(
      lots.filter(({ lot }) => !["FIRST", "SPLIT"].includes(lot)).map(({ lot, quantity }) => [lot, quantity]),
      [["LATE", 100]],
    );
    const senderPage = await signIn(test, browser, otherNode);
    await openPage(senderPage, "Transfers");
    for (const depotPage of [page, senderPage]) {
      await waitForText(locateRow(depotPage, "Closed", waybill), /100 dose arrived, 100 dose lost \(damaged\)/);
    }
    await openPage(page, "Entries");
    await waitForText(
      locateRow(page, "Entries", `Waybill ${waybill}`),
      /Lost in transit: 100 dose amoxicillin \(lot EARLY\) Reason: damaged/,
    );
  });

  it("returns a remainder on a new waybill", async (test) => {
    const { page, waybill } = await openArrival(test, [{ item: "diesel", quantity: 100 }]);
    const dialog = await fillDialog(page, { "Kept of 100 L diesel": "960", "Any remainder": "return" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /Only 100 L diesel is in transit/);
    await submitDialog(page, { "Kept of 100 L diesel": "96" });
    await waitForText(await assertVerdict(page, `Return to Depot ${otherDepot}`, /^Send with waybill/), /4 L diesel/);

    const senderPage = await signIn(test, browser, otherNode);
    await openPage(senderPage, "Transfers");
    await waitForText(locateRow(senderPage, "Closed", waybill), /96 L arrived, 4 L returned/);
    await waitForText(locateRow(senderPage, "Incoming", `Return of ${waybill}`), /4 L diesel/);
  });

  it("holds a part that is confirmed again while the first confirmation has no result", async (test) => {
    const { page, waybill } = await openArrival(test, [{ item: "rice", quantity: 500 }]);
    const unblock = await blockRequests(page, "**/v1/entries");
    await submitDialog(page, { "Kept of 500 kg rice": "200", "Any remainder": "transit" });
    const row = locateRow(page, "Incoming", waybill);
    await clickButton(row, "Confirm arrival");
    const dialog = await fillDialog(page, { "Kept of 500 kg rice": "200", "Any remainder": "transit" });
    await clickButton(dialog, "Submit");
    await dialog.waitFor({ state: "detached" });
    unblock();
    const repeatedCard = locateCard(page, `Arrival from Depot ${otherDepot}`).filter({ hasText: "Not sent" });
    await waitForText(repeatedCard, /Already entered by amina: confirm, 200 kg rice/);
    await clickButton(repeatedCard, "Cancel");
    await repeatedCard.waitFor({ state: "detached" });
    await assertVerdict(page, `Arrival from Depot ${otherDepot}`, "Recorded");
    await waitForText(row, /200 kg arrived, 300 kg in transit/);
  });
});

// The other tests' transfers of the item would raise questions about a count, so it runs afterwards.
describeOnDevices("counts after transfers", 1, ({ depot, node, openAs }) => {
  const otherDepot = depot + 2;
  const otherNode = cluster.getNode(otherDepot);

  it("counts a lot that arrived with a second expiry date as a whole", async (test) => {
    const goods = { item: "amoxicillin", lot: "SPLIT" };
    await node.commitEntry({ kind: "receive", ...goods, quantity: 50, expires_on: "2098-01-31" });
    await otherNode.commitEntry({ kind: "receive", ...goods, quantity: 10, expires_on: "2099-01-31" });
    const transfer = await otherNode.commitEntry({ kind: "transfer", ...goods, quantity: 10, counterparty: depot });
    const address = { counterparty: otherDepot, waybill: transfer.sequence ?? 0 };
    await node.commitEntry({ kind: "confirm", ...goods, quantity: 10, ...address });
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await waitForText(page.getByRole("group", { name: "lot SPLIT" }), /Book: 60 dose\. Count the whole lot/);
    await submitSheet(page, { "amoxicillin, lot SPLIT": "58" });
    await assertVerdict(page, "Count", "Recorded");
    /** @type {{lots: Lot[]}} */
    const { lots } = await node.sendRequest(`lots?depot=${depot}`);
    assert.deepEqual(
      lots.filter(({ lot }) => lot === "SPLIT").map(({ quantity }) => quantity),
      [48, 10],
    );
  });
});
