/** @file A console that has seen blocks which the ledger has given up. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { clickButton } from "./browser.js";
import { startFixture } from "./fixture.js";

const { describeOnDevices } = await startFixture();

describeOnDevices("heights", 1, ({ openAs }) => {
  it("names blocks that the ledger has given up, and continues without them on request", async (test) => {
    const page = await openAs(test, "clerk", "Stock");
    const advice = page.getByText("This device has seen blocks that the ledger no longer has");
    assert.equal(await advice.count(), 0);
    const heightKey = await page.evaluate(() => Object.keys(localStorage).find((key) => key.endsWith("/height")) ?? "");
    await page.evaluate((key) => localStorage.setItem(key, "1000000"), heightKey);
    await advice.waitFor();
    await Promise.all([page.waitForEvent("load"), clickButton(page, "Continue without those blocks")]);
    await page.getByRole("cell", { name: /rice/i }).first().waitFor();
    assert.ok(Number(await page.evaluate((key) => localStorage.getItem(key), heightKey)) < 1000000);
    assert.equal(await advice.count(), 0);
  });
});
