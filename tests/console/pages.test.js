/** @file Sign-in, roles and the pages beside the counter. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  PHONE,
  assertVerdict,
  clickButton,
  locateRow,
  openConsole,
  openPage,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  waitForText,
} from "./browser.js";
import { HOSTILE_TEXT, startFixture } from "./fixture.js";

/** @import { Locator } from "playwright-core" */

const { cluster, browser, node, getCredentials } = await startFixture();

describe("pages", { concurrency: 3 }, () => {
  it("signs in with a valid token only, and forgets it on sign-out", async () => {
    const { page, problems } = await openConsole(browser, node.url);
    await page.getByLabel("Access token").fill("wrong-token-0123456789");
    await page.keyboard.press("Enter");
    await waitForText(page.getByRole("alert"), /does not accept that token/);
    await page.getByLabel("Access token").fill(getCredentials("clerk").token);
    await page.keyboard.press("Enter");
    await waitForText(page.getByRole("banner"), /Depot 0 Block \d+ amina clerk/);

    await clickButton(page, "Sign out");
    await page.getByLabel("Access token").waitFor();
    assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /clerk-token/);
    assert.deepEqual(problems, []);
    await page.context().close();
  });

  it("offers each role only its own actions", async (test) => {
    const cases = [
      { credentials: getCredentials("auditor"), expectedActions: [] },
      { credentials: getCredentials("clerk"), expectedActions: ["Receive", "Transfer", "Supply"] },
      { credentials: node, expectedActions: ["Receive", "Transfer", "Supply", "Count", "Write off"] },
    ];
    for (const { credentials, expectedActions } of cases) {
      const page = await signIn(test, browser, credentials);
      assert.ok(!page.url().includes(credentials.token));
      assert.equal(await page.getByRole("link", { name: "Counter" }).count(), expectedActions.length > 0 ? 1 : 0);
      await openPage(page, "Stock");
      const row = locateRow(page, "Stock", "rice");
      await row.waitFor();
      assert.deepEqual(await row.getByRole("button").allTextContents(), expectedActions);
    }
  });

  it("sends 100, receives 96 and closes the remainder as a loss", async (test) => {
    const sender = await signIn(test, browser, getCredentials("clerk"));
    await openPage(sender, "Stock");
    await clickButton(locateRow(sender, "Stock", "diesel"), "Transfer");
    await submitDialog(sender, { Quantity: "100", "To depot": "1" });
    const verdict = await assertVerdict(sender, "Transfer to depot 1", /^Send with waybill 0-\d+$/);
    const waybill = (await verdict.innerText()).match(/0-\d+/)?.[0] ?? "";
    await waitForText(locateRow(sender, "Stock", "diesel"), /19 900 L/);
    await openPage(sender, "Transfers");
    await waitForText(locateRow(sender, "Outgoing", waybill), /diesel 100 L 100 L/);

    const receiver = await signIn(test, browser, cluster.getNode(1));
    await openPage(receiver, "Transfers");
    await clickButton(locateRow(receiver, "Incoming", waybill), "Confirm arrival");
    await submitDialog(receiver, { "Quantity that arrived": "96", "Any remainder": "damaged" });
    await assertVerdict(receiver, "Arrival from depot 0", "Recorded");
    await sender.getByText("Nothing is in transit from this depot.").waitFor();

    await openPage(sender, "Stock");
    await sender.getByLabel("Depot", { exact: true }).fill("1");
    await waitForText(locateRow(sender, "Stock", "diesel"), /20 096 L$/);
  });

  it("receives a lot, supplies a clinic, counts, writes off and marks a recall", async (test) => {
    const page = await signIn(test, browser, cluster.getNode(2));
    const lotRow = locateRow(page, "Lots", "A392/174");
    await openPage(page, "Stock");
    await clickButton(locateRow(page, "Stock", "amoxicillin"), "Receive");
    await submitDialog(page, { Quantity: "500", Lot: "A392/174", "Expiry date": "2090-01-31" });
    await waitForText(lotRow, /2090-01-31 500 dose/);

    await clickButton(lotRow, "Supply");
    await submitDialog(page, { Quantity: "40", Recipient: "clinic-1" });
    await assertVerdict(page, "clinic-1", "Hand over");
    await openPage(page, "Stock");
    await waitForText(lotRow, /460 dose/);

    // A write-off commits while the count of 455 against 460 is being entered, so both differences apply.
    await clickButton(lotRow, "Count");
    await cluster.getNode(2).commitEntry({ kind: "write_off", item: "amoxicillin", quantity: 10, lot: "A392/174" });
    await submitDialog(page, { "Counted quantity": "455", "Reason for a difference": "missing" });
    await waitForText(lotRow, /445 dose/);
    await clickButton(lotRow, "Write off");
    await submitDialog(page, { Quantity: "5", Reason: "cold_chain" });
    await waitForText(lotRow, /440 dose/);

    await cluster.commitOperation("recall-lot", "amoxicillin", "A392/174");
    await waitForText(lotRow, /Recalled/);
  });

  it("pages through the depot's entries", async (test) => {
    const busyNode = cluster.getNode(3);
    await busyNode.commitEntry({ kind: "receive", item: "rice", quantity: 777 });
    await Promise.all(
      Array.from({ length: 50 }, () => busyNode.commitEntry({ kind: "receive", item: "oil", quantity: 1 })),
    );
    const page = await signIn(test, browser, busyNode);
    await openPage(page, "Entries");
    await locateRow(page, "Entries", "1 ml oil").nth(49).waitFor();
    assert.equal(await locateRow(page, "Entries", "777 kg rice").count(), 0);

    await clickButton(page, "Older");
    await waitForText(locateRow(page, "Entries", "777 kg rice"), /Applied/);
    await clickButton(page, "Newer");
    await locateRow(page, "Entries", "1 ml oil").nth(49).waitFor();
  });

  it("follows the slot ring and the votes", async (test) => {
    const page = await signIn(test, browser, getCredentials("auditor"));
    await openPage(page, "Network");
    const ring = page.getByRole("img", { name: "Slot ring" });
    for (const depot of [0, 1, 2, 3]) await ring.getByText(`Owner: depot ${depot}`).waitFor();
    await ring.locator(".signed").first().waitFor({ state: "attached" });
    await waitForText(page.getByRole("region", { name: "Consensus" }), /Depots heard 4 \(quorum 3\).*Leader Depot \d/);
  });

  it("sends the highest height that it saw with every read", async (test) => {
    const { height } = await node.commitEntry({ kind: "receive", item: "beans", quantity: 1 });
    const page = await signIn(test, browser, getCredentials("auditor"));
    const request = await page.waitForRequest(/\/v1\/balances/);
    assert.ok(Number(new URL(request.url()).searchParams.get("min_height")) >= Number(height));
  });

  it("displays hostile text as text, and fits every page on a phone", async (test) => {
    await node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 1 }, HOSTILE_TEXT);
    const page = await signIn(test, browser, getCredentials("hostile"));
    await page.setViewportSize(PHONE);

    /** @param {Locator} expectedContent */
    async function assertPageIsIntact(expectedContent) {
      await expectedContent.first().waitFor();
      assert.equal(await page.locator("body img, body b").count(), 0);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
    }

    assert.equal(await page.locator(".user-name").textContent(), HOSTILE_TEXT);
    await setBasket(page, { rice: "5" });
    await scanCard(page, 4294967295);
    await assertVerdict(page, "Card 4294967295", "Hand over");
    await page.getByLabel("Card number").fill(HOSTILE_TEXT);
    await page.keyboard.press("Enter");
    await assertPageIsIntact(page.getByRole("alert").getByText(HOSTILE_TEXT));

    await openPage(page, "Stock");
    await clickButton(locateRow(page, "Stock", "amoxicillin"), "Receive");
    await submitDialog(page, { Quantity: "1", Lot: HOSTILE_TEXT, "Expiry date": "2090-01-31" });
    await assertPageIsIntact((await assertVerdict(page, "Receive", "Not recorded")).getByText(HOSTILE_TEXT));

    await openPage(page, "Households");
    await page.getByLabel("Card number").fill(HOSTILE_TEXT);
    await page.keyboard.press("Enter");
    await assertPageIsIntact(page.getByRole("alert").getByText(HOSTILE_TEXT));

    await openPage(page, "Entries");
    await assertPageIsIntact(page.getByRole("table").getByText(HOSTILE_TEXT));
    await assertPageIsIntact(page.getByTitle(HOSTILE_TEXT));
    await openPage(page, "Transfers");
    await assertPageIsIntact(page.getByText(/^As of block/));
    await openPage(page, "Network");
    await assertPageIsIntact(page.getByRole("img", { name: "Slot ring" }));
  });

  it("is served under a policy that blocks inline scripts", async () => {
    const { page, problems } = await openConsole(browser, node.url);
    await page.evaluate(() => {
      document.head.append(Object.assign(document.createElement("script"), { text: "document.title = 'injected'" }));
    });
    assert.equal(await page.title(), "Depot console");
    assert.equal(problems.length, 1);
    await page.context().close();
  });
});
