"""Checks of what the offline counters told their clerks against the final ledger."""

from collections import Counter, defaultdict

from .formats import ENTRIES_PATH, OFFLINE_CLIENT, OFFLINE_COUNTER_PATH, Json, get_content
from .history import History, Observations
from .model import ModelLedger, get_goods
from .workload import HOME_CARDS, list_home_cards


def list_accepted_entries(history: History) -> dict[tuple[int, str], Json]:
    """Return by depot and id each entry that an offline counter has accepted, as its first reply had it."""
    exchanges = (each for each in history.get_successes(ENTRIES_PATH)[::-1] if each.client == OFFLINE_CLIENT)
    entries = {(each.node, each.reply["id"]): each.reply["entry"] for each in exchanges}
    # A closed counter accepts only a withdrawal, which then has no tag, or is a flag.
    return {key: it for key, it in entries.items() if "offline_tag" in it or it["kind"] not in ("reverse", "flag")}


def get_tag_number(entry: Json) -> str | None:
    """Return the part of an entry's offline tag that its node keeps when it gives a withdrawal its true target."""
    return "-".join(entry["offline_tag"].split("-")[:2]) if "offline_tag" in entry else None


def check_offline_bookings(history: History) -> Observations:
    """Each offline handover and receipt is applied exactly once, as it was accepted, and only to a home household."""
    bookings = defaultdict(list)
    for block in history.blocks.values():
        for entry in block["entries"]:
            if "offline_tag" in entry and entry["outcome"] == "applied":
                bookings[entry["depot"], get_tag_number(entry)].append(get_content(entry))
    for (depot, entry_id), entry in list_accepted_entries(history).items():
        contents = bookings[depot, get_tag_number(entry)]
        # A withdrawal is rejected if its scan was, or was lost with a disk. The next check compares its target.
        is_booked = len(contents) <= 1 if entry["kind"] == "reverse" else contents == [get_content(entry)]
        is_home = "household" not in entry or entry["household"] in list_home_cards(depot, history.node_count)
        yield is_booked and is_home, f"offline entry {entry_id} at depot {depot} is {entry}, and booked as {contents}"


def check_offline_withdrawals(history: History) -> Observations:
    """A withdrawal reverses the scan that the clerk has named and no other entry, also if it is resent."""
    posts = (each for each in history.get_successes(ENTRIES_PATH) if each.client == OFFLINE_CLIENT)
    target_ids = {
        (each.node, get_tag_number(each.reply["entry"])): each.body["target_id"]
        for each in posts
        if each.body is not None and "target_id" in each.body and "offline_tag" in each.reply["entry"]
    }
    tags: dict[int, list[str | None]] = defaultdict(list)
    reversed_positions = set()
    for entry in (entry for block in history.blocks.values() for entry in block["entries"]):
        tags[entry["depot"]].append(get_tag_number(entry))
        if entry["kind"] == "reverse" and entry["outcome"] == "applied":
            reversed_positions.add((entry["depot"], entry["target_sequence"]))
    withdrawn_ids = {(depot, target_id) for (depot, _), target_id in target_ids.items()}
    for submission in history.submissions.values():
        for exchange in submission.get_replies("committed")[-1:]:
            if (submission.depot, submission.id) in withdrawn_ids and exchange.reply["outcome"] == "applied":
                is_reversed = (submission.depot, exchange.reply["sequence"]) in reversed_positions
                yield is_reversed, f"{submission} was withdrawn, and stands"
            if (reversal := exchange.reply.get("reversed_by")) and (
                tag := tags[submission.depot][reversal["sequence"]]
            ):
                # The reply to a withdrawal may have been lost in a crash.
                target_id = target_ids.get((submission.depot, tag), submission.id)
                yield target_id == submission.id, f"{submission} was reversed by the withdrawal of {target_id}"


def check_offline_durability(history: History) -> Observations:
    """A node forgets an offline entry, or asks the devices to resend, only when it has lost its disk."""
    accepted_times_s: dict[tuple[int, str], float] = {}
    for exchange in (each for each in history.exchanges if each.client == OFFLINE_CLIENT):
        node, end_s = exchange.node, exchange.received_s
        if exchange.path == OFFLINE_COUNTER_PATH and exchange.is_success():
            is_correct = not exchange.reply["awaits_resend"] or history.is_disk_lost_between(node, 0, end_s)
            yield is_correct, f"{exchange.describe_request()}: awaits a resend"
        elif exchange.path == ENTRIES_PATH and exchange.is_success():
            accepted_times_s.setdefault((node, exchange.reply["id"]), exchange.sent_s)
        elif exchange.body is None and exchange.status in (200, 404):
            accepted_s = accepted_times_s[node, exchange.path.rpartition("/")[2]]
            is_correct = exchange.is_success() or history.is_disk_lost_between(node, accepted_s, end_s)
            yield is_correct, f"{exchange.describe_request()}: 404 for an entry from {accepted_s:.3f}"


def check_home_collections(history: History) -> Observations:
    """Under `home_depot`, no household collects more than its allowance, offline and online together."""
    if not history.is_home_only:
        return
    model = ModelLedger(history)
    for block in history.blocks.values():
        model.start_block(block)
        for entry in block["entries"]:
            model.apply_entry(entry)
    register = model.register
    for card in (card for card in HOME_CARDS if register.issues[card]):
        issues = (goods for position, goods in register.issues[card].items() if position not in register.late_issues)
        goods = sum(issues, Counter[str]())
        yield all(goods[item] <= limit for item, limit in register.limits.items()), f"card {card} has got {goods}"


def check_offline_allowances(history: History) -> Observations:
    """A counter never gives a household more than its allowance, across restarts and lost disks too."""
    limits = ModelLedger(history).register.limits
    given_goods: dict[int, Counter[str]] = defaultdict(Counter)
    for entry in list_accepted_entries(history).values():
        if "household" in entry:
            given_goods[entry["household"]] += get_goods(entry)
    for card, goods in given_goods.items():
        yield all(goods[item] <= limit for item, limit in limits.items()), f"card {card} has got {goods} offline"
