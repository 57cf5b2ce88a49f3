#!/usr/bin/env python3
"""Runs the scripts that show open bugs on real processes, and checks that each fails in the expected way.

The exit code is 1 if a script passes, fails with another message, cannot set up its cluster or times out.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_S = 900
BUG_EXIT_CODE = 1
# A script runs about four nodes in real time.
CORES_PER_SCRIPT = 4


def run_script(name: str, program: Path) -> tuple[int | None, str]:
    """Returns the exit code of the script `name`, or None after a timeout, and its output."""
    command = [sys.executable, "-B", f"{DIRECTORY}/scripts/{name}.py", str(program)]
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT, process_group=0)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_S)
        exit_code = process.returncode
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        output.seek(0)
        return exit_code, output.read().strip()


def expect_failure(name: str, pattern: str, program: Path) -> bool:
    """Returns whether the script `name` reports its bug with a last line that matches `pattern`."""
    exit_code, output = run_script(name, program)
    if exit_code == BUG_EXIT_CODE and re.search(pattern, output.rpartition("\n")[2]):
        print(f"{name}: failed as expected", flush=True)
        return True
    advice = "the bug is gone, so remove the script" if exit_code == 0 else f"expected exit code 1 and {pattern!r}"
    print(f"{name}: ERROR: exit code {exit_code}; {advice}\n{output}", flush=True)
    return False


def main() -> int:
    patterns: dict[str, str] = tomllib.loads((DIRECTORY / "expected_failures.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the slotledger executable")
    parser.add_argument("names", nargs="*", help="the scripts to run; all by default")
    arguments = parser.parse_args()
    names = arguments.names or list(patterns)
    if unknown_names := set(names) - set(patterns):
        parser.error(f"expected_failures.toml lacks {sorted(unknown_names)}")
    program = arguments.program.resolve()
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)) as executor:
        results = list(executor.map(lambda name: expect_failure(name, patterns[name], program), names))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
