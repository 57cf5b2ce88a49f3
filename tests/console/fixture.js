/** @file The cluster and the browser that the tests of one file share. */

import { after } from "node:test";
import { launchBrowser } from "./browser.js";
import { startCluster } from "./cluster.js";

/** Markup, quotes, a right-to-left override and a long word. */
export const HOSTILE_TEXT = `"'><img src=x onerror=alert(1)><b>\u202e${"W".repeat(60)}`;

const TOKENS = /** @type {const} */ ({
  clerk: { name: "amina", role: "clerk", token: "clerk-token-0123456789" },
  auditor: { name: "bako", role: "auditor", token: "auditor-token-0123456789" },
  hostile: { name: HOSTILE_TEXT, role: "supervisor", token: "hostile-token-0123456789" },
});

/** Starts four nodes and Chromium, and stops them after the file's last test. Node 0 has a token for each role. */
export async function startFixture() {
  const [cluster, browser] = await Promise.all([startCluster(4), launchBrowser()]);
  after(() => Promise.all([browser.close(), cluster.stop()]));
  const node = cluster.getNode(0);
  await node.addTokens(Object.values(TOKENS));
  await Promise.all(cluster.nodes.map((member) => member.waitUntilReady()));
  /** @param {keyof TOKENS} user */
  const getCredentials = (user) => ({ url: node.url, token: TOKENS[user].token });
  return { cluster, browser, node, getCredentials };
}
