/** @file Serves a few cards on a real cluster and captures every page. Usage: screenshots.js OUTPUT_DIRECTORY */

import assert from "node:assert/strict";
import { join } from "node:path";
import {
  PHONE,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  launchBrowser,
  locateRow,
  locateCard,
  openConsole,
  openPage,
  scanCard,
  setBasket,
} from "./browser.js";
import { startCluster } from "./cluster.js";
import { createDepotName, mockLargeValley } from "./overview.js";

/** @import { Page } from "playwright-core" */

const NODE_COUNT = 7;
const outputDirectory = process.argv[2] ?? assert.fail("expected an output directory");
const [cluster, browser] = await Promise.all([startCluster(NODE_COUNT), launchBrowser()]);

/**
 * @param {Page} page
 * @param {string} name
 * @param {boolean} [fullPage]
 * @returns {Promise<string>} The image as a data URL.
 */
async function captureImage(page, name, fullPage = false) {
  const image = await page.screenshot({ path: join(outputDirectory, `${name}.png`), fullPage });
  return `data:image/png;base64,${image.toString("base64")}`;
}

/**
 * @param {Page} page
 * @param {string} sizeName
 */
async function captureDialogs(page, sizeName) {
  /** @type {[pageName: string, row: string | null, button: string, fields: Record<string, string>][]} */
  const dialogs = [
    ["Counter", null, "Change", {}],
    ["Stock", "paracetamol", "Receive", { "Where do the goods come from?": "supplier", Quantity: "12.000" }],
    ["Stock", "amoxicillin", "Transfer", { "To depot": "1", Reference: "TRK-09/31", amoxicillin: "9000" }],
    ["Transfers", null, "Confirm arrival", { "Kept of 400 L diesel": "380" }],
    ["Tally", null, "Book a sheet", { "Card number": "SV-0412-00731", rice: "10" }],
  ];
  for (const [pageName, row, button, fields] of dialogs) {
    await openPage(page, pageName);
    await clickButton(row ? locateRow(page, pageName, row) : page, button);
    const dialog = await fillDialog(page, fields);
    if (button === "Transfer") {
      await clickButton(dialog, "Submit");
      await dialog.getByRole("alert").waitFor();
    }
    await captureImage(page, `${sizeName}-dialog-${button.toLowerCase().replaceAll(" ", "-")}`);
    await clickButton(dialog, "Cancel");
  }
}

/**
 * @param {string} sizeName
 * @param {{width: number, height: number}} viewport
 * @param {string} servedCard
 * @returns {Promise<{counter: string, valley: string}>} Two of the images.
 */
async function capturePages(sizeName, viewport, servedCard) {
  const { page } = await openConsole(browser, `${node.url}/#token=${token}`, { viewport });
  await setBasket(page, { rice: "10", beans: "2.5", oil: "1.5" });
  for (const card of [REFUSED_CARD, servedCard]) await scanCard(page, card);
  await assertVerdict(page, `Card ${servedCard}`, "Hand over");
  const counter = await captureImage(page, `${sizeName}-counter`);
  const unblock = await blockRequests(page, "**/v1/predictions*");
  for (const card of [servedCard, servedCard, 12_475]) await scanCard(page, card);
  await locateCard(page, "Card 12475").waitFor();
  await captureImage(page, `${sizeName}-counter-rescan`, true);
  unblock();

  for (const name of ["Stock", "Transfers", "Households", "Entries", "Tally", "Messages", "Network"]) {
    await openPage(page, name);
    if (name === "Households") await scanCard(page, servedCard);
    if (name === "Network") await page.getByText("For technicians").click();
    await page.getByText(name === "Network" ? "Late frames" : /^As of/).waitFor();
    await captureImage(page, `${sizeName}-${name.toLowerCase()}`, true);
  }
  await captureDialogs(page, sizeName);
  await openPage(page, "Valley");
  await page.getByText(/^As of/).waitFor();
  const valley = await captureImage(page, `${sizeName}-valley`);
  await mockLargeValley(page);
  await openPage(page, "Valley");
  await page.getByText(/^As of/).waitFor();
  await captureImage(page, `${sizeName}-large-valley`, true);
  return { counter, valley };
}

const REFUSED_CARD = "SV-0412-00731";
const SERVED_CARDS = /** @type {const} */ (["SV-0403-01188", "SV-0407-00254"]);
const node = cluster.getNode(0);
const token = "supervisor-token-0123456789";

async function createHistory() {
  const sender = cluster.getNode(2);
  await Promise.all(cluster.nodes.map((member) => member.waitUntilReady()));
  for (const depot of cluster.nodes.keys())
    await cluster.commitOperation("set-depot-name", String(depot), createDepotName(depot));
  for (const card of [REFUSED_CARD, ...SERVED_CARDS])
    await cluster.commitOperation("set-household", card, "1", "--home-depot", "0");
  const receipt = { kind: "receive", item: "amoxicillin", quantity: 500, expires_on: "2090-01-31" };
  await Promise.all([
    node.commitEntry({ ...receipt, lot: "A392" }),
    ...["B17", "B18"].map((lot) => sender.commitEntry({ ...receipt, lot })),
    sender.commitEntry({ kind: "issue", item: "rice", quantity: 50, household: REFUSED_CARD }),
  ]);
  const lines = [
    { item: "diesel", quantity: 400 },
    { item: "amoxicillin", quantity: 800 },
  ];
  const [{ sequence }] = await Promise.all([
    sender.commitEntry({ kind: "transfer", item: "oil", quantity: 240_000, counterparty: 0 }),
    sender.commitEntry({ kind: "transfer", lines, counterparty: 0, reference: "TRK-07/114" }),
    node.commitEntry({ kind: "transfer", item: "rice", quantity: 2500, counterparty: 3 }),
    node.commitEntry({
      kind: "count",
      item: "diesel",
      quantity: 19_960,
      reason_code: "missing",
      has_unbooked_documents: false,
    }),
    node.commitEntry({ kind: "flag", household: REFUSED_CARD }),
  ]);
  await node.commitEntry({
    kind: "confirm",
    item: "oil",
    quantity: 232_000,
    counterparty: 2,
    waybill: Number(sequence),
    loss_reason: "damaged",
  });
}

/** Leaves two depots with less than their households may collect. */
async function createShortages() {
  /** @type {[depot: number, card: string, item: string, quantity: number][]} */
  const losses = [
    [1, "SV-0501-00012", "rice", 99_700],
    [4, "SV-0804-00047", "beans", 19_800_000],
  ];
  for (const [depot, card, item, quantity] of losses) {
    await cluster.commitOperation("set-household", card, "12", "--home-depot", String(depot));
    await cluster.getNode(depot).commitEntry({ kind: "write_off", item, quantity, reason_code: "damaged" });
  }
}

try {
  await node.addTokens([{ name: "amina", role: "supervisor", token }]);
  await createHistory();
  await createShortages();
  const [width, height] = [1040, 844];
  const { valley } = await capturePages("desktop", { width, height }, SERVED_CARDS[0]);
  const { counter } = await capturePages("phone", { ...PHONE, height }, SERVED_CARDS[1]);

  const page = await browser.newPage({ viewport: { width: width + PHONE.width + 52, height: height + 34 } });
  await page.setContent(`
    <style>
      body { display: flex; gap: 16px; margin: 16px; background: #d3dae1; }
      img { border: 1px solid #526272; border-radius: 12px; }
    </style>
    <img src="${valley}"><img src="${counter}">`);
  await captureImage(page, "console");
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
