/** @file Serves a few cards on a real cluster and captures every page. Usage: screenshots.js OUTPUT_DIRECTORY */

import assert from "node:assert/strict";
import { join } from "node:path";
import {
  DESKTOP,
  PHONE,
  assertVerdict,
  launchBrowser,
  locateCard,
  openConsole,
  openPage,
  scanCard,
  setBasket,
} from "./browser.js";
import { startCluster } from "./cluster.js";

/** @import { Page } from "playwright-core" */

const NODE_COUNT = 31;
const outputDirectory = process.argv[2] ?? assert.fail("expected an output directory");
const [cluster, browser] = await Promise.all([startCluster(NODE_COUNT), launchBrowser()]);

/**
 * @param {Page} page
 * @param {string} name
 * @returns {Promise<string>} The image as a data URL.
 */
async function captureImage(page, name) {
  const image = await page.screenshot({ path: join(outputDirectory, `${name}.png`) });
  return `data:image/png;base64,${image.toString("base64")}`;
}

/**
 * @param {string} sizeName
 * @param {{width: number, height: number}} viewport
 * @param {number} firstCard
 * @returns {Promise<Record<string, string>>} The images by page.
 */
async function capturePages(sizeName, viewport, firstCard) {
  await cluster.getNode(17).commitEntry({ kind: "issue", item: "rice", quantity: 50, household: firstCard + 417 });
  const { page } = await openConsole(browser, `${node.url}/#token=${token}`, { viewport });
  await setBasket(page, { rice: "10", beans: "2.5", oil: "1.5" });
  for (const offset of [0, 417]) await scanCard(page, firstCard + offset);
  await assertVerdict(page, `Card ${firstCard + 417}`, "Do not hand over");
  for (const offset of [2093, 871]) await scanCard(page, firstCard + offset);
  await locateCard(page, `Card ${firstCard + 871}`)
    .getByText("not confirmed")
    .waitFor();

  /** @type {Record<string, string>} */
  const images = { Counter: await captureImage(page, `${sizeName}-counter`) };
  for (const name of ["Stock", "Transfers", "Households", "Entries", "Network"]) {
    await openPage(page, name);
    if (name === "Households") await scanCard(page, firstCard);
    const content = name === "Network" ? page.locator(".ring .signed").nth(NODE_COUNT >> 1) : page.getByText(/^As of/);
    await content.waitFor({ state: "attached" });
    images[name] = await captureImage(page, `${sizeName}-${name.toLowerCase()}`);
  }
  return images;
}

const node = cluster.getNode(3);
const token = "supervisor-token-0123456789";
try {
  await node.addTokens([{ name: "amina", role: "supervisor", token }]);
  await Promise.all([
    node.commitEntry({ kind: "receive", item: "amoxicillin", quantity: 500, lot: "A392", expires_on: "2090-01-31" }),
    node.commitEntry({ kind: "transfer", item: "rice", quantity: 2500, counterparty: 9 }),
    cluster.getNode(12).commitEntry({ kind: "transfer", item: "diesel", quantity: 400, counterparty: 3 }),
  ]);
  const height = 700;
  const desktopImages = await capturePages("desktop", { ...DESKTOP, width: 1040, height }, 10_382);
  const phoneImages = await capturePages("phone", { ...PHONE, height }, 20_145);

  const page = await browser.newPage({ viewport: { width: 1040 + PHONE.width + 52, height: height + 34 } });
  await page.setContent(`
    <style>
      body { display: flex; gap: 16px; margin: 16px; background: #d3dae1; }
      img { border: 1px solid #526272; border-radius: 12px; }
    </style>
    <img src="${desktopImages.Counter}"><img src="${phoneImages.Network}">`);
  await captureImage(page, "console");
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
