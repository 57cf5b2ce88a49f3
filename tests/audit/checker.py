"""Runs every check on a history and prints the result."""

from collections import Counter
from collections.abc import Callable

from . import feed_checks, ledger_checks, offline_checks, power_checks, submission_checks, timing_checks, verdict_checks
from .history import History, Observations

Check = Callable[[History], Observations]
Violations = dict[Check, set[str]]

MAX_PRINTED_VIOLATIONS = 5
CHECKS: list[Check] = [
    ledger_checks.check_certificates,
    ledger_checks.check_hash_chain,
    ledger_checks.check_agreement,
    ledger_checks.check_history_gaps,
    ledger_checks.check_ledger_rules,
    ledger_checks.check_dates,
    ledger_checks.check_read_heights,
    ledger_checks.check_stale_reads,
    feed_checks.check_movement_feed,
    submission_checks.check_committed_entries,
    submission_checks.check_single_application,
    submission_checks.check_submission_durability,
    submission_checks.check_unknown_replies,
    submission_checks.check_completion,
    submission_checks.check_questions,
    submission_checks.check_refusals,
    verdict_checks.check_handover_verdicts,
    offline_checks.check_offline_bookings,
    offline_checks.check_offline_withdrawals,
    offline_checks.check_offline_durability,
    offline_checks.check_home_collections,
    offline_checks.check_offline_allowances,
    power_checks.check_vote_records,
    timing_checks.check_deadline,
    timing_checks.check_admission,
    timing_checks.check_outage_recovery,
    timing_checks.check_catch_up,
    timing_checks.check_stall_reports,
    timing_checks.check_lost_disk_reports,
]


def check_history(history: History) -> Violations:
    """Print each check's result and the run's figures, and return the messages of each check that fails."""
    statuses = Counter(exchange.status for exchange in history.exchanges)
    print(f"{history.node_count} nodes, {len(history.blocks)} blocks, {len(history.submissions)} entries")
    print(f"{len(history.exchanges)} exchanges by HTTP status: {dict(statuses)}")
    print(f"{sum(map(bool, history.gaps.values()))} nodes installed a checkpoint")
    outcomes = Counter(
        (each["kind"], each["outcome"]) for block in history.blocks.values() for each in block["entries"]
    )
    kinds = sorted({kind for kind, _ in outcomes})
    counts = (f"{kind} {outcomes[kind, 'applied']}/{outcomes[kind, 'rejected']}" for kind in kinds)
    print(f"applied/rejected: {', '.join(counts)}")
    versions = (exchanges[-1].reply.get("rule_version", 1) for exchanges in history.statuses.values() if exchanges)
    print(f"final rule versions: {dict(Counter(versions))}")
    all_violations: Violations = {}
    for check in CHECKS:
        observations = list(check(history))
        violations = [message for is_correct, message in observations if not is_correct]
        verdict = "FAIL" if violations else "pass" if observations else "not exercised"
        print(f"{verdict}: {check.__name__}, {len(violations)} violations in {len(observations)} cases")
        for message in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    {message}")
        all_violations |= {check: set(violations)} if violations else {}
    for name, figures in timing_checks.measure_timing(history).items():
        print(f"{name}: {figures}")
    return all_violations
