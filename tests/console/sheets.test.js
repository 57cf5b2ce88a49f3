/** @file Two stocktake sheets of one depot. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { assertVerdict, holdRequests, submitDialog, waitForText } from "./browser.js";
import { startFixture } from "./fixture.js";
import { fetchStock, reviewSheet, startCount } from "./stocktake.js";

const { describeOnDevices } = await startFixture();

describeOnDevices("a superseded row", 1, ({ node, openAs }) => {
  /**
   * Books a supply of `item`, and then a count on a later sheet.
   * @param {string} item
   * @param {number} quantity
   */
  async function commitLaterCount(item, quantity) {
    const { sequence, date } = await node.commitEntry({ kind: "issue", item, quantity: 200, recipient: "generator-1" });
    const cutOff = { after_sequence: Number(sequence), counted_on: String(date), has_unbooked_documents: false };
    await node.commitEntry({ kind: "count", item, quantity, ...cutOff });
  }

  it("is refused at the review, also if the page has not displayed the later count", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await holdRequests(page, "**/v1/stocktake*");
    await commitLaterCount("diesel", 19_790);
    await reviewSheet(page, { diesel: "19995" });
    await waitForText(page.locator(".count-footer"), /Diesel: count \d+ of diesel was taken after this one/);
    assert.equal(await fetchStock(node, "diesel"), 19_790);
  });

  it("is refused on its card if the later count follows the review", async (test) => {
    const page = await openAs(test, "supervisor", "Stock");
    await startCount(page);
    await reviewSheet(page, { kerosene: "19995" });
    await page.getByRole("dialog").waitFor();
    await commitLaterCount("kerosene", 19_790);
    await submitDialog(page);
    await waitForText(await assertVerdict(page, "Count", "Not recorded"), /was taken after this one/);
    assert.equal(await fetchStock(node, "kerosene"), 19_790);
  });
});
