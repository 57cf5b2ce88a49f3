"""The requests for stock and the messages of docs/resupply.md.

It relies on the workload's restrictions: no depot reaches the limits of requests, of their waybills or of messages.
"""

from collections import Counter
from dataclasses import dataclass, field
from itertools import combinations

from .formats import Json
from .registration import Position


@dataclass
class Waybill:
    """`delivered` is what the receiver has confirmed, and `remainder` what is still in transit."""

    sender: int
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

    def is_asking(self, sender: int) -> bool:
        return self.counterparty in (None, sender)

    def compute_surplus(self, item: str) -> int:
        """Return what the waybills bring beyond the request, which is negative while it is open."""
        return sum(fill.compute_quantity() for fill in self.fills if fill.item == item) - self.goods[item]

    def compute_remainder(self, item: str) -> int:
        return max(-self.compute_surplus(item), 0)

    def take_surplus(self, later_request: "StockRequest", item: str) -> None:
        """Fill the remainder of `item` from the surplus of `later_request`, which consists of its latest fills."""
        surplus = later_request.compute_surplus(item)
        for fill in (fill for fill in reversed(later_request.fills) if fill.item == item):
            spare_quantity = min(surplus, fill.compute_quantity())
            surplus -= spare_quantity
            if (quantity := min(spare_quantity, self.compute_remainder(item))) > 0 and self.is_asking(
                fill.waybill.sender
            ):
                kept_quantity = fill.compute_quantity() - quantity
                self.fills.append(Fill(fill.waybill, item, fill.offset + kept_quantity, fill.quantity - kept_quantity))
                fill.quantity = kept_quantity


class ModelOffice:
    def __init__(self) -> None:
        self.requests: dict[Position, StockRequest] = {}
        self.messages: dict[Position, Json] = {}

    def list_requests(self, depot: int, item: str) -> list[StockRequest]:
        return [request for (other, _), request in self.requests.items() if other == depot and item in request.goods]

    def fill_requests(self, waybill: Waybill) -> None:
        """Give the goods of a new `waybill` to its receiver's requests, oldest first, and the rest to the last."""
        for item, sent_quantity in waybill.remainder.items():
            requests = [each for each in self.list_requests(waybill.receiver, item) if each.is_asking(waybill.sender)]
            offset = 0
            for request in requests:
                quantity = min(
                    sent_quantity if request is requests[-1] else request.compute_remainder(item),
                    sent_quantity - offset,
                )
                request.fills.append(Fill(waybill, item, offset, quantity))
                offset += quantity

    def end_transit(self, waybill: Waybill, items: list[str]) -> None:
        """Remove the remainder of `items` from `waybill`, and fill the reopened requests from later ones' surplus."""
        for item in items:
            del waybill.remainder[item]
            for request, later_request in combinations(self.list_requests(waybill.receiver, item), 2):
                request.take_surplus(later_request, item)

    def list_remainders(self, depot: int) -> dict[Position, dict[str, int]]:
        """Return what is still needed of each request that `depot` has made or may fill."""
        return {
            position: {item: request.compute_remainder(item) for item in request.goods}
            for position, request in self.requests.items()
            if depot == position[0] or request.is_asking(depot)
        }

    def list_messages(self, depot: int) -> list[tuple[int, int, str]]:
        """Return the sender, sequence number and text of each message from or for `depot`, newest first."""
        return [
            (*position, entry["text"])
            for position, entry in reversed(self.messages.items())
            if depot in (position[0], entry.get("counterparty", depot))
        ]
