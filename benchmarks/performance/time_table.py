#!/usr/bin/env python3
"""Prints where the time goes in a run of record_processes.py: per entry, per phase of a block, and per node."""

import argparse
import bisect
import csv
import itertools
import json
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BYTES_PER_S = 6250
FRAME_OVERHEAD_BYTES = 11
POLL_KINDS = ("Notarize", "Finalize")
WAIT_PARTS = ("HTTP and sync", "Until its proposal", "First round", "Second poll", "Own commit")


@dataclass
class Run:
    entries: list[dict[str, str]]
    """Each workload row with its results."""
    plans: list[dict[str, Any]]
    commit_times_s: dict[int, list[tuple[float, int]]]
    """By height, in order, with the node."""
    frames: list[tuple[float, int, float]]
    """Start, sender and airtime."""
    usage: dict[str, dict[str, float]]
    from_s: float
    until_s: float


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def load_run(run_directory: Path) -> Run:
    record = run_directory / "record"
    rows = zip(read_rows(run_directory / "workload.csv"), read_rows(record / "entries.csv"), strict=True)
    entries = [row | result for row, result in rows]
    commit_times_s = defaultdict(list)
    for row in read_rows(record / "commits.csv"):
        commit_times_s[int(row["height"])].append((float(row["time_ms"]) / 1000, int(row["node"])))
    frames = [
        (
            int(row["start_us"]) / 1e6,
            int(row["sender"]),
            (int(row["payload_bytes"]) + FRAME_OVERHEAD_BYTES) / BYTES_PER_S,
        )
        for row in read_rows(record / "frames.csv")
    ]
    plans = json.loads((record / "plans.json").read_text())
    from_s, until_s = (int(entry["time_ms"]) / 1000 for entry in (entries[0], entries[-1]))
    usage = json.loads((record / "usage.json").read_text())
    return Run(entries, plans, commit_times_s, sorted(frames), usage, from_s, until_s)


def get_percentile(ordered: list[float], share: float) -> float:
    return ordered[min(int(len(ordered) * share), len(ordered) - 1)]


def list_waits(run: Run) -> list[dict[str, float]]:
    """Returns the parts of each committed entry's wait in seconds, and 1 or 0 for each cause of delay."""
    polls = [plan for plan in run.plans if plan["kind"] in POLL_KINDS]
    poll_times_s = [poll["time_s"] for poll in polls]
    waits = []
    for entry in (entry for entry in run.entries if entry["commit_ms"]):
        submit_s, accept_s, reply_s = (float(entry[name]) / 1000 for name in ("time_ms", "accepted_ms", "commit_ms"))
        commit_s = run.commit_times_s[int(entry["height"])][0][0]
        # The last poll before a block's first commit is its second one.
        index = bisect.bisect(poll_times_s, commit_s) - 1
        proposal_s = max(poll_times_s[index - 1], accept_s)
        times_s = (submit_s, accept_s, proposal_s, poll_times_s[index], commit_s, reply_s)
        first_index = bisect.bisect(poll_times_s, accept_s)
        wait = dict(zip(WAIT_PARTS, (later - earlier for earlier, later in itertools.pairwise(times_s)), strict=True))
        causes = {
            "Share that missed a proposal": first_index < index - 1,
            "Share that met a new leader": polls[max(first_index - 1, 0)]["node"] != polls[index]["node"],
            "Share whose depot missed the certificate": reply_s - commit_s > 0.5,
        }
        waits.append(wait | {"Total": reply_s - submit_s} | causes)
    return sorted(waits, key=lambda wait: wait["Total"])


def print_waits(run: Run) -> None:
    waits = list_waits(run)
    count, totals = len(waits), [wait["Total"] for wait in waits]
    print(f"{count} of {len(run.entries)} entries committed: p50 {get_percentile(totals, 0.5):.2f} s, ", end="")
    print(f"p99 {get_percentile(totals, 0.99):.2f} s, maximum {totals[-1]:.2f} s.\n")
    print("| An entry's seconds | Typical (p45 to p55) | Slowest 1% |\n|---|---|---|")
    groups = (waits[count * 45 // 100 : count * 55 // 100], waits[count * 99 // 100 :])
    for part in waits[0]:
        print(f"| {part} |", *(f"{statistics.mean(wait[part] for wait in group):.2f} |" for group in groups))


def print_phases(run: Run) -> None:
    """A node has finished a plan's phase at the end of its first frame, so this counts only nodes that sent one."""
    phases: dict[str, list[list[float]]] = defaultdict(list)
    for plan, next_plan in itertools.pairwise(run.plans):
        if run.from_s <= plan["time_s"] < run.until_s:
            first, last = (bisect.bisect(run.frames, (bound["time_s"], 0, 0.0)) for bound in (plan, next_plan))
            ends_s = {sender: start_s + airtime_s for start_s, sender, airtime_s in reversed(run.frames[first:last])}
            name = "Poll: has sent its vote" if plan["kind"] in POLL_KINDS else "Other plan: has sent its frame"
            phases[name].append(sorted(end_s - plan["time_s"] for end_s in ends_s.values()))
    last_nodes: Counter[int] = Counter()
    for commits in run.commit_times_s.values():
        if run.from_s <= commits[0][0] < run.until_s:
            phases["Commit: has stored the block"].append([time_s - commits[0][0] for time_s, _ in commits])
            last_nodes[commits[-1][1]] += 1
    print("\n| Phase, seconds from its start (median / p99) | Count | Nodes | Half | 90% | Last |")
    print("|---|---|---|---|---|---|")
    for name, samples in phases.items():
        columns = [sorted(get_percentile(times_s, share) for times_s in samples if times_s) for share in (0.5, 0.9, 1)]
        cells = (f"{get_percentile(column, 0.5):.2f} / {get_percentile(column, 0.99):.2f} |" for column in columns)
        print(f"| {name} | {len(samples)} | {statistics.median(map(len, samples)):.0f} |", *cells)
    print(f"\n{len(last_nodes)} nodes were last to commit a block, none more than {max(last_nodes.values())} times.")


def print_node_shares(run: Run) -> None:
    duration_s = run.until_s - run.from_s
    airtime_s: dict[int, float] = defaultdict(float)
    for start_s, sender, frame_s in run.frames:
        if run.from_s <= start_s < run.until_s:
            airtime_s[sender] += frame_s
    names = {"Computing": "cpu_s", "Waiting for a core": "run_queue_s", "On disk": "sync_duration_seconds_sum"}
    shares = {name: [usage[key] / usage["elapsed_s"] for usage in run.usage.values()] for name, key in names.items()}
    channel_share = sum(airtime_s.values()) / duration_s
    shares["Sending"] = [total_s / duration_s for total_s in airtime_s.values()]
    shares["Waiting while another node sends"] = [channel_share - share for share in shares["Sending"]]
    shares["Waiting on a silent channel"] = [1 - channel_share]
    print("\n| A node's share of the time, % | Median node | Highest |\n|---|---|---|")
    for name, values in shares.items():
        print(f"| {name} | {100 * statistics.median(values):.1f} | {100 * max(values):.1f} |")
    late_count = sum(usage["late_frames_total"] for usage in run.usage.values())
    print(f"\nThe radio dropped {late_count:.0f} frames as late, beside {len(run.frames)} that were sent.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    run = load_run(parser.parse_args().run_directory)
    print_waits(run)
    print_phases(run)
    print_node_shares(run)


if __name__ == "__main__":
    main()
