"""Formats the results as Markdown tables. A cell with several numbers has one for each seed."""

from collections.abc import Iterable
from statistics import mean, median

import cases
from simulations import Case, Results, Run

WAIT_STAGES = ("admission", "queue", "resend", "collect", "notarize", "finalize", "delivery")
LATENCY_KEYS = ("figures.latency_s.p50", "figures.latency_s.p99", "figures.latency_s.max")
LATENCY_HEADER = ("p50 s", "p99 s", "Maximum s")


def format_table(title: str, header: list[str], rows: Iterable[list[str]]) -> str:
    lines = ["| " + " | ".join(row) + " |" for row in (header, *rows)]
    return "\n".join([f"## {title}", "", lines[0], "|" + "---|" * len(header), *lines[1:], ""])


def format_seeds(runs: list[Run], key_path: str, number_format: str = ".1f") -> str:
    return ", ".join(format(run.get_value(key_path), number_format) for run in runs)


def format_latencies(runs: list[Run]) -> list[str]:
    return [format_seeds(runs, key_path) for key_path in LATENCY_KEYS]


def sum_values(runs: list[Run], key_path: str) -> str:
    return f"{sum(run.get_value(key_path) for run in runs):,.0f}"


def format_latency_table(title: str, results: Results, labelled_cases: Iterable[tuple[str, Case]]) -> str:
    count_keys = ("figures.entry_count", "figures.late_count", "refusal_count")
    rows = (
        [
            label,
            *format_latencies(results[case]),
            *(sum_values(results[case], key_path) for key_path in count_keys),
            format_seeds(results[case], "figures.committed_per_s", ".0f"),
            ", ".join(f"{run.block_interval_s:.1f}" for run in results[case]),
        ]
        for label, case in labelled_cases
    )
    header = ["Case", *LATENCY_HEADER, "Entries", "Late", "Refusals", "Committed/s", "Block interval s"]
    return format_table(title, header, rows)


def format_unit_table(results: Results) -> str:
    rows = (
        [f"`{name}`"]
        + [
            format_seeds(results[case], f"{unit}.{statistic}", ".0f")
            for unit in ("figures.latency_slots", "latency_signature_windows")
            for statistic in ("p99", "max")
        ]
        for name, case in cases.CURRENT.items()
    )
    header = ["Scenario", "p99 slots", "Maximum slots", "p99 windows", "Maximum windows"]
    return format_table("Slots and signature windows", header, rows)


def format_breakdown(results: Results, section: str, field: str, names: Iterable[str], number_format: str) -> str:
    """Tabulates the mean over the seeds of `section.NAME.field` in `run.json`. An absent name counts as zero."""

    def format_mean(case: Case, name: str) -> str:
        return format(mean(run.report[section].get(name, {field: 0})[field] for run in results[case]), number_format)

    rows = ([f"`{name}`", *(format_mean(case, name) for case in cases.CURRENT.values())] for name in names)
    return format_table(section, [field, *cases.CURRENT], rows)


def format_time_shares(results: Results, section: str) -> str:
    names = {name for case in cases.CURRENT.values() for run in results[case] for name in run.report[section]}
    return format_breakdown(results, section, "time_share", sorted(names), ".1%")


def format_duty_cycle_table(results: Results) -> str:
    rows = (
        [f"`{name}`"]
        + [", ".join(f"{get_share(run.duty_cycles):.1%}" for run in results[case]) for get_share in (sum, median, max)]
        + [format_seeds(results[case], "figures.max_duty_cycle", ".1%")]
        for name, case in cases.CURRENT.items()
    )
    header = ["Scenario", "All nodes", "Median node", "Busiest node", "Busiest node, whole run"]
    return format_table("Duty cycle under load", header, rows)


def format_vote_table(results: Results) -> str:
    def format_votes_per_block(run: Run) -> str:
        return f"{run.get_value('airtime_by_frame_kind.vote.count') / run.get_value('height'):.0f}"

    rows = (
        [f"`{name}`", ", ".join(map(format_votes_per_block, results[case]))] for name, case in cases.CURRENT.items()
    )
    return format_table("Votes on air", ["Scenario", "Votes per block"], rows)


def format_tables(results: Results) -> str:
    loss_cases = [
        (f"`{name}`, {loss:.0%}", case) for name, sweep in cases.LOSS_SWEEPS.items() for loss, case in sweep.items()
    ]
    latency_tables: dict[str, Iterable[tuple[str, Case]]] = {
        "Current": cases.CURRENT.items(),
        "Baseline": cases.BASELINE.items(),
        "Stand-in signatures": cases.STAND_IN.items(),
        "Loss": loss_cases,
        "Load": [(f"{rate}/s", case) for rate, case in cases.LOAD_SWEEP.items()],
    }
    return "\n".join(
        [
            *(format_latency_table(title, results, labelled_cases) for title, labelled_cases in latency_tables.items()),
            format_unit_table(results),
            format_breakdown(results, "wait_s_by_stage", "mean", WAIT_STAGES, ".2f"),
            format_time_shares(results, "airtime_by_frame_kind"),
            format_time_shares(results, "planned_time_by_step"),
            format_duty_cycle_table(results),
            format_vote_table(results),
        ]
    )
