"""Records a cluster on this machine while its processes are killed, paused, cut off, wiped and rolled back."""

import asyncio
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from .formats import STARTED_MESSAGE, Fault, FaultKind, read_endpoints, read_exchanges, write_faults
from .provision import get_node_directory, provision_cluster
from .recorder import LOAD_STARTED_LINE, Load
from .relay import Relay

HOST = "127.0.0.1"
# The kernel assigns none of these to other sockets, so a node's port stays free while the node is down.
PORTS = range(20000, 32000)
FAULT_KINDS: list[FaultKind] = ["crash", "pause", "cut_off", "wipe", "rollback"]
DATABASE_FILES = ("ledger.db", "ledger.db-wal")
FLIPPED_BIT_COUNTS = (1, 4, 16)
RECORD_FILE = "record.jsonl.gz"
FAULT_LOG_FILE = "faults.jsonl"
ARCHIVE_FILE = "ledger.archive"


def is_port_free(port: int) -> bool:
    with socket.socket(type=socket.SOCK_STREAM) as tcp_socket, socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        try:
            tcp_socket.bind((HOST, port))
            udp_socket.bind((HOST, port))
        except OSError:
            return False
    return True


def find_free_ports(port_count: int) -> list[int]:
    return list(islice(filter(is_port_free, random.sample(PORTS, len(PORTS))), port_count))


@dataclass(frozen=True)
class Conditions:
    """`topology` and `loss` are the medium's. With `has_damage`, the first crash flips bits in the databases."""

    topology: str = "full"
    loss: float = 0.3
    checkpoint_interval_blocks: int | None = None
    has_damage: bool = False


class LocalCluster:
    """Each fault hits f random nodes, and the last one kills all. Faults and the gaps between them are equally long."""

    def __init__(
        self, program: Path, output_directory: Path, node_count: int, load: Load, conditions: Conditions
    ) -> None:
        self.conditions = conditions
        self.program = program
        self.output_directory = output_directory
        self.node_count = node_count
        self.load = load
        self.interval_s = load.duration_s / (2 * len(FAULT_KINDS) + 3)
        generator = random.Random(load.seed)
        self.victims = {kind: generator.sample(range(node_count), (node_count - 1) // 3) for kind in FAULT_KINDS}
        self.coordinators: list[int] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.relays: dict[int, Relay] = {}
        self.faults: list[Fault] = []

    async def record_run(self) -> None:
        """Write the genesis, the record, the fault log and the processes' logs to `output_directory`."""
        self.output_directory.mkdir(parents=True)
        try:
            await self.start_cluster()
            # In its own process, the recorder does not delay the relays.
            recorder = subprocess.Popen(
                [
                    *(sys.executable, "-m", "audit", "record", f"--output={self.output_directory / RECORD_FILE}"),
                    *(f"--program={self.program}", f"--old-program={self.get_first_officers_program()}"),
                    f"--manifest={self.output_directory / 'cluster.json'}",
                    *self.load.format_options(),
                ],
                stdout=subprocess.PIPE,
            )
            self.processes["recorder"] = recorder
            assert recorder.stdout is not None
            if (await asyncio.to_thread(recorder.stdout.readline)).decode().strip() == LOAD_STARTED_LINE:
                await self.inject_faults()
            if await asyncio.to_thread(recorder.wait) != 0:
                raise RuntimeError(f"the recorder exited with code {recorder.returncode}")
            for node in range(self.node_count):
                self.check_node_runs(node)
            await asyncio.to_thread(self.check_final_state)
        finally:
            write_faults(self.output_directory / FAULT_LOG_FILE, self.faults)
            for name in self.processes:
                self.kill_process(name)

    async def start_cluster(self) -> None:
        medium_port, *node_ports = find_free_ports(1 + self.node_count)
        medium_address, config_path = f"{HOST}:{medium_port}", self.output_directory / "medium.toml"
        config_path.write_text(
            f'listen_address = "{medium_address}"\nnode_count = {self.node_count}\nseed = {self.load.seed}\n'
            f'[channel]\ntopology = "{self.conditions.topology}"\nloss = {self.conditions.loss}\n'
        )
        self.start_process("medium", "medium", config_path)
        radio_addresses = [medium_address] * self.node_count
        for node in self.victims["cut_off"]:
            self.relays[node] = Relay((HOST, medium_port))
            radio_addresses[node] = await self.relays[node].start_listening()
        provision_cluster(
            self.get_program("medium"),
            self.output_directory,
            [f"{HOST}:{port}" for port in node_ports],
            radio_addresses,
            self.coordinators,
        )
        for node in range(self.node_count):
            if interval_blocks := self.conditions.checkpoint_interval_blocks:
                config_path = get_node_directory(self.output_directory, node) / "node.toml"
                config_path.write_text(
                    f"options.checkpoint_interval_blocks = {interval_blocks}\n{config_path.read_text()}"
                )
            self.start_node(node)
        for node in range(self.node_count):
            while STARTED_MESSAGE not in (self.output_directory / f"node-{node}.log").read_bytes():
                self.check_node_runs(node)
                await asyncio.sleep(0.1)

    def get_program(self, process_name: str) -> Path:
        return self.program

    def get_first_officers_program(self) -> Path:
        return self.program

    def check_final_state(self) -> None:
        """Export an archive from a node without a gap, which executes every block again, and verify it."""
        directory = self.output_directory
        statuses = (each for each in read_exchanges(directory / RECORD_FILE) if each.path == "/v1/status")
        gap_nodes = {each.node for each in statuses if each.reply.get("history_gaps")}
        node = next(node for node in read_endpoints(directory / "cluster.json") if node.index not in gap_nodes)
        connection = ["--url", node.url, "--token", node.tokens["auditor"], "--state-dir", str(directory)]
        for arguments in (
            ["export", "archive", str(directory / ARCHIVE_FILE), *connection],
            ["verify", str(directory / ARCHIVE_FILE), "--genesis", str(directory / "genesis.json")],
        ):
            subprocess.run([self.program, *arguments], check=True)

    def start_process(self, name: str, command: str, config_path: Path, *options: str) -> None:
        with (self.output_directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.get_program(name), command, "--config", config_path, *options], stderr=log_file
            )

    def start_node(self, node: int) -> None:
        self.start_process(f"node-{node}", "node", get_node_directory(self.output_directory, node) / "node.toml")

    def kill_process(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    async def inject_faults(self) -> None:
        schedule = [*self.victims.items(), ("crash", list(range(self.node_count)))]
        for kind, nodes in schedule:
            await asyncio.sleep(self.interval_s)
            if not self.faults:
                disk_time_s = await self.copy_disks(self.victims["rollback"])
            start_s = time.time()
            for node in nodes:
                self.begin_fault(kind, node)
            await asyncio.sleep(self.interval_s)
            self.faults.append(Fault(kind, nodes, start_s, time.time(), disk_time_s if kind == "rollback" else 0))
            if self.conditions.has_damage and nodes is self.victims["crash"]:
                await asyncio.gather(*map(self.start_damaged_node, nodes))
                continue
            for node in nodes:
                self.end_fault(kind, node)

    async def start_damaged_node(self, node: int) -> None:
        """Flip bits in the database. Only if the node then names the damage and stops, replace its disk."""
        generator, log_path = random.Random(self.load.seed + node), self.output_directory / f"node-{node}.log"
        path = get_node_directory(self.output_directory, node) / "data" / generator.choice(DATABASE_FILES)
        data = bytearray(path.read_bytes())
        for offset in generator.sample(range(len(data)), min(len(data), generator.choice(FLIPPED_BIT_COUNTS))):
            data[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(data)
        start_s, log_size = time.time(), log_path.stat().st_size
        self.start_node(node)
        while STARTED_MESSAGE not in log_path.read_bytes()[log_size:]:
            if self.processes[f"node-{node}"].poll() is not None:
                if b"slotledger restore" not in (message := log_path.read_bytes()[log_size:]):
                    raise RuntimeError(f"node {node} stopped on the damaged {path.name} without advice: {message!r}")
                print(f"node {node} has refused the damaged {path.name}", file=sys.stderr)
                shutil.rmtree(path.parent)
                self.faults.append(Fault("wipe", [node], start_s, time.time()))
                self.start_node(node)
                return
            await asyncio.sleep(0.1)

    async def copy_disks(self, nodes: list[int]) -> float:
        """Return a time by which every copy was complete."""
        await asyncio.gather(*(asyncio.to_thread(self.copy_disk, node) for node in nodes))
        return time.time()

    def copy_disk(self, node: int) -> None:
        directory, process = get_node_directory(self.output_directory, node), self.processes[f"node-{node}"]
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        shutil.copytree(directory / "data", directory / "old-data")
        process.send_signal(signal.SIGCONT)

    def check_node_runs(self, node: int) -> None:
        if (exit_code := self.processes[f"node-{node}"].poll()) is not None:
            raise RuntimeError(f"node {node} exited by itself with code {exit_code}")

    def begin_fault(self, kind: FaultKind, node: int) -> None:
        name, directory = f"node-{node}", get_node_directory(self.output_directory, node)
        self.check_node_runs(node)
        if kind == "pause":
            self.processes[name].send_signal(signal.SIGSTOP)
        elif kind == "cut_off":
            self.relays[node].is_cut_off = True
        else:
            self.kill_process(name)
        if kind in ("wipe", "rollback"):
            shutil.rmtree(directory / "data")
        if kind == "rollback":
            (directory / "old-data").rename(directory / "data")

    def end_fault(self, kind: FaultKind, node: int) -> None:
        if kind == "pause":
            self.processes[f"node-{node}"].send_signal(signal.SIGCONT)
        elif kind == "cut_off":
            self.relays[node].is_cut_off = False
        else:
            self.start_node(node)
