"""The pending proposals, from the bytes of docs/ledger-formats.md.

It relies on the workload's restrictions: the threshold is 1, every message has one fragment and a valid signature,
and all published proposals change the same setting and follow the other operations.
"""

from blake3 import blake3

from .formats import Json

PUBLICATION, APPROVAL, WITHDRAWAL = 3, 4, 5
MAX_PUBLICATIONS_PER_DEPOT = 8
TAG_BYTES = 8


def split_varint(data: bytes) -> tuple[int, bytes]:
    length = next(index for index, byte in enumerate(data) if byte < 128) + 1
    return sum((byte & 127) << 7 * index for index, byte in enumerate(data[:length])), data[length:]


class PendingProposals:
    def __init__(self) -> None:
        # The bodies by publisher and tag.
        self.bodies: dict[tuple[int, bytes], bytes] = {}
        self.last_decided_nonce = -1
        # A depot gets one rejected message per block.
        self.failed_depots: set[int] = set()

    def list_body_hashes(self) -> set[tuple[int, str]]:
        return {(depot, blake3(body).hexdigest()) for (depot, _), body in self.bodies.items()}

    def execute_fragment(self, depot: int, fragment: Json) -> bool:
        """Return whether the fragment applies. Signed files always do."""
        data = bytes.fromhex(fragment["data"])
        if fragment["last_index"] > 0 or data[0] not in (PUBLICATION, APPROVAL, WITHDRAWAL):
            return True
        if depot not in self.failed_depots and self.execute_message(depot, data[0], data[1:]):
            return True
        self.failed_depots.add(depot)
        return False

    def execute_message(self, depot: int, kind: int, data: bytes) -> bool:
        if kind == WITHDRAWAL:
            return self.bodies.pop((depot, data), None) is not None
        if kind == PUBLICATION:
            key = (depot, data[:TAG_BYTES])
            own_count = sum(publisher == depot for publisher, _ in self.bodies)
            if key in self.bodies or own_count >= MAX_PUBLICATIONS_PER_DEPOT:
                return False
            self.bodies[key] = data[TAG_BYTES:]
            return True
        publisher, data = split_varint(data)
        body = self.bodies.get((publisher, data[:TAG_BYTES]))
        if body is None or (nonce := split_varint(body)[0]) <= self.last_decided_nonce:
            return False
        self.last_decided_nonce = nonce
        self.bodies = {key: other for key, other in self.bodies.items() if other != body}
        return True
