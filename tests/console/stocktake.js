/** @file The actions of a supervisor who counts stock. */

import assert from "node:assert/strict";
import { answerQuestion, clickButton, openPage, submitDialog } from "./browser.js";
import { waitUntil } from "./cluster.js";

/** @import { Page } from "playwright-core" */

/** @param {Page} page */
export async function startCount(page) {
  await openPage(page, "Stocktake");
  await clickButton(page, "Start count");
  await page.locator(".cut-off").waitFor();
}

/**
 * @param {Page} page
 * @param {Record<string, string>} quantities By row, such as `diesel` or `amoxicillin, lot A1`.
 */
export async function fillSheet(page, quantities) {
  for (const [name, quantity] of Object.entries(quantities))
    await page.getByRole("textbox", { name, exact: true }).fill(quantity);
}

/**
 * Fills the open sheet, presses Review and answers the question that every stocktake meets.
 * @param {Page} page
 * @param {Record<string, string>} quantities
 * @param {boolean} [hasUnbookedDocuments]
 */
export async function reviewSheet(page, quantities, hasUnbookedDocuments = false) {
  await fillSheet(page, quantities);
  await clickButton(page, "Review");
  const label = hasUnbookedDocuments ? "Yes, some documents were not booked yet" : "No, everything was booked";
  await answerQuestion(page, /not booked yet/, label);
}

/**
 * Submits the open sheet. The page then displays the result cards.
 * @param {Page} page
 * @param {Record<string, string>} quantities
 * @param {{hasUnbookedDocuments?: boolean, isLarge?: boolean}} [options] `isLarge` acknowledges a large difference.
 */
export async function submitSheet(page, quantities, { hasUnbookedDocuments, isLarge } = {}) {
  await reviewSheet(page, quantities, hasUnbookedDocuments);
  await submitDialog(page, isLarge ? { "I have checked them": true } : {});
}

/**
 * Starts a sheet and submits `quantities`.
 * @param {Page} page
 * @param {Record<string, string>} quantities
 * @param {Parameters<typeof submitSheet>[2]} [options]
 */
export async function submitCount(page, quantities, options) {
  await startCount(page);
  await submitSheet(page, quantities, options);
}

/**
 * Waits until `page` has no open entry, and checks that each is recorded.
 * @param {Page} page
 */
export async function clearResults(page) {
  await page.locator(".card").first().waitFor();
  await waitUntil(async () => assert.deepEqual(await page.locator(".card:not(.go)").allInnerTexts(), []));
  await page.locator(".clear-all").dispatchEvent("click");
  await page.locator(".card").first().waitFor({ state: "detached" });
}

/**
 * @param {import("./cluster.js").ClusterNode} node
 * @param {string} item
 * @param {string} [lot]
 * @returns {Promise<number>} The stock of `node`'s depot, in base units.
 */
export async function fetchStock(node, item, lot) {
  const { depot } = await node.sendRequest("session");
  const reply = await waitUntil(() => node.sendRequest(`${lot ? "lots" : "balances"}?depot=${depot}`));
  /** @type {{item: string, lot?: string, quantity?: number, stock?: number}[]} */
  const rows = reply.lots ?? reply.balances;
  const matches = rows.filter((row) => row.item === item && row.lot === lot);
  return matches.reduce((sum, row) => sum + Number(row.quantity ?? row.stock), 0);
}
