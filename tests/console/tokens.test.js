/** @file A supervisor's management of the depot's tokens. */

import assert from "node:assert/strict";
import { it } from "node:test";
import { clickButton, fillDialog, locateRow, signIn, submitDialog, waitForText } from "./browser.js";
import { HOSTILE_TEXT, startFixture } from "./fixture.js";

const { browser, describeOnDevices } = await startFixture();

describeOnDevices("tokens", 1, ({ node, openAs }) => {
  it("adds a token that signs in, refuses its name a second time, and revokes it", async (test) => {
    const name = `a/é?${HOSTILE_TEXT}`;
    const page = await openAs(test, "supervisor", "Tokens");
    await clickButton(page, "Add a token");
    await submitDialog(page, { Name: name, Role: "clerk" });
    const token = await page.getByLabel("Token", { exact: true }).inputValue();
    assert.equal(await page.getByLabel("Sign-in link").inputValue(), `${node.url}/#token=${token}`);
    const row = locateRow(page, "Tokens", "a/é?");
    await waitForText(row, /Clerk Revoke$/);
    assert.equal(await page.locator("main img, main b").count(), 0);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width);
    assert.equal(await locateRow(page, "Tokens", "dara").getByRole("button").count(), 0);

    const holderPage = await signIn(test, browser, { url: node.url, token });
    assert.equal(await holderPage.locator(".user-name").textContent(), name);
    assert.equal(await holderPage.getByRole("link", { name: "Tokens" }).count(), 0);

    await clickButton(page, "Add a token");
    const dialog = await fillDialog(page, { Name: "AMINA", Role: "auditor" });
    await clickButton(dialog, "Save");
    await waitForText(dialog.getByRole("alert"), /has a token already/);
    await clickButton(dialog, "Cancel");

    await clickButton(row, "Revoke");
    await clickButton(dialog, "Revoke");
    await row.waitFor({ state: "detached" });
    await holderPage.getByText("Your access token is no longer valid").first().waitFor();
    await waitForText(holderPage.locator(".indicator"), /No access/);
    assert.equal(await holderPage.getByText("serve them on a tally sheet").count(), 0);
  });
});
