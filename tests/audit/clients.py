"""HTTP clients that follow docs/http-api.md and write every exchange to the record."""

import asyncio
import json
import time
from typing import TextIO

import aiohttp

from .formats import (
    DATE_PATH,
    ENTRIES_PATH,
    OFFLINE_COUNTER_PATH,
    OVERVIEW_PATH,
    Endpoint,
    Exchange,
    Json,
    Role,
    is_issue,
)

RECORDED_HEADERS = ("content-type", "retry-after", "slotledger-height")
# These fields list many depots, and no check reads them.
OMITTED_FIELDS = {
    "/v1/status": ("depots", "heard_nodes", "voters"),
    OVERVIEW_PATH: ("depots", "depots_down", "expiring_lots", "suggested_transfers"),
}
PUT_PATH_SUFFIXES = (OFFLINE_COUNTER_PATH, DATE_PATH, "/given")
REPLY_TIMEOUT_S = 10
COMMIT_WAIT_S = 10
RETRY_DELAY_S = 1
MAX_WAITING_REQUESTS = 32


class Transport:
    """Sends requests and records them. Timestamps follow the monotonic clock from the Unix time at creation."""

    def __init__(self, session: aiohttp.ClientSession, record_file: TextIO) -> None:
        self.session = session
        self.record_file = record_file
        self.clock_offset_s = time.time() - time.monotonic()
        self.highest_height = 0

    def get_time_s(self) -> float:
        return time.monotonic() + self.clock_offset_s

    async def send_request(
        self, client: str, node: Endpoint, path: str, query: Json, body: Json | None, role: Role | None
    ) -> Exchange:
        """Send a POST or a PUT if there is a `body`, and otherwise a GET."""
        exchange = Exchange(client, node.index, path, query, body, role, self.get_time_s(), 0, None, {}, {})
        try:
            async with self.session.request(
                "GET" if body is None else "PUT" if path.endswith(PUT_PATH_SUFFIXES) else "POST",
                node.url + path,
                params=query,
                json=body,
                headers={"Slotledger-Depot": str(node.index)}
                | ({"Authorization": f"Bearer {node.tokens[role]}"} if role else {}),
                timeout=aiohttp.ClientTimeout(total=REPLY_TIMEOUT_S + query.get("wait_s", 0)),
            ) as response:
                exchange.reply = json.loads(await response.read())
                exchange.status = response.status
                exchange.headers = {key: response.headers[key] for key in RECORDED_HEADERS if key in response.headers}
        except (aiohttp.ClientError, TimeoutError) as error:
            exchange.reply = {"error": type(error).__name__}
        exchange.received_s = self.get_time_s()
        for name in OMITTED_FIELDS.get(path, ()):
            exchange.reply.pop(name, None)
        self.highest_height = max(self.highest_height, exchange.get_node_height() or 0)
        self.record_file.write(json.dumps(vars(exchange)) + "\n")
        return exchange


class Client:
    """A named client that remembers the highest height that it saw."""

    def __init__(self, name: str, transport: Transport) -> None:
        self.name = name
        self.transport = transport
        self.height = 0

    async def call_node(
        self, node: Endpoint, path: str, query: Json, body: Json | None = None, role: Role | None = "supervisor"
    ) -> Exchange:
        exchange = await self.transport.send_request(self.name, node, path, query, body, role)
        self.height = max(self.height, exchange.get_node_height() or 0)
        return exchange

    async def call_until_answered(self, node: Endpoint, path: str, query: Json) -> Exchange:
        """Repeat a GET while it gets a refusal or no reply."""
        while await wait_after_refusal(exchange := await self.call_node(node, path, query)):
            pass
        return exchange


async def wait_after_refusal(exchange: Exchange) -> bool:
    """If `exchange` has to be repeated, wait as long as the node asked and return True."""
    if not exchange.is_unanswered() and exchange.status not in (429, 503) and not exchange.awaits_resend():
        return False
    await asyncio.sleep(float(exchange.headers.get("retry-after", RETRY_DELAY_S)))
    return True


def find_negative_answer(exchange: Exchange, request: Json) -> Json | None:
    """Return the fields that answer the question of `exchange` with no, unless `request` has them already."""
    question = exchange.get_question() or {}
    answers: list[Json] = [answer["fields"] for answer in question.get("answers", [])]
    if question.get("code") == "household_change":
        # Any order can be true, and the id selects one.
        return answers[sum(request["id"].encode()) % len(answers)]
    if question.get("code") in ("counted_entries", "newer_count"):
        # The client takes its count anew at each try, after everything that it has submitted.
        return answers[0] if request | answers[0] != request else None
    # Every answer may also name the stocktake sheet, in `after_sequence`.
    denials = (fields for fields in answers if not any(fields[name] for name in fields.keys() - {"after_sequence"}))
    return next((fields for fields in denials if request | fields != request), None)


class DepotClient(Client):
    """Submits one depot's entries in order, and follows each to its final status."""

    def __init__(self, node: Endpoint, transport: Transport) -> None:
        super().__init__(f"depot-{node.index}", transport)
        self.node = node
        self.submit_lock = asyncio.Lock()
        self.wait_semaphore = asyncio.Semaphore(MAX_WAITING_REQUESTS)
        self.first_tried_heights: dict[str, int] = {}

    async def submit_entry(self, request: Json) -> Exchange:
        """Repeat the POST until it is answered. Each try after the first has `first_tried_height`.

        The client holds no unbooked document, no count has seen its goods, and its own count is the latest event.
        """
        role: Role = "clerk" if is_issue(request) else "supervisor"
        async with self.submit_lock:
            while True:
                is_retry = request["id"] in self.first_tried_heights
                first_tried_height = self.first_tried_heights.setdefault(request["id"], self.height)
                body = request | {"first_tried_height": first_tried_height} if is_retry else request
                exchange = await self.call_node(self.node, ENTRIES_PATH, {}, body, role)
                if exchange.status == 428 and not is_retry:
                    self.first_tried_heights[request["id"]] = int(exchange.headers["slotledger-height"])
                elif answer := find_negative_answer(exchange, request):
                    request = request | answer
                elif not await wait_after_refusal(exchange):
                    return exchange

    async def commit_entry(self, request: Json) -> Json:
        """Return the last reply once `request` is committed, unknown or refused for good."""
        exchange = await self.submit_entry(request)
        while exchange.is_success() and exchange.reply["status"] == "pending":
            async with self.wait_semaphore:
                query = {"wait_s": COMMIT_WAIT_S, "min_height": self.height}
                exchange = await self.call_until_answered(self.node, f"{ENTRIES_PATH}/{request['id']}", query)
            if exchange.status == 404:
                exchange = await self.submit_entry(request)
        return exchange.reply
