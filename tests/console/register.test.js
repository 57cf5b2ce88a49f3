/** @file The console with a household register. It has its own cluster, because a register excludes other cards. */

import { it } from "node:test";
import {
  assertVerdict,
  clickButton,
  locateRow,
  openPage,
  scanCard,
  setBasket,
  signIn,
  submitDialog,
  waitForText,
} from "./browser.js";
import { startFixture } from "./fixture.js";

const { cluster, browser, node, getCredentials } = await startFixture();

it("multiplies a per-person basket by the registered size, and stops suspended and unknown cards", async (test) => {
  await cluster.commitOperation("set-household", "151", "3");
  await cluster.commitOperation("set-household", "152", "0");
  const page = await signIn(test, browser, getCredentials("clerk"));
  await setBasket(page, { rice: "20", beans: "0.1", "Multiply by the household's size": true });
  for (const card of [151, 152, 153]) await scanCard(page, card);

  await waitForText(await assertVerdict(page, "Card 151", "Hand over"), /60 kg rice.*300 g beans/);
  await waitForText(await assertVerdict(page, "Card 152", "Do not hand over"), /suspended/);
  await waitForText(await assertVerdict(page, "Card 153", "Do not hand over"), /not in the household register/);
});

it("looks up a household and replaces its card without a fresh ration", async (test) => {
  await cluster.commitOperation("set-household", "51", "2", "--home-depot", "0");
  await node.commitEntry({ kind: "issue", item: "rice", quantity: 20, household: 51 });
  const page = await signIn(test, browser, node);
  await openPage(page, "Households");
  await scanCard(page, 51);
  await waitForText(locateRow(page, "Household", "rice"), /100 kg 20 kg 80 kg .* Depot 0/);
  await page.getByText("Household of 2, home depot 0").waitFor();

  await clickButton(page, "Replace card");
  await submitDialog(page, { "New card number": "52" });
  await page.getByText("May not collect: replaced by card 52").waitFor();
  await scanCard(page, 52);
  await page.getByRole("heading", { name: "Card 52", exact: true }).waitFor();
  await waitForText(locateRow(page, "Household", "rice"), /100 kg 20 kg 80 kg/);
});
