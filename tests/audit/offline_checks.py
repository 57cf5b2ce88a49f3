"""Checks of what the offline counters told their clerks against the final ledger."""

from collections import Counter, defaultdict

from .formats import ENTRIES_PATH, OFFLINE_CLIENT, Json, get_content
from .history import History, Observations
from .model import get_goods
from .workload import list_home_cards


def list_accepted_entries(history: History) -> dict[tuple[int, str], Json]:
    """Return by depot and id each entry that an offline counter has accepted, as its first reply had it."""
    exchanges = (each for each in history.get_successes(ENTRIES_PATH)[::-1] if each.client == OFFLINE_CLIENT)
    return {(each.node, each.reply["id"]): each.reply["entry"] for each in exchanges}


def check_offline_bookings(history: History) -> Observations:
    """Each offline handover and receipt is applied exactly once, as it was accepted, and only to a home household."""
    bookings = defaultdict(list)
    for block in history.blocks.values():
        for entry in block["entries"]:
            if "offline_tag" in entry and entry["outcome"] == "applied":
                bookings[entry["depot"], entry["offline_tag"]].append(get_content(entry))
    for (depot, entry_id), entry in list_accepted_entries(history).items():
        contents = bookings[depot, entry["offline_tag"]]
        # A withdrawal is rejected if its scan was, or was lost with a disk.
        is_booked = contents == [get_content(entry)] or (entry["kind"] == "reverse" and not contents)
        is_home = "household" not in entry or entry["household"] in list_home_cards(depot, history.node_count)
        yield is_booked and is_home, f"offline entry {entry_id} at depot {depot} is {entry}, and booked as {contents}"


def check_offline_allowances(history: History) -> Observations:
    """A counter never gives a household more than its allowance, across restarts and lost disks too."""
    limits = {item["code"]: item["household_limit"] for item in history.genesis["items"] if item.get("household_limit")}
    given_goods: dict[int, Counter[str]] = defaultdict(Counter)
    for entry in list_accepted_entries(history).values():
        if "household" in entry:
            given_goods[entry["household"]] += get_goods(entry)
    for card, goods in given_goods.items():
        yield all(goods[item] <= limit for item, limit in limits.items()), f"card {card} has got {goods} offline"
