/** @file Scans and tally rows across restarts, changes of the date and time zones. The tests run in sequence. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { DAY_MS } from "../../crates/node/console/format.js";
import {
  advanceDeviceClock,
  assertVerdict,
  blockRequests,
  clickButton,
  locateCard,
  openPage,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  submitRow,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { addDays, createCard, startFixture } from "./fixture.js";

const { browser, cluster, devices } = await startFixture();
const [, { node, openAs, openCounter }] = devices;

/** @returns {Promise<string>} */
async function getLedgerDate() {
  return (await waitUntil(() => node.sendRequest("status"))).date;
}

/**
 * Has every depot's supervisor state the date, and waits until the ledger has it.
 * @param {string} date
 */
async function stateDate(date) {
  for (const depotNode of cluster.nodes) await depotNode.stateDate(date);
  await waitUntil(async () => assert.equal(await getLedgerDate(), date));
}

/** The node forgets the stated date, so that is stated again. */
async function restartNode() {
  await node.kill();
  node.start();
  await node.waitUntilReady();
  await stateDate(await getLedgerDate());
}

it("books a row under the valley's date, which is ahead of UTC, and does not repeat it by a waiting scan", async (test) => {
  const utcDate = await getLedgerDate();
  const [valleyDate, eveningUnixMs] = [addDays(utcDate, 1), Date.parse(`${utcDate}T23:00Z`)];
  await cluster.commitOperation("set-utc-offset", "+08:00");
  await stateDate(valleyDate);
  const [counter, card] = [await openCounter(test), createCard()];
  const page = await signIn(test, browser, node, { timezoneId: "UTC" });
  for (const device of [counter, page]) await advanceDeviceClock(device, eveningUnixMs - Date.now());
  const unblock = await blockRequests(counter, "**/v1/**");
  await scanCard(counter, card);
  await openPage(page, "Tally");
  await submitRow(page, card, { "Date on the sheet": valleyDate, rice: "5" });
  await assertVerdict(page, `Late issue to card ${card}`, "Recorded");
  assert.equal(await page.getByText("this device's is").count(), 0);
  unblock();
  await assertVerdict(counter, `Card ${card}`, "Issued earlier");
  assert.equal(await node.getUsedQuantity(card, "rice"), 5);
});

it("recognizes a scan after a restart and a jump of the date, and asks once how long the node was off", async (test) => {
  const [gate, scoop] = [await openCounter(test), await openCounter(test)];
  const [card, stoppedClockCard, returningCard] = [createCard(), createCard(), createCard()];
  const [jumpCard, nextCard, reversedCard] = [createCard(), createCard(), createCard()];
  for (const barcode of [reversedCard, card, stoppedClockCard, jumpCard, nextCard, returningCard])
    await scanCard(gate, barcode);
  const [, sequence] =
    /Entry (\d+)/.exec(await (await assertVerdict(gate, `Card ${returningCard}`, "Hand over")).innerText()) ?? [];
  const [reversedEntry] = (await node.sendRequest(`entries?card=${reversedCard}`)).entries;
  await node.commitEntry({ kind: "reverse", target_sequence: reversedEntry.sequence });
  await waitForText(locateCard(gate, `Card ${reversedCard}`), /do not hand over/i);
  await stateDate(addDays(await getLedgerDate(), 10));
  await advanceDeviceClock(gate, 10 * DAY_MS);

  // The node has run on, and measured only seconds.
  await scanCard(gate, stoppedClockCard);
  const verdict = locateCard(gate, `Card ${stoppedClockCard}`);
  await waitForText(verdict, /issued earlier.*has issued this already, on \d+ \w+/i);
  await clickButton(verdict, "Issue again");
  await waitUntil(async () => assert.equal(await node.getUsedQuantity(stoppedClockCard, "rice"), 10));

  await scanCard(gate, reversedCard);
  await waitForText(locateCard(gate, `Card ${reversedCard}`), /^✓ hand over/i);

  await restartNode();
  await scanCard(scoop, card);
  await assertVerdict(scoop, `Card ${card}`, "Issued earlier");
  assert.equal(await node.getUsedQuantity(card, "rice"), 5);

  // The ledger's date and this device's clock have both jumped.
  await scanCard(gate, jumpCard);
  const jumpVerdict = locateCard(gate, `Card ${jumpCard}`);
  await waitForText(jumpVerdict, /not sent.*Was it off for 8 hours/i);
  await clickButton(jumpVerdict, "No, or I do not know");
  await waitForText(jumpVerdict, /issued earlier.*has issued this already/i);
  assert.equal(await node.getUsedQuantity(jumpCard, "rice"), 5);

  await restartNode();
  for (const barcode of [nextCard, returningCard]) await scanCard(gate, barcode);
  await waitForText(locateCard(gate, `Card ${returningCard}`), /not sent/i);
  await clickButton(locateCard(gate, `Card ${nextCard}`), "Yes, overnight or longer");
  const expectedText = new RegExp(`^✓ hand over.*Entry \\d+\\. An earlier issue, entry ${sequence},`, "i");
  await waitForText(locateCard(gate, `Card ${returningCard}`), expectedText);
});

it("asks once for today's date if the depot's clocks are behind the ledger, and lets a supervisor state it", async (test) => {
  // The node forgets the stated date, and falls back on clocks that are days behind.
  await node.kill();
  node.start();
  await node.waitUntilReady();
  const [page, ledgerDate] = [await openAs(test, "supervisor", "Counter"), await getLedgerDate()];
  // Kerosene has a weekly allowance, so its issue depends on which of the dates is true.
  await setBasket(page, { kerosene: "2" });
  const [firstCard, secondCard, thirdCard] = [createCard(), createCard(), createCard()];
  for (const card of [firstCard, secondCard]) await scanCard(page, card);
  for (const card of [firstCard, secondCard])
    await waitForText(await assertVerdict(page, `Card ${card}`, "Not sent"), /What is today's date\?/);
  const label = new RegExp(`\\b${Number(ledgerDate.slice(-2))} \\D`);
  await locateCard(page, `Card ${firstCard}`).getByRole("button", { name: label }).click();
  for (const card of [firstCard, secondCard]) await waitForText(locateCard(page, `Card ${card}`), /^✓ hand over/i);

  await clickButton(page, "Set the date");
  await submitDialog(page, { "Today's date": addDays(ledgerDate, -8), "Local time": "10:00" });
  await scanCard(page, thirdCard);
  await page.getByText(/Retrying automatically.* but this depot has/).waitFor();
  await clickButton(page, "Set the date");
  await submitDialog(page, { "Today's date": ledgerDate, "Local time": "10:00" });
  await assertVerdict(page, `Card ${thirdCard}`, "Hand over");
});
