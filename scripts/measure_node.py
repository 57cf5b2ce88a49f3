#!/usr/bin/env python3
"""Measures restart time, read latency, memory and disk use of a node with a generated year of history.

To generate the directory:
SLOTLEDGER_YEAR_DIRECTORY=$PWD/target/year cargo test --release -p slotledger-node -- --ignored generate_year
"""

import argparse
import http.client
import json
import os
import random
import re
import socket
import sqlite3
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

RESTART_COUNT = 3
READ_COUNT = 1000
HOUSEHOLD_COUNT = 200_000


@contextmanager
def run_process(*command: str | Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_address(process: subprocess.Popen[str]) -> str:
    """Returns the first loopback address in the process's log."""
    assert process.stderr
    for line in process.stderr:
        if match := re.search(r"127\.0\.0\.1:\d+", line):
            return match.group()
    raise SystemExit(f"{process.args!r} exited with code {process.wait()} before it logged its address")


def evict_from_page_cache(directory: Path) -> None:
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def sample_ids(database_path: Path) -> list[str]:
    with closing(sqlite3.connect(f"file:{database_path}?mode=ro", uri=True)) as connection:
        (last_ticket,) = connection.execute("SELECT max(ticket) FROM submissions").fetchone()
        tickets = random.sample(range(1, last_ticket + 1), READ_COUNT)
        query = "SELECT id FROM submissions WHERE ticket = ?"
        return [connection.execute(query, [ticket]).fetchone()[0] for ticket in tickets]


def send_get(connection: http.client.HTTPConnection, token: str, path: str) -> bytes:
    separator = "&" if "?" in path else "?"
    connection.request("GET", f"{path}{separator}allow_stale=true", headers={"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    body = response.read()
    assert response.status == 200, (path, response.status, body)
    return body


def choose_card() -> str:
    index = random.randrange(HOUSEHOLD_COUNT)
    return f"SV-{index % 1000:04}-{index:06}"


def measure_reads(connection: http.client.HTTPConnection, token: str, height: int, ids: list[str]) -> None:
    path_generators: dict[str, Callable[[], str]] = {
        "status": lambda: "/v1/status",
        "balances of one depot": lambda: f"/v1/balances?depot={random.randrange(150)}",
        "balances of all depots": lambda: "/v1/balances",
        "household": lambda: f"/v1/households/{choose_card()}",
        "block": lambda: f"/v1/blocks/{random.randint(1, height)}",
        "submission": lambda: f"/v1/entries/{ids.pop()}",
        "latest submissions": lambda: "/v1/entries",
        "pending submissions": lambda: "/v1/entries?status=pending",
        "transfers": lambda: "/v1/transfers?depot=0",
        "lots": lambda: "/v1/lots",
        "waybills": lambda: "/v1/waybills?depot=0",
        "overview": lambda: "/v1/overview",
        "requests": lambda: "/v1/requests",
        "messages": lambda: "/v1/messages?depot=0&limit=500",
        "movements": lambda: f"/v1/movements?after_height={random.randrange(height)}",
        "search by card": lambda: f"/v1/entries?card={choose_card()}",
        "search by card and item": lambda: f"/v1/entries?card={choose_card()}&item=oil",
        "search by item": lambda: f"/v1/entries?item=rice&before={random.randint(1, height)}",
        "search by rare item": lambda: "/v1/entries?item=amoxicillin",
        "search by number": lambda: f"/v1/entries?sequence={random.randint(1, height // 2)}",
        "search by id prefix": lambda: f"/v1/entries?id_prefix={random.randrange(256):02x}",
        "recent reversals": lambda: f"/v1/entries?reversed_after={height - 50_000}",
    }
    for name, generate_path in path_generators.items():
        durations_ms = []
        for _ in range(READ_COUNT):
            time.sleep(0.001)  # Stays below the token's request rate.
            start_s = time.perf_counter()
            send_get(connection, token, generate_path())
            durations_ms.append((time.perf_counter() - start_s) * 1000)
        durations_ms.sort()
        median, high = durations_ms[READ_COUNT // 2], durations_ms[READ_COUNT * 99 // 100]
        print(f"{name}: p50 {median:.2f} ms, p99 {high:.2f} ms, maximum {durations_ms[-1]:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/slotledger"))
    arguments = parser.parse_args()
    config_path, data_directory = arguments.directory / "node.toml", arguments.directory / "data"
    token = tomllib.loads(config_path.read_text())["tokens"][0]["token"]
    ids = sample_ids(data_directory / "ledger.db")
    print(f"disk: {sum(path.stat().st_size for path in data_directory.iterdir()) / 1e9:.2f} GB")
    # A medium that never answers keeps the node from changing the directory.
    with socket.socket(type=socket.SOCK_DGRAM) as medium:
        medium.bind(("127.0.0.1", 0))
        setting = f'medium_address = "127.0.0.1:{medium.getsockname()[1]}"'
        config_path.write_text(re.sub("medium_address = .*", setting, config_path.read_text()))
        for restart_index in range(RESTART_COUNT):
            evict_from_page_cache(data_directory)
            start_s = time.perf_counter()
            with run_process(arguments.binary, "node", "--config", config_path) as node:
                connection = http.client.HTTPConnection(wait_for_address(node))
                height = json.loads(send_get(connection, token, "/v1/balances"))["height"]
                print(f"restart at height {height}: {time.perf_counter() - start_s:.2f} s")
                if restart_index == RESTART_COUNT - 1:
                    measure_reads(connection, token, height, ids)
                    print(*re.findall(r"Vm(?:HWM|RSS).*", Path(f"/proc/{node.pid}/status").read_text()), sep="\n")


if __name__ == "__main__":
    main()
