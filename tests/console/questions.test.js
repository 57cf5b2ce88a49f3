/** @file The console displays any question of the node, and records nothing until it has an answer. */

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import {
  answerQuestion,
  assertOnScreen,
  assertVerdict,
  clickButton,
  locateCard,
  scanCard,
  submitReceipt,
  waitForText,
} from "./browser.js";
import { createCard, startFixture } from "./fixture.js";

const { devices } = await startFixture();
const [, { node, openAs, openCounter }] = devices;

/**
 * Answers each request without the field `fact` with a question, and passes the others on without that field.
 * @param {import("playwright-core").Page} page
 */
async function injectQuestion(page) {
  const state = { isAsking: true, submittedFacts: /** @type {unknown[]} */ ([]) };
  const answers = ["<b>Yes</b>", "No"].map((label, fact) => ({ label, fields: { fact } }));
  await page.route(/\/v1\/(entries$|predictions)/, (route) => {
    const { fact, ...body } = route.request().postDataJSON();
    if (fact === undefined && state.isAsking)
      return route.fulfill({ status: 422, json: { detail: "", question: { code: "new", text: "Is it?", answers } } });
    if (body.id) state.submittedFacts.push(fact);
    return route.fallback({ postData: body });
  });
  return state;
}

describe("a question with an unknown code", { concurrency: true }, () => {
  it("keeps a dialog's input when it is cancelled, and sends the answer with the entry", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const { submittedFacts } = await injectQuestion(page);
    const dialog = await submitReceipt(page, "diesel", "41");
    await assertOnScreen(page.getByRole("alertdialog"));
    await scanCard(page, 77);
    await answerQuestion(page, /^Is it\? The scan of 77 was ignored.*<b>Yes<\/b> No Cancel$/, "Cancel");
    await waitForText(dialog.getByRole("alert"), /Nothing was recorded/);
    await clickButton(dialog, "Submit");
    await answerQuestion(page, /Is it/, "No");
    await assertVerdict(page, "Receive", "Recorded");
    assert.deepEqual(submittedFacts, [1]);
  });

  it("holds a scan through a reload until it is answered, cancelled or no longer asked", async (test) => {
    const [page, cards] = [await openCounter(test), [createCard(), createCard(), createCard()]];
    const state = await injectQuestion(page);
    for (const card of cards) await scanCard(page, card);
    for (const card of cards) await assertVerdict(page, `Card ${card}`, "Not sent");
    await page.reload();
    await clickButton(locateCard(page, `Card ${cards[0]}`), "<b>Yes</b>");
    await waitForText(locateCard(page, `Card ${cards[0]}`), /^✓ hand over/i);
    await clickButton(locateCard(page, `Card ${cards[1]}`), "Cancel");
    await locateCard(page, `Card ${cards[1]}`).waitFor({ state: "detached" });
    state.isAsking = false;
    await waitForText(locateCard(page, `Card ${cards[2]}`), /^✓ hand over/i);
    assert.deepEqual(state.submittedFacts, [0, undefined]);
    assert.deepEqual(await Promise.all(cards.map((card) => node.getUsedQuantity(card, "rice"))), [5, 0, 5]);
  });
});
