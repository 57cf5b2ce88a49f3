/** @file Sign-in, roles and the pages beside the counter. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  assertOnScreen,
  assertVerdict,
  clickButton,
  fillDialog,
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
    for (const name of ["Transfers", "Tally", "Valley"]) {
      await openPage(page, name);
      await assertPageIsIntact(page.getByText(/^As of/));
    }
    await openPage(page, "Network");
    await assertPageIsIntact(locateRow(page, "Depots", "Depot 3"));
  });

  it("prints a tally sheet on one page, with a column for each item of the basket", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { rice: "10", oil: "1" });
    await openPage(page, "Tally");
    assert.equal(await page.getByRole("button", { name: "Book a sheet" }).count(), 0);
    await page.emulateMedia({ media: "print" });

    await waitForText(
      page.locator("body"),
      /^Tally sheet: Depot \d Date .* Card number rice \(kg\) 10 kg per household oil \(L\) 1 L per household Signature 1 .* 20 Booked by Booked on$/,
    );
    for (const format of ["A4", "Letter"]) {
      assert.equal((await page.pdf({ format })).toString("latin1").match(/\/Type \/Page\b/g)?.length, 1, format);
    }
  });

  it("books a sheet's rows over the limit, and warns of a row that is booked or scanned already", async (test) => {
    const [page, firstCard, secondCard] = [await openAs(test, "supervisor", "Tally"), createCard(), createCard()];
    const { date } = await node.sendRequest("status");
    await clickButton(page, "Book a sheet");
    const dialog = await fillDialog(page, { "Date on the sheet": date });
    for (const card of [firstCard, secondCard]) {
      await clickButton(await fillDialog(page, { "Card number": String(card), rice: "60", beans: "1,5" }), "Submit");
      await dialog.getByText(`Card ${card} of`).waitFor();
    }
    await clickButton(dialog, "Cancel");
    for (const card of [firstCard, secondCard]) {
      await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
      assert.deepEqual(
        [await node.getUsedQuantity(card, "rice"), await node.getUsedQuantity(card, "beans")],
        [60, 1500],
      );
    }
    await clickButton(page, "Clear all that are recorded");
    await page.locator(".card").first().waitFor({ state: "detached" });

    const otherPage = await openAs(test, "supervisor", "Tally");
    await clickButton(otherPage, "Book a sheet");
    const otherDialog = await fillDialog(otherPage, {
      "Date on the sheet": date,
      "Card number": `0${firstCard}`,
      rice: "60",
    });
    await clickButton(otherDialog, "Submit");
    await waitForText(otherDialog.getByRole("alert"), /Already entered by dara: Late issue to card \d+, 60 kg rice/);
    const scannedCard = createCard();
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: scannedCard });
    await clickButton(await fillDialog(otherPage, { "Card number": String(scannedCard) }), "Submit");
    await waitForText(otherDialog.getByRole("alert"), /Already entered by \w+: Card \d+, 5 kg rice/);
  });

  it("refuses a sheet's row whose goods a later count has found missing", async (test) => {
    const page = await openAs(test, "supervisor", "Tally");
    const { sequence, date } = await node.commitEntry({ kind: "count", item: "kerosene", quantity: 19_990 });
    const previousDate = new Date(Date.parse(String(date)) - 1).toISOString().slice(0, 10);
    await clickButton(page, "Book a sheet");
    const fields = { "Date on the sheet": previousDate, "Card number": String(createCard()), kerosene: "8" };
    const dialog = await fillDialog(page, fields);
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), new RegExp(`entry ${sequence}, may already have taken these goods`));
    assert.equal(await dialog.getByLabel("Submit it anyway").isVisible(), false);

    await clickButton(await fillDialog(page, { "Ignore later counts": true }), "Submit");
    await waitUntil(async () => {
      const { entries } = await node.sendRequest(`entries?card=${fields["Card number"]}`);
      assert.equal(entries[0]?.outcome, "applied");
    });
  });

  it("counts from a recurring stock without a question, and reverses across a count only on request", async (test) => {
    const { balances } = await node.sendRequest(`balances?depot=${depot}`);
    const { stock } = balances.find((/** @type {{item: string}} */ { item }) => item === "diesel");
    await node.commitEntry({ kind: "count", item: "diesel", quantity: stock - 13 });
    const { sequence } = await node.commitEntry({ kind: "receive", item: "diesel", quantity: 13 });
    const page = await openAs(test, "supervisor", "Stock");
    await clickButton(locateRow(page, "Stock", "diesel"), "Count");
    await submitDialog(page, { "Counted quantity": String(stock - 2) });
    await waitUntil(async () => {
      const { entries } = await node.sendRequest("entries?item=diesel&limit=1");
      assert.deepEqual([entries[0].entry.book_quantity, entries[0].outcome], [stock, "applied"]);
    });

    await openPage(page, "Entries");
    await clickButton(
      page
        .getByRole("row")
        .filter({ hasText: /13 L diesel/ })
        .filter({ hasText: /Receive/ }),
      "Reverse",
    );
    const dialog = await fillDialog(page, { Reason: "other" });
    await clickButton(dialog, "Submit");
    await waitForText(dialog.getByRole("alert"), /may already have made this change/);
    await submitDialog(page, { "Ignore later counts": true });
    await waitUntil(async () => {
      const { entries } = await node.sendRequest(`entries?sequence=${sequence}`);
      assert.ok(entries[0].reversed_by);
    });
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
  });
});
