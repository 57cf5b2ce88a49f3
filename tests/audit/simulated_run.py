"""Plays the schedule and the entries of `full_run.py` in the simulator, and prints each seed's late entries.

    cargo build --release -p slotledger-sim --example play_audit
    PYTHONPATH=tests python3 -m audit.simulated_run target/release/examples/play_audit target/simulated 1 18

It omits the offline clerks, the publications, the change of coordinators and the final kill of all nodes.
The exit code is 1 if an entry is late.
"""

import argparse
import csv
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .formats import Json
from .workload import Workload, generate_arrivals

NODE_COUNT = 150
RATE_PER_S = 40
DEADLINE_S = 45
LOAD_START_S, LOAD_S, DRAIN_S = 60, 245, 100
# The times of the faults are shares of this.
SCHEDULE_S = 300
STRATEGIES = ("equivocate", "spam", "garbage", "withhold", "time_lie", "replay", "covert", "censor")
# The medium is symmetric, so fixed groups are equivalent to random ones. The coordinators 48 and 49 fail in turn.
COORDINATORS = [48, 49, 100]
HOSTILE_NODES, WIPED_NODES, CRASHED_NODES = list(range(1, 17)), list(range(17, 33)), list(range(33, 49))
PAUSED_NODES, CUT_OFF_NODES = [49, *range(51, 66)], list(range(70, 86))
OFFICER_CHANGES = [[LOAD_START_S + 54, "suspend", 1, 16], [LOAD_START_S + 127, "resume", 1, 16]]
# These make the node ask a question, which the simulated client cannot answer. A plain issue replaces them.
SKIPPED_KINDS = ("count", "late_issue", "message", "reverse")


@dataclass(frozen=True)
class Fault:
    """One table of the scenario's `faults`."""

    kind: str
    nodes: list[int]
    start_share: float
    end_share: float
    further_line: str = ""

    @property
    def start_s(self) -> int:
        return round(LOAD_START_S + self.start_share * SCHEDULE_S)

    @property
    def end_s(self) -> int:
        return round(LOAD_START_S + self.end_share * SCHEDULE_S)

    def format_table(self) -> str:
        times = f"at_s = {self.start_s}\nuntil_s = {self.end_s}"
        return f"[[faults]]\nkind = '{self.kind}'\nnodes = {self.nodes}\n{times}\n{self.further_line}"


FAULTS = [
    Fault("wipe", WIPED_NODES, 0.02, 0.04),
    Fault("crash", CRASHED_NODES, 0.09, 0.15),
    Fault("pause", PAUSED_NODES, 0.27, 0.33),
    Fault("partition", CUT_OFF_NODES, 0.35, 0.53),
    Fault("rollback", CUT_OFF_NODES[0::4], 0.50, 0.51, f"snapshot_at_s = {LOAD_START_S + 138}"),
    Fault("wipe", CUT_OFF_NODES[1::4], 0.50, 0.51),
    Fault("crash", CUT_OFF_NODES[2::4], 0.46, 0.48),
    # A node's role follows from its index in the fault's list, and its last fault applies.
    *(
        Fault("byzantine", HOSTILE_NODES[: index + 1], 0.10, 0.42, f"strategy = '{strategy}'")
        for index, strategy in reversed(list(enumerate(2 * STRATEGIES)))
    ),
    Fault("crash", HOSTILE_NODES, 0.42, 0.424),
]


def generate_rows(seed: int) -> list[tuple[float, int, Json, int]]:
    """Return each row's time from the start of the load, its depot, its request, and the card of its plain issue."""
    generator, honest_depots = random.Random(seed), [depot for depot in range(NODE_COUNT) if depot not in HOSTILE_NODES]
    workload = Workload(NODE_COUNT, honest_depots, generator)
    workload.ledger_date, workload.has_rule_version_4, workload.has_registration = "2025-01-01", True, True
    rows, sequences = [], [0] * NODE_COUNT
    for time_s, depot, kind, entry_count in generate_arrivals(honest_depots, RATE_PER_S, LOAD_S, random.Random(seed)):
        for entry in workload.create_entries(depot, kind, entry_count):
            sequences[depot] += 1
            workload.record_commit(depot, entry, sequences[depot], True)
            is_skipped = entry["kind"] in SKIPPED_KINDS or "occurred_on" in entry
            # The scenario's catalog has no recipients.
            request = {key: value for key, value in entry.items() if key != "recipient"}
            request |= {"household": 7} if "recipient" in entry else {}
            rows.append((time_s, depot, {} if is_skipped else request, workload.choose_card(depot)))
    for depot in HOSTILE_NODES:
        time_s = generator.uniform(0, 20)
        while time_s < LOAD_S:
            rows.append((time_s, depot, {"kind": "receive", "item": "paracetamol", "quantity": len(rows) % 30 + 1}, 7))
            time_s += generator.uniform(0, 20)
    return sorted(rows, key=lambda row: row[0])


def write_scenario(directory: Path, seed: int) -> None:
    rows = generate_rows(seed)
    lines = [
        f"node_count = {NODE_COUNT}\nduration_s = {LOAD_START_S + LOAD_S + DRAIN_S}",
        f"workload = 'workload.csv'\ncoordinators = {COORDINATORS}",
        Path(__file__).with_name("catalog.toml").read_text().split("[[recipients]]")[0],
        *(fault.format_table() for fault in FAULTS),
    ]
    issues = (f"{int((LOAD_START_S + row[0]) * 1000)},{row[1]},issue,rice,4,{row[3]},\n" for row in rows)
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text("\n".join(lines))
    (directory / "officers.json").write_text(json.dumps(OFFICER_CHANGES))
    (directory / "requests.jsonl").write_text("".join(json.dumps(row[2]) + "\n" for row in rows))
    (directory / "workload.csv").write_text(
        "time_ms,depot,kind,item,quantity,household,counterparty\n" + "".join(issues)
    )


def list_waits_s(directory: Path) -> list[float]:
    """Return the sorted waits of the entries whose depots are honest, and have no fault before the deadline."""
    waits_s = []
    with open(directory / "workload.csv") as workload, open(directory / "record/entries.csv") as entries:
        for row, entry in zip(csv.DictReader(workload), csv.DictReader(entries), strict=True):
            depot, accepted_s = int(row["depot"]), float(entry["accepted_ms"] or "inf") / 1000
            faults = (fault for fault in FAULTS if depot in fault.nodes)
            has_fault = any(fault.start_s - DEADLINE_S < accepted_s < fault.end_s for fault in faults)
            if entry["accepted_ms"] and depot not in HOSTILE_NODES and not has_fault:
                waits_s.append(float(entry["commit_ms"] or "inf") / 1000 - accepted_s)
    return sorted(waits_s)


def play_seed(program: Path, output_directory: Path, seed: int) -> int:
    """Print the figures of one run, and return the number of its late entries."""
    directory = output_directory / str(seed)
    write_scenario(directory, seed)
    subprocess.run([program, directory / "scenario.toml", directory / "record", str(seed)], check=True)
    waits_s = list_waits_s(directory)
    late_count = sum(wait_s > DEADLINE_S for wait_s in waits_s)
    p50_s, p99_s = (waits_s[len(waits_s) * percent // 100] for percent in (50, 99))
    waits = f"p50 {p50_s:.1f} s, p99 {p99_s:.1f} s, longest {waits_s[-1]:.1f} s"
    print(f"seed {seed}: {late_count} of {len(waits_s)} late, {waits}", flush=True)
    return late_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path, help="the example play_audit")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--jobs", type=int, default=4, help="runs at once")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        late_counts = list(pool.map(lambda seed: play_seed(arguments.program, arguments.output_directory, seed), seeds))
    raise SystemExit(any(late_counts))


if __name__ == "__main__":
    main()
