"""Compares the replies of each kind of read with the model's state at the same height."""

from collections import Counter
from collections.abc import Callable

from .formats import HOUSEHOLDS_PATH, OVERVIEW_PATH, PROPOSALS_PATH, Exchange
from .model import ModelLedger
from .workload import HOUSEHOLD_ITEM, LOT_GOODS


def are_balances_correct(exchange: Exchange, model: ModelLedger) -> bool:
    depot = exchange.query.get("depot")
    expected_stock = {key: stock for key, stock in model.stock.items() if depot in (None, key[0])}
    return {(row["depot"], row["item"]): row["stock"] for row in exchange.reply["balances"]} == expected_stock


def is_household_correct(exchange: Exchange, model: ModelLedger) -> bool:
    card = int(exchange.path.rpartition("/")[2])
    if card in model.replaced_cards:
        return (exchange.reply["status"], exchange.reply["allowances"]) == ("replaced", [])
    household, register = model.get_household(card), model.register
    if register.get_size(household) == 0:
        return (exchange.reply["status"], exchange.reply["allowances"]) == ("merged", [])
    rows = {row["item"]: (row["used"], row["limit"]) for row in exchange.reply["allowances"]}
    # Officers set the limit of `HOUSEHOLD_ITEM` before its first issue, at a height that the model does not know.
    items = register.limits.keys() - ({HOUSEHOLD_ITEM} - rows.keys() - register.issued_items)
    return rows == {
        item: (register.compute_shown_usage(household, item), register.get_limit(household, item)) for item in items
    }


def are_proposals_correct(exchange: Exchange, model: ModelLedger) -> bool:
    publications = (proposal["publication"] for proposal in exchange.reply["proposals"])
    return {(each["publisher"], each["body_hash"]) for each in publications} == model.proposals.list_body_hashes()


def are_transfers_correct(exchange: Exchange, model: ModelLedger) -> bool:
    rows = {
        (row["sender"], row["waybill"], row["item"]): row["remaining_quantity"] for row in exchange.reply["transfers"]
    }
    return rows == {
        (*position, item): quantity
        for position, waybill in model.waybills.items()
        if exchange.query["depot"] in (position[0], waybill.receiver)
        for item, quantity in waybill.remainder.items()
    }


def are_lots_correct(exchange: Exchange, model: ModelLedger) -> bool:
    depot = exchange.query["depot"]
    quantity, (_, hold_sequence) = model.stock[depot, LOT_GOODS["item"]], model.holds.get(depot, (depot, None))
    rows = [(row["quantity"], row["expires_on"], row["hold_sequence"]) for row in exchange.reply["lots"]]
    return rows == ([(quantity, model.expiry_dates[depot], hold_sequence)] if quantity else [])


def are_requests_correct(exchange: Exchange, model: ModelLedger) -> bool:
    requests = exchange.reply["requests"]
    remainders = {
        (row["depot"], row["sequence"]): {line["item"]: line["remaining_quantity"] for line in row["lines"]}
        for row in requests
    }
    are_flags_correct = all(
        row["is_open"] == any(remainders[row["depot"], row["sequence"]].values()) for row in requests
    )
    return are_flags_correct and remainders == model.office.list_remainders(exchange.query["depot"])


def are_messages_correct(exchange: Exchange, model: ModelLedger) -> bool:
    rows = [(row["depot"], row["sequence"], row["text"]) for row in exchange.reply["messages"]]
    return rows == model.office.list_messages(exchange.query["depot"])[: exchange.query["limit"]]


def is_overview_correct(exchange: Exchange, model: ModelLedger) -> bool:
    """Compare the stock, the usable stock and the goods in transit of the valley's totals."""
    in_transit = sum((waybill.remainder for waybill in model.waybills.values()), Counter[str]())
    stock, usable_stock = Counter[str](), Counter[str]()
    for (depot, item), quantity in model.stock.items():
        stock[item] += quantity
        usable_stock[item] += quantity if model.is_usable(depot, item) and depot not in model.suspended_depots else 0
    rows = {row["item"]: (row["stock"], row["usable_stock"], row["in_transit"]) for row in exchange.reply["totals"]}
    return all(rows.get(item, (0, 0, 0)) == (stock[item], usable_stock[item], in_transit[item]) for item in stock)


# Indexed by the start of the request's path.
READ_CHECKS: dict[str, Callable[[Exchange, ModelLedger], bool]] = {
    "/v1/balances": are_balances_correct,
    HOUSEHOLDS_PATH: is_household_correct,
    PROPOSALS_PATH: are_proposals_correct,
    "/v1/transfers": are_transfers_correct,
    "/v1/lots": are_lots_correct,
    "/v1/requests": are_requests_correct,
    "/v1/messages": are_messages_correct,
    OVERVIEW_PATH: is_overview_correct,
}
