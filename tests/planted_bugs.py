#!/usr/bin/env python3
"""Plants each bug in a temporary copy of the repository, and checks that a named test then fails.

Arguments select bugs by name. The exit code is 1 if a bug goes unnoticed or no longer applies to the source.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from queue import SimpleQueue
from typing import TypedDict

REPOSITORY = Path(__file__).resolve().parent.parent
# Little optimization and incremental builds, so that each bug takes seconds to build.
CARGO_ENVIRONMENT = {
    "CARGO_TARGET_DIR": "target",
    "CARGO_INCREMENTAL": "1",
    "CARGO_PROFILE_DEV_OPT_LEVEL": "1",
    "CARGO_PROFILE_DEV_DEBUG": "false",
}
# An incremental build and a few tests keep about this many cores busy.
CORES_PER_WORKER = 2


class Edit(TypedDict):
    """A further replacement that belongs to a bug."""

    path: str
    pattern: str
    replacement: str


@dataclass(frozen=True)
class Bug:
    """One table of planted_bugs.toml, which describes the fields."""

    name: str
    path: str
    pattern: str
    test: list[str]
    replacement: str = r"(true || \g<0>)"
    further_edits: list[Edit] = field(default_factory=list)


BUGS = [Bug(name, **table) for name, table in tomllib.loads(Path(__file__).with_suffix(".toml").read_text()).items()]


def copy_repository(destination: Path) -> None:
    """Copies what cargo needs to the new directory `destination`."""
    destination.mkdir()
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(REPOSITORY / name, destination)
    for name in ("crates", "src", "scenarios", "tests/data"):
        shutil.copytree(REPOSITORY / name, destination / name, copy_function=shutil.copy)


def run_cargo_test(directory: Path, arguments: list[str]) -> subprocess.CompletedProcess[str]:
    """Runs `cargo test` in `directory`. Selecting the same packages for each bug lets all share one set of features."""
    command = ["cargo", "test", *sorted({f"--package=slotledger-{bug.test[0]}" for bug in BUGS}), *arguments]
    environment = os.environ | CARGO_ENVIRONMENT
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True, check=False)


def run_test(directory: Path, bug: Bug, expected_result: str) -> str | None:
    """Runs the tests of `bug` in `directory`. Returns the problem, or None if cargo reports `expected_result`."""
    _, executable, *test_names = bug.test
    result = run_cargo_test(directory, [f"--test={executable}", "--", *test_names])
    other_names = [name for name in test_names if f"{name} ... {expected_result}" not in result.stdout]
    if not other_names:
        return None
    return f"the result of {other_names} is not {expected_result}\n{result.stdout or result.stderr}"


def check_bug(directory: Path, bug: Bug) -> str | None:
    """Plants `bug` in `directory` and removes it again. Returns the problem, or None if its test failed."""
    edits = [bug, *(replace(bug, **edit) for edit in bug.further_edits)]
    originals = {path: path.read_text() for path in (directory / "crates" / edit.path for edit in edits)}
    try:
        for edit in edits:
            path = directory / "crates" / edit.path
            mutated, match_count = re.subn(edit.pattern, edit.replacement, path.read_text())
            if match_count != 1:
                return f"its pattern matches {match_count} times in {edit.path}, not once"
            path.write_text(mutated)
        return run_test(directory, bug, "FAILED")
    finally:
        for path, original in originals.items():
            path.write_text(original)


def check_bugs(work_directory: Path, bugs: list[Bug], worker_count: int) -> int:
    """Checks `bugs` in `worker_count` copies of one build under `work_directory`. Returns the number of problems."""
    original = work_directory / "original"
    copy_repository(original)
    build = run_cargo_test(original, ["--no-run", *{f"--test={bug.test[1]}" for bug in bugs}])
    if build.returncode != 0:
        sys.exit(f"without a planted bug, the build fails\n{build.stderr}")
    free_directories: SimpleQueue[Path] = SimpleQueue()

    def check_in_free_directory(bug: Bug) -> bool:
        directory = free_directories.get()
        try:
            problem = check_bug(directory, bug)
        finally:
            free_directories.put(directory)
        print(f"{bug.name}: {problem or 'caught by ' + ', '.join(bug.test[2:])}", flush=True)
        return problem is not None

    with ThreadPoolExecutor(worker_count) as executor:
        controls = {tuple(bug.test): bug for bug in bugs}.values()
        problems = list(filter(None, executor.map(lambda bug: run_test(original, bug, "ok"), controls)))
        if problems:
            sys.exit("\n".join(f"without a planted bug, {problem}" for problem in problems))
        # The copies keep the modification times, so cargo rebuilds only what a bug changes.
        copies = [work_directory / f"copy-{index}" for index in range(1, worker_count)]
        for directory in [*executor.map(lambda copy: shutil.copytree(original, copy), copies), original]:
            free_directories.put(directory)
        # The simulator's tests take longest, and come last in planted_bugs.toml.
        return sum(executor.map(check_in_free_directory, reversed(bugs)))


def main() -> int:
    """Checks the selected bugs and returns the exit code."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant (default: all)")
    default_job_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_WORKER)
    parser.add_argument("--jobs", type=int, default=default_job_count, help="bugs at once (default: %(default)s)")
    arguments = parser.parse_args()
    names = set(arguments.names)
    if unknown_names := names - {bug.name for bug in BUGS}:
        parser.error(f"unknown bugs {sorted(unknown_names)}; choose from {[bug.name for bug in BUGS]}")
    bugs = [bug for bug in BUGS if not names or bug.name in names]
    with tempfile.TemporaryDirectory() as directory_name:
        return int(check_bugs(Path(directory_name), bugs, min(arguments.jobs, len(bugs))) > 0)


if __name__ == "__main__":
    sys.exit(main())
