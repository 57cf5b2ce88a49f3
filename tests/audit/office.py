"""The requests for stock and the messages of docs/resupply.md.

It relies on the workload's restrictions: no depot reaches the limits of requests, of their waybills or of messages.
"""

from collections import Counter
from dataclasses import dataclass, field

from .formats import Json
from .registration import Position


@dataclass
class Waybill:
    """`delivered` is what the receiver has confirmed, and `remainder` what is still in transit."""

    receiver: int
    remainder: Counter[str]
    delivered: Counter[str] = field(default_factory=Counter)


@dataclass
class Fill:
    """`quantity` of a waybill's `item`, of which older requests have taken `offset`."""

    waybill: Waybill
    item: str
    offset: int
    quantity: int

    def compute_quantity(self) -> int:
        """Return `quantity` without the goods that were lost, returned or taken back."""
        present_quantity = self.waybill.delivered[self.item] + self.waybill.remainder[self.item]
        return min(self.quantity, max(present_quantity - self.offset, 0))


@dataclass
class StockRequest:
    counterparty: int | None
    goods: Counter[str]
    fills: list[Fill] = field(default_factory=list)

    def compute_remainder(self, item: str) -> int:
        return max(self.goods[item] - sum(fill.compute_quantity() for fill in self.fills if fill.item == item), 0)


class ModelOffice:
    def __init__(self) -> None:
        self.requests: dict[Position, StockRequest] = {}
        self.messages: dict[Position, Json] = {}

    def fill_requests(self, sender: int, waybill: Waybill) -> None:
        offsets: Counter[str] = Counter()
        for (depot, _), request in self.requests.items():
            if depot == waybill.receiver and request.counterparty in (None, sender):
                for item in request.goods:
                    quantity = min(request.compute_remainder(item), waybill.remainder[item] - offsets[item])
                    request.fills.append(Fill(waybill, item, offsets[item], quantity))
                    offsets[item] += quantity

    def list_remainders(self, depot: int) -> dict[Position, dict[str, int]]:
        """Return what is still needed of each request that `depot` has made or may fill."""
        return {
            position: {item: request.compute_remainder(item) for item in request.goods}
            for position, request in self.requests.items()
            if depot == position[0] or request.counterparty in (None, depot)
        }

    def list_messages(self, depot: int) -> list[tuple[int, int, str]]:
        """Return the sender, sequence number and text of each message from or for `depot`, newest first."""
        return [
            (*position, entry["text"])
            for position, entry in reversed(self.messages.items())
            if depot in (position[0], entry.get("counterparty", depot))
        ]
