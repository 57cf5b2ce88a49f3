"""A program that follows the feed of movements, and asks another node for each page."""

import asyncio
import random

from .clients import Client, Transport
from .formats import MOVEMENTS_PATH, Endpoint, Json

PAGE_INTERVAL_S = 0.5


class FeedClient(Client):
    def __init__(self, name: str, nodes: list[Endpoint], transport: Transport) -> None:
        super().__init__(name, transport)
        self.nodes = nodes
        self.generator = random.Random(name)
        self.query: Json = {}
        self.final_height: int | None = None

    async def follow_feed(self) -> None:
        """Return once `final_height` is set and reached."""
        while True:
            query = self.query | {"wait_s": self.generator.randint(0, 1)}
            page = await self.call_node(self.generator.choice(self.nodes), MOVEMENTS_PATH, query)
            if page.is_success():
                self.query = {"after": page.reply["cursor"]}
                if (
                    self.final_height is not None
                    and page.reply["height"] >= self.final_height
                    and not page.reply["has_more"]
                ):
                    return
            elif page.status == 410 and not self.query:
                # An upgraded node lacks the movements of the blocks that the earlier release stored.
                self.query = {"after_height": self.transport.highest_height}
            await asyncio.sleep(PAGE_INTERVAL_S)
