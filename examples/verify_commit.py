#!/usr/bin/env python3
"""Issue rice to a household and verify the commit with py_ecc, trusting only the genesis file.

Usage: SLOTLEDGER_URL=... SLOTLEDGER_TOKEN=... SLOTLEDGER_GENESIS=genesis.json verify_commit.py
Needs `pip install blake3 py_ecc`. The bytes are specified in docs/ledger-formats.md, the requests in docs/http-api.md.
"""

import hashlib
import json
import os
import sys
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterable
from functools import cache, reduce
from pathlib import Path
from typing import Any

from blake3 import blake3
from py_ecc.bls.g2_primitives import subgroup_check
from py_ecc.bls.hash_to_curve import hash_to_G1
from py_ecc.bls.point_compression import decompress_G1, decompress_G2
from py_ecc.bls.typing import G1Compressed, G2Compressed, G2Uncompressed
from py_ecc.optimized_bls12_381.optimized_curve import G2, add
from py_ecc.optimized_bls12_381.optimized_pairing import pairing

Json = dict[str, Any]
Committee = list[tuple[bytes, int]]  # The public key and the weight of each depot.

SIGNATURE_DOMAIN = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
JOINING_WEIGHT = 65535
HEADER_HASHES = ["parent_hash", "entries_hash", "outcomes_hash", "effects_hash", "state_root", "next_committee_hash"]
LEAF_KEY = b"slotledger/2/entry tree leaf...."
BRANCH_KEY = b"slotledger/2/entry tree branch.."
HOUSEHOLD = 17
TIMEOUT_S = 300


def require(condition: bool, failure: str) -> None:
    if not condition:
        raise ValueError(failure)


def call_node(path: str, body: Json | None = None) -> Json:
    """Send a request, and repeat it while the node answers 429 or 503."""
    headers = {"Authorization": f"Bearer {os.environ['SLOTLEDGER_TOKEN']}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(os.environ["SLOTLEDGER_URL"] + path, data, headers)
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=150) as response:
                reply: Json = json.load(response)
                return reply
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503) or time.monotonic() > deadline:
                raise
            time.sleep(int(error.headers.get("Retry-After", 1)))


def compute_hash(domain: str, parts: Iterable[bytes]) -> bytes:
    return blake3(f"slotledger/1/{domain}".encode() + b"".join(parts)).digest()


@cache
def decompress_public_key(key: bytes) -> G2Uncompressed:
    return decompress_G2(G2Compressed((int.from_bytes(key[:48]), int.from_bytes(key[48:]))))


def verify_certificate(block: Json, chain_id: bytes, committee: Committee) -> None:
    """Check that a quorum of `committee` signed `block["header"]`."""
    header, aggregate = block["header"], block["certificate"]["aggregate"]
    members = {depot for depot, (_, weight) in enumerate(committee) if weight not in (0, JOINING_WEIGHT)}
    signers = set(aggregate["signers"])
    quorum = (len(members) + (len(members) - 1) // 3) // 2 + 1
    require(signers <= members and len(signers) >= quorum, "the signers are not a quorum")

    height, voting_round = header["height"].to_bytes(8), block["certificate"]["round"].to_bytes(8)
    block_hash = compute_hash("header", [chain_id, height, *(bytes.fromhex(header[name]) for name in HEADER_HASHES)])
    state_root = bytes.fromhex(header["state_root"])
    child_hash = bytes.fromhex(block["certificate"].get("child_hash", ""))
    domain = b"slotledger/2/finalize" if child_hash else b"slotledger/1/finalize"
    message = domain + chain_id + height + voting_round + block_hash + state_root + child_hash

    key_sum = reduce(add, (decompress_public_key(committee[signer][0]) for signer in signers))
    signature = decompress_G1(G1Compressed(int(aggregate["signature"], 16)))
    # py_ecc annotates the hash constructor as a hash object.
    message_point = hash_to_G1(message, SIGNATURE_DOMAIN, hashlib.sha256)  # type: ignore[arg-type]
    is_valid = subgroup_check(signature) and pairing(G2, signature) == pairing(key_sum, message_point)
    require(is_valid, "the aggregate signature is invalid")


def derive_committee(genesis: Json, height: int) -> Committee:
    """Return the signers of `height`, following each certified change since the genesis."""
    committee = [(bytes.fromhex(node["public_key"]), node["weight"]) for node in genesis["nodes"]]
    for change in call_node("/v1/committee/changes")["changes"]:
        if change["height"] < height:
            verify_certificate(change, bytes.fromhex(genesis["chain_id"]), committee)
            public_keys = map(bytes.fromhex, change["committee"]["public_keys"])
            committee = list(zip(public_keys, change["committee"]["weights"], strict=True))
            committee_hash = compute_hash("committee", (key + weight.to_bytes(2) for key, weight in committee))
            require(committee_hash.hex() == change["header"]["next_committee_hash"], "the committee is not certified")
    return committee


def compute_entries_root(entries: list[Json], salt: bytes) -> bytes:
    """Return the root of the salted Merkle tree of `entries` and their outcomes, and of the card tree in `salt`."""
    secret, card_root = salt[:16], salt[16:]
    entry_salts = blake3(b"slotledger/2/entry salts" + secret).digest(16 * len(entries))
    level = []
    for index, entry in enumerate(entries):
        fields = index.to_bytes(8) + entry["depot"].to_bytes(2) + bytes([entry["outcome"] == "applied"])
        leaf = entry_salts[16 * index : 16 * (index + 1)] + fields + bytes.fromhex(entry["encoded"])
        level.append(blake3(leaf, key=LEAF_KEY).digest())
    while len(level) > 1:
        pairs = (sorted(level[index : index + 2]) for index in range(0, len(level), 2))
        level = [blake3(b"".join(pair), key=BRANCH_KEY).digest() if len(pair) == 2 else pair[0] for pair in pairs]
    return blake3(b"".join(sorted([level[0], card_root])), key=BRANCH_KEY).digest() if card_root else level[0]


def verify_entries(block: Json) -> None:
    """Check the block's entries and outcomes against its header."""
    if block.get("salt"):
        root = compute_entries_root(block["entries"], bytes.fromhex(block["salt"]))
        require(root.hex() == block["header"]["entries_hash"], "the entries or outcomes do not match the header")
        return
    entries = [(entry["depot"], bytes.fromhex(entry["encoded"])) for entry in block["entries"]]
    entries_hash = compute_hash("entries", (depot.to_bytes(2) + bytes([len(data)]) + data for depot, data in entries))
    outcomes_hash = compute_hash("outcomes", (bytes([entry["outcome"] == "applied"]) for entry in block["entries"]))
    require(entries_hash.hex() == block["header"]["entries_hash"], "the entries do not match the header")
    require(outcomes_hash.hex() == block["header"]["outcomes_hash"], "the outcomes do not match the header")


def strip_submitter(encoded: bytes) -> bytes:
    """Return the entry `encoded` without the optional prefix that names its submitter."""
    if encoded[0] < 0xF8:
        return encoded
    return encoded[{0xFE: 2, 0xFF: 2 + encoded[1]}.get(encoded[0], 1) :]


def encode_unit_issue(household: int, item_index: int) -> bytes:
    """Return the short form of an issue of quantity 1, for a household below 2^18 and an item index below 4."""
    bits = f"0{household:018b}0{item_index:02b}" + "00" + "000000"
    return int(bits.ljust(32, "0"), 2).to_bytes(4)


def main() -> None:
    genesis = json.loads(Path(os.environ["SLOTLEDGER_GENESIS"]).read_text())
    chain_id = bytes.fromhex(genesis["chain_id"])
    entry_id = f"@{call_node('/v1/session')['depot']}-{uuid.uuid4()}"
    request = {"id": entry_id, "kind": "issue", "item": "rice", "quantity": 1, "household": HOUSEHOLD}
    reply = call_node("/v1/entries?wait_s=120", request)
    require(reply["status"] == "committed", f"the entry is {reply['status']}")

    block = call_node(f"/v1/blocks/{reply['height']}")
    committee = derive_committee(genesis, reply["height"])
    verify_certificate(block, chain_id, committee)
    verify_entries(block)
    entry = block["entries"][reply["index"]]
    rice_index = [item["code"] for item in genesis["items"]].index("rice")
    encoded = strip_submitter(bytes.fromhex(entry["encoded"]))
    require(encoded == encode_unit_issue(HOUSEHOLD, rice_index), "the entry is another one")
    print(f"verified: the entry was {entry['outcome']} at height {block['header']['height']}")

    block["header"]["state_root"] = bytes(32).hex()
    try:
        verify_certificate(block, chain_id, committee)
    except ValueError as error:
        print(f"with an altered state root: {error}")
    else:
        sys.exit("an altered state root was accepted")


if __name__ == "__main__":
    main()
