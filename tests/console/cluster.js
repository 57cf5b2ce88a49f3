/** @file A cluster of real node processes on free loopback ports. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { appendFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Catalog, EntryRequest, Role, Submission } from "../../crates/node/console/types.js" */

export const TIMEOUT_MS = Number(process.env.CONSOLE_TIMEOUT_MS ?? 120_000);

/**
 * Calls `check` until it resolves, and rethrows its last error after `TIMEOUT_MS`.
 * @template Result
 * @param {() => Promise<Result>} check
 * @returns {Promise<Result>}
 */
export async function waitUntil(check) {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadlineMs) throw error;
      await sleep(100);
    }
  }
}

/** @returns {string} */
export function getBinaryPath() {
  return process.env.SLOTLEDGER_BINARY ?? assert.fail("SLOTLEDGER_BINARY is not set; use tests/console/run");
}

export class ClusterNode {
  /** @type {ChildProcess | null} The process, if the test started it instead of `cluster up`. */
  #child = null;

  /** @param {{index: number, url: string, token: string, pid: number, data_dir: string, command: string[]}} description */
  constructor(description) {
    this.index = description.index;
    this.url = description.url;
    this.token = description.token;
    this.pid = description.pid;
    this.dataDirectory = description.data_dir;
    this.command = description.command;
  }

  /**
   * @param {string} path Relative to `/v1/`.
   * @param {object} [body] Makes the request a POST.
   * @returns {Promise<any>}
   */
  async sendRequest(path, body) {
    const response = await fetch(`${this.url}/v1/${path}`, {
      headers: {
        Authorization: `Bearer ${this.token}`,
        "Content-Type": "application/json",
        "Slotledger-Depot": String(this.index),
      },
      ...(body && { method: "POST", body: JSON.stringify(body) }),
    });
    const reply = await response.json();
    assert.ok(response.ok, `${path}: ${response.status} ${reply.detail}`);
    return reply;
  }

  /**
   * @param {EntryRequest} request
   * @param {string} [id]
   * @returns {Promise<Submission>}
   */
  commitEntry(request, id = randomUUID()) {
    return waitUntil(async () => {
      const submission = await this.sendRequest("entries?wait_s=30", { id, ...request });
      assert.equal(submission.status, "committed");
      return submission;
    });
  }

  /**
   * @param {number | string} card
   * @param {string} item
   * @returns {Promise<number>} The base units of `item` that `card` collected.
   */
  async getUsedQuantity(card, item) {
    /** @type {import("../../crates/node/console/types.js").Household} */
    const { allowances } = await waitUntil(() => this.sendRequest(`households/${card}`));
    return allowances.find((allowance) => allowance.item === item)?.used ?? NaN;
  }

  /** @param {string} date The supervisor states that it is 10:00 on this date. */
  async stateDate(date) {
    const headers = { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json" };
    const body = JSON.stringify({ date, time: "10:00" });
    assert.ok((await fetch(`${this.url}/v1/date`, { method: "PUT", headers, body })).ok);
  }

  async waitUntilReady() {
    await waitUntil(async () => assert.equal((await this.sendRequest("status")).state, "ready"));
  }

  /** Sends SIGKILL and waits until the process is gone. Its port can close while it still holds its file locks. */
  async kill() {
    process.kill(this.pid, "SIGKILL");
    await waitUntil(async () => assert.throws(() => process.kill(this.pid, 0)));
  }

  start() {
    const [program = "", ...parameters] = this.command;
    this.#child = spawn(program, parameters, { stdio: "ignore" });
    this.pid = this.#child.pid ?? assert.fail(`cannot start ${program}`);
  }

  /**
   * Adds to the running time that the stopped node has stored, as if it had run for that much longer.
   * @param {number} durationMs
   */
  async addRunningTime(durationMs) {
    const script = `
import sqlite3, sys, zlib
name = "running_time_ms"
with sqlite3.connect(sys.argv[1]) as database:
    (data,) = database.execute("SELECT data FROM variables WHERE name = ?", [name]).fetchone()
    value = (int.from_bytes(data[:8], "little") + int(sys.argv[2])).to_bytes(8, "little")
    checksum = zlib.crc32(name.encode() + value).to_bytes(4, "little")
    database.execute("UPDATE variables SET data = ? WHERE name = ?", [value + checksum, name])`;
    await promisify(execFile)("python3", ["-c", script, join(this.dataDirectory, "ledger.db"), `${durationMs}`]);
  }

  /** Kills the process that `start` created, if it runs. */
  stopChild() {
    this.#child?.kill("SIGKILL");
  }

  /**
   * Adds tokens to the configuration file and restarts the node.
   * @param {{name: string, role: Role, token: string}[]} tokens
   */
  async addTokens(tokens) {
    // A JSON string is also a TOML string.
    const tables = tokens.map(
      ({ name, role, token }) => `\n[[tokens]]\nname = ${JSON.stringify(name)}\nrole = "${role}"\ntoken = "${token}"\n`,
    );
    await appendFile(this.command[this.command.indexOf("--config") + 1] ?? "", tables.join(""));
    await this.kill();
    this.start();
  }
}

/**
 * Proposes an administrative operation, signs it with every officer's key and commits it.
 * @param {ClusterNode} node
 * @param {string[]} officerKeyPaths
 * @param {string} cwd An empty directory.
 * @param {string[]} operation The arguments of `admin propose`.
 */
async function runAdminCommands(node, officerKeyPaths, cwd, operation) {
  const env = { SLOTLEDGER_URL: node.url, SLOTLEDGER_TOKEN: node.token, SLOTLEDGER_STATE_DIR: cwd };
  /** @param {string[]} parameters */
  const runAdmin = (...parameters) => promisify(execFile)(getBinaryPath(), ["admin", ...parameters], { cwd, env });
  await runAdmin("propose", ...operation);
  for (const [index, keyPath] of officerKeyPaths.entries()) {
    await runAdmin("sign", "proposal.json", "--secret-key", keyPath, "--output", `${index}.json`);
  }
  await runAdmin("submit", "proposal.json", ...officerKeyPaths.map((_, index) => `${index}.json`));
}

/**
 * @typedef {object} Cluster
 * @property {ClusterNode[]} nodes
 * @property {(index: number) => ClusterNode} getNode
 * @property {(...operation: string[]) => Promise<void>} commitOperation Resolves once node 1 has it too.
 * @property {(...operation: string[]) => Promise<void>} commitRemoteOperation Waits only for node 0.
 * @property {(code: string, fields: object) => Promise<void>} changeItem
 * @property {(code: string, name: string) => Promise<void>} nameItem
 * @property {() => Promise<void>} stop
 */

/**
 * Runs `cluster up` with its default loss of 30%. The nodes may not be ready yet.
 * @param {number} nodeCount
 * @returns {Promise<Cluster>}
 */
export async function startCluster(nodeCount) {
  const directory = await mkdtemp(join(tmpdir(), "slotledger-console-"));
  const dataDirectory = join(directory, "cluster");
  const parameters = ["cluster", "up", "--data-dir", dataDirectory, "--nodes", String(nodeCount), "--base-port", "0"];
  const launcher = spawn(getBinaryPath(), parameters, { stdio: ["ignore", "ignore", "inherit"] });
  const exit = once(launcher, "exit");
  /** @type {ClusterNode[]} */
  const nodes = [];

  function stopProcesses() {
    nodes.forEach((node) => node.stopChild());
    launcher.kill("SIGTERM");
  }

  process.once("exit", stopProcesses);
  const manifest = await waitUntil(async () => JSON.parse(await readFile(join(dataDirectory, "cluster.json"), "utf8")));
  for (const description of manifest.nodes) nodes.push(new ClusterNode(description));
  /** @param {number} index */
  const getNode = (index) => nodes[index] ?? assert.fail(`the cluster has no node ${index}`);
  let lastOperation = Promise.resolve();

  /** @type {Cluster["commitRemoteOperation"]} */
  async function commitRemoteOperation(...operation) {
    await runAdminCommands(getNode(0), manifest.officer_keys, await mkdtemp(join(directory, "admin-")), operation);
  }

  /** @type {Cluster["commitOperation"]} */
  function commitOperation(...operation) {
    // Each proposal needs the nonce that follows the previous one.
    lastOperation = lastOperation.then(async () => {
      await commitRemoteOperation(...operation);
      const { height } = await getNode(0).sendRequest("status");
      await waitUntil(() => getNode(1).sendRequest(`catalog?min_height=${height}`));
    });
    return lastOperation;
  }

  /** @type {Cluster["changeItem"]} */
  async function changeItem(code, fields) {
    /** @type {Catalog} */
    const { items } = await getNode(0).sendRequest("catalog");
    const path = join(directory, `${code}.json`);
    await writeFile(path, JSON.stringify({ ...items.find((item) => item.code === code), ...fields }));
    await commitOperation("set-item", path);
  }

  return {
    nodes,
    getNode,
    commitOperation,
    commitRemoteOperation,
    changeItem,
    nameItem: (code, name) => changeItem(code, { name }),
    async stop() {
      stopProcesses();
      await exit;
      await rm(directory, { recursive: true, maxRetries: 5 });
    },
  };
}
