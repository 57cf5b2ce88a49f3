#!/usr/bin/env python3
"""Prints where the time of a round and the wait of an entry go, from simulations with the leaders' debug logs.

RUST_LOG=slotledger_consensus::node::leading=debug,slotledger_sim=debug slotledger sim RUN/scenario.toml \\
    --output RUN/record 2>RUN/log
benchmarks/performance/round_budget.py RUN...
"""

import argparse
import bisect
import csv
import itertools
import json
import re
import statistics
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

SLOT_S = 0.1
OWNER_WINDOW_S = 0.01486
PLAN_PATTERN = re.compile(
    r"index=(\d+) time_s=([\d.]+).*issued a plan.* kind=(\w+) airtime_us=(\{.*?\}) .*? height: (\d+)",
)


@dataclass
class Plan:
    leader: int
    time_s: float
    kind: str
    airtime_us: dict[str, int]
    height: int

    @property
    def has_proposal(self) -> bool:
        return self.kind in ("Notarize", "Finalize")


def read_plans(run_directory: Path) -> list[Plan]:
    matches = map(PLAN_PATTERN.search, (run_directory / "log").read_text().splitlines())
    return [Plan(int(m[1]), float(m[2]), m[3], json.loads(m[4]), int(m[5])) for m in matches if m]


def sum_rounds(plans: list[Plan], from_s: float, until_s: float, faulty_nodes: set[int]) -> dict[str, float]:
    """Returns the milliseconds of each duty and the counts of plans, under honest leaders."""
    sums: dict[str, float] = defaultdict(float)
    for plan, next_plan in itertools.pairwise(plans):
        if not from_s <= plan.time_s < until_s or plan.leader in faulty_nodes:
            continue
        duration_ms = 1000 * (next_plan.time_s - plan.time_s)
        owner_ms = duration_ms * OWNER_WINDOW_S / SLOT_S
        prefix = "poll" if plan.has_proposal else "other"
        for duty, airtime_us in plan.airtime_us.items():
            sums[f"{prefix} {duty}"] += airtime_us / 1000
        sums[f"{prefix} idle"] += duration_ms - owner_ms - sum(plan.airtime_us.values()) / 1000
        sums["owner windows"] += owner_ms
        sums["round"] += duration_ms
        sums["polls"] += plan.has_proposal
        sums["other plans, %"] += 100 * (not plan.has_proposal)
        sums["amendments, %"] += 100 * (plan.kind == "Notarize")
    return sums


def list_waits(run_directory: Path, plans: list[Plan], from_s: float) -> list[dict[str, float]]:
    """Returns the parts of each committed entry's wait, in seconds."""
    polls = [plan for plan in plans if plan.has_proposal]
    poll_times_s = [poll.time_s for poll in polls]
    # The poll that finalizes a height starts at the height before it.
    poll_indexes = {poll.height + 1: index for index, poll in enumerate(polls) if poll.kind == "Finalize"}
    waits = []
    with (run_directory / "record" / "entries.csv").open() as file:
        for row in csv.DictReader(file):
            index = poll_indexes.get(int(row["height"] or 0))
            if index and row["commit_ms"] and (accepted_s := float(row["accepted_ms"]) / 1000) >= from_s:
                commit_s, first_index = float(row["commit_ms"]) / 1000, bisect.bisect(poll_times_s, accepted_s)
                wait = {
                    "total": commit_s - accepted_s,
                    "until its proposal": poll_times_s[index - 1] - accepted_s,
                    "first poll, next collection": poll_times_s[index] - poll_times_s[index - 1],
                    "second poll, certificate": commit_s - poll_times_s[index],
                    "share that misses a proposal": first_index < index - 1,
                    "share that meets a new leader": polls[max(first_index - 1, 0)].leader != polls[index].leader,
                }
                waits.append(wait)
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directories", type=Path, nargs="+")
    parser.add_argument("--from-s", type=float, default=75)
    arguments = parser.parse_args()
    sums: dict[str, float] = defaultdict(float)
    waits = []
    for run_directory in arguments.run_directories:
        plans = read_plans(run_directory)
        faults = tomllib.loads((run_directory / "scenario.toml").read_text()).get("faults", [])
        faulty_nodes = {node for fault in faults if fault["kind"] == "byzantine" for node in fault["nodes"]}
        last_row = (run_directory / "workload.csv").read_text().splitlines()[-1]
        until_s = int(last_row.split(",")[0]) / 1000
        for name, total in sum_rounds(plans, arguments.from_s, until_s, faulty_nodes).items():
            sums[name] += total
        waits += list_waits(run_directory, plans, arguments.from_s)
    poll_count = sums.pop("polls")
    print(f"Per round, of {poll_count:.0f}, in ms:")
    print(" | ".join(f"{name} {total / poll_count:.0f}" for name, total in sorted(sums.items())))
    waits.sort(key=lambda wait: wait["total"])
    slowest_waits = waits[len(waits) * 99 // 100 :]
    print(f"p50 {waits[len(waits) // 2]['total']:.2f} s, p99 {slowest_waits[0]['total']:.2f} s. Mean / slowest 1%:")
    means = {
        part: [statistics.mean(wait[part] for wait in group) for group in (waits, slowest_waits)] for part in waits[0]
    }
    print(" | ".join(f"{part} {mean:.2f} / {slow_mean:.2f}" for part, (mean, slow_mean) in means.items()))


if __name__ == "__main__":
    main()
