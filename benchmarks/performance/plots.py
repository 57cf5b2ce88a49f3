"""Draws the plots of docs/performance.md."""

from collections.abc import Mapping
from pathlib import Path
from statistics import median

import cases
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter
from simulations import Case, Results

PROMISED_LATENCY_S = 45
LATENCY_TICKS_S = (3, 5, 10, 20, 50, 100, 200, 400)


def create_figure() -> tuple[Figure, Axes, Axes]:
    figure = Figure(figsize=(10, 3.8), dpi=100, layout="constrained")
    left_axes, right_axes = figure.add_subplot(1, 2, 1), figure.add_subplot(1, 2, 2)
    for axes in (left_axes, right_axes):
        axes.grid(alpha=0.3)
        axes.spines[["top", "right"]].set_visible(False)
    return figure, left_axes, right_axes


def plot_distribution(results: Results) -> Figure:
    figure, cumulative_axes, tail_axes = create_figure()
    for name in ("quiet", *cases.PEAK_SCENARIOS):
        latencies_s = [latency_s for run in results[cases.CURRENT[name]] for latency_s in run.latencies_s]
        cumulative_axes.ecdf(latencies_s, label=name)
        tail_axes.ecdf(latencies_s, complementary=True)
    cumulative_axes.set(title="Distribution", xlabel="Latency, s", ylabel="Entries committed", xlim=(0, 20))
    cumulative_axes.yaxis.set_major_formatter(PercentFormatter(1))
    cumulative_axes.legend(loc="lower right")
    tail_axes.axvline(PROMISED_LATENCY_S, color="gray", linestyle="--", label="450 slots")
    tail_axes.set(title="Tail", xlabel="Latency, s", ylabel="Share of entries still waiting", yscale="log")
    tail_axes.set_xlim(left=0)
    tail_axes.legend(loc="upper center")
    return figure


def plot_series(axes: Axes, results: Results, sweep: Mapping[float, Case], key_path: str, label: str) -> None:
    """Draws a line through the median of the seeds, and a point for each seed."""
    values = {x: [run.get_value(key_path) for run in results[case]] for x, case in sweep.items()}
    (line,) = axes.plot(list(values), [median(seed_values) for seed_values in values.values()], label=label)
    axes.plot(list(values), list(values.values()), ".", color=line.get_color())


def plot_latencies(axes: Axes, results: Results, sweep: Mapping[float, Case]) -> None:
    for statistic in ("p50", "p99", "max"):
        plot_series(axes, results, sweep, f"figures.latency_s.{statistic}", statistic)
    axes.axhline(PROMISED_LATENCY_S, color="gray", linestyle="--", label="450 slots")
    axes.set(ylabel="Latency, s", yscale="log", ylim=(LATENCY_TICKS_S[0], LATENCY_TICKS_S[-1]))
    axes.set_yticks(LATENCY_TICKS_S, labels=map(str, LATENCY_TICKS_S))
    axes.minorticks_off()
    axes.legend(loc="upper left")


def plot_loss_sweeps(results: Results) -> Figure:
    figure, *all_axes = create_figure()
    for axes, (name, description) in zip(all_axes, cases.PEAK_SCENARIOS.items(), strict=True):
        plot_latencies(axes, results, cases.LOSS_SWEEPS[name])
        axes.set(title=f"40 entries/s, {description}", xlabel="Frame loss")
        axes.xaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    return figure


def save_plots(results: Results, output_directory: Path) -> None:
    plot_distribution(results).savefig(output_directory / "latency-distribution.png")
    plot_loss_sweeps(results).savefig(output_directory / "latency-by-loss.png")
