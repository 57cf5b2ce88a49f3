"""Counts the events that a full run must contain, since a check that meets no case cannot fail."""

from collections import Counter

from .formats import MOVEMENTS_PATH, OFFLINE_CLIENT, FaultKind
from .history import History
from .read_checks import READ_CHECKS
from .workload import HOUSEHOLD_ITEM

ENTRY_KINDS = (
    *("receive", "issue", "basket", "late_issue", "transfer", "confirm", "return", "write_off", "count", "reverse"),
    *("correct_expiry", "hold_lot", "request_stock", "message", "flag", "replace_card", "register", "split_household"),
    *("merge_household", "admin", "acknowledgement"),
)
FAULT_KINDS: tuple[FaultKind, ...] = ("crash", "pause", "cut_off", "wipe", "rollback", "hostile")


def count_coordinator_lists(history: History) -> int:
    """Return the number of lists of coordinators under which one of them has led."""
    statuses = (each.reply for each in history.get_successes("/v1/status"))
    lists = ((each["leader"], tuple(row["depot"] for row in each["coordinators"])) for each in statuses)
    return len({coordinators for leader, coordinators in lists if leader in coordinators})


def count_events(history: History) -> dict[str, int]:
    entries = [entry for block in history.blocks.values() for entry in block["entries"]]
    applied = [entry for entry in entries if entry["outcome"] == "applied"]
    kind_counts, fault_counts = Counter(each["kind"] for each in applied), Counter(each.kind for each in history.faults)
    messages = (each["fragment"] for each in applied if each["kind"] == "admin" and each["fragment"]["index"] == 0)
    household_outcomes = Counter(each["outcome"] for each in entries if each.get("item") == HOUSEHOLD_ITEM)
    return {
        **{f"applied {kind}": kind_counts[kind] for kind in ENTRY_KINDS},
        **{f"{outcome} rations per household": household_outcomes[outcome] for outcome in ("applied", "rejected")},
        "approvals by radio": sum(each["data"].startswith("04") for each in messages),
        "offline handovers": sum("offline_tag" in each and "household" in each for each in applied),
        "offline entries lost with a disk": sum(
            each.client == OFFLINE_CLIENT and each.status == 404 for each in history.exchanges
        ),
        **{f"reads of {path}": len(history.get_successes(path)) for path in (*READ_CHECKS, MOVEMENTS_PATH)},
        **{f"faults of kind {kind}": fault_counts[kind] for kind in FAULT_KINDS},
        "kills of all nodes": sum(len(each.nodes) == history.node_count for each in history.faults),
        "changes of the committee": len(history.committee_changes),
        "changes of the coordinators": max(count_coordinator_lists(history) - 1, 0),
    }


def check_coverage(counts: dict[str, int]) -> bool:
    print(f"events: {counts}")
    missing_events = [name for name, count in counts.items() if count == 0]
    print(f"FAIL: the run has no {', no '.join(missing_events)}" if missing_events else "pass: the run has every event")
    return not missing_events
