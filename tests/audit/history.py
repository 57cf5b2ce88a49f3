"""Indexes a record by block, by submission and by fault, for the checks."""

import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from math import inf

from .formats import (
    COMMITTEE_CHANGES_PATH,
    DATE_PATH,
    DISK_LOSS_KINDS,
    ENTRIES_PATH,
    OFFLINE_CLIENT,
    SCREEN_CLIENT,
    Content,
    Exchange,
    Fault,
    FaultKind,
    Json,
    get_content,
)

# Whether the promise held in one case, and the message to print if it did not.
Observations = Iterator[tuple[bool, str]]

# Nodes and the `admin submit` command create these kinds, so the record has no request for them.
SYSTEM_KINDS = ("boot", "calendar", "acknowledgement", "admin")


@dataclass
class Submission:
    """The exchanges about one id at one depot, in order of arrival. `content` is that of the first POST."""

    depot: int
    id: str
    content: Content
    exchanges: list[Exchange] = field(default_factory=list)

    def get_replies(self, *statuses: str) -> list[Exchange]:
        """Return the successful exchanges whose `status` field is one of `statuses`."""
        return [each for each in self.exchanges if each.is_success() and each.reply["status"] in statuses]

    def __str__(self) -> str:
        return f"entry {self.id} at depot {self.depot}"


@dataclass
class History:
    """`exchanges` are in order of arrival. Those about a depot's entries end when its node turns hostile.

    `events` are those of `power_machine`, in a run with losses of power.
    """

    genesis: Json
    exchanges: list[Exchange]
    faults: list[Fault]
    events: list[Json] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.exchanges = [
            each
            for each in self.exchanges
            if not each.path.startswith(ENTRIES_PATH) or each.received_s < self.hostile_starts_s.get(each.node, inf)
        ]

    @cached_property
    def hostile_starts_s(self) -> dict[int, float]:
        """When each hostile node first turned hostile."""
        faults = sorted((fault for fault in self.faults if fault.kind == "hostile"), key=lambda fault: -fault.start_s)
        return {node: fault.start_s for fault in faults for node in fault.nodes}

    def get_successes(self, path_prefix: str) -> list[Exchange]:
        return [each for each in self.exchanges if each.is_success() and each.path.startswith(path_prefix)]

    @cached_property
    def node_count(self) -> int:
        return len(self.genesis["nodes"])

    @cached_property
    def max_faulty(self) -> int:
        return (self.node_count - 1) // 3

    @cached_property
    def blocks(self) -> dict[int, Json]:
        """The last reply for each height, by ascending height."""
        return dict(sorted({each.reply["height"]: each.reply for each in self.get_successes("/v1/blocks/")}.items()))

    @cached_property
    def committee_changes(self) -> list[Json]:
        return [change for each in self.get_successes(COMMITTEE_CHANGES_PATH)[-1:] for change in each.reply["changes"]]

    @cached_property
    def entry_heights(self) -> dict[tuple[int, Content], list[int]]:
        """The heights of each content of a depot in the ledger, without `SYSTEM_KINDS` and offline entries."""
        heights = defaultdict(list)
        for height, block in self.blocks.items():
            for entry in block["entries"]:
                if entry["kind"] not in SYSTEM_KINDS and "offline_tag" not in entry:
                    heights[entry["depot"], get_content(entry)].append(height)
        return dict(heights)

    @cached_property
    def live_exchanges(self) -> list[Exchange]:
        """All but those of the offline counters, the screens and the date, which have their own checks."""
        return [
            each
            for each in self.exchanges
            if each.client not in (OFFLINE_CLIENT, SCREEN_CLIENT) and each.path != DATE_PATH
        ]

    @cached_property
    def posts(self) -> list[Exchange]:
        return [each for each in self.live_exchanges if each.body is not None]

    @cached_property
    def submissions(self) -> dict[tuple[int, str], Submission]:
        """The valid submissions by depot and id. A POST with other content than the first is not part of one."""
        submissions: dict[tuple[int, str], Submission] = {}
        for exchange in self.live_exchanges:
            if exchange.body is not None and is_valid_post(exchange):
                key, content = (exchange.node, exchange.body["id"]), get_content(exchange.body)
                submission = submissions.setdefault(key, Submission(*key, content))
                if submission.content == content:
                    submission.exchanges.append(exchange)
            elif exchange.path.startswith(f"{ENTRIES_PATH}/"):
                submissions[exchange.node, exchange.path.removeprefix(f"{ENTRIES_PATH}/")].exchanges.append(exchange)
        return submissions

    @cached_property
    def statuses(self) -> dict[int, list[Exchange]]:
        statuses = defaultdict(list)
        for exchange in self.get_successes("/v1/status"):
            statuses[exchange.node].append(exchange)
        return statuses

    @cached_property
    def gaps(self) -> dict[int, set[range]]:
        """The heights that each node skipped by installing a checkpoint, according to any of its statuses."""
        gaps = defaultdict(set)
        for exchange in self.get_successes("/v1/status"):
            for gap in exchange.reply["history_gaps"]:
                gaps[exchange.node].add(range(gap["first_height"], gap["last_height"] + 1))
        return gaps

    @cached_property
    def is_home_only(self) -> bool:
        """Whether officers have chosen the policy `home_depot`."""
        counters = (each.reply.get("offline_counter", {}) for each in self.get_successes("/v1/status"))
        return any(counter.get("collection") == "home_depot" for counter in counters)

    @cached_property
    def is_upgraded(self) -> bool:
        """Whether the ledger has started under an earlier release."""
        return any(each.reply.get("rule_version", 1) < 4 for each in self.get_successes("/v1/status"))

    def get_last_confirmed_height(self) -> int:
        """Return the highest height in a `committed` reply."""
        replies = (reply for each in self.submissions.values() for reply in each.get_replies("committed"))
        return max((each.reply["height"] for each in replies), default=0)

    @cached_property
    def block_dates(self) -> dict[int, str]:
        """By height, the date under which clients were told that their entries have committed."""
        replies = (each.reply for it in self.submissions.values() for each in it.get_replies("committed"))
        return {reply["height"]: reply["date"] for reply in replies if reply.get("date")}

    @cached_property
    def decisions(self) -> dict[tuple[int, str], list[Exchange]]:
        """By depot and id of a scan, the requests that withdraw it or mark it as given on paper."""
        decisions = defaultdict(list)
        for exchange in self.exchanges:
            if exchange.path.endswith("/given"):
                decisions[exchange.node, exchange.path.split("/")[-2]].append(exchange)
            elif exchange.body is not None and "target_id" in exchange.body:
                decisions[exchange.node, exchange.body["target_id"]].append(exchange)
        return dict(decisions)

    @cached_property
    def paper_marks(self) -> dict[tuple[int, int], list[Exchange]]:
        """By depot and card, the marks that a node may have stored. Each may cover an earlier waiting scan too."""
        marks: dict[tuple[int, int], list[Exchange]] = defaultdict(list)
        for (depot, scan_id), decisions in self.decisions.items():
            if (scan := self.submissions.get((depot, scan_id))) is not None:
                stored = (each for each in decisions if each.is_success() or each.is_unanswered())
                card = json.loads(scan.content).get("household")
                marks[depot, card] += [each for each in stored if each.path.endswith("/given")]
        return dict(marks)

    def is_disk_lost_between(self, node: int, start_s: float, end_s: float) -> bool:
        """Return whether `node` may have lost, by `end_s`, what it wrote after `start_s`."""
        return self.has_fault_between(DISK_LOSS_KINDS, node, start_s, end_s)

    def has_fault_between(self, kinds: tuple[FaultKind, ...], node: int, start_s: float, end_s: float) -> bool:
        return any(
            fault.kind in kinds and node in fault.nodes and start_s < fault.end_s and fault.start_s < end_s
            for fault in self.faults
        )

    def get_highest_height(self, time_s: float) -> int:
        """Return the highest height that any node had reported before `time_s`."""
        return max((each.get_node_height() or 0 for each in self.exchanges if each.received_s < time_s), default=0)

    def get_ready_time_s(self, node: int, time_s: float) -> float:
        """Return when `node` first reported `ready` after `time_s`, or infinity."""
        ready = (each for each in self.statuses[node] if each.sent_s > time_s and each.reply["state"] == "ready")
        return next((each.received_s for each in ready), inf)


def is_valid_post(exchange: Exchange) -> bool:
    return exchange.is_authorized() and exchange.body is not None and exchange.body.get("quantity", 0) >= 0
