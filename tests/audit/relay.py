"""A UDP relay between one node and the medium, which can drop everything to cut the node off."""

import asyncio
from typing import Any

Address = tuple[str, int]


class Relay(asyncio.DatagramProtocol):
    """Forwards the medium's datagrams to the node's latest address, and all others to the medium."""

    def __init__(self, medium_address: Address) -> None:
        self.medium_address = medium_address
        self.node_address: Address | None = None
        self.is_cut_off = False
        self.transport: asyncio.DatagramTransport

    async def start_listening(self) -> str:
        """Bind a free port on the medium's host and return its address."""
        endpoint = asyncio.get_running_loop().create_datagram_endpoint(lambda: self, (self.medium_address[0], 0))
        self.transport, _ = await endpoint
        return "{}:{}".format(*self.transport.get_extra_info("sockname"))

    def datagram_received(self, data: bytes, address: tuple[str | Any, int]) -> None:
        if address != self.medium_address:
            self.node_address = address
        destination = self.node_address if address == self.medium_address else self.medium_address
        if destination is not None and not self.is_cut_off:
            self.transport.sendto(data, destination)
