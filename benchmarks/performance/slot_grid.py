#!/usr/bin/env python3
"""Draws docs/images/slot-grid.png: the frames of one block of `counter`, on the slot grid. Needs matplotlib."""

import argparse
import os
import re
import subprocess
import tempfile
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.patches import Patch
from simulations import BYTE_MS, RADIO_OVERHEAD_BYTES, REPOSITORY

SLOT_MS = 100
ROW_MS = 10 * SLOT_MS
# A shorter pause between two symbols does not end a proposal.
MIN_PROPOSAL_INTERVAL_MS = 1500
OWNER_LABEL = "The slot owner's frame"
COLORS_BY_LABEL = {
    OWNER_LABEL: "#333333",
    "Plan": "#e69f00",
    "Proposal": "#009e73",
    "Vote": "#56b4e9",
    "Aggregate of votes": "#0060a0",
    "Batch, or its repair": "#d55e00",
    "Status, other": "#bbbbbb",
}
LABELS_BY_KIND = {"plan": "Plan", "proposal": "Proposal", "vote": "Vote", "aggregate": "Aggregate of votes"}
LABELS_BY_KIND |= dict.fromkeys(("chunk", "nack", "forward"), "Batch, or its repair")


@dataclass(frozen=True)
class Frame:
    """One transmission, in grid time."""

    kind: str
    start_ms: float
    airtime_ms: float

    def get_label(self) -> str:
        is_owner_frame = (self.start_ms + 1) % SLOT_MS < 2
        return OWNER_LABEL if is_owner_frame else LABELS_BY_KIND.get(self.kind, "Status, other")


def simulate_frames(program: Path) -> list[Frame]:
    """Returns the frames of seed 1 of `counter`, by ascending start."""
    with tempfile.TemporaryDirectory() as directory:
        generate_command = f"scenario generate scenarios/counter.toml --output {directory}".split()
        sim_command = f"sim {directory}/scenario.toml --output {directory}/record --stand-in-signatures".split()
        subprocess.run([program, *generate_command], cwd=REPOSITORY, check=True)
        environment = os.environ | {"RUST_LOG": "frames=trace"}
        log = subprocess.run([program, *sim_command], env=environment, capture_output=True, text=True, check=True)
    frames = [
        Frame(kind, int(grid_us) / 1000, (RADIO_OVERHEAD_BYTES + int(byte_count)) * BYTE_MS)
        for kind, grid_us, byte_count in re.findall(r'kind="(\w+)" grid_us=(\d+) bytes=(\d+)', log.stderr)
    ]
    return sorted(frames, key=lambda frame: frame.start_ms)


def select_median_block(frames: list[Frame]) -> list[Frame]:
    """Returns the frames from one proposal to the next, for the interval of median length."""
    symbol_times_ms = [frame.start_ms for frame in frames if frame.get_label() == "Proposal"]
    starts_ms = [time for previous, time in pairwise(symbol_times_ms) if time - previous > MIN_PROPOSAL_INTERVAL_MS]
    intervals = sorted(pairwise(starts_ms), key=lambda interval: interval[1] - interval[0])
    start_ms, end_ms = intervals[len(intervals) // 2]
    return [frame for frame in frames if start_ms <= frame.start_ms < end_ms]


def plot_frames(frames: list[Frame]) -> Figure:
    figure = Figure(figsize=(10, 3.6), dpi=100, layout="constrained")
    axes = figure.add_subplot()
    origin_ms = frames[0].start_ms // SLOT_MS * SLOT_MS
    for frame in frames:
        row, offset_ms = divmod(round(frame.start_ms - origin_ms, 1), ROW_MS)
        color = COLORS_BY_LABEL[frame.get_label()]
        axes.barh(row, frame.airtime_ms, left=offset_ms, height=0.7, color=color, edgecolor="white", linewidth=0.6)
    axes.set(xlim=(0, ROW_MS), xticks=range(0, ROW_MS + 1, SLOT_MS), yticks=range(int(row) + 1))
    axes.set(xlabel=f"Milliseconds; a slot starts every {SLOT_MS}", ylabel="Second")
    axes.invert_yaxis()
    axes.grid(axis="x", alpha=0.4)
    handles = [Patch(color=color, label=label) for label, color in COLORS_BY_LABEL.items()]
    figure.legend(handles=handles, loc="outside upper center", ncols=len(handles), frameon=False, fontsize=8)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the slotledger executable")
    frames = simulate_frames(parser.parse_args().program.resolve())
    plot_frames(select_median_block(frames)).savefig(REPOSITORY / "docs" / "images" / "slot-grid.png")


if __name__ == "__main__":
    main()
