#!/usr/bin/env python3
"""Reproduces docs/performance.md: prints its measurements as tables and redraws its plots. Needs matplotlib."""

import argparse
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cases import list_cases
from plots import save_plots
from simulations import REPOSITORY, SEEDS, get_run
from tables import format_tables

WORK_DIRECTORY = REPOSITORY / "target" / "performance"


def build_program(source_directory: Path, job_count: int) -> Path:
    command = ["cargo", "build", "--release", "--target-dir=target", f"--jobs={job_count}"]
    subprocess.run(command, cwd=source_directory, check=True)
    return source_directory / "target" / "release" / "slotledger"


def extract_revision(revision: str) -> Path:
    """Writes the files of the git `revision` to a directory of its own, and returns that."""
    source_directory = WORK_DIRECTORY / revision
    source_directory.mkdir(exist_ok=True)
    archive = subprocess.check_output(["git", "archive", revision], cwd=REPOSITORY)
    subprocess.run(["tar", "--extract"], cwd=source_directory, input=archive, check=True)
    return source_directory


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel simulations (default: all cores)")
    parser.add_argument("--program", type=Path, help="the executable to measure (default: build the working tree)")
    parser.add_argument("--baseline-program", type=Path, help="the one to compare with (default: build b89946e)")
    arguments = parser.parse_args()
    cache_directory = WORK_DIRECTORY / "cache"
    cache_directory.mkdir(parents=True, exist_ok=True)
    programs = {
        "current": arguments.program or build_program(REPOSITORY, arguments.jobs),
        "baseline": arguments.baseline_program or build_program(extract_revision("b89946e"), arguments.jobs),
    }
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {
            (case, seed): executor.submit(get_run, programs, case, seed, cache_directory)
            for seed in SEEDS
            for case in list_cases()
        }
    results = {case: [futures[case, seed].result() for seed in SEEDS] for case in list_cases()}
    print(format_tables(results))
    save_plots(results, REPOSITORY / "docs" / "images")


if __name__ == "__main__":
    main()
