/** @file Each scan at the counter gives one lasting card with the right goods. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  INSECURE_HOST,
  assertOnScreen,
  assertVerdict,
  blockRequests,
  clickButton,
  fillDialog,
  locateCard,
  openPage,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  typeText,
  waitForText,
} from "./browser.js";
import { createCard, startFixture } from "./fixture.js";

const TYPING_INTERVAL_MS = 200;
const PER_PERSON = "Multiply by the household's size";

const { cluster, browser, describeOnDevices } = await startFixture();

it("works over plain HTTP, outside a secure context", async (test) => {
  const { url, token } = cluster.getNode(0);
  const page = await signIn(test, browser, { token, url: url.replace("127.0.0.1", INSECURE_HOST) });
  assert.equal(await page.evaluate(() => isSecureContext), false);
  await setBasket(page, { rice: "5" });
  await scanCard(page, 151);
  await assertVerdict(page, "Card 151", "Hand over");
});

describeOnDevices("scans", 3, ({ node, decimalMark, openAs, openCounter }) => {
  it("queues consecutive scans, newest first, and issues each basket exactly", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, {
      rice: "1",
      "Unit of rice": "bag",
      beans: `2${decimalMark}5`,
      oil: "750",
      "Unit of oil": "ml",
    });
    const cards = Array.from({ length: 8 }, createCard);
    for (const card of cards) await scanCard(page, card);

    for (const card of cards) {
      const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
      await waitForText(verdict, new RegExp(`25 kg rice.*2[${decimalMark}]5 kg beans.*750 ml oil`));
      const usedQuantities = await Promise.all(
        ["rice", "beans", "oil"].map((item) => node.getUsedQuantity(card, item)),
      );
      assert.deepEqual(usedQuantities, [25, 2500, 750]);
    }
    assert.deepEqual(
      await page.locator(".card-subject").allTextContents(),
      cards.toReversed().map((card) => `Card ${card}`),
    );
  });

  it("displays the newest cards of a long queue, and the others on request", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    for (let card = 1; card <= 41; card++) await scanCard(page, card);
    await waitForText(page.getByRole("status"), /^41 refused$/);
    assert.equal(await locateCard(page, "Card 1").count(), 0);
    await clickButton(page, "Show older cards");
    await assertVerdict(page, "Card 1", "Do not hand over");
  });

  it("issues the basket that another tab saved", async (test) => {
    const [page, card] = [await openCounter(test), createCard()];
    const secondTab = await page.context().newPage();
    await secondTab.goto(node.url);
    await setBasket(secondTab, { rice: "7" });
    await waitForText(page.getByRole("region", { name: "Basket" }), /7 kg rice/);
    await scanCard(page, card);

    await assertVerdict(page, `Card ${card}`, "Hand over");
    assert.equal(await node.getUsedQuantity(card, "rice"), 7);
  });

  it("keeps per-person scans through a reload while the household's size is unavailable", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { rice: "5", [PER_PERSON]: true });
    const unblock = await blockRequests(page, "**/v1/households/*");
    const cards = Array.from({ length: 4 }, createCard);
    for (const card of cards) await scanCard(page, card);
    await page.reload();
    for (const card of cards) await waitForText(locateCard(page, `Card ${card}`), /wait.*5 kg rice per person/i);
    unblock();

    for (const card of cards) await assertVerdict(page, `Card ${card}`, "Hand over");
  });

  it("keeps scans whose storage transactions a reload aborted", async (test) => {
    const page = await openCounter(test);
    await page.evaluate(async () => {
      const [{ name = "" } = {}] = await indexedDB.databases();
      const request = indexedDB.open(name);
      await new Promise((resolve) => (request.onsuccess = resolve));
      const store = request.result.transaction("entries", "readwrite").objectStore("entries");
      const holdTransaction = () => void (store.count().onsuccess = holdTransaction);
      holdTransaction();
    });
    const cards = [createCard(), createCard()];
    for (const card of cards) await scanCard(page, card);
    assert.equal(await page.locator(".card").count(), 0);
    await page.reload();

    for (const card of cards) {
      await assertVerdict(page, `Card ${card}`, "Hand over");
      assert.equal(await node.getUsedQuantity(card, "rice"), 5);
    }
  });

  it("gives each invalid scan a red card that outlasts later scans and a reload", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    const [earlyCard, firstCard, lastCard] = [createCard(), createCard(), createCard()];
    await scanCard(page, earlyCard);
    await setBasket(page, { rice: "5" });
    const barcodes = ["30S", "9007199254740992", "7E2", "-701", "70.1", "..", "A/B?C"];
    for (const barcode of [firstCard, ...barcodes, lastCard]) await scanCard(page, barcode);
    await page.reload();

    for (const card of [firstCard, lastCard]) await assertVerdict(page, `Card ${card}`, "Hand over");
    for (const barcode of barcodes) await assertVerdict(page, `Card ${barcode}`, "Do not hand over");
    await waitForText(await assertVerdict(page, `Card ${earlyCard}`, "Do not hand over"), /basket is empty/);
    await waitForText(page.getByRole("status"), /^2 to hand over, 8 refused$/);
  });

  it("asks which card is meant if a scan or late typing follows leftover text", async (test) => {
    const page = await openCounter(test);
    const [scannedCard, lateCard, typedCard] = [createCard(), createCard(), createCard()];
    await typeText(page, "51", TYPING_INTERVAL_MS);
    await scanCard(page, scannedCard);
    await typeText(page, "52", TYPING_INTERVAL_MS);
    await typeText(page, `${lateCard}\n`, TYPING_INTERVAL_MS, 8000);
    await typeText(page, String(typedCard).slice(0, 2), TYPING_INTERVAL_MS);
    await typeText(page, `${String(typedCard).slice(2)}\n`, TYPING_INTERVAL_MS, 2000);

    await assertVerdict(page, `Card ${typedCard}`, "Hand over");
    await waitForText(await assertVerdict(page, `Card 52${lateCard}`, "Do not hand over"), /Which card is it/);
    await clickButton(
      await assertVerdict(page, `Card 51${scannedCard}`, "Do not hand over"),
      `Issue to ${scannedCard}`,
    );
    await assertVerdict(page, `Card ${scannedCard}`, "Hand over");
    assert.equal(await node.getUsedQuantity(`51${scannedCard}`, "rice"), 0);
  });

  it("ignores a scan into a dialog's field, select or button, and says so", async (test) => {
    const page = await openCounter(test);
    await clickButton(page, "Change");
    const dialog = await fillDialog(page, { paracetamol: "10" });
    const controls = [
      dialog.getByLabel("paracetamol", { exact: true }),
      dialog.getByLabel("Unit of rice"),
      dialog.getByRole("button", { name: "Save" }),
    ];
    for (const [index, control] of controls.entries()) {
      const barcode = ["512", "BA-1", "SV 7"][index] ?? "";
      await control.focus();
      await scanCard(page, barcode);
      await assertOnScreen(dialog.getByText(`The scan of ${barcode} was ignored`));
    }
    await submitDialog(page);

    await waitForText(page.getByRole("region", { name: "Basket" }), / 5 kg rice 10 tablet paracetamol$/);
    assert.equal(await page.locator(".card").count(), 0);
  });

  it("never presses the focused button with a scan", async (test) => {
    const [page, firstCard, secondCard] = [await openCounter(test), createCard(), createCard()];
    await scanCard(page, firstCard);
    await (
      await assertVerdict(page, `Card ${firstCard}`, "Hand over")
    )
      .getByRole("button", { name: "Handed over" })
      .focus();
    await scanCard(page, secondCard);
    await assertVerdict(page, `Card ${secondCard}`, "Hand over");
    assert.equal(await locateCard(page, `Card ${firstCard}`).count(), 1);

    await openPage(page, "Stock");
    await page.getByRole("button", { name: "Sign out" }).focus();
    await scanCard(page, 77);
    await assertOnScreen(page.getByText("The scan of 77 was ignored"));
  });

  it("reports the scans that arrive while a reloaded page connects", async (test) => {
    const page = await openCounter(test);
    const unblock = await blockRequests(page, "**/v1/session");
    await page.reload();
    // Chromium discards key events until it has drawn the new page.
    await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
    for (const card of [71, 72]) await scanCard(page, card);
    unblock();
    await page.getByRole("navigation").waitFor();
    await waitForText(page.getByRole("alert"), /scan of 71 was ignored.*scan of 72 was ignored/);
  });

  it("clears one card on a double tap", async (test) => {
    const [page, firstCard, secondCard] = [await openCounter(test), createCard(), createCard()];
    for (const card of [firstCard, secondCard]) await scanCard(page, card);
    const button = (await assertVerdict(page, `Card ${secondCard}`, "Hand over")).getByRole("button", {
      name: "Handed over",
    });
    const { x, y } = (await button.boundingBox()) ?? assert.fail("the button is hidden");
    const session = await page.context().newCDPSession(page);
    const startS = Date.now() / 1000;
    for (const timestamp of [startS, startS + 0.2]) {
      for (const type of /** @type {const} */ (["mousePressed", "mouseReleased"])) {
        await session.send("Input.dispatchMouseEvent", {
          type,
          x: x + 20,
          y: y + 20,
          button: "left",
          clickCount: 1,
          timestamp,
        });
      }
      await locateCard(page, `Card ${secondCard}`).waitFor({ state: "detached" });
    }

    await scanCard(page, "X");
    await assertVerdict(page, "Card X", "Do not hand over");
    assert.deepEqual(await page.locator(".card-subject").allTextContents(), ["Card X", `Card ${firstCard}`]);
  });

  it("displays a refusal after four green cards, and keeps it above later green cards", async (test) => {
    const [page, refusedCard] = [await openCounter(test), createCard()];
    await cluster.getNode(2).commitEntry({ kind: "issue", item: "rice", quantity: 50, household: refusedCard });
    const greenCards = Array.from({ length: 4 }, createCard);
    for (const card of greenCards) await scanCard(page, card);
    await (await assertVerdict(page, `Card ${greenCards[0]}`, "Hand over")).scrollIntoViewIfNeeded();
    await scanCard(page, refusedCard);
    await assertOnScreen(await assertVerdict(page, `Card ${refusedCard}`, "Do not hand over"));

    const laterCards = [createCard(), createCard()];
    for (const card of laterCards) await scanCard(page, card);
    await assertOnScreen(await assertVerdict(page, `Card ${laterCards[1]}`, "Hand over"));
    await assertOnScreen(locateCard(page, `Card ${refusedCard}`).locator(".card-header"));
  });
});
