/** @file The console over TLS, with a certificate that the manual's command makes. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFile, readFile } from "node:fs/promises";
import { dirname } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { DESKTOP, PHONE, assertVerdict, openPage, scanCard, setBasket, signIn } from "./browser.js";
import { getBinaryPath, waitUntil } from "./cluster.js";
import { createCard, startFixture } from "./fixture.js";

const runProgram = promisify(execFile);
const { cluster, browser } = await startFixture();

it("serves the counter and the commands over TLS", async (test) => {
  const node = cluster.getNode(3);
  const configPath = node.command[node.command.indexOf("--config") + 1] ?? "";
  const cwd = dirname(configPath);
  const manual = await readFile(new URL("../../docs/operations.md", import.meta.url), "utf8");
  const command = /^openssl req [^`]*/m.exec(manual)?.[0] ?? assert.fail("the manual has no openssl command");
  await runProgram("sh", ["-c", command.replace("192.168.1.10", "127.0.0.1")], { cwd });
  await appendFile(configPath, '\n[tls]\ncertificate_file = "tls.crt"\nkey_file = "tls.key"\n');
  await node.kill();
  node.start();
  const url = node.url.replace("http:", "https:");
  const options = ["--url", url, "--token", node.token, "--ca-certificate", "tls.crt", "--state-dir", "client"];
  await waitUntil(() => runProgram(getBinaryPath(), ["balance", ...options], { cwd }));

  for (const viewport of [DESKTOP, PHONE]) {
    const [page, card] = [
      await signIn(test, browser, { url, token: node.token }, { viewport, ignoreHTTPSErrors: true }),
      createCard(),
    ];
    await openPage(page, "Counter");
    await setBasket(page, { rice: "5" });
    await scanCard(page, card);
    await assertVerdict(page, `Card ${card}`, "Hand over");
    assert.equal(await page.evaluate(() => location.protocol), "https:");
  }
});
