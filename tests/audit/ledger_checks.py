"""Checks of the committed blocks and of the reads that reflect them."""

import json
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from functools import partial
from math import inf

from verify_commit import HEADER_HASHES, Committee, compute_hash, verify_certificate, verify_entries

from .formats import DATE_PATH, ENTRIES_PATH, RESTART_KINDS, Json
from .history import History, Observations
from .model import ModelLedger
from .read_checks import READ_CHECKS


def get_committee(history: History, height: int) -> Committee:
    """Return the signers of `height` according to the genesis and the changes that a node listed."""
    keys_and_weights = [(node["public_key"], node["weight"]) for node in history.genesis["nodes"]]
    for change in history.committee_changes:
        if change["height"] < height:
            committee = change["committee"]
            keys_and_weights = list(zip(committee["public_keys"], committee["weights"], strict=True))
    return [(bytes.fromhex(key), weight) for key, weight in keys_and_weights]


def find_certificate_error(genesis: Json, block: Json, committee: Committee) -> str | None:
    try:
        verify_certificate(block, bytes.fromhex(genesis["chain_id"]), committee)
    except ValueError as error:
        return str(error)
    return None


def check_certificates(history: History) -> Observations:
    """A quorum signed each block's state root, and the genesis file suffices to verify that."""
    replies = (exchange.reply for exchange in history.get_successes("/v1/blocks/"))
    blocks = {json.dumps([block["header"], block["certificate"]]): block for block in replies}.values()
    committees = [get_committee(history, block["height"]) for block in blocks]
    with ProcessPoolExecutor() as executor:
        errors = list(executor.map(partial(find_certificate_error, history.genesis), blocks, committees))
    for block, error in zip(blocks, errors, strict=True):
        yield error is None, f"block {block['height']}: {error}"


def check_hash_chain(history: History) -> Observations:
    """The blocks form one chain without gaps, whose hashes cover the entries, outcomes and next signers."""
    chain_id = bytes.fromhex(history.genesis["chain_id"])
    for height, block in history.blocks.items():
        header, parent = block["header"], history.blocks.get(height - 1, {})
        hashes = (bytes.fromhex(header[name]) for name in HEADER_HASHES)
        block_hash = compute_hash("header", [chain_id, height.to_bytes(8), *hashes]).hex()
        is_linked = height == 1 or header["parent_hash"] == parent.get("block_hash")
        is_covered = (block_hash, header["state_root"]) == (block["block_hash"], block["state_root"])
        signers = (key + weight.to_bytes(2) for key, weight in get_committee(history, height + 1))
        is_covered &= compute_hash("committee", signers).hex() == header["next_committee_hash"]
        try:
            verify_entries(block)
        except ValueError as error:
            yield False, f"block {height}: {error}"
        else:
            yield is_linked and is_covered, f"block {height} does not match its header or its parent"


def check_agreement(history: History) -> Observations:
    """Every node reports the same state root and the same entries for a height."""
    for exchange in history.get_successes("/v1/status") + history.get_successes("/v1/blocks/"):
        if (height := exchange.reply["height"]) > 0:
            block = history.blocks.get(height, {})
            names = [name for name in ("state_root", "block_hash", "entries") if name in exchange.reply]
            is_equal = all(exchange.reply[name] == block.get(name) for name in names)
            yield is_equal, f"{exchange.describe_request()}: height {height} differs from the final ledger"


def check_history_gaps(history: History) -> Observations:
    """A block gets 410 only in a gap that the node's status lists, and no node serves a block of a listed gap."""
    listed_gaps: dict[int, list[Json]] = {}
    for exchange in history.exchanges:
        if exchange.path == "/v1/status" and exchange.is_success():
            listed_gaps[exchange.node] = exchange.reply["history_gaps"]
        elif exchange.path.startswith("/v1/blocks/") and exchange.status in (200, 410):
            height = int(exchange.path.rpartition("/")[2])
            if exchange.status == 410:
                is_correct = any(height in gap for gap in history.gaps[exchange.node])
            else:
                gaps = listed_gaps.get(exchange.node, [])
                is_correct = not any(gap["first_height"] <= height <= gap["last_height"] for gap in gaps)
            yield is_correct, f"{exchange.describe_request()}: {exchange.status}, gaps {history.gaps[exchange.node]}"


def check_ledger_rules(history: History) -> Observations:
    """Each outcome follows the stock and household rules, and each read shows the state at the height it reports."""
    reads = defaultdict(list)
    for path, is_read_correct in READ_CHECKS.items():
        for exchange in history.get_successes(path):
            reads[exchange.reply["height"]].append((exchange, is_read_correct))
    model = ModelLedger(history)
    for height in sorted({*reads, *history.blocks}):
        block = history.blocks.get(height, {})
        model.start_block(block)
        for entry in block.get("entries", []):
            expected = model.apply_entry(entry)
            yield entry["outcome"] == expected, f"block {height}: expected {expected} for {entry}"
        for exchange, is_read_correct in reads[height]:
            yield is_read_correct(exchange, model), f"{exchange.describe_request()}: wrong for height {height}"


def check_dates(history: History) -> Observations:
    """All replies agree on the date of a height, and it never falls.

    It passes the true date only once half of the depots have stated a later one, and then reaches that.
    """
    statements = [(each, each.body["date"]) for each in history.exchanges if each.path == DATE_PATH and each.body]
    dates = defaultdict(set)
    for exchange in history.get_successes("/v1/status") + history.get_successes(DATE_PATH):
        if ledger_date := exchange.reply.get("date"):
            dates[exchange.reply["height"]].add(ledger_date)
            depots = {each.node for each, it in statements if it == ledger_date and each.sent_s < exchange.received_s}
            is_reached = ledger_date <= datetime.fromtimestamp(exchange.received_s, UTC).date().isoformat()
            yield is_reached or 2 * len(depots) >= history.node_count, f"{exchange.describe_request()}: {ledger_date}"
    previous_date = ""
    for height in sorted({*dates, *history.block_dates}):
        all_dates = dates[height] | {history.block_dates.get(height, previous_date)}
        is_correct = len(dates[height]) <= 1 and min(all_dates) >= previous_date
        yield is_correct, f"height {height} has the dates {sorted(all_dates)} after {previous_date}"
        previous_date = max(all_dates)
    for stated_date in {it for _, it in statements}:
        yield previous_date >= stated_date, f"the date {previous_date} has not reached the stated {stated_date}"


def check_read_heights(history: History) -> Observations:
    """No reply is below `min_height`, and no client sees the height fall between two of its reads."""
    last_heights: dict[str, int] = {}
    for exchange in history.live_exchanges:
        if (height := exchange.get_node_height()) is not None:
            min_height = exchange.query.get("min_height", 0)
            if exchange.path.startswith(tuple(READ_CHECKS)):
                min_height = max(min_height, last_heights.get(exchange.client, 0))
                last_heights[exchange.client] = height
            yield height >= min_height, f"{exchange.describe_request()}: height {height}, expected >= {min_height}"


def check_stale_reads(history: History) -> Observations:
    """A restarted node answers only once it has every earlier commit, or on request and marked `stale`.

    A suspended node marks every reply, and one that has caught up and lags again marks its submissions. Every node
    may mark a scan that has a decision.
    """
    replies = [each for each in history.live_exchanges if each.is_success() and each.path != "/v1/status"]
    last_fresh_times_s: dict[int, float] = {}
    for exchange in replies:
        if not exchange.reply["stale"]:
            last_fresh_times_s[exchange.node] = exchange.sent_s
        elif not exchange.reply.get("decision"):
            span_s = (last_fresh_times_s.get(exchange.node, -inf), exchange.received_s)
            has_caught_up = span_s[0] > -inf and not history.has_fault_between(RESTART_KINDS, exchange.node, *span_s)
            _, weight = get_committee(history, (exchange.get_node_height() or 0) + 1)[exchange.node]
            is_unrequested_allowed = weight == 0 or (has_caught_up and exchange.path.startswith(ENTRIES_PATH))
            yield (
                "allow_stale" in exchange.query or is_unrequested_allowed,
                f"{exchange.describe_request()}: stale without allow_stale",
            )
    for fault in (fault for fault in history.faults if fault.is_restart()):
        nodes, min_height = set(fault.nodes), history.get_highest_height(fault.end_s)
        for exchange in replies:
            if exchange.node in nodes and exchange.sent_s > fault.end_s and not exchange.reply["stale"]:
                height = exchange.get_node_height() or 0
                yield height >= min_height, f"{exchange.describe_request()}: height {height}, expected >= {min_height}"
