"""Records a cluster on this machine under overlapping faults and attacks, while officers change its members."""

import asyncio
import json
import random
import sys
import time
from contextlib import suppress
from dataclasses import replace
from itertools import cycle
from pathlib import Path

from .formats import Fault, FaultKind, Json, read_endpoints
from .local_run import Conditions, LocalCluster
from .officers import Officer
from .provision import get_node_directory
from .recorder import Load

MIN_NODE_COUNT = 28
COORDINATOR_COUNT = 3
STRATEGIES = ("equivocate", "spam", "garbage", "withhold", "time_lie", "replay", "covert", "censor")
GROUP_NAMES = ("hostile", "wipe", "crash", "pause", "cut_off")


class FullCluster(LocalCluster):
    """Each group has f / 3 nodes, and three groups are faulty or catch up at a time, until all nodes are killed.

    Times are shares of the load's duration. Node 0 publishes the officers' changes, and is in no group.
    """

    def __init__(self, program: Path, output_directory: Path, node_count: int, load: Load) -> None:
        if node_count < MIN_NODE_COUNT:
            raise ValueError(f"node_count is {node_count}, expected at least {MIN_NODE_COUNT}")
        nodes = iter(random.Random(load.seed).sample(range(1, node_count), node_count - 1))
        self.groups = {name: [next(nodes) for _ in range((node_count - 1) // 9)] for name in GROUP_NAMES}
        super().__init__(
            program,
            output_directory,
            node_count,
            replace(load, hostile_depots=self.groups["hostile"], has_external_officers=True),
            Conditions(),
        )
        self.victims = {"cut_off": self.groups["cut_off"]}
        self.coordinators = [next(nodes) for _ in range(COORDINATOR_COUNT)]
        # Two of them fail in turn.
        self.next_coordinators = [self.groups["crash"][0], self.groups["pause"][0], next(nodes)]
        self.hostile_nodes = set(self.groups["hostile"])
        self.load_start_s = 0.0

    def start_node(self, node: int) -> None:
        if node not in self.hostile_nodes:
            super().start_node(node)
            return
        path = self.write_assignment(node, None)
        self.start_process(f"node-{node}", "hostile-node", path.with_name("node.toml"), f"--fault={path}")

    def write_assignment(self, node: int, assignment: Json | None) -> Path:
        """Atomically set the strategy of a `hostile-node`, and return the path of its file."""
        path = get_node_directory(self.output_directory, node) / "fault.json"
        path.with_suffix(".new").write_text(json.dumps(assignment))
        return path.with_suffix(".new").replace(path)

    async def inject_faults(self) -> None:
        self.load_start_s, cut_off = time.time(), self.groups["cut_off"]
        await asyncio.gather(
            self.run_fault("wipe", self.groups["wipe"], 0.02, 0.04),
            self.run_fault("crash", self.groups["crash"], 0.09, 0.15),
            self.run_fault("pause", self.groups["pause"], 0.27, 0.33),
            # These depots serve offline, and most of them lose power or a disk meanwhile.
            self.run_fault("cut_off", cut_off, 0.35, 0.53),
            self.run_fault("rollback", cut_off[0::4], 0.50, 0.51, copy_share=0.46),
            self.run_fault("wipe", cut_off[1::4], 0.50, 0.51),
            self.run_fault("crash", cut_off[2::4], 0.46, 0.48),
            # With a load of 300 s, this follows the limit for the catch-up of those depots.
            self.run_fault("crash", list(range(self.node_count)), 0.82, 0.84),
            self.run_officers(),
        )

    async def run_officers(self) -> None:
        """Changes that are unfinished at the end of the load are given up, which `check_coverage` reports."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self.run_officers_changes(), self.load.duration_s)
        await self.run_publications()

    async def sleep_until(self, share: float) -> None:
        await asyncio.sleep(self.load_start_s + share * self.load.duration_s - time.time())

    async def run_fault(
        self, kind: FaultKind, nodes: list[int], start_share: float, end_share: float, copy_share: float | None = None
    ) -> None:
        disk_time_s = 0.0
        if copy_share is not None:
            await self.sleep_until(copy_share)
            disk_time_s = await self.copy_disks(nodes)
        await self.sleep_until(start_share)
        start_s = time.time()
        self.print_event(f"{kind} of {len(nodes)} nodes")
        for node in nodes:
            self.begin_fault(kind, node)
        await self.sleep_until(end_share)
        self.faults.append(Fault(kind, nodes, start_s, time.time(), disk_time_s))
        for node in nodes:
            self.end_fault(kind, node)

    async def run_officers_changes(self) -> None:
        """Name other coordinators. Suspend the depots that then attack, and resume them with honest nodes."""
        endpoints, officer = read_endpoints(self.output_directory / "cluster.json"), self.get_officer()
        change = ["set-coordinators", *map(str, self.next_coordinators)]
        await officer.apply_by_radio(change, endpoints[0], endpoints[self.coordinators[0]])
        self.print_event("other coordinators apply")
        nodes, depots = self.groups["hostile"], " ".join(map(str, self.groups["hostile"]))
        await self.sleep_until(0.10)
        start_s = time.time()
        self.start_attack(nodes)
        try:
            await self.sleep_until(0.18)
            # By radio, the link key for 150 depots would take five steps of one commit each.
            await officer.submit_files(endpoints, [f"admin propose suspend-depots {depots}"])
            self.print_event("the hostile depots are suspended")
            await self.sleep_until(0.42)
            self.hostile_nodes.clear()
            for node in (node for node in nodes if self.processes[f"node-{node}"].poll() is None):
                self.begin_fault("crash", node)
                self.end_fault("crash", node)
            await officer.submit_files(endpoints, [f"admin propose resume-depots {depots}"])
            self.print_event("the suspended depots are resumed")
        finally:
            self.faults.append(Fault("hostile", nodes, start_s, time.time()))

    def start_attack(self, nodes: list[int]) -> None:
        self.print_event(f"{len(nodes)} nodes turn hostile")
        configs = {node: str(get_node_directory(self.output_directory, node) / "node.toml") for node in nodes}
        for position, (node, strategy) in enumerate(zip(nodes, cycle(STRATEGIES))):
            coalition = [path for other, path in configs.items() if other != node]
            assignment = {"kind": {"Byzantine": strategy}, "position": position, "coalition_configs": coalition}
            self.write_assignment(node, assignment)

    async def run_publications(self) -> None:
        endpoints, generator = read_endpoints(self.output_directory / "cluster.json"), random.Random(self.load.seed)
        while time.time() < self.load_start_s + 0.9 * self.load.duration_s:
            await self.get_officer().run_publication(endpoints, generator)
            await asyncio.sleep(1)

    def get_officer(self) -> Officer:
        return Officer(self.program, self.output_directory / "officer.key")

    def print_event(self, text: str) -> None:
        print(f"{time.time() - self.load_start_s:.0f} s into the load: {text}", file=sys.stderr)
