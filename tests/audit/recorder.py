"""Runs the audit's clients against a cluster: load, then a retry of every entry, then each node's final state."""

import asyncio
import gzip
import random
import sys
import time
from collections.abc import Coroutine, Iterable, Sequence
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

import aiohttp

from .clients import Client, DepotClient, Transport
from .feed_client import FeedClient
from .formats import (
    COMMITTEE_CHANGES_PATH,
    ENTRIES_PATH,
    HOUSEHOLDS_PATH,
    OVERVIEW_PATH,
    PROPOSALS_PATH,
    Endpoint,
    Json,
    is_issue,
    read_endpoints,
)
from .next_period import collect_across_periods
from .officers import VERSION_2_COMMANDS, Officer, list_version_4_commands
from .offline_clerk import OfflineClerk
from .screen import Screen
from .workload import HOME_CARDS, PROVISIONAL_CARDS, SHARED_CARDS, Workload, choose_weighted, generate_arrivals

READER_COUNT = 8
READ_INTERVAL_S = 0.2
MONITOR_INTERVAL_S = 2
REPEAT_PROBABILITY = 0.05
INVALID_REQUEST_PROBABILITY = 0.02
HOSTILE_ENTRY_INTERVAL_S = 10
MESSAGE_COUNT = 20
VERSION_4_READ_WEIGHTS = {
    "/v1/transfers": 4,
    "/v1/lots": 4,
    "/v1/requests": 4,
    "/v1/messages": 4,
    PROPOSALS_PATH: 2,
    OVERVIEW_PATH: 1,
}
LOAD_STARTED_LINE = "load started"


@dataclass(frozen=True)
class Load:
    """`phase_timeout_s` limits each wait: for ready nodes, for pending entries, for retries and for final states."""

    rate_per_s: float
    duration_s: float
    phase_timeout_s: float
    seed: int
    collection: str
    hostile_depots: Sequence[int] = ()
    # Whether another program submits signed files. The recorder then approves nothing, which would take their nonce.
    has_external_officers: bool = False

    def format_options(self) -> list[str]:
        """Return the options of the command `record`."""
        names = ("rate_per_s", "duration_s", "phase_timeout_s", "seed", "collection")
        options = [f"--{name.replace('_', '-')}={getattr(self, name)}" for name in names]
        options += ["--external-officers"] if self.has_external_officers else []
        return [*options, "--hostile-depots", *map(str, self.hostile_depots)]


def cancel_tasks(tasks: list[asyncio.Task[None]]) -> None:
    """Cancel the running tasks, and raise the exception of any that has failed."""
    for task in tasks:
        if not task.cancel() and not task.cancelled():
            task.result()


class Recorder:
    """`first_officer` runs the operations of rule version 2, which may precede an upgrade."""

    def __init__(
        self, nodes: list[Endpoint], transport: Transport, load: Load, first_officer: Officer, officer: Officer
    ) -> None:
        self.honest_depots = [node.index for node in nodes if node.index not in load.hostile_depots]
        self.workload = Workload(len(nodes), self.honest_depots, random.Random(load.seed))
        self.first_officer = first_officer
        self.officer = officer
        self.start_s = time.time()
        self.nodes = nodes
        self.transport = transport
        self.load = load
        self.generator = random.Random(load.seed)
        self.depots = [DepotClient(node, transport) for node in nodes]
        self.offline_clerks = [OfflineClerk(node, transport, self.workload) for node in nodes]
        self.screens = [Screen(node, transport, len(nodes), random.Random(load.seed + node.index)) for node in nodes]
        self.requests: list[tuple[DepotClient, Json]] = []

    async def record_run(self) -> None:
        await self.run_phase("start", map(self.wait_until_ready, self.nodes))
        readers = [self.read_randomly(Client(f"reader-{index}", self.transport)) for index in range(READER_COUNT)]
        reader_tasks = [asyncio.create_task(job) for job in readers]
        screens = (self.screens[depot].poll_verdicts() for depot in self.honest_depots)
        background_tasks = [asyncio.create_task(job) for job in [*screens, *map(self.monitor_node, self.nodes)]]
        feed_client = FeedClient("feed-live", self.nodes, self.transport)
        feed = asyncio.create_task(self.follow_feed(feed_client))
        operations = {2: asyncio.create_task(self.enable_version_2_kinds())}
        operations[4] = asyncio.create_task(self.enable_version_4_kinds(operations[2]))
        background_tasks += operations.values()
        for version, task in operations.items():
            if await self.has_rule_version(version):
                await self.wait_for_tasks(f"operations of rule version {version}", [task])
        print(LOAD_STARTED_LINE, flush=True)
        approvals = asyncio.create_task(self.run_approvals())
        counters = [asyncio.create_task(self.offline_clerks[depot].run_counter()) for depot in self.honest_depots]
        hostile_jobs = (self.generate_hostile_load(self.depots[depot]) for depot in self.load.hostile_depots)
        hostile_tasks = [asyncio.create_task(job) for job in hostile_jobs]
        submissions = await self.generate_load()
        cancel_tasks(hostile_tasks)
        await self.wait_for_tasks("drain", [approvals, *submissions])
        for clerk in self.offline_clerks:
            clerk.is_serving = False
        await self.wait_for_tasks("offline counters", counters)
        await self.run_phase("retry", (depot.commit_entry(request) for depot, request in self.requests))
        cancel_tasks(reader_tasks)
        if self.workload.has_registration:
            depots = [self.depots[depot] for depot in self.honest_depots]
            await self.run_phase("next period", [collect_across_periods(depots, self.nodes, self.transport)])
        height, replay_client = self.transport.highest_height, FeedClient("feed-replay", self.nodes, self.transport)
        feed_client.final_height = replay_client.final_height = height
        final_jobs = [self.follow_feed(replay_client), *(self.read_final_state(node, height) for node in self.nodes)]
        await self.wait_for_tasks("final state", [feed, *map(asyncio.create_task, final_jobs)])
        cancel_tasks(background_tasks)
        await self.run_phase("history", [self.read_history()])

    async def run_phase(self, name: str, jobs: Iterable[Coroutine[Any, Any, Any]]) -> None:
        await self.wait_for_tasks(name, [asyncio.create_task(job) for job in jobs])

    async def wait_for_tasks(self, phase_name: str, tasks: list[asyncio.Task[None]]) -> None:
        """Cancel the tasks that outlast the timeout. The checker reports what they left unfinished."""
        finished, unfinished = await asyncio.wait(tasks, timeout=self.load.phase_timeout_s)
        for task in finished:
            task.result()
        for task in unfinished:
            task.cancel()
        summary = f"{len(finished)} tasks finished, {len(unfinished)} timed out"
        print(f"{phase_name}, at {time.time() - self.start_s:.0f} s: {summary}", file=sys.stderr)

    async def wait_until_ready(self, node: Endpoint) -> None:
        await self.depots[node.index].call_until_answered(node, "/v1/balances", {"depot": node.index})

    async def has_rule_version(self, version: int) -> bool:
        """Return whether every node reports rule `version` or later. Release 0.1.0 reports none."""
        client = Client("officers", self.transport)
        for node in self.nodes:
            if (await client.call_node(node, "/v1/status", {})).reply.get("rule_version", 1) < version:
                return False
        return True

    async def wait_for_rule_version(self, version: int) -> None:
        while not await self.has_rule_version(version):
            await asyncio.sleep(MONITOR_INTERVAL_S)

    async def enable_version_2_kinds(self) -> None:
        """Wait until the ledger has the later entry kinds, and run the operations that those need."""
        await self.wait_for_rule_version(2)
        await self.first_officer.submit_files(self.nodes, VERSION_2_COMMANDS)
        status = await Client("officers", self.transport).call_until_answered(self.nodes[0], "/v1/status", {})
        self.workload.ledger_date = status.reply["date"]

    async def enable_version_4_kinds(self, earlier_operations: asyncio.Task[None]) -> None:
        await self.wait_for_rule_version(4)
        self.workload.has_rule_version_4 = True
        await earlier_operations
        await self.officer.submit_files(self.nodes, list_version_4_commands(self.load.collection))
        self.workload.has_registration = True

    async def run_approvals(self) -> None:
        """During the load, publish and decide proposals."""
        end_s, generator = time.time() + self.load.duration_s, random.Random(self.load.seed)
        while not self.load.has_external_officers and time.time() < end_s:
            if self.workload.has_registration:
                await self.officer.run_publication(self.nodes, generator)
            await asyncio.sleep(READ_INTERVAL_S)

    async def follow_feed(self, client: FeedClient) -> None:
        while not self.workload.has_rule_version_4:
            await asyncio.sleep(MONITOR_INTERVAL_S)
        await client.follow_feed()

    async def generate_hostile_load(self, depot: DepotClient) -> None:
        """Give a depot that turns hostile entries of its own to misuse. They name no shared household."""
        for number in count():
            await asyncio.sleep(self.generator.uniform(0, 2 * HOSTILE_ENTRY_INTERVAL_S))
            request = {
                "id": f"@{depot.node.index}-hostile-{number}",
                "kind": "receive",
                "item": "paracetamol",
                "quantity": number + 1,
            }
            await depot.submit_entry(request)

    async def generate_load(self) -> list[asyncio.Task[None]]:
        start_s, tasks = self.transport.get_time_s(), []
        # The arrivals have their own generator, so that they do not depend on the order in which replies arrive.
        arrivals = generate_arrivals(
            self.honest_depots, self.load.rate_per_s, self.load.duration_s, random.Random(self.load.seed)
        )
        for time_s, depot, kind, entry_count in arrivals:
            await asyncio.sleep(start_s + time_s - self.transport.get_time_s())
            for entry in self.workload.create_entries(depot, kind, entry_count):
                request = entry | {"id": f"@{depot}-audit-{len(self.requests)}"}
                self.requests.append((self.depots[depot], request))
                self.screens[depot].show_entry(request)
                if is_issue(entry) and "household" in entry:
                    self.offline_clerks[depot].last_scan_id = request["id"]
                tasks.append(asyncio.create_task(self.run_submission(self.depots[depot], request)))
        return tasks

    async def run_submission(self, depot: DepotClient, request: Json) -> None:
        """Commit `request`, sometimes with a concurrent repetition, and sometimes followed by invalid variants."""
        has_rule_version_4 = self.workload.has_rule_version_4
        repetition_count = 2 if self.generator.random() < REPEAT_PROBABILITY else 1
        replies = await asyncio.gather(*(depot.commit_entry(request) for _ in range(repetition_count)))
        if replies[0].get("status") == "committed":
            self.workload.record_commit(depot.node.index, request, replies[0]["sequence"], has_rule_version_4)
        if "quantity" in request and self.generator.random() < INVALID_REQUEST_PROBABILITY:
            other_content = request | {"quantity": request["quantity"] + 1000}
            # A node does not record a scan that is `unknown` for a lost decision, so that id is still free.
            if not (is_issue(request) and replies[0].get("status") == "unknown"):
                await depot.call_node(depot.node, ENTRIES_PATH, {}, other_content)
            invalid_id = {"id": f"@{depot.node.index}-invalid"}
            await depot.call_node(depot.node, ENTRIES_PATH, {}, request | invalid_id | {"quantity": -1})
            write_off = invalid_id | {"kind": "write_off", "item": "rice", "quantity": 1000}
            await depot.call_node(depot.node, ENTRIES_PATH, {}, write_off, "clerk")
            await depot.call_node(depot.node, ENTRIES_PATH, {}, other_content | invalid_id, "auditor")
            await depot.call_node(depot.node, ENTRIES_PATH, {}, other_content | invalid_id, None)

    async def read_randomly(self, client: Client) -> None:
        """Read from another node each time, with `min_height`, and with `allow_stale` in a quarter of the reads."""
        while True:
            query: Json = {"min_height": client.height}
            if self.generator.random() < 0.25:
                query["allow_stale"] = "true"
            weights = {"/v1/balances": 20, HOUSEHOLDS_PATH: 30}
            weights |= VERSION_4_READ_WEIGHTS if self.workload.has_rule_version_4 else {}
            if (path := choose_weighted(weights, self.generator)) == HOUSEHOLDS_PATH:
                path += str(self.generator.choice([*SHARED_CARDS, *PROVISIONAL_CARDS, *HOME_CARDS[:20]]))
            elif path not in (PROPOSALS_PATH, OVERVIEW_PATH):
                query["depot"] = self.generator.randrange(len(self.nodes))
            query |= {"limit": MESSAGE_COUNT} if path == "/v1/messages" else {}
            await client.call_node(self.generator.choice(self.nodes), path, query, role="auditor")
            await asyncio.sleep(READ_INTERVAL_S)

    async def monitor_node(self, node: Endpoint) -> None:
        """Poll the status, and read without `min_height`, which only the node's own recovery rule protects."""
        client = Client(f"monitor-{node.index}", self.transport)
        await asyncio.sleep(self.generator.uniform(0, MONITOR_INTERVAL_S))
        while True:
            await client.call_node(node, "/v1/status", {})
            await client.call_node(node, "/v1/balances", {"depot": node.index})
            await asyncio.sleep(MONITOR_INTERVAL_S)

    async def read_final_state(self, node: Endpoint, height: int) -> None:
        client = Client(f"final-{node.index}", self.transport)
        for path in (f"/v1/blocks/{height}", f"/v1/blocks/{self.generator.randint(1, max(height, 1))}", "/v1/balances"):
            await client.call_until_answered(node, path, {"min_height": height})
        status = await client.call_until_answered(node, "/v1/status", {})
        for gap in status.reply["history_gaps"]:
            for boundary_height in (gap["last_height"], min(gap["last_height"] + 1, client.height)):
                await client.call_until_answered(node, f"/v1/blocks/{boundary_height}", {})

    async def read_history(self) -> None:
        """Read every block that any reply has reported, each from another node."""
        client = Client("history", self.transport)
        last_height = self.transport.highest_height
        for height in range(1, last_height + 1):
            path, query = f"/v1/blocks/{height}", {"min_height": client.height or last_height}
            while not (await client.call_node(self.generator.choice(self.nodes), path, query)).is_success():
                await asyncio.sleep(READ_INTERVAL_S)
        await client.call_until_answered(self.nodes[0], COMMITTEE_CHANGES_PATH, {"min_height": last_height})


async def record_cluster(
    first_program: Path, program: Path, manifest_path: Path, load: Load, record_path: Path
) -> None:
    """Write the exchanges of one run to `record_path`, as compressed JSON lines. The ledger must be new."""
    nodes, officer_key = read_endpoints(manifest_path), manifest_path.with_name("officer.key")
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with gzip.open(record_path, "wt", compresslevel=3) as record_file:
            officers = Officer(first_program, officer_key), Officer(program, officer_key)
            await Recorder(nodes, Transport(session, record_file), load, *officers).record_run()
