/** @file The valley page, and dates. It has its own cluster, because it changes the ledger's date. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { DAY_MS } from "../../crates/node/console/format.js";
import { clickButton, locateRow, patchReplies, signIn, waitForText } from "./browser.js";
import { waitUntil } from "./cluster.js";
import { startFixture } from "./fixture.js";
import { DEPOT_COUNT, mockLargeValley } from "./overview.js";

/**
 * @param {number} dayCount
 * @returns {string}
 */
function getFutureDate(dayCount) {
  return new Date(Date.now() + dayCount * DAY_MS).toISOString().slice(0, 10);
}

const { cluster, browser, devices, describeOnDevices } = await startFixture();
await Promise.all([
  // Depot 1 loses its diesel, so it has no rate of issue.
  cluster.getNode(1).commitEntry({ kind: "write_off", item: "diesel", quantity: 20_000, reason_code: "stolen" }),
  cluster.getNode(2).commitEntry({ kind: "issue", item: "diesel", quantity: 20_000, recipient: "clinic-1" }),
  cluster
    .getNode(2)
    .commitEntry({ kind: "transfer", item: "rice", quantity: 2500, counterparty: 3, reference: "TRK-07" }),
  cluster.getNode(3).commitEntry({ kind: "issue", item: "kerosene", quantity: 20_000, recipient: "clinic-1" }),
  ...Object.entries({ SOON: 30, LATER: 400 }).map(([lot, dayCount]) =>
    cluster
      .getNode(3)
      .commitEntry({ kind: "receive", item: "amoxicillin", quantity: 500, lot, expires_on: getFutureDate(dayCount) }),
  ),
]);
const movingLot = { item: "amoxicillin", quantity: 70, lot: "ROAD" };
await cluster.getNode(3).commitEntry({ kind: "receive", ...movingLot, expires_on: getFutureDate(20) });
await cluster.commitOperation("set-date", getFutureDate(10));
await cluster.getNode(3).commitEntry({ kind: "transfer", ...movingLot, counterparty: 2 });
await cluster.getNode(3).commitEntry({ kind: "transfer", item: "diesel", quantity: 6000, counterparty: 2 });
await cluster.getNode(3).commitEntry({ kind: "receive", item: "kerosene", quantity: 100_000 });
await cluster.getNode(3).commitEntry({ kind: "request_stock", lines: [{ item: "kerosene", quantity: 200_000 }] });

describeOnDevices("valley page", 3, ({ openAs }) => {
  it("lists the depots that ran out, the trucks to them, the expiring lots and the old waybill", async (test) => {
    const page = await openAs(test, "auditor", "Valley");
    await waitForText(
      page.getByRole("region", { name: "Summary" }),
      /^3 Depots running short 0 Depots down 2 Lots .* 1 Waybills/,
    );
    await clickButton(page, "diesel");
    await waitForText(
      page.getByRole("region", { name: "By depot" }).locator("tbody"),
      /^Depot 1 0 L 0 L Out of stock Depot 2 0 L 6 000 L 54 545 L 48 545 L short, from .* Depot 3 14 000 L 0 L No known need/,
    );
    await waitForText(locateRow(page, "Expiring lots", "SOON"), /^amoxicillin SOON Depot 3 .* 500 dose$/);
    await waitForText(locateRow(page, "Expiring lots", "ROAD"), /Depot 2 in transit on waybill 3-\d+ .* 70 dose$/);
    await waitForText(locateRow(page, "Old waybills", "TRK-07"), /Depot 2 → Depot 3 .* 2 500 kg rice 10 days$/);
  });

  it("takes a resupplied depot's rate of issue from all days, and its shortage from its request", async (test) => {
    const page = await openAs(test, "auditor", "Valley");
    await clickButton(page, "kerosene");
    await waitForText(
      locateRow(page, "By depot", "Depot 3"),
      /100 000 L 54 545 L 200 000 L requested 200 000 L short, from today/,
    );
  });

  it("summarizes 150 depots and lists the most urgent first", async (test) => {
    const page = await openAs(test, "auditor", "Valley");
    await mockLargeValley(page);
    const name = "Short within 7 days: 7 depots; Short later: 23 depots; Enough: 120 depots";
    await locateRow(page, "Valley stock", "rice").getByRole("img", { name }).waitFor();
    const panel = page.getByRole("region", { name: "By depot" });
    await waitForText(
      panel,
      /Quarry 19 0 kg 12 000 kg .* short, from today Old Bridge 19 400 kg .* 11 600 kg short, from \d/,
    );
    assert.equal(await panel.locator("tbody tr").count(), 8);
    await clickButton(panel, `Show ${DEPOT_COUNT - 8} more`);
    assert.equal(await panel.locator("tbody tr").count(), DEPOT_COUNT);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width);
  });

  it("does not count 0 depots as down while its node hears none", async (test) => {
    const page = await openAs(test, "auditor", "Valley");
    await patchReplies(page, "**/v1/status*", (/** @type {{depots: object[]}} */ { depots }) => ({
      depots: depots.map((health) => ({ ...health, condition: "unknown" })),
    }));
    await waitForText(page.getByRole("button", { name: "Depots down" }), /^\? ?Depots down$/);
  });

  it("raises an alarm while the ledger's date is not the device's", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    const alarm = page.getByText(/ledger's date is .* this device's is/);
    await alarm.waitFor();
    await page.clock.setFixedTime(Date.now() + 10 * DAY_MS);
    await alarm.waitFor({ state: "hidden" });
  });
});

it("displays the node's alarm about another device's date", async (test) => {
  const [desktop] = devices;
  await desktop.openAs(test, "secondClerk", "Counter");
  const page = await desktop.openAs(test, "clerk", "Stock");
  await page.clock.setFixedTime(Date.now() + 10 * DAY_MS);
  await waitForText(page.getByRole("alert"), /ledger's date is .* a device signed in/);
});

// A node believes the earliest of its users' recent dates, so only one user's clock is advanced in this file.
it("advances the ledger's date to that of the devices at a quorum of the depots", async (test) => {
  for (const { openAs } of devices)
    await (await openAs(test, "clerk", "Counter")).clock.setFixedTime(Date.now() + 12 * DAY_MS);
  await (await signIn(test, browser, cluster.getNode(2))).clock.setFixedTime(Date.now() + 12 * DAY_MS);
  await waitUntil(async () => assert.equal((await cluster.getNode(3).sendRequest("status")).date, getFutureDate(12)));
});
