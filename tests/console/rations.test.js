/** @file A basket with rations per person and per household. */

import { it } from "node:test";
import { assertVerdict, scanCard, setBasket, waitForText } from "./browser.js";
import { startFixture } from "./fixture.js";

const { cluster, describeOnDevices } = await startFixture();
await cluster.commitOperation("set-ration", "kerosene", "--limit", "3", "--per", "household");
await cluster.commitOperation("set-household", "1", "9");
await cluster.commitOperation("set-household", "2", "9");

describeOnDevices("rations", 1, ({ depot, openAs }) => {
  it("multiplies only the rations per person by the household's size", async (test) => {
    const page = await openAs(test, "clerk", "Counter");
    await setBasket(page, { rice: "5", kerosene: "3", "Multiply by the household's size": true });
    await page.getByText("3 L kerosene per household").waitFor();
    await scanCard(page, depot + 1);
    const verdict = await assertVerdict(page, `Card ${depot + 1}`, "Hand over");
    await waitForText(verdict.locator(".card-goods"), /^45 kg rice ?3 L kerosene$/);
  });
});
