/** @file Sign-in, roles and the pages beside the counter. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  answerQuestion,
  assertOnScreen,
  assertVerdict,
  clickButton,
  fillDialog,
  locateCard,
  locateRow,
  openConsole,
  openPage,
  openReceipt,
  scanCard,
  setBasket,
  submitDialog,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { HOSTILE_TEXT, createCard, startFixture } from "./fixture.js";

/** @import { Locator } from "playwright-core" */

const PROTOCOL_TERMS =
  /\b(blocks?|height|quorum|commit\w*|consensus|slots?|leader|votes?|state root|sequence|airtime|nodes?)\b/i;

const { browser, devices, describeOnDevices } = await startFixture();
const [desktop] = devices;

it("signs in with a valid token only, and forgets it on sign-out", async () => {
  const { url, token } = desktop.node;
  const { page, problems } = await openConsole(browser, url);
  await page.getByLabel("Access token").fill("wrong-token-0123456789");
  await page.keyboard.press("Enter");
  await waitForText(page.getByRole("alert"), /does not accept that token/);
  await page.getByLabel("Access token").fill(token);
  await page.keyboard.press("Enter");
  await waitForText(page.getByRole("banner"), /Depot 0 Working .* supervisor/);

  await clickButton(page, "Sign out");
  await page.getByLabel("Access token").waitFor();
  assert.ok(!(await page.evaluate(() => JSON.stringify(localStorage))).includes(token));
  assert.deepEqual(problems, []);
  await page.context().close();
});

it("is served under a policy that blocks inline scripts", async () => {
  const { page, problems } = await openConsole(browser, desktop.node.url);
  await page.evaluate(() => {
    document.head.append(Object.assign(document.createElement("script"), { text: "document.title = 'injected'" }));
  });
  assert.equal(await page.title(), "Depot console");
  assert.equal(problems.length, 1);
  await page.context().close();
});

it("sends the highest height that it saw with every read", async (test) => {
  const { height } = await desktop.node.commitEntry({ kind: "receive", item: "beans", quantity: 1 });
  const request = await (await desktop.openAs(test, "auditor", "Stock")).waitForRequest(/\/v1\/balances/);
  assert.ok(Number(new URL(request.url()).searchParams.get("min_height")) >= Number(height));
});

describeOnDevices("pages", 3, ({ depot, node, openAs }) => {
  it("offers each role only its own actions", async (test) => {
    const cases = /** @type {const} */ ([
      ["auditor", []],
      ["clerk", ["Receive", "Transfer", "Supply"]],
      ["supervisor", ["Receive", "Transfer", "Supply", "Write off"]],
    ]);
    for (const [user, expectedActions] of cases) {
      const page = await openAs(test, user, "Stock");
      assert.doesNotMatch(page.url(), /token/);
      assert.equal(await page.getByRole("link", { name: "Counter" }).count(), expectedActions.length > 0 ? 1 : 0);
      const row = locateRow(page, "Stock", "rice");
      await row.waitFor();
      assert.deepEqual(await row.getByRole("button").allTextContents(), expectedActions);
    }
  });

  it("displays hostile text as text, fits every page and tab on the screen, and uses no protocol terms", async (test) => {
    await node.commitEntry({ kind: "receive", item: "paracetamol", quantity: 1 }, `${depot}${HOSTILE_TEXT}`);
    const page = await openAs(test, "hostile", "Counter");

    /** @param {Locator} expectedContent */
    async function assertPageIsIntact(expectedContent) {
      await expectedContent.first().waitFor();
      assert.equal(await page.locator("body img, body b").count(), 0);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width);
      assert.doesNotMatch(await page.locator("body").innerText(), PROTOCOL_TERMS);
    }

    for (const link of await page.getByRole("navigation").getByRole("link").all()) {
      await assertOnScreen(link);
      assert.ok(await link.evaluate((element) => element.scrollWidth <= element.clientWidth), `${link} is clipped`);
    }
    assert.equal(await page.locator(".user-name").textContent(), HOSTILE_TEXT);
    await setBasket(page, { rice: "5" });
    await scanCard(page, Number.MAX_SAFE_INTEGER);
    await assertVerdict(page, `Card ${Number.MAX_SAFE_INTEGER}`, "Hand over");
    for (const name of ["Counter", "Households"]) {
      await openPage(page, name);
      await page.getByLabel("Card number").fill(HOSTILE_TEXT);
      await page.keyboard.press("Enter");
      await assertPageIsIntact(page.locator(".card.stop, .alert").getByText("onerror"));
    }

    await openPage(page, "Stock");
    await openReceipt(page, "amoxicillin");
    const dialog = await fillDialog(page, { Quantity: "1", Lot: HOSTILE_TEXT, "Expiry date": "2090-01-31" });
    await clickButton(dialog, "Submit");
    await assertPageIsIntact(dialog.getByRole("alert").getByText("onerror"));
    await clickButton(dialog, "Cancel");

    await openPage(page, "Entries");
    await assertPageIsIntact(page.getByRole("table").getByText(HOSTILE_TEXT));
    await assertPageIsIntact(page.getByTitle(HOSTILE_TEXT));
    for (const name of ["Transfers", "Tally", "Valley", "Messages"]) {
      await openPage(page, name);
      await assertPageIsIntact(page.getByText(/^As of/));
    }
    await openPage(page, "Network");
    await assertPageIsIntact(locateRow(page, "Depots", "Depot 3"));
  });

  it("asks whether a count has corrected the entry that is reversed", async (test) => {
    const { balances } = await node.sendRequest(`balances?depot=${depot}`);
    const { stock } = balances.find((/** @type {{item: string}} */ { item }) => item === "diesel");
    const { sequence } = await node.commitEntry({ kind: "receive", item: "diesel", quantity: 13 });
    await node.commitEntry({ kind: "count", item: "diesel", quantity: stock, has_unbooked_documents: false });
    const page = await openAs(test, "supervisor", "Entries");
    await page.getByLabel("Entry number").fill(String(sequence));
    await waitUntil(async () => assert.equal(await page.getByRole("button", { name: "Reverse" }).count(), 1));
    await clickButton(page, "Reverse");
    await clickButton(await fillDialog(page, { Reason: "other" }), "Submit");
    await answerQuestion(page, /count/, /^Yes/);
    await assertVerdict(page, `Reversal of entry ${sequence}`, "Recorded");
    assert.deepEqual(
      (await node.sendRequest(`balances?depot=${depot}`)).balances.find(
        (/** @type {{item: string}} */ { item }) => item === "diesel",
      ).stock,
      stock,
    );
  });

  it("filters entries by kind, date and text, and does not take an invalid search for old data", async (test) => {
    const [reference, lot] = [`DN-${createCard()}`, `LOT${createCard()}`];
    const goods = { item: "amoxicillin", quantity: 77, lot };
    const { date } = await node.commitEntry({ kind: "receive", ...goods, expires_on: "2089-01-31", reference });
    await node.commitEntry({ kind: "issue", ...goods, quantity: 11, recipient: "clinic-1" });
    const page = await openAs(test, "auditor", "Entries");
    const rows = page.getByRole("region", { name: "Entries" }).locator("tbody tr");
    for (const [kind, bookedOn, text, expectedRows] of /** @type {const} */ ([
      ["", "", lot.toLowerCase(), ["clinic-1", "Receive"]],
      ["receive", "", lot, ["Receive"]],
      ["", "", "clinic", ["clinic-1"]],
      ["", "2020-01-01", "", []],
      ["", String(date), reference, ["Receive"]],
      ["", "2099-01-01", "", []],
    ])) {
      await page.getByLabel("Kind").selectOption(kind);
      await page.getByLabel("Booked on").fill(bookedOn);
      await page.getByLabel("Lot, reference or recipient").fill(text);
      if (expectedRows.length === 0) await page.getByText("No entries.").first().waitFor();
      const listSubjects = async () => (await rows.allInnerTexts()).map((row) => row.trim().split(/\s/)[0]);
      await waitUntil(async () => assert.deepEqual(await listSubjects(), expectedRows));
    }

    await page.getByLabel("Card", { exact: true }).fill("?");
    await waitForText(page.getByRole("alert"), /Invalid card .* up to 15 digits/);
    assert.equal(await page.getByText("Old data").count(), 0);
  });

  it("names a card that looks like a path as invalid", async (test) => {
    const page = await openAs(test, "clerk", "Households");
    for (const card of ["..", ".", "../STATUS", "/", "%2E%2E", "?A#B"]) {
      await page.getByLabel("Card number").fill(card);
      await page.keyboard.press("Enter");
      await page.getByText(`Invalid card "${card}": expected`).waitFor();
    }
    await openPage(page, "Counter");
    await setBasket(page, { rice: "5", "Multiply by the household's size": true });
    await scanCard(page, "..");
    await waitForText(locateCard(page, "Card .."), /Invalid card "\.\."/);
  });

  it("keeps a page's form on the screen below many result cards", async (test) => {
    const page = await openAs(test, "clerk", "Households");
    for (let count = 0; count < 4; count++) {
      const card = createCard();
      await page.getByLabel("Card number").fill(String(card));
      await page.keyboard.press("Enter");
      await page.getByRole("heading", { name: `Card ${card}` }).waitFor();
      await clickButton(page, "Flag for a supervisor");
      await submitDialog(page);
      await assertVerdict(page, `Flag on card ${card}`, "Recorded");
    }
    await assertOnScreen(page.getByLabel("Card number"));
    await clickButton(page, "Clear all that are recorded");
    await page.locator(".card").first().waitFor({ state: "detached" });
  });

  it("lets a clerk flag a card, and a supervisor dismiss the flag", async (test) => {
    const [page, card] = [await openAs(test, "clerk", "Households"), createCard()];
    await scanCard(page, card);
    await clickButton(page, "Flag for a supervisor");
    await submitDialog(page);

    const supervisorPage = await openAs(test, "supervisor", "Entries");
    const row = locateRow(supervisorPage, "Flagged for a supervisor", `Card ${card}`);
    await clickButton(row, "Dismiss");
    await submitDialog(supervisorPage);
    await row.waitFor({ state: "detached" });
    await waitForText(locateRow(supervisorPage, "Entries", `Flag on card ${card}`), /Dismissed Dismissed by entry \d+/);
    await waitForText(locateCard(page, `Flag on card ${card}`), /^✕ dismissed/i);
  });
});
