#!/usr/bin/env python3
"""Compares p99 against load for this version, an earlier release and the outside engines.

`measure` prints one CSV row for each system, rate and seed. `plot` draws such rows, and needs matplotlib.
"""

import argparse
import csv
import os
import re
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from statistics import median

from simulations import REPOSITORY, Case, run_simulation

RATES_PER_S = (10, 40, 100, 150, 200, 300, 500, 700)
LABELS = {
    "current": "slotledger 0.4.0",
    "baseline": "slotledger 0.3.0",
    "malachite-slotted": "Malachite, fixed schedule",
    "malachite-demand": "Malachite, ideal arbiter",
}
PROMISED_LATENCY_S = 45
LATENCY_TICKS_S = (3, 5, 10, 20, 50, 100)


def measure_p99_s(arguments: argparse.Namespace, system: str, rate_per_s: int, seed: int) -> float:
    programs = {"current": arguments.program, "baseline": arguments.baseline_program}
    if system in programs:
        run = run_simulation(programs, Case("counter", system, rate_per_s=rate_per_s), seed)
        return run.get_value("figures.latency_s.p99")
    template_path = REPOSITORY / "scenarios" / "counter.toml"
    options = [f"--rate={rate_per_s}", f"--seed={seed}", "--signatures=stand-in"]
    output = subprocess.check_output([arguments.engines_program, "run", system, template_path, *options], text=True)
    return float(re.findall(r"p99 (\S+) s", output)[0])


def print_measurements(arguments: argparse.Namespace) -> None:
    cases = list(product(arguments.systems, arguments.rates, arguments.seeds))
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        for case, p99_s in zip(cases, executor.map(lambda case: measure_p99_s(arguments, *case), cases), strict=True):
            print(*case, f"{p99_s:.1f}", sep=",", flush=True)


def save_plot(arguments: argparse.Namespace) -> None:
    from matplotlib.figure import Figure

    latencies_s: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for system, rate_per_s, _, p99_s in csv.reader(arguments.rows.read_text().splitlines()):
        # An entry that never commits has an infinite latency, which must leave the plot at its top.
        latencies_s[system][int(rate_per_s)].append(min(float(p99_s), 10 * LATENCY_TICKS_S[-1]))
    figure = Figure(figsize=(7, 4), dpi=100, layout="constrained")
    axes = figure.add_subplot()
    for system, label in LABELS.items():
        rates_per_s = sorted(latencies_s[system])
        values_s = [latencies_s[system][rate_per_s] for rate_per_s in rates_per_s]
        (line,) = axes.plot(rates_per_s, list(map(median, values_s)), label=label)
        axes.plot(rates_per_s, values_s, ".", color=line.get_color())
    axes.axhline(PROMISED_LATENCY_S, color="gray", linestyle="--", label="Deadline")
    axes.set(xlabel="Offered entries/s", ylabel="p99 of the wait, s", yscale="log")
    axes.set_ylim(LATENCY_TICKS_S[0], LATENCY_TICKS_S[-1])
    axes.set_yticks(LATENCY_TICKS_S, labels=map(str, LATENCY_TICKS_S))
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(REPOSITORY / "docs" / "images" / "latency-by-load.png")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    measure = commands.add_parser("measure")
    measure.add_argument("--program", type=Path, required=True, help="this version's executable")
    measure.add_argument("--baseline-program", type=Path, required=True, help="the executable of release 0.3.0")
    measure.add_argument("--engines-program", type=Path, required=True, help="the executable of benchmarks/engines")
    measure.add_argument("--systems", nargs="+", choices=LABELS, default=list(LABELS))
    measure.add_argument("--rates", nargs="+", type=int, default=RATES_PER_S, help="in entries/s")
    measure.add_argument("--seeds", nargs="+", type=int, default=(120001, 120002, 120003))
    measure.set_defaults(run=print_measurements)
    plot = commands.add_parser("plot")
    plot.add_argument("rows", type=Path, help="the output of `measure`")
    plot.set_defaults(run=save_plot)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
