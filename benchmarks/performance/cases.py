"""The simulations behind docs/performance.md."""

from collections.abc import Mapping
from typing import Any

from simulations import Case

MAIN_SCENARIOS = ("quiet", "counter", "counter_silent", "sudden_crash")
PEAK_SCENARIOS = {"counter": "no faults", "counter_silent": "49 silent"}
LOSSES = (0.0, 0.15, 0.3, 0.4, 0.5)
RATES_PER_S = (10, 40, 100, 200, 300, 400)

CURRENT = {name: Case(name, has_real_signatures=True) for name in MAIN_SCENARIOS}
BASELINE = {name: Case(name, version="baseline", has_real_signatures=True) for name in MAIN_SCENARIOS}
STAND_IN = {name: Case(name) for name in PEAK_SCENARIOS}
# The templates already have 30% loss and 40 entries/s, so both sweeps share that case.
LOSS_SWEEPS = {
    name: {loss: Case(name, loss=None if loss == 0.3 else loss) for loss in LOSSES} for name in PEAK_SCENARIOS
}
LOAD_SWEEP = {rate: Case("counter", rate_per_s=None if rate == 40 else rate) for rate in RATES_PER_S}


def list_cases() -> list[Case]:
    """Returns each case once. The baseline and the current version come first, and alternate."""
    compared_cases = [version[name] for name in MAIN_SCENARIOS for version in (BASELINE, CURRENT)]
    groups: list[Mapping[Any, Case]] = [STAND_IN, LOAD_SWEEP, *LOSS_SWEEPS.values()]
    return list(dict.fromkeys(compared_cases + [case for group in groups for case in group.values()]))
