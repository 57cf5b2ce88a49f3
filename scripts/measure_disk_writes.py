#!/usr/bin/env python3
"""Measures what one node of a local cluster writes to its disk, with the file system's journal and metadata.

Node 0 gets an ext4 file system of its own on a loop device, whose counters the script reads. It needs root.
"""

import argparse
import json
import random
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

SECONDS_PER_DAY = 86_400
SECTOR_BYTES = 512
# Until its first checkpoint the write-ahead log grows, and each sync then also commits the journal.
WARM_UP_S = 240
HOUSEHOLD_COUNT = 200_000


@contextmanager
def mount_file_system(image_path: Path, mount_point: Path, mount_options: str) -> Iterator[Path]:
    """Yields the path of the device's counters."""
    mount_point.mkdir()
    options = "lazy_itable_init=0,lazy_journal_init=0"
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", options, image_path, "256M"], check=True)
    subprocess.run(["mount", "-o", f"loop,{mount_options}", image_path, mount_point], check=True)
    try:
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", mount_point], text=True).strip()
        yield Path("/sys/block", Path(device).name, "stat")
    finally:
        subprocess.run(["umount", mount_point], check=True)


@contextmanager
def run_cluster(arguments: argparse.Namespace, directory: Path) -> Iterator[list[dict[str, Any]]]:
    """Yields the nodes of `cluster.json`."""
    manifest_path = directory / "cluster.json"
    manifest_path.unlink(missing_ok=True)
    options = ["--data-dir", str(directory), "--nodes", str(arguments.nodes), "--base-port", str(arguments.base_port)]
    with subprocess.Popen([arguments.binary, "cluster", "up", *options], stdout=subprocess.DEVNULL) as process:
        try:
            while not manifest_path.exists():
                if process.poll() is not None:
                    raise SystemExit(f"cluster up exited with code {process.returncode}")
                time.sleep(0.2)
            yield json.loads(manifest_path.read_text())["nodes"]
        finally:
            process.terminate()


def send_request(node: dict[str, Any], path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
    headers = {"Authorization": f"Bearer {node['token']}", "Content-Type": "application/json"}
    request = urllib.request.Request(node["url"] + path, json.dumps(body).encode() if body else None, headers)
    with urllib.request.urlopen(request) as response:
        return dict(json.load(response))


def submit_entries(nodes: list[dict[str, Any]], arguments: argparse.Namespace, duration_s: float) -> None:
    """Submits single issues at random times, so that each can cause a block of its own."""
    due_s = time.monotonic()
    end_s = due_s + duration_s
    while (due_s := due_s + random.expovariate(arguments.rate)) < end_s:
        time.sleep(max(0, due_s - time.monotonic()))
        node = nodes[0] if random.random() < arguments.own_share else random.choice(nodes[1:])
        entry = {"kind": "issue", "item": "rice", "quantity": 1, "household": random.randrange(HOUSEHOLD_COUNT)}
        send_request(node, "/v1/entries", {"id": f"@{node['index']}-{random.randbytes(16).hex()}", **entry})
    time.sleep(max(0, end_s - time.monotonic()))


def read_counters(node: dict[str, Any], stat_path: Path) -> list[int]:
    """Returns the device's written bytes, the bytes that the process has dirtied, and the height."""
    process_counters = dict(line.split(": ") for line in Path(f"/proc/{node['pid']}/io").read_text().splitlines())
    device_bytes = int(stat_path.read_text().split()[6]) * SECTOR_BYTES
    return [device_bytes, int(process_counters["write_bytes"]), send_request(node, "/v1/status")["height"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/slotledger"))
    parser.add_argument("--nodes", type=int, default=150)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--rate", type=float, default=0.7, help="entries per second, at all depots together")
    parser.add_argument("--own-share", type=float, default=0.06, help="the share of the entries at node 0")
    parser.add_argument("--duration-s", type=int, default=600)
    parser.add_argument("--mount", default="noatime", help="the options of the file system")
    arguments = parser.parse_args()
    random.seed(1)
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name, "cluster")
        with run_cluster(arguments, directory):
            pass
        original_directory = (directory / "node-0").rename(directory.with_name("node-0"))
        with mount_file_system(directory.with_name("disk.img"), directory / "node-0", arguments.mount) as stat_path:
            shutil.copytree(original_directory, directory / "node-0", dirs_exist_ok=True)
            with run_cluster(arguments, directory) as nodes:
                while any(send_request(node, "/v1/status")["state"] != "ready" for node in nodes):
                    time.sleep(1)
                submit_entries(nodes, arguments, WARM_UP_S)
                first_counters = read_counters(nodes[0], stat_path)
                submit_entries(nodes, arguments, arguments.duration_s)
                last_counters = read_counters(nodes[0], stat_path)
    day_factor = SECONDS_PER_DAY / arguments.duration_s
    device_bytes, process_bytes, block_count = (
        (last - first) * day_factor for first, last in zip(first_counters, last_counters, strict=True)
    )
    print(
        f"per day: {device_bytes / 1e9:.2f} GB at the device, {process_bytes / 1e9:.2f} GB of it file data; "
        f"{block_count:.0f} blocks, {device_bytes / max(block_count, 1) / 1e3:.1f} kB each"
    )


if __name__ == "__main__":
    main()
