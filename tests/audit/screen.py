"""A device that keeps a depot's last entries on screen, as docs/http-api.md describes under "Handing over goods"."""

import asyncio
import random
from collections import deque

from .clients import Client, Transport
from .formats import ENTRIES_PATH, HANDOVERS_PATH, SCREEN_CLIENT, Endpoint, Json, is_issue

ENTRY_COUNT = 60
MIN_POLL_INTERVAL_S = 1
# Over all depots.
MAX_POLL_RATE_PER_S = 20
GIVEN_PROBABILITY = 0.2


class Screen(Client):
    """Polls the verdicts, and sometimes marks a scan that waits as given on paper.

    A decision excuses `unknown` after a lost disk, so only the screens of every other depot decide.
    """

    def __init__(self, node: Endpoint, transport: Transport, depot_count: int, generator: random.Random) -> None:
        super().__init__(SCREEN_CLIENT, transport)
        self.node = node
        self.interval_s = max(MIN_POLL_INTERVAL_S, depot_count / MAX_POLL_RATE_PER_S)
        self.generator = generator
        self.requests: deque[Json] = deque(maxlen=ENTRY_COUNT)

    def show_entry(self, request: Json) -> None:
        self.requests.append(request)

    async def poll_verdicts(self) -> None:
        while True:
            await asyncio.sleep(self.interval_s * self.generator.uniform(0.5, 1.5))
            requests = list(self.requests)
            body = {"ids": [request["id"] for request in requests]}
            lookup = await self.call_node(self.node, HANDOVERS_PATH, {"allow_stale": "true"}, body, "clerk")
            if self.node.index % 2 or not lookup.is_success() or self.generator.random() >= GIVEN_PROBABILITY:
                continue
            for request, verdict in zip(requests, lookup.reply["by_id"], strict=True):
                if is_issue(request) and "household" in request and verdict and verdict["code"] == "waiting":
                    await self.call_node(self.node, f"{ENTRIES_PATH}/{request['id']}/given", {}, {}, "clerk")
                    break
