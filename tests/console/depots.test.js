/** @file The lag and the version of other depots. */

import { it } from "node:test";
import { locateRow, waitForText } from "./browser.js";
import { startFixture } from "./fixture.js";

const { describeOnDevices } = await startFixture(5);

describeOnDevices("network page", 2, ({ openAs }) => {
  it("lists each depot's last contact, lag and version, and has the slot ring for technicians", async (test) => {
    const page = await openAs(test, "auditor", "Network");
    await waitForText(locateRow(page, "Depots", "Depot 3"), /Working \d+ s ago \d+ updates? \d+\.\d+/);
    await page.getByText("For technicians").click();
    await page.getByRole("img", { name: "Slot ring" }).locator(".heard, .signed").nth(4).waitFor({ state: "attached" });
    await waitForText(page.getByRole("region", { name: "Consensus" }), /Depots heard 5 \(quorum 4\).*Leader Depot \d/);
  });
});
