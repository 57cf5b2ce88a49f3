"""A depot's supervisor and device at the offline counter, as docs/offline-counter.md describes them."""

import asyncio
from itertools import count

from .clients import Client, Transport
from .formats import ENTRIES_PATH, HANDOVERS_PATH, OFFLINE_CLIENT, OFFLINE_COUNTER_PATH, Endpoint, Json
from .workload import HOUSEHOLD_ITEM, Workload

MIN_POLL_INTERVAL_S = 0.5
# Over all depots.
MAX_POLL_RATE_PER_S = 50


class OfflineClerk(Client):
    """Opens the counter whenever the node cannot commit, and keeps each offline entry until it has a result."""

    def __init__(self, node: Endpoint, transport: Transport, workload: Workload) -> None:
        super().__init__(OFFLINE_CLIENT, transport)
        self.node = node
        self.workload = workload
        self.ids = (f"@{node.index}-offline-{number}" for number in count())
        self.kept_entries: dict[str, Json] = {}
        self.is_serving = True
        # The id of the depot's last issue to a household, which may still wait for a commit.
        self.last_scan_id: str | None = None

    async def run_counter(self) -> None:
        """Return once `is_serving` is false, no entry is kept and the node awaits none."""
        interval_s = max(MIN_POLL_INTERVAL_S, self.workload.depot_count / MAX_POLL_RATE_PER_S)
        while True:
            await asyncio.sleep(interval_s * self.workload.generator.uniform(0.5, 1.5))
            if not self.workload.has_registration:
                if self.is_serving:
                    continue
                return
            counter = await self.call_node(self.node, OFFLINE_COUNTER_PATH, {})
            if not counter.is_success():
                continue
            if counter.reply["is_open"] and self.is_serving:
                await self.submit_entry()
            elif counter.reply["can_open"] and self.is_serving:
                await self.call_node(self.node, OFFLINE_COUNTER_PATH, {}, {"is_open": True})
            elif await self.resend_entries(counter.reply["awaits_resend"]) and counter.reply["awaits_resend"]:
                await self.call_node(self.node, OFFLINE_COUNTER_PATH, {}, {"has_every_device_resent": True})
            elif not (self.is_serving or self.kept_entries or counter.reply["awaits_resend"]):
                return

    async def submit_entry(self) -> None:
        generator, card = self.workload.generator, self.workload.choose_home_card(self.node.index, 0.9)
        fields: Json = {"kind": "basket", "household": card, "lines": self.workload.choose_lines(8)}
        scan_id, self.last_scan_id = self.last_scan_id, None
        if scan_id is not None and await self.is_waiting(scan_id):
            fields = {"kind": "reverse", "target_id": scan_id}
        elif generator.random() < 0.2:
            fields = {"kind": "receive"} | self.workload.choose_goods(200)
        elif generator.random() < 0.2:
            fields = {"kind": "issue", "household": card, "item": HOUSEHOLD_ITEM, "quantity": 1}
        request: Json = fields | {"id": next(self.ids), "is_offline": True, "first_tried_height": self.height}
        exchange = await self.call_node(self.node, ENTRIES_PATH, {}, request)
        if exchange.is_success() and "offline_tag" in exchange.reply["entry"]:
            self.kept_entries[request["id"]] = exchange.reply["entry"]

    async def is_waiting(self, scan_id: str) -> bool:
        """Return whether nobody can have been told to hand over the goods of a scan."""
        lookup = await self.call_node(self.node, HANDOVERS_PATH, {"allow_stale": "true"}, {"ids": [scan_id]})
        return lookup.is_success() and (lookup.reply["by_id"][0] or {}).get("code") == "waiting"

    async def resend_entries(self, awaits_resend: bool) -> bool:
        """Return whether the node has every kept entry. Unless it `awaits_resend`, stop at the first pending one."""
        for entry_id, entry in list(self.kept_entries.items()):
            # Without this read, the resend would hide that the node has lost the entry.
            lookup = await self.call_node(self.node, f"{ENTRIES_PATH}/{entry_id}", {})
            if lookup.status not in (200, 404):
                return False
            if lookup.reply["status"] == "pending" and not awaits_resend:
                return False
            exchange = await self.call_node(self.node, ENTRIES_PATH, {}, entry | {"id": entry_id})
            if not exchange.is_success():
                return False
            if exchange.reply["status"] != "pending":
                del self.kept_entries[entry_id]
        return True
