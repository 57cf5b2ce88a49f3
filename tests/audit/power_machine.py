"""Starts one machine's processes before and after its losses of power, and logs what its disk has kept.

Each function returns once its processes are started. `power_checks` reads the log.
"""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
import time
import zlib
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import BinaryIO

from .approvals import split_varint
from .formats import STARTED_MESSAGE, Json
from .provision import get_node_directory

EVENT_LOG_FILE = "events.jsonl"
UNSYNCED_FILE = "unsynced"
UNSYNCED_CONTENT = b"x" * 4096
MIGRATION_MESSAGE = b"migrating the database"
FREEZE_TIMEOUT_S = 2
VOTE_SLOT_BYTES = 4096
HASH_BYTES = 32


def append_event(log_directory: Path, event: Json) -> None:
    with (log_directory / EVENT_LOG_FILE).open("a") as log_file:
        log_file.write(json.dumps(event | {"time_s": time.time()}) + "\n")


def start_process(arguments: list[str | Path], log_path: Path) -> int:
    """Return the id of a process that outlives this one."""
    with log_path.open("ab") as log_file:
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
    log_path.with_suffix(".pid").write_text(f"{process.pid}\n")
    return process.pid


def start_medium(program: Path, listen_address: str, node_count: int, log_directory: Path) -> None:
    config_path = log_directory / "medium.toml"
    config_path.write_text(f'listen_address = "{listen_address}"\nnode_count = {node_count}\n')
    append_event(log_directory, {"kind": "medium_start"})
    start_process([program, "medium", "--config", config_path], log_directory / "medium.log")


def stop_medium(log_directory: Path) -> None:
    append_event(log_directory, {"kind": "medium_stop"})
    os.kill(int((log_directory / "medium.pid").read_text()), signal.SIGKILL)


def install_nodes(source_directory: Path, directory: Path, nodes: list[int]) -> None:
    """Durably copy the files that `provision` wrote for `nodes`."""
    for node in nodes:
        shutil.copytree(get_node_directory(source_directory, node), get_node_directory(directory, node))
    shutil.copy(source_directory / "genesis.json", directory)
    for path in directory.rglob("*"):
        path.chmod(0o700 if path.is_dir() else 0o600)
    os.sync()


def parse_vote_slot(slot: bytes) -> tuple[int, int]:
    """Return the sequence number and the voted height of a slot of `node.votes`, which is encoded with postcard."""
    sequence, data = split_varint(slot[1:])
    _inode, data = split_varint(data[HASH_BYTES:])
    # The optional creation time has two integers, and the optional generation one.
    for integer_count in (2, 1):
        is_present, data = data[0], data[1:]
        for _ in range(integer_count * is_present):
            data = split_varint(data)[1]
    chain_count, data = split_varint(data)
    content_length, data = split_varint(data[chain_count * HASH_BYTES :])
    return sequence, split_varint(data)[0] if content_length else 0


def read_voted_height(node_directory: Path) -> int:
    data = (node_directory / "node.votes").read_bytes()
    slots = (data[offset : offset + VOTE_SLOT_BYTES] for offset in range(0, len(data), VOTE_SLOT_BYTES))
    valid_slots = (slot for slot in slots if zlib.crc32(slot[:-4]).to_bytes(4, "little") == slot[-4:])
    return max(map(parse_vote_slot, valid_slots), default=(0, 0))[1]


def read_database_version(node_directory: Path) -> int:
    """Read a copy, because opening the database would recover it before the node does."""
    with TemporaryDirectory() as copy_directory:
        for path in node_directory.glob("data/ledger.db*"):
            shutil.copy(path, copy_directory)
        with closing(sqlite3.connect(Path(copy_directory, "ledger.db"))) as connection:
            return int(connection.execute("PRAGMA user_version").fetchone()[0])


def count_write_calls(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/io").read_text().partition("syscw:")[2].split()[0])


def freeze_migration(process_id: int, log_file: BinaryIO, write_call_count: int) -> Json:
    """Stop the process `write_call_count` writes after it has logged its migration, or else once it has started."""
    end_s, log = time.monotonic() + FREEZE_TIMEOUT_S, b""
    while MIGRATION_MESSAGE not in log and STARTED_MESSAGE not in log and time.monotonic() < end_s:
        log += log_file.read()
    first_count = count_write_calls(process_id)
    while count_write_calls(process_id) < first_count + write_call_count and time.monotonic() < end_s:
        if STARTED_MESSAGE in (log := log + log_file.read()):
            break
    os.kill(process_id, signal.SIGSTOP)
    os.waitpid(process_id, os.WUNTRACED)
    log += log_file.read()
    is_migrating = MIGRATION_MESSAGE in log and STARTED_MESSAGE not in log
    return {"write_call_count": count_write_calls(process_id) - first_count, "has_begun_migration": is_migrating}


def start_nodes(
    program: Path, directory: Path, nodes: list[int], log_directory: Path, write_call_counts: list[int]
) -> None:
    """Start `nodes`. With `write_call_counts`, freeze node i after count i, until the next loss of power."""
    unsynced_path = directory / UNSYNCED_FILE
    is_first_start = not (log_directory / EVENT_LOG_FILE).exists()
    is_unsynced_lost = not is_first_start and not (
        unsynced_path.exists() and unsynced_path.read_bytes() == UNSYNCED_CONTENT
    )
    for node in nodes:
        node_directory, log_path = get_node_directory(directory, node), log_directory / f"node-{node}.log"
        event = {"kind": "node_start", "node": node, "program": program.name, "is_unsynced_lost": is_unsynced_lost}
        event |= {"voted_height": read_voted_height(node_directory), "version": read_database_version(node_directory)}
        append_event(log_directory, event | {"is_frozen": bool(write_call_counts)})
        # The copied vote records count as lost disks until the first block.
        options = ["--resume-height=0"] if is_first_start else []
        with log_path.open("a+b", buffering=0) as log_file:
            process_id = start_process([program, "node", "--config", node_directory / "node.toml", *options], log_path)
            if write_call_counts:
                event = freeze_migration(process_id, log_file, write_call_counts[node])
                append_event(log_directory, event | {"kind": "node_freeze", "node": node})
    # The next start shows from this file whether the loss of power has dropped unsynced writes.
    unsynced_path.unlink(missing_ok=True)
    unsynced_path.write_bytes(UNSYNCED_CONTENT)
