"""Checks of the promises about time. They need a record made at time scale 1."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from .formats import Exchange, Json
from .history import History, Observations, Submission

DEADLINE_S = 45
OUTAGE_RECOVERY_S = 60
CATCH_UP_MARGIN_S = 30
GUARANTEED_RATE_PER_S = 0.5


class Assumptions:
    """Tells when the timing promises apply.

    A node counts toward f from a fault's start until it reports `ready` again. At its own depot, the promises apply
    again as soon as the fault ends. A wall clock step is not a fault.
    """

    def __init__(self, history: History) -> None:
        self.faults = [fault for fault in history.faults if fault.kind != "clock_step"]
        self.outages = outages = [
            (node, fault.start_s, history.get_ready_time_s(node, fault.end_s))
            for fault in self.faults
            for node in fault.nodes
        ]
        boundaries = sorted({time_s for _, start_s, end_s in outages for time_s in (start_s, end_s)})
        self.outage_intervals = [
            (start_s, end_s)
            for start_s, end_s in zip(boundaries, boundaries[1:], strict=False)
            if len({node for node, first_s, last_s in outages if first_s <= start_s < last_s}) > history.max_faulty
        ]

    def hold_between(self, depot: int, start_s: float, end_s: float) -> bool:
        own_faults = [(fault.start_s, fault.end_s) for fault in self.faults if depot in fault.nodes]
        return not any(start_s < last_s and first_s < end_s for first_s, last_s in own_faults + self.outage_intervals)

    def is_recovering(self, depot: int, time_s: float) -> bool:
        """Return whether `time_s` is between a fault of `depot` and its next report of `ready`."""
        return any(node == depot and start_s <= time_s < end_s for node, start_s, end_s in self.outages)


def get_latencies(history: History) -> Iterator[tuple[Submission, float, bool]]:
    """Yield each accepted entry, the seconds from the accepted POST to its final status, and if a deadline applies."""
    assumptions = Assumptions(history)
    for submission in history.submissions.values():
        for accepted in submission.get_replies("pending")[:1]:
            final_s = next((each.received_s for each in submission.get_replies("committed", "unknown")), inf)
            end_s = min(final_s, accepted.sent_s + DEADLINE_S)
            is_covered = assumptions.hold_between(submission.depot, accepted.sent_s, end_s)
            yield submission, final_s - accepted.sent_s, is_covered


def check_deadline(history: History) -> Observations:
    """With at most f faulty nodes, an accepted entry commits at its depot within 450 slots."""
    for submission, latency_s, is_covered in get_latencies(history):
        if is_covered:
            yield latency_s <= DEADLINE_S, f"{submission} took {latency_s:.1f} s from {submission.exchanges[0].sent_s}"


def follows_pending_message(history: History, post: Exchange) -> bool:
    """Return whether `post` is a message, and another message of its depot may have been pending."""
    return (
        post.body is not None
        and post.body["kind"] == "message"
        and any(
            any(each.sent_s < post.received_s for each in other.exchanges if each.status in (None, 202, 504))
            and all(each.received_s > post.sent_s for each in other.get_replies("committed"))
            for other in history.submissions.values()
            if other.depot == post.node and other.id != post.body["id"] and '"message"' in other.content
        )
    )


def count_recent_fragments(history: History, post: Exchange) -> int:
    """Count the officers' fragments that the depot of `post` may have accepted in the 45 s before it, or has pending.

    The commands send those, so the record has only their commits.
    """
    first_height, last_height = (history.get_highest_height(post.sent_s + each) for each in (-DEADLINE_S, DEADLINE_S))
    fragment_count, start_height = 0, 0
    for height, block in history.blocks.items():
        for entry in (each for each in block["entries"] if (each["depot"], each["kind"]) == (post.node, "admin")):
            start_height = start_height if entry["fragment"]["index"] else height
            fragment_count += first_height < height and start_height <= last_height
    return fragment_count


def check_admission(history: History) -> Observations:
    """With at most f faulty nodes, a depot below 0.5 entries/s gets no 429, and a 503 only while it recovers."""
    assumptions = Assumptions(history)
    accepted_times: dict[int, list[float]] = defaultdict(list)
    for post in history.posts:
        is_refused = (post.status == 429 and not follows_pending_message(history, post)) or (
            post.status == 503 and not assumptions.is_recovering(post.node, post.sent_s)
        )
        start_s = post.sent_s - DEADLINE_S
        if (post.status == 202 or is_refused) and assumptions.hold_between(post.node, start_s, post.received_s):
            recent_count = sum(time_s > start_s for time_s in accepted_times[post.node][-100:])
            recent_count += count_recent_fragments(history, post) if post.status == 429 else 0
            if recent_count < GUARANTEED_RATE_PER_S * DEADLINE_S:
                yield not is_refused, f"{post.describe_request()}: {post.status} after {recent_count} entries in 45 s"
        if post.status == 202:
            accepted_times[post.node].append(post.sent_s)


def get_outage_recoveries_s(history: History) -> Iterator[float]:
    """Yield, for each fault of more than f nodes, the seconds from its end until a read shows a new block.

    If another such fault interrupts the recovery before its limit, only that one counts.
    """
    outages = [each for each in history.faults if each.kind != "clock_step" and len(each.nodes) > history.max_faulty]
    for fault in outages:
        height = history.get_highest_height(fault.end_s)
        reads = (each for each in history.get_successes("/v1/balances") if not each.reply["stale"])
        recovery_s = next((each.received_s for each in reads if each.reply["height"] > height), inf) - fault.end_s
        end_s = fault.end_s + min(recovery_s, OUTAGE_RECOVERY_S)
        if not any(other.start_s < end_s and fault.end_s < other.end_s for other in outages):
            yield recovery_s


def check_outage_recovery(history: History) -> Observations:
    """After a fault of more than f nodes, such as a power cut of all, blocks commit again within 60 s."""
    for recovery_s in get_outage_recoveries_s(history):
        yield recovery_s <= OUTAGE_RECOVERY_S, f"the first commit came {recovery_s:.1f} s after the fault's end"


def get_missing_history_start_s(history: History, node: int, time_s: float) -> float:
    """Return since when `node` lacks history, through the faults from which it has not recovered at `time_s`."""
    return min(
        max(fault.disk_time_s, history.exchanges[0].sent_s) if fault.is_disk_lost() else fault.start_s
        for fault in history.faults
        if fault.kind != "clock_step"
        and node in fault.nodes
        and fault.start_s <= time_s < history.get_ready_time_s(node, fault.end_s)
    )


def check_catch_up(history: History) -> Observations:
    """With at most f faulty nodes, a returning node is ready within the span of its missing history plus 30 s."""
    assumptions = Assumptions(history)
    for fault in (fault for fault in assumptions.faults if fault.kind != "hostile"):
        for node in fault.nodes:
            limit_s = fault.end_s - get_missing_history_start_s(history, node, fault.end_s) + CATCH_UP_MARGIN_S
            duration_s = history.get_ready_time_s(node, fault.end_s) - fault.end_s
            if assumptions.hold_between(node, fault.end_s, fault.end_s + min(duration_s, limit_s)):
                description = f"node {node} after the {fault.kind} that ended at {fault.end_s:.1f}"
                yield duration_s <= limit_s, f"{description}: ready in {duration_s:.1f} s, expected <= {limit_s:.1f}"


def check_stall_reports(history: History) -> Observations:
    """A node that has seen no commit for 45 s does not report `ready`, and each status has an explanation."""
    for exchange in history.get_successes("/v1/status"):
        status = exchange.reply
        is_truthful = status["state"] != "ready" or status["commit_age_us"] < DEADLINE_S * 1e6
        yield is_truthful and bool(status["explanation"]), f"{exchange.describe_request()}: {status['explanation']}"


def check_lost_disk_reports(history: History) -> Observations:
    """No node reports `disks_lost`, whose remedy can fork the ledger, while at most f nodes are faulty."""
    outage_intervals = Assumptions(history).outage_intervals
    for exchange in history.get_successes("/v1/status"):
        if not any(start_s <= exchange.received_s and exchange.sent_s < end_s for start_s, end_s in outage_intervals):
            yield exchange.reply["state"] != "disks_lost", f"{exchange.describe_request()}: disks_lost"


def summarize_seconds(values: list[float]) -> Json:
    values = sorted(values)
    quantiles = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 1} if values else {}
    return {"count": len(values)} | {
        name: round(values[int(q * (len(values) - 1))], 1) for name, q in quantiles.items()
    }


def measure_timing(history: History) -> Json:
    """Return figures that no check limits, including those of entries to which the deadline does not apply."""
    # The record has no final status for an entry that was pending when its depot turned hostile.
    latencies = [each for each in get_latencies(history) if each[2] or each[0].depot not in history.hostile_starts_s]
    accepted = ((each, each.get_replies("pending", "committed", "unknown")) for each in history.submissions.values())
    figures = {
        "latency under the assumptions": summarize_seconds([value for _, value, covered in latencies if covered]),
        "latency outside them": summarize_seconds([value for _, value, covered in latencies if not covered]),
        "first try to acceptance": summarize_seconds(
            [replies[0].received_s - each.exchanges[0].sent_s for each, replies in accepted if replies]
        ),
        "end of an outage to the next commit": summarize_seconds(list(get_outage_recoveries_s(history))),
    }
    for number, fault in enumerate(history.faults):
        recoveries_s = [history.get_ready_time_s(node, fault.end_s) - fault.end_s for node in fault.nodes]
        figures[f"end of fault {number} ({fault.kind}) to ready"] = summarize_seconds(recoveries_s)
    return figures
