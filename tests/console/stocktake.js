/** @file The actions of a supervisor who counts stock. */

import { clickButton, openPage } from "./browser.js";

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
 * Fills the open sheet and submits it, up to the answer to its first question.
 * @param {Page} page
 * @param {Record<string, string>} quantities
 * @param {{hasUnbookedDocuments?: boolean, isLarge?: boolean}} [options] `isLarge` acknowledges a large difference.
 */
export async function submitSheet(page, quantities, { hasUnbookedDocuments = false, isLarge = false } = {}) {
  await fillSheet(page, quantities);
  await clickButton(page, "Review");
  const dialog = page.getByRole("dialog");
  if (isLarge) await dialog.getByLabel("I have checked them").check();
  await clickButton(dialog, "Submit");
  await page.getByRole("alertdialog").getByRole("button").nth(Number(hasUnbookedDocuments)).click();
}

/**
 * Starts a sheet and submits `quantities`. The page then displays the result cards.
 * @param {Page} page
 * @param {Record<string, string>} quantities
 * @param {Parameters<typeof submitSheet>[2]} [options]
 */
export async function submitCount(page, quantities, options) {
  await startCount(page);
  await submitSheet(page, quantities, options);
  await page.getByRole("button", { name: "Start count" }).waitFor();
}
