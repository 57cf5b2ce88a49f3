/** @file Supervisors register, split and merge households. It has its own cluster, whose register is required. */

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  assertVerdict,
  clickButton,
  fillDialog,
  locateRow,
  openPage,
  scanCard,
  setBasket,
  submitDialog,
  waitForText,
} from "./browser.js";
import { createCard, startFixture } from "./fixture.js";

const REVIEW_TITLE = "Waiting for the officers' review";

const { cluster, describeOnDevices } = await startFixture();
await cluster.commitOperation("set-register-required", "true");
await cluster.commitOperation("set-registration", "true", "--max-size", "8");

describeOnDevices("registration", 2, ({ node, openAs, openCounter }) => {
  for (const [name, createCardText] of /** @type {const} */ ([
    ["printed", () => `SV-${createCard()}`],
    ["numeric", () => `${createCard()}`],
  ])) {
    it(`registers a refused family with a ${name} card at the counter, and it collects`, async (test) => {
      const card = createCardText();
      const page = await openAs(test, "supervisor", "Counter");
      await setBasket(page, { rice: "20", "Multiply by the household's size": true });
      const startMs = performance.now();
      await scanCard(page, card);
      await clickButton(await assertVerdict(page, `Card ${card}`, "Do not hand over"), "Register this card");
      await clickButton(await fillDialog(page, { Persons: "9" }), "Submit");
      await waitForText(page.getByRole("dialog"), /at most 8 persons/);
      await submitDialog(page, { Persons: "5" });
      await clickButton(await assertVerdict(page, `Card ${card} registered for 5`, "Recorded"), "Issue the basket");
      await waitForText(await assertVerdict(page, `Card ${card}`, "Hand over"), /100 kg rice/);
      test.diagnostic(`${Math.round(performance.now() - startMs)} ms from the first scan to the handover`);
      assert.equal(await node.getUsedQuantity(card, "rice"), 100);
      assert.equal(await page.getByRole("list", { name: "Queue" }).locator(".card").count(), 1);
    });
  }

  it("offers a clerk no registration", async (test) => {
    const [card, page] = [createCard(), await openCounter(test)];
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Do not hand over");
    assert.equal(await page.getByRole("button", { name: /^Register/ }).count(), 0);
  });

  it("splits and merges with the period's collections, and shows the officers' review", async (test) => {
    const [card, newCard] = [createCard(), `SV-${createCard()}`];
    const page = await openAs(test, "supervisor", "Households");
    const household = page.getByRole("region", { name: "Household", exact: true });
    await scanCard(page, card);
    await clickButton(household, "Register this card");
    await submitDialog(page, { Persons: "6" });
    await waitForText(household, /Household of 6.*provisional/);
    await node.commitEntry({ kind: "issue", item: "rice", quantity: 300, household: card });

    await clickButton(household, "Split");
    await submitDialog(page, { "New card number": newCard.toLowerCase(), "Persons who leave": "4" });
    await waitForText(household, /Household of 2/);
    await locateRow(page, REVIEW_TITLE, `4 of card ${card} split off to ${newCard}`).waitFor();
    await openPage(page, "Counter");
    await setBasket(page, { rice: "5" });
    await scanCard(page, newCard);
    await waitForText(
      await assertVerdict(page, `Card ${newCard}`, "Do not hand over"),
      /Collected at .* 0 kg of rice left/,
    );

    await openPage(page, "Households");
    await scanCard(page, newCard);
    await clickButton(household, "Move to another card");
    await submitDialog(page, { "Card that they join": `${card}`, "Persons who leave": "4" });
    await waitForText(household, new RegExp(`May not collect: has joined card ${card}`));

    await cluster.commitOperation("revoke-households", `${card}`);
    await locateRow(page, REVIEW_TITLE, `Card ${card} registered for 6`).waitFor({ state: "hidden" });
    await scanCard(page, card);
    await waitForText(household, /May not collect: suspended/);
    await openPage(page, "Entries");
    await waitForText(locateRow(page, "Entries", `Card ${card} registered for 6`), /Reversed by the officers/);
  });
});
