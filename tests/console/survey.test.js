/** @file The measured radio links on the network page. The last test stops nodes. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { locateRow, openPage, patchReplies, waitForText } from "./browser.js";
import { HOSTILE_TEXT, startFixture } from "./fixture.js";

const { cluster, devices, describeOnDevices } = await startFixture(5);

describeOnDevices("radio links", 2, ({ openAs }) => {
  it("shows the measured links of any depot, and suggests coordinators", async (test) => {
    const page = await openAs(test, "auditor", "Network");
    const panel = page.getByRole("region", { name: "Radio links" });
    await waitForText(
      panel,
      /Good links join 5 depots, and 4 are needed\..*coordinators: Depot \d, Depot \d, Depot \d\./,
    );
    await waitForText(locateRow(page, "Radio links", "Depot 3"), /Connected [34] [01]$/);
    await panel.getByText("Links of one depot").click();
    await panel.getByRole("combobox", { name: "Depot" }).selectOption("Depot 4");
    await waitForText(panel.getByRole("group"), /This depot measured its links \d+ s ago.*(Depot [0-3] \d+% ?){4}$/);
  });

  it("lists the worst depots first, and keeps their names as text", async (test) => {
    const page = await openAs(test, "auditor", "Valley");
    const reaches = ["connected", "unknown", "one_gateway", "weak_links", "no_links"];
    await patchReplies(page, "**/v1/survey", (/** @type {{depots: {depot: number}[]}} */ { depots }) => ({
      is_complete: false,
      depots: depots.map((row) => ({
        ...row,
        reach: reaches[row.depot],
        gateway: row.depot === 2 ? 0 : null,
        measurement_age_s: row.depot < 3 ? 600 : null,
      })),
    }));
    await patchReplies(page, "**/v1/catalog*", () => ({ depots: [{ name: HOSTILE_TEXT }] }));
    await page.reload();
    await openPage(page, "Network");
    const panel = page.getByRole("region", { name: "Radio links" });
    await waitForText(
      panel,
      /still running\. Measurements of 3 of 5 depots.*Depot 4 ?No links.*cannot be served.*Depot 3 ?Weak links.*Depot 2 ?One gateway.*no good path if .*onerror.* fails\. Depot 1 ?Not known yet/,
    );
    assert.equal(await panel.locator("img").count(), 0);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= document.documentElement.clientWidth));
  });
});

it("names the depots without links while no quorum exists, and marks old figures", async (test) => {
  const [{ node, openAs }] = devices;
  for (const depot of [3, 4]) await cluster.getNode(depot).kill();
  const page = await openAs(test, "auditor", "Network");
  const panel = page.getByRole("region", { name: "Radio links" });
  await waitForText(panel, /Good links join 3 depots, and 4 are needed\..*Depot 3 ?No links.*Depot 4 ?No links/);
  await node.kill();
  await waitForText(panel.getByRole("alert"), /cannot be loaded/);
});
