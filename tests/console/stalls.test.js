/** @file Stocktakes and dated entries while half of the nodes are down. The tests run in sequence. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { DAY_MS } from "../../crates/node/console/format.js";
import {
  advanceDeviceClock,
  clickButton,
  locateRow,
  openPage,
  openReceipt,
  submitDialog,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { addDays, startFixture } from "./fixture.js";
import { clearResults, fetchStock, reviewSheet, startCount } from "./stocktake.js";

/** @import { Page } from "playwright-core" */

const { cluster, devices } = await startFixture();
const [{ node, openAs }] = devices;
const remoteNodes = cluster.nodes.slice(2);

async function startStall() {
  for (const remoteNode of remoteNodes) await remoteNode.kill();
  await waitUntil(async () => assert.notEqual((await node.sendRequest("status")).state, "ready"));
}

function endStall() {
  for (const remoteNode of remoteNodes) remoteNode.start();
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function tickCheckbox(page, name) {
  await page.getByRole("checkbox", { name }).click();
  await page.getByRole("checkbox", { name, checked: true }).waitFor();
}

/** @param {number} expectedCount */
async function waitForPendingEntries(expectedCount) {
  await waitUntil(async () =>
    assert.equal((await node.sendRequest("entries?status=pending&allow_stale=true")).entries.length, expectedCount),
  );
}

it("books a ticked truck once if its confirmation as now is still pending", async (test) => {
  const transfer = { kind: "transfer", counterparty: 0, item: "kerosene", quantity: 400 };
  const { sequence, height } = await cluster.getNode(2).commitEntry(transfer);
  await waitUntil(() => node.sendRequest(`waybills?min_height=${height}`));
  const trueStock = (await fetchStock(node, "kerosene")) + 395;
  const [page, clerkPage] = [await openAs(test, "supervisor", "Stock"), await openAs(test, "clerk", "Transfers")];
  await startCount(page);
  await startStall();
  await clickButton(locateRow(clerkPage, "Incoming", `Waybill 2-${sequence}`), "Confirm arrival");
  await clickButton(clerkPage, "Keep everything");
  await submitDialog(clerkPage);
  await waitForPendingEntries(1);

  await tickCheckbox(page, "Waiting entry: ");
  await reviewSheet(page, { kerosene: String(trueStock) });
  await submitDialog(page);
  endStall();
  await clearResults(page);
  assert.equal(await fetchStock(node, "kerosene"), trueStock);
});

it("lists a pending receipt and loads that were taken back, and counts only the ticked ones", async (test) => {
  const oldStock = await fetchStock(node, "diesel");
  const waybills = [];
  for (const quantity of [300, 70])
    waybills.push((await node.commitEntry({ kind: "transfer", counterparty: 3, item: "diesel", quantity })).sequence);
  const [committedReturn, pendingReturn] = waybills.map((waybill) => ({
    kind: "return",
    waybill: Number(waybill),
    occurred_on: "now",
  }));
  const page = await openAs(test, "supervisor", "Stock");
  await startCount(page);
  await node.commitEntry(committedReturn ?? assert.fail());
  await startStall();
  const receipts = [600, 90].map((quantity) => ({ kind: "receive", item: "diesel", quantity, occurred_on: "now" }));
  for (const [index, request] of [pendingReturn, ...receipts].entries())
    await node.sendRequest("entries?wait_s=0", { id: `pending-${index}`, ...request });

  for (const name of ["taken back, 300 L diesel", "taken back, 70 L diesel", "Receive, 600 L diesel"])
    await tickCheckbox(page, name);
  await reviewSheet(page, { diesel: String(oldStock + 595) });
  await waitForText(page.getByRole("group", { name: "Count of diesel" }), /Shortage: 5 L/);
  await waitForText(page.getByRole("dialog"), /Shortage: 5 L/);
  // The numbers of the pending entries change between the review and the count: the node's boot entry overtakes them.
  await node.kill();
  node.start();
  endStall();
  await node.waitUntilReady();
  await waitForPendingEntries(0);
  await submitDialog(page);
  await clearResults(page);
  assert.equal(await fetchStock(node, "diesel"), oldStock + 595 + 90);
});

it("accepts today's date as earlier in a stall past midnight", async (test) => {
  const [page, oldStock] = [await openAs(test, "supervisor", "Stock"), await fetchStock(node, "rice")];
  const today = addDays((await node.sendRequest("status")).date, 1);
  await startStall();
  await openReceipt(page, "rice", { Quantity: "77" });
  await advanceDeviceClock(page, DAY_MS);
  for (const liveNode of cluster.nodes.slice(0, 2)) await liveNode.stateDate(today);
  await submitDialog(page, { Earlier: true, Date: today });
  await openPage(page, "Stocktake");
  endStall();
  for (const remoteNode of remoteNodes) await waitUntil(() => remoteNode.stateDate(today));
  await clearResults(page);
  assert.equal(await fetchStock(node, "rice"), oldStock + 77);
  const [{ entry }] = (await node.sendRequest("entries?item=rice")).entries;
  assert.equal(entry.occurred_on, today);
});
