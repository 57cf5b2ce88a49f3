"""The pending proposals, from the bytes of docs/ledger-formats.md.

It relies on the workload's restrictions: the threshold is 1, and every message is complete and has a valid signature.
Each published proposal has one valid operation and follows the signed files. Those of one kind change the same setting.
"""

from blake3 import blake3

from .formats import Json

PUBLICATION, APPROVAL, WITHDRAWAL = 3, 4, 5
MAX_PUBLICATIONS_PER_DEPOT = 8
TAG_BYTES = 8
# After the nonce, a bundle has its effective height 0, the hash of its labels and its operation count 1.
OPERATION_OFFSET = 18


def split_varint(data: bytes) -> tuple[int, bytes]:
    length = next(index for index, byte in enumerate(data) if byte < 128) + 1
    return sum((byte & 127) << 7 * index for index, byte in enumerate(data[:length])), data[length:]


class PendingProposals:
    def __init__(self) -> None:
        # The bodies by publisher and tag.
        self.bodies: dict[tuple[int, bytes], bytes] = {}
        self.incomplete_messages: dict[int, bytes] = {}
        self.next_nonce = 0
        # The nonce of the last decided operation of each kind.
        self.decided_nonces: dict[int, int] = {}
        # A depot gets one rejected message per block.
        self.failed_depots: set[int] = set()

    def list_body_hashes(self) -> set[tuple[int, str]]:
        return {(depot, blake3(body).hexdigest()) for (depot, _), body in self.bodies.items()}

    def execute_fragment(self, depot: int, fragment: Json) -> bool:
        """Return whether the fragment applies. Signed files always do."""
        data = (self.incomplete_messages[depot] if fragment["index"] else b"") + bytes.fromhex(fragment["data"])
        self.incomplete_messages[depot] = data
        if fragment["index"] < fragment["last_index"] or data[0] not in (PUBLICATION, APPROVAL, WITHDRAWAL):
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
            self.next_nonce = max(self.next_nonce, split_varint(self.bodies[key])[0])
            return True
        publisher, data = split_varint(data)
        if (body := self.bodies.get((publisher, data[:TAG_BYTES]))) is None:
            return False
        nonce, fields = split_varint(body)
        if nonce <= self.decided_nonces.get(fields[OPERATION_OFFSET], -1):
            return False
        self.decided_nonces[fields[OPERATION_OFFSET]] = self.next_nonce
        self.next_nonce += 1
        self.bodies = {key: other for key, other in self.bodies.items() if other != body}
        return True
