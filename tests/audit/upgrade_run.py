"""Records a cluster on this machine while its nodes are upgraded, one at a time, from an earlier release."""

import asyncio
import json
import subprocess
import time
from pathlib import Path

from .formats import Fault, read_exchanges
from .local_run import RECORD_FILE, Conditions, LocalCluster
from .recorder import Load


class UpgradedCluster(LocalCluster):
    """The load's first third runs on `old_program`, and the upgrade takes its second third."""

    def __init__(
        self,
        old_program: Path,
        program: Path,
        output_directory: Path,
        node_count: int,
        load: Load,
        conditions: Conditions,
    ) -> None:
        super().__init__(program, output_directory, node_count, load, conditions)
        self.old_program = old_program
        self.upgraded_names: set[str] = set()

    def get_program(self, process_name: str) -> Path:
        return self.program if process_name in self.upgraded_names else self.old_program

    def get_first_officers_program(self) -> Path:
        """Release 0.1.0 lacks the workload's operations, so those follow its upgrade."""
        result = subprocess.run([self.old_program, "admin", "propose", "set-late-issues", "-h"], capture_output=True)
        return self.old_program if result.returncode == 0 else self.program

    async def inject_faults(self) -> None:
        await asyncio.sleep(self.load.duration_s / 3)
        start_times_s = []
        for node in range(self.node_count):
            start_times_s.append(time.time())
            self.begin_fault("crash", node)
            self.upgraded_names.add(f"node-{node}")
            self.faults.append(Fault("crash", [node], start_times_s[-1], time.time()))
            self.start_node(node)
            await asyncio.sleep(self.load.duration_s / 3 / self.node_count)
        # A node is cut off while its radio format has no quorum. After an upgrade from before release 0.3.0, the new
        # format has one only once every node is heard.
        last_start_s = start_times_s[-1]
        self.faults += [
            Fault("cut_off", [node], time_s, last_start_s) for node, time_s in enumerate(start_times_s[:-1])
        ]

    def check_final_state(self) -> None:
        """Also check that every node has reached the latest rules by itself."""
        super().check_final_state()
        exchanges = read_exchanges(self.output_directory / RECORD_FILE)
        statuses = {each.node: each.reply for each in exchanges if each.path == "/v1/status" and each.is_success()}
        versions = [(status["rule_version"], status["max_rule_version"]) for status in statuses.values()]
        if len(versions) != self.node_count or any(active != latest for active, latest in versions):
            raise RuntimeError(f"the active and the latest rule versions are {json.dumps(versions)}")
