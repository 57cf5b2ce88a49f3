/** @file Printed cards and names. It has its own cluster, because a register excludes other cards. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  answerQuestion,
  assertVerdict,
  clickButton,
  fillDialog,
  holdRequests,
  locateRow,
  openPage,
  patchReplies,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { createCard, startFixture } from "./fixture.js";

const DEPOT_NAMES = ["Lakeside", "Sainte-Thérèse"];

const { browser, cluster, describeOnDevices } = await startFixture();
for (const [depot, name] of DEPOT_NAMES.entries()) await cluster.commitOperation("set-depot-name", String(depot), name);
await cluster.nameItem("beans", "Red beans");

describeOnDevices("register", 2, ({ depot, node, openAs }) => {
  const depotName = DEPOT_NAMES[depot];

  /** @param {number} size */
  async function registerCard(size) {
    const card = `SV-0412-0${createCard()}`;
    await cluster.commitOperation("set-household", card, String(size), "--home-depot", String(depot));
    return card;
  }

  it("issues to a printed card in any letter case by its size, and stops suspended and unknown cards", async (test) => {
    const [card, suspendedCard] = [await registerCard(3), await registerCard(0)];
    const page = await openAs(test, "clerk", "Counter");
    assert.equal(await page.getByRole("heading", { level: 1 }).textContent(), depotName);
    await setBasket(page, { rice: "20", "Red beans": "0.1", "Multiply by the household's size": true });
    for (const barcode of [card.toLowerCase(), suspendedCard, "SV-0000-00000", 153, card])
      await scanCard(page, barcode);

    await waitForText(await assertVerdict(page, `Card ${card}`, "Hand over"), /60 kg rice.*300 g Red beans/);
    await waitForText(await assertVerdict(page, `Card ${suspendedCard}`, "Do not hand over"), /SV-.* is suspended/);
    for (const unknownCard of ["SV-0000-00000", 153]) {
      await waitForText(
        await assertVerdict(page, `Card ${unknownCard}`, "Do not hand over"),
        /not in the household register/,
      );
    }
    assert.equal(await node.getUsedQuantity(card, "rice"), 60);

    await openPage(page, "Entries");
    await page.getByLabel("Card", { exact: true }).focus();
    await scanCard(page, card.toLowerCase());
    await waitForText(
      page.getByRole("region", { name: "Entries" }).locator("tbody tr"),
      new RegExp(`^Card ${card} .*Red beans`),
    );
  });

  it("does not issue again to a card that was replaced between the gate and the scoop", async (test) => {
    const [card, newCard] = [await registerCard(4), `SV-${createCard()}-C`];
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { rice: "5" });
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Hand over");
    await node.commitEntry({ kind: "replace_card", household: card, new_card: newCard });
    await scanCard(page, newCard);
    await assertVerdict(page, `Card ${newCard}`, "Issued earlier");
    assert.equal(await node.getUsedQuantity(newCard, "rice"), 5);
  });

  it("does not repeat another client's issue to a card that was replaced since", async (test) => {
    const [card, newCard] = [await registerCard(4), `SV-${createCard()}-E`];
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    await node.commitEntry({ kind: "replace_card", household: card, new_card: newCard });
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { rice: "5" });
    await scanCard(page, newCard);
    await assertVerdict(page, `Card ${newCard}`, "Issued earlier");
    assert.equal(await node.getUsedQuantity(newCard, "rice"), 5);
  });

  it("does not issue again to a card that another depot has replaced", async (test) => {
    const [card, newCard] = [await registerCard(4), `SV-${createCard()}-D`];
    const otherNode = cluster.getNode(depot + 2);
    await otherNode.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: card });
    await node.commitEntry({ kind: "replace_card", household: card, new_card: newCard });
    await waitUntil(async () => assert.equal(await otherNode.getUsedQuantity(newCard, "rice"), 5));
    const page = await signIn(test, browser, otherNode, {});
    await openPage(page, "Counter");
    await setBasket(page, { rice: "5" });
    await scanCard(page, newCard);
    await assertVerdict(page, `Card ${newCard}`, "Issued earlier");
    assert.equal(await otherNode.getUsedQuantity(newCard, "rice"), 5);
  });

  it("does not issue again to a card whose replacement collected and was then reversed", async (test) => {
    const [card, newCard] = [await registerCard(4), `SV-${createCard()}-F`];
    const { sequence } = await node.commitEntry({ kind: "replace_card", household: card, new_card: newCard });
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: newCard });
    await node.commitEntry({ kind: "reverse", target_sequence: Number(sequence) });
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { rice: "5" });
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Issued earlier");
    assert.equal(await node.getUsedQuantity(card, "rice"), 5);
  });

  /**
   * Scans a card whose replacement of another depot has collected 5 of `item` here and was then withdrawn.
   * @param {import("node:test").TestContext} test
   * @param {string} item
   */
  async function scanAfterWithdrawnCard(test, item) {
    const [card, newCard] = [await registerCard(4), `SV-${createCard()}-G`];
    const otherNode = cluster.getNode(depot + 2);
    const { sequence } = await node.commitEntry({ kind: "replace_card", household: card, new_card: newCard });
    const waitForRegisteredCard = (/** @type {string} */ registeredCard) =>
      waitUntil(async () =>
        assert.equal((await otherNode.sendRequest(`households/${registeredCard}`)).status, "registered"),
      );
    await waitForRegisteredCard(newCard);
    await otherNode.commitEntry({ kind: "issue", item, quantity: 5, household: newCard });
    await node.commitEntry({ kind: "reverse", target_sequence: Number(sequence) });
    await waitForRegisteredCard(card);
    const page = await signIn(test, browser, otherNode, {});
    await openPage(page, "Counter");
    await setBasket(page, { [item]: "5" });
    await scanCard(page, card);
    return { page, card, otherNode };
  }

  for (const item of ["rice", "paracetamol"]) {
    it(`finds the ${item} that a card collected which another depot gave out and withdrew`, async (test) => {
      const { page, card, otherNode } = await scanAfterWithdrawnCard(test, item);
      const verdict = await assertVerdict(page, `Card ${card}`, "Issued earlier");
      const countIssues = async () => (await otherNode.sendRequest(`entries?household=${card}`)).entries.length;
      assert.equal(await countIssues(), 1);
      await clickButton(verdict, "Issue again");
      await waitForText(verdict.first(), /^✓ hand over/i);
      assert.equal(await countIssues(), 2);
    });
  }

  it("says that a card is replaced, whether it is green, scanned again or scanned on another device", async (test) => {
    const [card, otherNode] = [await registerCard(4), cluster.getNode(depot + 2)];
    const pages = [await signIn(test, browser, otherNode), await signIn(test, browser, otherNode)];
    const [gate = assert.fail(), scoop = assert.fail()] = pages;
    for (const page of pages) await setBasket(page, { rice: "5" });
    await scanCard(gate, card);
    const verdict = await assertVerdict(gate, `Card ${card}`, "Hand over");
    const release = await holdRequests(gate, "**/v1/handovers*");
    await node.commitEntry({ kind: "replace_card", household: card, new_card: `SV-${createCard()}-K` });
    await waitUntil(async () => assert.equal((await otherNode.sendRequest(`households/${card}`)).status, "replaced"));
    for (const page of pages) await scanCard(page, card);
    await waitForText(verdict, /^… wait/i);
    release();
    for (const page of [gate, scoop])
      await waitForText(await assertVerdict(page, `Card ${card}`, "Do not hand over"), /has been replaced/);
  });

  it("turns a green card red when officers suspend it", async (test) => {
    const [card, page] = [await registerCard(4), await openAs(test, "clerk", "Counter")];
    await setBasket(page, { rice: "5" });
    await scanCard(page, card);
    const verdict = await assertVerdict(page, `Card ${card}`, "Hand over");
    await cluster.commitOperation("set-household", card, "0");
    await waitForText(verdict, /do not hand over.*is suspended/i);
  });

  it("questions a tally row under a card whose second replacement was scanned", async (test) => {
    const [card, secondCard, thirdCard] = [await registerCard(4), `SV-${createCard()}-H`, `SV-${createCard()}-J`];
    await node.commitEntry({ kind: "replace_card", household: card, new_card: secondCard });
    await node.commitEntry({ kind: "replace_card", household: secondCard, new_card: thirdCard });
    const { date } = await node.commitEntry({ kind: "issue", item: "rice", quantity: 5, household: thirdCard });
    const page = await openAs(test, "supervisor", "Tally");
    await clickButton(page, "Book a sheet");
    const dialog = await fillDialog(page, { "Date on the sheet": date ?? "", "Card number": String(card), rice: "5" });
    await clickButton(dialog, "Submit");
    await answerQuestion(page, /Already entered/, "Cancel");
    assert.equal(await node.getUsedQuantity(thirdCard, "rice"), 5);
  });

  it("holds a scan while a node that lags cannot know the card or its size", async (test) => {
    for (const [status, isPerPerson, expectedQuantity] of /** @type {const} */ ([
      ["unknown", false, 2],
      ["registered", true, 12],
    ])) {
      const [card, page] = [await registerCard(6), await openAs(test, "clerk", "Counter")];
      await setBasket(page, { rice: "2", ...(isPerPerson && { "Multiply by the household's size": true }) });
      let [isStale, readCount] = [true, 0];
      await patchReplies(page, "**/v1/status", () => ({ stale: isStale }));
      await patchReplies(
        page,
        "**/v1/households/*",
        () => (readCount++, isStale ? { stale: true, status, size: 1 } : {}),
      );
      for (let count = 0; count < 2; count++) await page.waitForResponse("**/v1/status");
      await scanCard(page, card);
      await waitUntil(async () => assert.ok(readCount > 2));
      assert.deepEqual((await node.sendRequest(`entries?card=${card}`)).entries, []);
      isStale = false;
      await waitUntil(async () => assert.equal(await node.getUsedQuantity(card, "rice"), expectedQuantity));
    }
  });

  it("looks up a household and replaces its card without a fresh ration", async (test) => {
    const [card, newCard] = [await registerCard(2), `SV ${createCard()}/B`];
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 20, household: card });
    const page = await openAs(test, "supervisor", "Households");
    await scanCard(page, card);
    await waitForText(locateRow(page, "Household", "rice"), new RegExp(`100 kg 20 kg 80 kg .* ${depotName}`));
    await page.getByText(`Household of 2, registered at ${depotName}`).waitFor();

    await clickButton(page, "Replace card");
    await scanCard(page, newCard);
    await submitDialog(page);
    await page.getByText(`May not collect: replaced by card ${newCard}`).waitFor();
    await scanCard(page, newCard);
    await page.getByRole("heading", { name: `Card ${newCard}`, exact: true }).waitFor();
    await waitForText(locateRow(page, "Household", "rice"), /100 kg 20 kg 80 kg/);
  });
});
