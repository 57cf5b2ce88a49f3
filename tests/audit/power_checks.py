"""Derives the faults of a run with losses of power from its machines' event logs, and checks the vote records."""

import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from .formats import OFFLINE_CLIENT, Exchange, Fault, Json
from .history import History, Observations

# The starts of one machine, or of all after a common loss of power, are at most this far apart.
MAX_START_SPREAD_S = 5


def read_events(paths: Iterable[Path]) -> list[Json]:
    events = (json.loads(line) for path in paths for line in path.read_text().splitlines())
    return sorted(events, key=lambda event: event["time_s"])


def list_restarts(events: list[Json]) -> list[Json]:
    starts = [event for event in events if event["kind"] == "node_start"]
    first_starts = {event["node"]: event for event in reversed(starts)}
    return [event for event in starts if event is not first_starts[event["node"]]]


def list_power_losses(events: list[Json], exchanges: list[Exchange]) -> list[Fault]:
    """A node is down from its last reply until it starts without being frozen."""
    groups: list[list[Json]] = []
    for event in (event for event in list_restarts(events) if not event["is_frozen"]):
        if not groups or event["time_s"] > groups[-1][0]["time_s"] + MAX_START_SPREAD_S:
            groups.append([])
        groups[-1].append(event)
    faults = []
    for group in groups:
        nodes, end_s = [event["node"] for event in group], group[0]["time_s"]
        replies = (each for each in exchanges if each.status is not None and each.received_s < end_s)
        last_replies_s = {each.node: each.received_s for each in replies}
        faults.append(Fault("crash", nodes, min(last_replies_s.get(node, 0) for node in nodes), end_s))
    return faults


def list_cut_offs(events: list[Json], node_count: int) -> list[Fault]:
    """All nodes are cut off while the medium is stopped, and so is each that is upgraded before a quorum."""
    times_s = [event["time_s"] for event in events if event["kind"].startswith("medium")][1:]
    faults = [
        Fault("cut_off", list(range(node_count)), *span) for span in zip(times_s[::2], times_s[1::2], strict=True)
    ]
    starts = [event for event in events if event["kind"] == "node_start" and not event["is_frozen"]]
    upgrades_s = {each["node"]: each["time_s"] for each in reversed(starts) if each["program"] != starts[0]["program"]}
    quorum_s = sorted(upgrades_s.values())[(node_count + (node_count - 1) // 3) // 2]
    early_upgrades = ((node, time_s) for node, time_s in upgrades_s.items() if time_s < quorum_s - MAX_START_SPREAD_S)
    return faults + [Fault("cut_off", [node], time_s, quorum_s) for node, time_s in early_upgrades]


def check_vote_records(history: History) -> Observations:
    """After a loss of power, a node's vote record reaches each height whose certificate has that node's signature."""
    for event in list_restarts(history.events):
        node, height = event["node"], history.get_highest_height(event["time_s"])
        blocks = (block for block in history.blocks.values() if block["height"] <= height)
        heights = (block["height"] for block in blocks if node in block["certificate"]["aggregate"]["signers"])
        expected_height = max(heights, default=0)
        yield event["voted_height"] >= expected_height, f"{event}: expected voted_height >= {expected_height}"


def count_power_events(history: History) -> dict[str, int]:
    """Count the events that a run with losses of power must contain. All but the last two are restarts of a node."""
    restarts = list_restarts(history.events)
    old_version, new_version = restarts[0]["version"], restarts[-1]["version"]
    counts: dict[str, int] = defaultdict(int)
    last_events: dict[int, Json] = {}
    for event in history.events:
        if event in restarts:
            previous, is_migrated = last_events[event["node"]], event["version"] > old_version
            has_begun = previous.get("has_begun_migration", False)
            counts["losses before the migration"] += not is_migrated and not has_begun
            counts["losses within the migration"] += not is_migrated and has_begun
            counts["losses between the migration and the end of that start"] += is_migrated and has_begun
            counts["losses after the migration"] += event["version"] == new_version and is_migrated and not has_begun
            counts["losses that dropped unsynced writes"] += event["is_unsynced_lost"]
        if "node" in event:
            last_events[event["node"]] = event
    for name, is_offline in (("offline", True), ("other", False)):
        counts[f"{name} entries that were pending in a loss"] = count_interrupted_entries(history, is_offline)
    return dict(counts)


def count_interrupted_entries(history: History, is_offline: bool) -> int:
    """Count the entries that a node has accepted before a crash, and that have committed after it."""
    replies = (each for each in history.get_successes("/v1/entries") if (each.client == OFFLINE_CLIENT) == is_offline)
    crashes = [(fault, history.get_highest_height(fault.start_s)) for fault in history.faults if fault.kind == "crash"]
    accepted_times_s: dict[tuple[int, str], float] = {}
    keys = set()
    for exchange in replies:
        key = (exchange.node, exchange.reply["id"])
        accepted_s = accepted_times_s.setdefault(key, exchange.received_s)
        for fault, height in crashes if exchange.reply["status"] == "committed" else []:
            if exchange.node in fault.nodes and accepted_s < fault.start_s and exchange.reply["height"] > height:
                keys.add(key)
    return len(keys)
