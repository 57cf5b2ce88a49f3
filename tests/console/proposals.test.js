/** @file The list of pending proposals. */

import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { locateRow, waitForText } from "./browser.js";
import { getBinaryPath } from "./cluster.js";
import { startFixture } from "./fixture.js";

const { cluster, devices } = await startFixture();

it("lists a published proposal as text until it is withdrawn", async (test) => {
  const cwd = await mkdtemp(join(tmpdir(), "slotledger-"));
  test.after(() => rm(cwd, { recursive: true }));
  const { url, token } = cluster.getNode(2);
  const env = { SLOTLEDGER_URL: url, SLOTLEDGER_TOKEN: token, SLOTLEDGER_STATE_DIR: cwd };
  /** @param {string[]} parameters */
  const runAdmin = (...parameters) => promisify(execFile)(getBinaryPath(), ["admin", ...parameters], { cwd, env });
  await runAdmin("propose", "set-depot-name", "3", "<b>Ford</b>");
  const { id } = JSON.parse((await runAdmin("publish", "proposal.json", "--json")).stdout);

  const page = await devices[0].openAs(test, "clerk", "Valley");
  await waitForText(
    locateRow(page, "Proposals for officers", id.slice(0, 9)),
    /depot 2.*0 of 2.*depot 3 gets the name "<b>Ford<\/b>"/,
  );
  await runAdmin("withdraw", id);
  await page.getByText("Proposals for officers").waitFor({ state: "hidden" });
});
