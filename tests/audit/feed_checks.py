"""Checks of the feed of movements in docs/http-api.md."""

from collections import Counter, defaultdict

from .formats import MOVEMENTS_PATH, Exchange, Json
from .history import History, Observations
from .model import ModelLedger

# The entry's index in its block, its depot and sequence number, and the depot and item of the stock.
ChangeKey = tuple[int, int, int, int, str]


def get_cursor_height(cursor: str) -> int:
    return int(cursor.partition("-")[0])


def list_page_heights(page: Exchange) -> range:
    start_height = (
        get_cursor_height(page.query["after"]) if "after" in page.query else page.query.get("after_height", 0)
    )
    return range(start_height + 1, get_cursor_height(page.reply["cursor"]) + 1)


def compute_stock_changes(history: History) -> dict[int, Counter[ChangeKey]]:
    """Return by height how each entry changes the model's stock."""
    model, changes = ModelLedger(history), defaultdict[int, Counter[ChangeKey]](Counter)
    for height, block in history.blocks.items():
        model.start_block(block)
        for index, entry in enumerate(block["entries"]):
            depot = entry["depot"]
            sequence, old_stock = model.next_sequences[depot], {item: model.stock[depot, item] for item in model.items}
            model.apply_entry(entry)
            for item, quantity in old_stock.items():
                changes[height][index, depot, sequence, depot, item] = model.stock[depot, item] - quantity
    return changes


def sum_stock_changes(movements: list[Json]) -> Counter[ChangeKey]:
    changes = Counter[ChangeKey]()
    for row in (row for row in movements if row["kind"] != "transit_loss"):
        changes[row["index"], row["entry_depot"], row["sequence"], row["depot"], row["item"]] += row["quantity"]
    return changes


def check_movement_feed(history: History) -> Observations:
    """A client that follows its cursor from node to node sees each movement once, in order, up to the last commit."""
    expected_changes = compute_stock_changes(history)
    first_movements: dict[int, list[Json]] = {}
    last_heights: dict[str, int] = {}
    for page in history.get_successes(MOVEMENTS_PATH):
        heights, movements = list_page_heights(page), defaultdict(list)
        for row in page.reply["movements"]:
            movements[row["height"]].append(row)
        positions = [(row["height"], row["index"]) for row in page.reply["movements"]]
        is_continuation = heights.start <= heights.stop and last_heights.get(page.client) in (None, heights.start - 1)
        is_ordered = is_continuation and positions == sorted(positions) and movements.keys() <= set(heights)
        yield is_ordered, f"{page.describe_request()}: heights {list(movements)}, cursor {page.reply['cursor']}"
        last_heights[page.client] = heights.stop - 1
        for height in heights:
            is_correct = sum_stock_changes(movements[height]) == expected_changes[height]
            is_correct &= first_movements.setdefault(height, movements[height]) == movements[height]
            yield is_correct, f"{page.describe_request()}: wrong movements for height {height}"
    expected_height = history.get_last_confirmed_height()
    for client, height in last_heights.items():
        yield height >= expected_height, f"{client} ended at height {height}, expected >= {expected_height}"
