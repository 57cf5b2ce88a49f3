"""The audit's files: the manifest of nodes, the record of exchanges and the fault log."""

import gzip
import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

Json = dict[str, Any]
Content = str
FaultKind = Literal["crash", "wipe", "rollback", "pause", "cut_off", "slow_disk", "clock_step", "hostile"]
Role = Literal["supervisor", "clerk", "auditor"]

DISK_LOSS_KINDS: tuple[FaultKind, ...] = ("wipe", "rollback")
RESTART_KINDS: tuple[FaultKind, ...] = ("crash", *DISK_LOSS_KINDS)
ENTRIES_PATH = "/v1/entries"
OFFLINE_COUNTER_PATH = "/v1/offline-counter"
OFFLINE_CLIENT = "offline-counter"
SCREEN_CLIENT = "screen"
HANDOVERS_PATH = "/v1/handovers"
DATE_PATH = "/v1/date"
PROPOSALS_PATH = "/v1/admin/proposals"
COMMITTEE_CHANGES_PATH = "/v1/committee/changes"
HOUSEHOLDS_PATH = "/v1/households/"
MOVEMENTS_PATH = "/v1/movements"
OVERVIEW_PATH = "/v1/overview"
# A node logs this once it listens.
STARTED_MESSAGE = b"node started"
CONTENT_FIELDS = (
    *("kind", "item", "quantity", "lines", "lot", "expires_on", "household", "recipient", "new_card", "issued_on"),
    *("counterparty", "waybill", "reference", "loss_reason", "target_sequence", "occurred_on", "supplier"),
    *("size", "text"),
)


@dataclass(frozen=True)
class Endpoint:
    """A node's HTTP address and its token for each role."""

    index: int
    url: str
    tokens: dict[Role, str]


@dataclass
class Exchange:
    """One request and its reply. `status` is None if no reply arrived. Times are the recorder's Unix time.

    `role` is that of the request's token, or None if it had no token of this node.
    """

    client: str
    node: int
    path: str
    query: Json
    body: Json | None
    role: Role | None
    sent_s: float
    received_s: float
    status: int | None
    headers: dict[str, str]
    reply: Json

    def is_success(self) -> bool:
        return self.status in (200, 202)

    def is_authorized(self) -> bool:
        """Return whether the role may send this entry. Of a clerk's kinds, the audit's clerks send only issues."""
        return self.role == "supervisor" or (self.role == "clerk" and self.body is not None and is_issue(self.body))

    def is_unanswered(self) -> bool:
        """Return whether a POST may have been accepted although no reply says so."""
        return self.status in (None, 504)

    def awaits_resend(self) -> bool:
        """Return whether the node has refused a home household, since devices may hold handovers that it has lost."""
        return self.status == 409 and "every device has resent" in self.reply["detail"]

    def get_question(self) -> Json | None:
        return self.reply.get("question") if self.status == 422 else None

    def get_node_height(self) -> int | None:
        """Return the height that a successful reply reports for the node."""
        if not self.is_success() or self.path == OFFLINE_COUNTER_PATH:
            return None
        return int(self.headers.get("slotledger-height") or self.reply["height"])

    def describe_request(self) -> str:
        return f"{self.client} -> node {self.node} {self.path} {self.body or self.query} at {self.sent_s:.3f}"


@dataclass(frozen=True)
class Fault:
    """A fault of `nodes`. `start_s` is taken just before it is injected, and `end_s` just before it is undone.

    A lost disk lacks the history from `disk_time_s` on: the time of its copy or archive, or else the whole history.
    """

    kind: FaultKind
    nodes: list[int]
    start_s: float
    end_s: float
    disk_time_s: float = 0

    def is_disk_lost(self) -> bool:
        return self.kind in DISK_LOSS_KINDS

    def is_restart(self) -> bool:
        return self.kind in RESTART_KINDS


def is_issue(entry: Json) -> bool:
    """Return whether the goods of `entry` leave on its verdict."""
    return entry["kind"] in ("issue", "basket")


def is_paper_issue(entry: Json) -> bool:
    """Return whether a node has submitted `entry` for a rejected scan. The workload dates no issue itself."""
    return is_issue(entry) and "occurred_on" in entry and "offline_tag" not in entry


def get_content(entry: Json) -> Content:
    """Return the fields that identify a request or a block's entry, apart from its id."""
    return json.dumps({name: entry[name] for name in CONTENT_FIELDS if name in entry}, sort_keys=True)


def read_endpoints(manifest_path: Path) -> list[Endpoint]:
    """Read the nodes of a `cluster.json`."""
    return [
        Endpoint(node["index"], node["url"], node["tokens"]) for node in json.loads(manifest_path.read_text())["nodes"]
    ]


def read_exchanges(record_path: Path) -> list[Exchange]:
    with gzip.open(record_path, "rt") as lines:
        return [Exchange(**json.loads(line)) for line in lines]


def read_faults(fault_log_path: Path) -> list[Fault]:
    return [Fault(**json.loads(line)) for line in fault_log_path.read_text().splitlines()]


def write_faults(fault_log_path: Path, faults: Iterable[Fault]) -> None:
    fault_log_path.write_text("".join(json.dumps(vars(fault)) + "\n" for fault in faults))
