#!/usr/bin/env python3
"""Measures the stall when a signed release takes over from an earlier one, on real processes under load.

Each host is a directory, and `systemctl` is a script. It fails unless every entry is applied exactly once.
"""

import argparse
import http.client
import json
import os
import platform
import queue
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

OPENING_STOCK = 100_000
COMPLETION_TIMEOUT_S = 600
SYSTEMCTL = """#!/bin/sh
cd "$SLOTLEDGER_ROOT"
case "$1" in
    restart) LD_PRELOAD=$CLOCK_LIBRARY usr/local/bin/slotledger-staged release take-over >> takeover.log 2>&1 &
        echo $! > takeover.pid;;
    start | try-restart)
        if [ "$1" = try-restart ]; then
            kill "$(cat node.pid)"
            while grep -qs '^State:.[^Z]' "/proc/$(cat node.pid)"/task/*/status; do sleep 0.05; done
        fi
        LD_PRELOAD= usr/local/bin/slotledger node --config "$SLOTLEDGER_CONFIG" >> node.log 2>&1 &
        echo $! > node.pid;;
esac
"""


@dataclass
class Depot:
    index: int
    url: str
    token: str
    root_directory: Path
    environment: dict[str, str]
    unsent_entries: queue.Queue[tuple[str, float]] = field(default_factory=queue.Queue)
    accepted_entries: queue.Queue[tuple[str, float]] = field(default_factory=queue.Queue)
    # The arrival and commit time of each applied entry.
    applied_times: list[tuple[float, float]] = field(default_factory=list)
    entry_count: int = 0
    height: int = 0

    def send_request(self, path: str, body: object = None) -> tuple[int, dict[str, Any]]:
        """Returns the status 0 after a transport error."""
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=60)
        try:
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            headers = {"Authorization": f"Bearer {self.token}", "Slotledger-Depot": str(self.index)}
            connection.request(method, path, text, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            return 0, {}
        finally:
            connection.close()

    def wait_for_reply(self, path: str, statuses: set[int], body: object = None) -> dict[str, Any]:
        while True:
            status, reply = self.send_request(path, body)
            if status in statuses:
                return reply
            time.sleep(0.5)

    def submit_entries(self) -> None:
        while True:
            entry_id, arrival_s = self.unsent_entries.get()
            entry = {"id": entry_id, "kind": "issue", "item": "rice", "quantity": 1, "household": int(entry_id)}
            self.wait_for_reply("/v1/entries", {200, 202}, entry)
            self.accepted_entries.put((entry_id, arrival_s))

    def confirm_entries(self) -> None:
        while True:
            entry_id, arrival_s = self.accepted_entries.get()
            while (reply := self.wait_for_reply(f"/v1/entries/{entry_id}?wait_s=30", {200, 202}))[
                "status"
            ] == "pending":
                time.sleep(0.1)
            assert reply.get("outcome") == "applied", reply
            self.height = max(self.height, reply["height"])
            self.applied_times.append((arrival_s, time.time()))

    def run_command(self, *command: str | Path) -> str:
        return subprocess.check_output(command, env=self.environment, text=True)

    def cut_power(self) -> None:
        for name in ["takeover.pid", "node.pid"]:
            os.kill(int((self.root_directory / name).read_text()), signal.SIGKILL)

    def boot_host(self) -> None:
        self.run_command("systemctl", "start")
        self.run_command("systemctl", "restart")


def compile_clock_library(directory: Path, offset_s: int) -> Path:
    library = directory / f"clock{offset_s}.so"
    if not library.exists():
        source = Path(__file__).parent.parent / "tests/data/shift_clock.c"
        subprocess.check_call(["cc", f"-DWALL_CLOCK_OFFSET_S={offset_s}", "-shared", "-fPIC", source, "-o", library])
    return library


def create_depot(directory: Path, node: dict[str, Any], old_program: Path, clock_offset_s: int) -> Depot:
    root_directory = directory / f"host-{node['index']}"
    (root_directory / "usr/local/bin").mkdir(parents=True)
    (root_directory / "usr/local/bin/slotledger").symlink_to(old_program)
    (root_directory / "node.pid").write_text(str(node["pid"]))
    environment = {
        "PATH": f"{directory}:{os.environ['PATH']}",
        "CLOCK_LIBRARY": str(compile_clock_library(directory, clock_offset_s)),
        "SLOTLEDGER_ROOT": str(root_directory),
        "SLOTLEDGER_CONFIG": node["command"][-1],
        "SLOTLEDGER_URL": node["url"],
        "SLOTLEDGER_TOKEN": node["token"],
    }
    return Depot(node["index"], node["url"], node["token"], root_directory, environment)


def create_release(directory: Path, manifest: dict[str, Any], program: Path, takeover_s: int) -> None:
    directory.mkdir()
    shutil.copy(program, directory / f"slotledger-{platform.machine()}")
    takeover_time = datetime.fromtimestamp(takeover_s, UTC).isoformat()
    options = ["--genesis", manifest["genesis"], "--takeover-time", takeover_time, "--json"]
    fingerprint = json.loads(subprocess.check_output([program, "release", "create", directory, *options]))[
        "fingerprint"
    ]
    for key_path in manifest["officer_keys"][:2]:
        options = ["--secret-key", key_path, "--fingerprint", fingerprint]
        subprocess.check_output([program, "release", "sign", directory, *options])


def generate_load(depots: list[Depot], rate_per_s: float, start_s: float, end_s: float, seed: int) -> None:
    generator, arrival_s, entry_number = random.Random(seed), start_s, 0
    weights = [1 / (rank + 10) for rank in range(len(depots))]
    while (arrival_s := arrival_s + generator.expovariate(rate_per_s)) < end_s:
        sleep_until(arrival_s)
        depot, entry_number = generator.choices(depots, weights)[0], entry_number + 1
        depot.entry_count += 1
        depot.unsent_entries.put((str(entry_number), arrival_s))


def sleep_until(time_s: float) -> None:
    time.sleep(max(0, time_s - time.time()))


def measure_takeover(arguments: argparse.Namespace, directory: Path, manifest: dict[str, Any]) -> dict[str, float]:
    generator, error_s = random.Random(arguments.seed), arguments.clock_error_s
    depots = [
        create_depot(directory, node, arguments.old_program, generator.randint(-error_s, error_s))
        for node in manifest["nodes"]
    ]
    for depot in depots:
        while depot.wait_for_reply("/v1/status", {200})["state"] != "ready":
            time.sleep(0.5)
    takeover_s = int(time.time() + len(depots) / 2 + error_s + 45)
    create_release(directory / "usb", manifest, arguments.new_program, takeover_s)
    staged_depots = generator.sample(depots, len(depots) - arguments.unstaged_count)
    off_depots, running_depots = staged_depots[: arguments.off_count], staged_depots[arguments.off_count :]

    def install_release(depot: Depot) -> None:
        current_time = datetime.now(UTC).strftime("%F %R")
        depot.run_command(
            arguments.new_program, "release", "install", directory / "usb", "--current-time", current_time
        )

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(install_release, staged_depots))
    start_s, end_s = takeover_s - error_s - 30, takeover_s + error_s + 90
    assert time.time() < start_s, "the installation has outlasted its time"
    for depot in staged_depots:
        threading.Thread(target=depot.submit_entries, daemon=True).start()
        threading.Thread(target=depot.confirm_entries, daemon=True).start()
    load = threading.Thread(target=generate_load, args=(staged_depots, arguments.rate, start_s, end_s, arguments.seed))
    load.start()
    sleep_until(takeover_s - error_s - 10)
    for depot in off_depots:
        depot.cut_power()
    sleep_until(end_s - 20)
    for depot in off_depots:
        depot.boot_host()
    load.join()
    while unconfirmed_count := sum(depot.entry_count - len(depot.applied_times) for depot in staged_depots):
        assert time.time() < end_s + COMPLETION_TIMEOUT_S, f"{unconfirmed_count} entries are not applied"
        time.sleep(1)

    height = max(depot.height for depot in staged_depots)
    version = subprocess.check_output([arguments.new_program, "--version"], text=True).split()[1]
    for depot in staged_depots:
        balances = depot.wait_for_reply(f"/v1/balances?min_height={height}", {200})["balances"]
        stocks = [row["stock"] for row in balances if row["item"] == "rice"]
        assert stocks == [OPENING_STOCK - other.entry_count for other in depots], f"wrong stock at node {depot.index}"
        assert depot.wait_for_reply("/v1/status", {200})["software_version"] == version
    times = [times for depot in running_depots for times in depot.applied_times]
    commit_times_s = sorted(commit_s for _, commit_s in times if commit_s < end_s) + [end_s]
    waits_s = sorted(commit_s - arrival_s for arrival_s, commit_s in times)
    return {
        "entry_count": sum(depot.entry_count for depot in depots),
        "stall_s": max(later - earlier for earlier, later in zip(commit_times_s, commit_times_s[1:], strict=False)),
        "median_wait_s": waits_s[len(waits_s) // 2],
        "max_wait_s": waits_s[-1],
        "load_average": os.getloadavg()[0],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=os.path.abspath)
    parser.add_argument("new_program", type=os.path.abspath)
    parser.add_argument("--nodes", type=int, default=150)
    parser.add_argument("--rate", type=float, default=40, help="entries per second")
    parser.add_argument("--clock-error-s", type=int, default=0, help="each host's clock is wrong by up to this much")
    parser.add_argument("--off-count", type=int, default=0, help="hosts that are off during the takeover")
    parser.add_argument("--unstaged-count", type=int, default=0, help="hosts that keep running the old release")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="slotledger-takeover-"))
    print(f"after a failure, the logs stay in {directory}", flush=True)
    (directory / "systemctl").write_text(SYSTEMCTL)
    (directory / "systemctl").chmod(0o755)
    options = ["--data-dir", str(directory / "cluster"), "--nodes", str(arguments.nodes), "--base-port", "0"]
    with (directory / "cluster.log").open("w") as log:
        cluster = subprocess.Popen([arguments.old_program, "cluster", "up", *options], stdout=log, stderr=log)
    try:
        while not (directory / "cluster/cluster.json").exists():
            assert cluster.poll() is None, "`cluster up` has exited"
            time.sleep(0.2)
        result = measure_takeover(arguments, directory, json.loads((directory / "cluster/cluster.json").read_text()))
    finally:
        for path in directory.glob("host-*/*.pid"):
            process_id = int(path.read_text())
            # The id of a process that has exited may be in use again.
            environment_path = Path(f"/proc/{process_id}/environ")
            if environment_path.exists() and bytes(directory) in environment_path.read_bytes():
                os.kill(process_id, signal.SIGKILL)
        cluster.terminate()
        cluster.wait()
    print(json.dumps({name: round(value, 1) for name, value in result.items()}))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
