"""Prints one row per variant: p99 seconds / maximum slots / percent late.

Usage: compare.py "CASE ..." "base overrides" "variant" ...
"""

import re
import subprocess
import sys

RESULT_PATTERN = re.compile(r" T=(\S+) n=\d+ [^/]+/([^/]+)/.* max=(\S+) late=(\S+)% refused=(\S+)%")


def parse_result(line: str) -> re.Match[str]:
    match = RESULT_PATTERN.search(line)
    if match is None:
        raise ValueError(f"unexpected model output: {line!r}")
    return match


def format_cell(case_name: str, result: re.Match[str]) -> str:
    late_percent, refused_percent = float(result[4]), float(result[5])
    late = f"/{late_percent:.2f}%" if late_percent else ""
    refused = f" r{refused_percent:.0f}" if refused_percent >= 1 else ""
    return f"{case_name} {result[2]}/{result[3]}{late}{refused}"


def main() -> None:
    case_names = sys.argv[1].split()
    output = subprocess.run(["./sweep.sh", *sys.argv[1:]], capture_output=True, text=True, check=True).stdout
    results = [parse_result(line) for line in output.splitlines()]
    for index, variant in enumerate(sys.argv[3:]):
        row = results[index * len(case_names) :]
        cells = " | ".join(map(format_cell, case_names, row))
        print(f"{variant or 'base'} [{row[0][1]} ms]: {cells}", flush=True)


if __name__ == "__main__":
    main()
