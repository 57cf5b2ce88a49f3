"""Runs one simulation, checks its record and reads its measurements."""

import csv
import hashlib
import json
import math
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
SEEDS = (1, 2, 3)
BYTE_MS = 0.16
RADIO_OVERHEAD_BYTES = 11


@dataclass(frozen=True)
class Case:
    """A template from `scenarios/`, and the parameters that override it."""

    scenario: str
    version: str = "current"
    has_real_signatures: bool = False
    loss: float | None = None
    rate_per_s: int | None = None


@dataclass(frozen=True)
class Run:
    """The measurements of one case and seed."""

    report: dict[str, Any]
    """The content of `run.json`."""
    latencies_s: list[float]
    """The latency of every workload row, in ascending order. It is infinite for a row that never committed."""
    duty_cycles: list[float]
    """Each transmitting node's share of the time from the workload's first row to its last, in ascending order."""
    block_interval_s: float
    """The mean time between two blocks, from the workload's first row to its last."""

    def get_value(self, key_path: str) -> float:
        """Returns the number at the dotted `key_path` of `run.json`, in which `null` stands for infinity."""
        value: Any = self.report
        for key in key_path.split("."):
            value = value[key]
        return math.inf if value is None else float(value)


Results = dict[Case, list[Run]]


def create_template(case: Case) -> str:
    template = (REPOSITORY / "scenarios" / f"{case.scenario}.toml").read_text()
    if case.rate_per_s is not None:
        if "rate_per_s = 40" not in template:
            raise ValueError(f"scenario {case.scenario} has no `rate_per_s = 40` to override")
        template = template.replace("rate_per_s = 40", f"rate_per_s = {case.rate_per_s}")
    if case.loss is not None:
        template += f"\n[medium]\nloss = {case.loss}\n"
    return template


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def read_run(workload_path: Path, record_directory: Path) -> Run:
    submit_times_ms = [float(row["time_ms"]) for row in read_rows(workload_path)]
    commit_times_ms = [float(row["commit_ms"] or math.inf) for row in read_rows(record_directory / "entries.csv")]
    load_from_ms, load_until_ms = submit_times_ms[0], submit_times_ms[-1]
    airtimes_ms: dict[str, float] = defaultdict(float)
    for frame in read_rows(record_directory / "frames.csv"):
        if load_from_ms <= float(frame["start_us"]) / 1000 < load_until_ms:
            airtimes_ms[frame["sender"]] += (RADIO_OVERHEAD_BYTES + int(frame["payload_bytes"])) * BYTE_MS
    first_commit_times_ms: dict[str, float] = {}
    for commit in read_rows(record_directory / "commits.csv"):
        first_commit_times_ms.setdefault(commit["height"], float(commit["time_ms"]))
    block_times_ms = [time_ms for time_ms in first_commit_times_ms.values() if load_from_ms <= time_ms < load_until_ms]
    return Run(
        report=json.loads((record_directory / "run.json").read_text()),
        latencies_s=sorted((end - start) / 1000 for start, end in zip(submit_times_ms, commit_times_ms, strict=True)),
        duty_cycles=sorted(airtime_ms / (load_until_ms - load_from_ms) for airtime_ms in airtimes_ms.values()),
        block_interval_s=(block_times_ms[-1] - block_times_ms[0]) / (len(block_times_ms) - 1) / 1000,
    )


def run_simulation(programs: dict[str, Path], case: Case, seed: int) -> Run:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        template_path, scenario_path = directory / "template.toml", directory / "scenario.toml"
        record_directory = directory / "record"
        template_path.write_text(create_template(case))
        sim_flags = [] if case.has_real_signatures else ["--stand-in-signatures"]
        # An earlier release cannot read the newer fields of a generated scenario.
        program = programs[case.version]
        commands: list[list[str | Path]] = [
            [program, "scenario", "generate", template_path, "--output", directory, f"--seed={seed}"],
            [program, "sim", scenario_path, "--output", record_directory, f"--seed={seed}", *sim_flags],
        ]
        for command in commands:
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        # A sweep passes the promised limits on purpose, so a failed check is reported and the run is kept.
        check_command: list[str | Path] = [programs["current"], "scenario", "check", scenario_path, record_directory]
        check = subprocess.run(check_command, check=False, capture_output=True, text=True)
        print(case, f"seed={seed}", check.stdout + check.stderr if check.returncode else "passed", file=sys.stderr)
        return read_run(directory / "workload.csv", record_directory)


def get_run(programs: dict[str, Path], case: Case, seed: int, cache_directory: Path) -> Run:
    """Simulates `case`, unless `cache_directory` has the result of the same executable, template and seed."""
    program = programs[case.version]
    key = hashlib.sha256(program.read_bytes() + repr((case, seed, create_template(case))).encode()).hexdigest()
    cache_path = cache_directory / f"{key}.json"
    if not cache_path.exists():
        cache_path.write_text(json.dumps(vars(run_simulation(programs, case, seed))))
    return Run(**json.loads(cache_path.read_text()))
