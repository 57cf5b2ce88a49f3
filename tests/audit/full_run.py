"""Records a cluster on this machine under overlapping faults and attacks, while officers change its members."""

import asyncio
import json
import random
import sys
import time
from dataclasses import replace
from itertools import cycle
from pathlib import Path

from .formats import Fault, FaultKind, Json, read_endpoints
from .local_run import LocalCluster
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
        super().__init__(program, output_directory, node_count, replace(load, hostile_depots=self.groups["hostile"]))
        self.victims = {"cut_off": self.groups["cut_off"]}
        # One coordinator of each list fails in its term.
        self.coordinators = [self.groups["crash"][0], *(next(nodes) for _ in range(COORDINATOR_COUNT - 1))]
        self.next_coordinators = [self.groups["pause"][0], *(next(nodes) for _ in range(COORDINATOR_COUNT - 1))]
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
            self.run_fault("wipe", self.groups["wipe"], 0.04, 0.06),
            self.run_fault("crash", self.groups["crash"], 0.09, 0.15),
            self.run_fault("pause", self.groups["pause"], 0.27, 0.33),
            # These depots serve offline, and most of them lose power or a disk meanwhile.
            self.run_fault("cut_off", cut_off, 0.35, 0.53),
            self.run_fault("rollback", cut_off[0::4], 0.50, 0.51, copy_share=0.46),
            self.run_fault("wipe", cut_off[1::4], 0.50, 0.51),
            self.run_fault("crash", cut_off[2::4], 0.46, 0.48),
            self.run_final_faults(),
        )

    async def run_final_faults(self) -> None:
        """Kill all nodes once the officers are done, but at the latest in time for further load."""
        changes = asyncio.create_task(self.run_officers_changes())
        await self.sleep_until(0.80)
        await asyncio.wait([changes], timeout=0.05 * self.load.duration_s)
        start_share = (time.time() - self.load_start_s) / self.load.duration_s
        await self.run_fault("crash", list(range(self.node_count)), start_share, start_share + 0.02)
        await asyncio.wait_for(changes, self.load.phase_timeout_s)

    async def sleep_until(self, share: float) -> None:
        await asyncio.sleep(self.load_start_s + share * self.load.duration_s - time.time())

    async def run_fault(
        self, kind: FaultKind, nodes: list[int], start_share: float, end_share: float, copy_share: float | None = None
    ) -> None:
        disk_time_s = 0.0
        if copy_share is not None:
            await self.sleep_until(copy_share)
            disk_time_s = time.time()
            await asyncio.gather(*(asyncio.to_thread(self.copy_disk, node) for node in nodes))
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
        """Under attack, name other coordinators and suspend the hostile depots. Then resume those with honest nodes."""
        nodes = self.groups["hostile"]
        await self.sleep_until(0.02)
        start_s = time.time()
        configs = {node: str(get_node_directory(self.output_directory, node) / "node.toml") for node in nodes}
        for position, (node, strategy) in enumerate(zip(nodes, cycle(STRATEGIES))):
            coalition = [path for other, path in configs.items() if other != node]
            assignment = {"kind": {"Byzantine": strategy}, "position": position, "coalition_configs": coalition}
            self.write_assignment(node, assignment)
        try:
            await self.apply_change(0.13, "set-coordinators", self.next_coordinators)
            await self.apply_change(0.22, "suspend-depots", nodes)
            await self.sleep_until(0.42)
            self.hostile_nodes.clear()
            for node in nodes:
                self.begin_fault("crash", node)
                self.end_fault("crash", node)
            await self.apply_change(0.42, "resume-depots", nodes)
        finally:
            self.faults.append(Fault("hostile", nodes, start_s, time.time()))

    async def apply_change(self, start_share: float, operation: str, depots: list[int]) -> None:
        await self.sleep_until(start_share)
        endpoints = read_endpoints(self.output_directory / "cluster.json")
        officer = Officer(self.program, self.output_directory / "officer.key")
        self.print_event(f"{operation} is proposed")
        await officer.apply_by_radio([operation, *map(str, depots)], endpoints[0], endpoints[self.coordinators[1]])
        self.print_event(f"{operation} applies")

    def print_event(self, text: str) -> None:
        print(f"{time.time() - self.load_start_s:.0f} s into the load: {text}", file=sys.stderr)
