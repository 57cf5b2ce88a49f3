#!/usr/bin/env python3
"""Plays RUN/scenario.toml on real processes, and records what time_table.py needs in RUN/record.

Beside the run record, it keeps the leaders' plans and each node's CPU and disk time during the load.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
import tomllib
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any

METRIC_PATTERN = re.compile(r"^slotledger_(sync_duration_seconds_sum|late_frames_total) (\S+)$", re.MULTILINE)
PLAN_PATTERN = re.compile(r"StepStarted \{ height: \d+, step: (\w+)")


def read_usage(process_directory: Path) -> tuple[int, dict[str, float]]:
    """Returns the index of a node, and the totals of its process since its start."""
    command = (process_directory / "cmdline").read_text().split("\0")
    config = tomllib.loads(Path(command[command.index("--config") + 1]).read_text())
    with urllib.request.urlopen(f"http://{config['listen_address']}/metrics", timeout=30) as response:
        usage = {name: float(value) for name, value in METRIC_PATTERN.findall(response.read().decode())}
    threads = [path.read_text().split() for path in process_directory.glob("task/*/schedstat")]
    cpu_s, run_queue_s = (sum(int(thread[column]) for thread in threads) / 1e9 for column in (0, 1))
    return config["index"], usage | {"cpu_s": cpu_s, "run_queue_s": run_queue_s, "elapsed_s": time.monotonic()}


def list_plans(record_directory: Path, cluster_directory: Path) -> list[dict[str, Any]]:
    """Returns the leaders' plans, in channel time."""
    # A node's first commit is in both its own log, in Unix time, and the record, in channel time.
    node, time_ms = (record_directory / "commits.csv").read_text().splitlines()[1].split(",")[:2]
    unix_us = (cluster_directory / f"node-{node}" / "commits.log").read_text().split(",")[0]
    offset_s = float(time_ms) / 1e3 - int(unix_us) / 1e6
    plans = []
    for log_path in cluster_directory.glob("node-*/node.log"):
        for line in log_path.read_text().splitlines():
            if match := PLAN_PATTERN.search(line):
                time_s = datetime.fromisoformat(json.loads(line)["timestamp"]).timestamp() + offset_s
                index = int(log_path.parent.name.removeprefix("node-"))
                plans.append({"time_s": time_s, "node": index, "kind": match[1]})
    return sorted(plans, key=lambda plan: plan["time_s"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--program", default="target/release/slotledger")
    parser.add_argument("--seed", default="1")
    arguments = parser.parse_args()
    record_directory = arguments.run_directory / "record"
    rows = (arguments.run_directory / "workload.csv").read_text().splitlines()
    load_times_s = [int(row.split(",")[0]) / 1000 for row in (rows[1], rows[-1])]
    command = [arguments.program, "cluster", "run", arguments.run_directory / "scenario.toml", "--keep-data"]
    command += ["--output", record_directory, "--seed", arguments.seed]
    started_s = time.monotonic()
    snapshots = []
    with subprocess.Popen(command, env=os.environ | {"SLOTLEDGER_LOG": "debug"}) as process:
        for time_s in load_times_s:
            time.sleep(max(0, started_s + time_s - time.monotonic()))
            child_ids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
            snapshots.append(dict(read_usage(Path(f"/proc/{child_id}")) for child_id in child_ids))
    if process.returncode:
        raise SystemExit(f"cluster run exited with {process.returncode}")
    (cluster_directory,) = record_directory.glob("cluster-*")
    first, last = snapshots
    usage = {node: {name: last[node][name] - first[node][name] for name in last[node]} for node in first.keys() & last}
    (record_directory / "usage.json").write_text(json.dumps(usage))
    (record_directory / "plans.json").write_text(json.dumps(list_plans(record_directory, cluster_directory)))
    shutil.rmtree(cluster_directory)


if __name__ == "__main__":
    main()
