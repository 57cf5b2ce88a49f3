"""The five basic entry kinds of docs/ledger.md within the first ration period, written apart from the product."""

from collections import Counter

from .formats import Json
from .history import SYSTEM_KINDS


class ModelLedger:
    def __init__(self, genesis: Json) -> None:
        self.limits = {item["code"]: item.get("household_limit") for item in genesis["items"]}
        depots = range(len(genesis["nodes"]))
        self.stock = {(depot, item["code"]): item["opening_stock"] for depot in depots for item in genesis["items"]}
        self.usage: Counter[tuple[int, str]] = Counter()
        self.in_transit: Counter[tuple[int, int, str]] = Counter()

    def apply_entry(self, entry: Json) -> str:
        """Apply one of a block's entries and return its outcome."""
        if entry["kind"] in SYSTEM_KINDS:
            return "applied"
        kind, depot, item, quantity = entry["kind"], entry["depot"], entry["item"], entry["quantity"]
        is_outgoing = kind in ("issue", "transfer", "write_off")
        if is_outgoing and self.stock[depot, item] < quantity:
            return "rejected"
        if kind == "issue" and self.limits[item] is not None:
            if self.usage[entry["household"], item] + quantity > self.limits[item]:
                return "rejected"
            self.usage[entry["household"], item] += quantity
        elif kind == "transfer":
            self.in_transit[depot, entry["counterparty"], item] += quantity
        elif kind == "confirm":
            if self.in_transit[entry["counterparty"], depot, item] < quantity:
                return "rejected"
            self.in_transit[entry["counterparty"], depot, item] -= quantity
        self.stock[depot, item] += -quantity if is_outgoing else quantity
        return "applied"
