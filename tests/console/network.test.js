/** @file What the console says during an outage. The tests run in sequence, because they stop nodes. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  answerQuestion,
  assertVerdict,
  clickButton,
  fillDialog,
  locateCard,
  locateRow,
  openPage,
  patchReplies,
  scanCard,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { createCard, startFixture } from "./fixture.js";

/** @import { Status } from "../../crates/node/console/types.js" */

const { cluster, devices, describeOnDevices } = await startFixture(5);
const remoteNodes = [cluster.getNode(2), cluster.getNode(3)];

describeOnDevices("network page", 2, ({ openAs }) => {
  it("names the depot and the cause of each condition that the node reports", async (test) => {
    const page = await openAs(test, "auditor", "Network");
    const conditions = ["ok", "lagging", "deaf", "evicted_transmitting", "other_radio_format"];
    await patchReplies(page, "**/v1/status", (/** @type {Status} */ { depots }) => ({
      depots: depots.map((row) => ({
        ...row,
        condition: conditions[row.depot],
        last_heard_age_s: 600,
        lag_blocks: 41,
        software_version: "0.2.0",
        problem: row.depot > 0 ? `Cause ${row.depot}.` : null,
      })),
    }));
    await waitForText(
      page.getByRole("region", { name: "Depots" }),
      /Depot 1 ?Behind 10 min ago 41 updates 0\.2\.0 Cause 1\. Depot 2 ?Cannot hear.*Cause 2\. Depot 3 ?Still transmitting.*Cause 3\. Depot 4 ?Other radio format.*Cause 4\. Depot 0 ?Working/,
    );
  });
});

it("names the depots to call in an outage, and shows other devices' pending entries and old data", async (test) => {
  const counters = await Promise.all(
    devices.map(async (device) => {
      const [page, servedCard, waitingCard] = [await device.openCounter(test), createCard(), createCard()];
      await scanCard(page, servedCard);
      const transfer = await cluster
        .getNode(2)
        .commitEntry({ kind: "transfer", item: "rice", quantity: 500, counterparty: device.depot });
      const verdict = await assertVerdict(page, `Card ${servedCard}`, "Hand over");
      await cluster.getNode(2).commitEntry({ kind: "issue", item: "rice", quantity: 50, household: waitingCard });
      await waitUntil(async () => assert.equal(await device.node.getUsedQuantity(waitingCard, "rice"), 50));
      return { ...device, page, verdict, waitingCard, waybill: transfer.sequence };
    }),
  );
  for (const node of remoteNodes) await node.kill();

  const stockPages = await Promise.all(
    counters.map(async ({ node, page, verdict, waitingCard, waybill, openAs }) => {
      await scanCard(page, waitingCard);
      await waitForText(
        locateCard(page, `Card ${waitingCard}`),
        /^… wait .*Likely to be refused: .*collected at depot \d/i,
      );
      const sequence = Number((await verdict.innerText()).match(/Entry (\d+)/)?.[1]);
      await node.sendRequest("entries", { id: `reversal-${waitingCard}`, kind: "reverse", target_sequence: sequence });
      await waitForText(verdict, /^… wait .*A supervisor is reversing it/i);
      await node.sendRequest("entries", {
        id: `arrival-${waitingCard}`,
        kind: "confirm",
        item: "rice",
        quantity: 200,
        counterparty: 2,
        waybill,
      });
      const supervisorPage = await openAs(test, "supervisor", "Transfers");
      await clickButton(supervisorPage, "Confirm arrival");
      const dialog = await fillDialog(supervisorPage, { "Kept of 500 kg rice": "200", "Any remainder": "transit" });
      await clickButton(dialog, "Submit");
      await answerQuestion(supervisorPage, /Already entered .*200 kg rice/, "Cancel");
      await clickButton(dialog, "Cancel");

      await waitForText(page.getByRole("alert"), /^Too few depots answer.* Call Depot 2, Depot 3\. .*tally sheet\.$/);
      await openPage(supervisorPage, "Valley");
      await waitForText(
        supervisorPage.getByRole("region", { name: "Depots that are down" }),
        /Depot 2 ?Not heard.*Depot 3 ?Not heard/,
      );
      return supervisorPage;
    }),
  );

  for (const { node } of devices) {
    await node.kill();
    node.start();
  }
  for (const page of stockPages) {
    await openPage(page, "Stock");
    await waitForText(locateRow(page, "Stock", "rice"), /99 995 kg Receive ?Transfer ?Supply ?Write off$/);
    await page.getByText("Old data: this is what the depot's computer stored").waitFor();
  }

  remoteNodes.forEach((node) => node.start());
  for (const { page, verdict, waitingCard } of counters) {
    await assertVerdict(page, `Card ${waitingCard}`, "Do not hand over");
    await waitForText(verdict, /do not hand over.*Reversed/i);
    await page.getByRole("link", { name: "Working" }).waitFor();
    await page.getByRole("alert").first().waitFor({ state: "hidden" });
  }
  for (const page of stockPages) await page.getByText("Old data").waitFor({ state: "hidden" });
});

it("does not report a removed depot as down", async (test) => {
  await cluster.commitOperation("remove-depot", "4");
  await cluster.getNode(4).kill();
  for (const { openAs } of devices) {
    const page = await openAs(test, "auditor", "Network");
    await waitForText(page.getByRole("region", { name: "State" }), /^Working 4 of 4 active depots are heard/);
    await waitForText(locateRow(page, "Depots", "Depot 4"), /Removed/);
  }
});
