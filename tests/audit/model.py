"""The rules of docs/ledger.md that the workload reaches, written apart from the product.

It relies on the workload's restrictions: no count or lot-tracked item is reversed, a lot expires only by a correction
of its date, each count is of the present stock, a dated document precedes every count, and late issues and card
replacements follow the officers' operations. After the first ration period, it is right only for households that have
had no excess, split or merge.
"""

from collections import Counter
from dataclasses import dataclass, field
from datetime import date
from typing import TypeVar

from .approvals import PendingProposals
from .formats import Json, is_paper_issue
from .history import SYSTEM_KINDS, History
from .office import ModelOffice, StockRequest, Waybill
from .registration import ModelRegister
from .workload import EXPIRED_DATE, LOT_GOODS, REGISTERED_CARDS, is_reversal_counted, list_home_cards

Key = TypeVar("Key")

MAX_CARD_REPLACEMENTS = 5
# In the encoding of an announcement, the two hexadecimal digits of its rule version follow these.
ANNOUNCEMENT_PREFIX = "d000086" + b"rules".hex()


@dataclass
class Effect:
    """What an entry adds to its depot's stock by item, and the household that it has issued to."""

    stock: Counter[str] = field(default_factory=Counter)
    household: int | None = None


def get_goods(entry: Json) -> Counter[str]:
    return Counter({line["item"]: line["quantity"] for line in entry.get("lines", [entry])})


def negate_counts(counts: Counter[Key]) -> Counter[Key]:
    return Counter({key: -count for key, count in counts.items()})


class ModelLedger:
    """Each `execute_*` method returns the effect of its entry, or None and changes nothing if that is rejected."""

    def __init__(self, history: History) -> None:
        genesis = history.genesis
        self.items = [item["code"] for item in genesis["items"]]
        depots = range(len(genesis["nodes"]))
        self.stock = {
            (depot, item["code"]): item.get("opening_stock", 0) for depot in depots for item in genesis["items"]
        }
        self.register = ModelRegister({item["code"]: item.get("household_limit") for item in genesis["items"]})
        self.register.home_depots |= {card: depot for depot in depots for card in list_home_cards(depot, len(depots))}
        # Officers choose the policy before the workload names a household with a home.
        self.is_home_only = history.is_home_only
        self.office = ModelOffice()
        self.next_sequences: Counter[int] = Counter()
        # The workload has only one lot, so this is indexed by depot.
        self.expiry_dates: dict[int, str] = {}
        # These two are indexed by depot and sequence number.
        self.waybills: dict[tuple[int, int], Waybill] = {}
        self.reversible_effects: dict[tuple[int, int], Effect] = {}
        # The sequence number of the last count, by depot and item.
        self.count_sequences: dict[tuple[int, str], int] = {}
        # A household is named by its first card.
        self.households = {card: card for card in REGISTERED_CARDS}
        self.replaced_cards: set[int] = set()
        # The position of the flag of each depot and card. The workload reverses no flag.
        self.flags: dict[tuple[int, int], tuple[int, int]] = {}
        # The position of each depot's hold on the workload's lot.
        self.holds: dict[int, tuple[int, int]] = {}
        self.booked_tags: set[tuple[int, str]] = set()
        # By depot, the sequence numbers of the entries that clients have submitted.
        self.proposals = PendingProposals()
        self.register.rule_version = genesis["version"]
        self.block_dates = history.block_dates
        self.weight_changes = {each["height"]: each["committee"]["weights"] for each in history.committee_changes}
        self.suspended_depots: set[int] = set()
        self.date = self.start_date = date.fromisoformat(genesis["start_date"])
        self.period_days = {item["code"]: item["period_days"] for item in genesis["items"] if item.get("period_days")}
        self.quorum = genesis["quorum"]
        self.announced_versions: dict[int, int] = {}

    def get_household(self, card: int) -> int:
        return self.households.get(card, card)

    def start_block(self, block: Json) -> None:
        if weights := self.weight_changes.get(block.get("height")):
            self.suspended_depots = {depot for depot, weight in enumerate(weights) if weight == 0}
        if block_date := self.block_dates.get(block.get("height", 0)):
            self.advance_date(date.fromisoformat(block_date))
        self.proposals.failed_depots.clear()
        versions = sorted(self.announced_versions.values(), reverse=True)[self.quorum - 1 :]
        self.register.rule_version = max([self.register.rule_version, *versions])

    def advance_date(self, new_date: date) -> None:
        """Forget the collections of each item whose period has ended."""
        for item, period_days in self.period_days.items():
            if len({(each - self.start_date).days // period_days for each in (self.date, new_date)}) > 1:
                for goods in (goods for issues in self.register.issues.values() for goods in issues.values()):
                    del goods[item]
        self.date = new_date

    def apply_entry(self, entry: Json) -> str:
        """Apply one of a block's entries and return its outcome."""
        depot = entry["depot"]
        position = (depot, self.next_sequences[depot])
        self.next_sequences[depot] += 1
        if entry["encoded"].startswith(ANNOUNCEMENT_PREFIX):
            self.announced_versions[depot] = int(entry["encoded"].removeprefix(ANNOUNCEMENT_PREFIX)[:2], 16)
        elif entry["kind"] == "admin" and entry["fragment"]["last_index"] > 0:
            self.announced_versions.pop(depot, None)
        execute = self.execute_offline_entry if "offline_tag" in entry else self.execute_entry
        if (effect := execute(entry, position)) is None:
            return "rejected"
        for item, change in effect.stock.items():
            self.stock[depot, item] += change
        if effect.household is not None:
            self.charge_household(effect.household, entry, position)
        if entry["kind"] == "late_issue" or is_paper_issue(entry):
            self.register.late_issues.add(position)
        self.reversible_effects[position] = effect
        return "applied"

    def charge_household(self, household: int, entry: Json, position: tuple[int, int]) -> None:
        register, goods = self.register, get_goods(entry)
        register.issued_items.update(goods)
        if "offline_tag" in entry:
            register.charge_past_issue((household, None), position, goods)
        elif entry["kind"] != "late_issue" and not is_paper_issue(entry):
            register.add_issue((household, None), position, goods)
        elif register.rule_version >= 5:
            stage = register.find_late_stage(household, entry.get("earlier_move_count", 0))
            register.charge_past_issue(stage, position, goods)
        else:
            register.add_issue((household, next(iter(register.list_moves(household)), None)), position, goods)

    def execute_entry(self, entry: Json, position: tuple[int, int]) -> Effect | None:
        depot = entry["depot"]
        match entry["kind"]:
            case "admin":
                return Effect() if self.proposals.execute_fragment(depot, entry["fragment"]) else None
            case kind if kind in SYSTEM_KINDS:
                return Effect()
            case "request_stock":
                self.office.requests[position] = StockRequest(entry.get("counterparty"), get_goods(entry))
                return Effect()
            case "message":
                self.office.messages[position] = entry
                return Effect()
            case "hold_lot":
                is_new = self.stock[depot, entry["item"]] > 0 and self.holds.setdefault(depot, position) == position
                return Effect() if is_new else None
            case "flag":
                is_first = self.flags.setdefault((depot, entry["household"]), position) == position
                return Effect() if is_first else None
            case "receive" | "write_off" if "occurred_on" in entry and (depot, entry["item"]) in self.count_sequences:
                # The count has already reflected it, so the stock neither changes nor has to suffice.
                return Effect()
            case "receive":
                return self.execute_receive(entry)
            case "count":
                self.count_sequences[depot, entry["item"]] = position[1]
                return Effect(Counter({entry["item"]: entry["quantity"] - self.stock[depot, entry["item"]]}))
            case "correct_expiry":
                return self.execute_correct_expiry(entry)
            case "issue" | "basket" | "late_issue" | "transfer" | "write_off":
                return self.execute_withdrawal(entry, position)
            case "confirm":
                return self.execute_confirm(entry)
            case "return":
                return self.execute_return(entry, position)
            case "reverse":
                return self.execute_reverse(entry)
            case "replace_card":
                return self.execute_replace_card(entry)
            case "register" | "split_household" | "merge_household":
                return Effect() if self.register.execute_change(entry, position) else None
        raise ValueError(f"the model has no rule for {entry}")

    def execute_offline_entry(self, entry: Json, position: tuple[int, int]) -> Effect | None:
        """An offline issue applies whatever the allowance and the stock. The workload names only home households."""
        depot, (height, number, *withdrawal) = entry["depot"], entry["offline_tag"].split("-")
        if (key := (depot, f"{height}-{number}")) in self.booked_tags:
            return None
        if withdrawal:
            effect = self.execute_scan_withdrawal(entry, int(withdrawal[1]))
        elif "household" in entry:
            effect = Effect(negate_counts(get_goods(entry)), entry["household"])
            for item, change in effect.stock.items():
                self.stock[depot, item] = max(self.stock[depot, item], -change)
        else:
            effect = self.execute_entry(entry, position)
        if effect is not None or withdrawal:
            self.booked_tags.add(key)
        return effect

    def execute_scan_withdrawal(self, entry: Json, card: int) -> Effect | None:
        """Reverse the target, if it has issued to `card`. A block names no target for a withdrawal that found none."""
        effect = self.reversible_effects.get((entry["depot"], entry.get("target_sequence", -1)), Effect())
        return self.execute_reverse(entry) if effect.household == self.get_household(card) else None

    def has_stock_for(self, depot: int, effect: Effect) -> bool:
        return all(self.stock[depot, item] + change >= 0 for item, change in effect.stock.items())

    def execute_withdrawal(self, entry: Json, position: tuple[int, int]) -> Effect | None:
        goods = get_goods(entry)
        effect = Effect(negate_counts(goods))
        # The model lacks the policy for late issues, which decides about a paper issue that breaks a rule.
        is_permitted = is_paper_issue(entry) and entry["outcome"] == "applied"
        if "household" in entry:
            effect.household = household = self.get_household(entry["household"])
            is_over_limit = any(
                self.register.compute_used(household, item) + goods[item] > self.register.get_limit(household, item)
                for item in goods.keys() & self.register.limits.keys()
            )
            is_blocked = self.register.get_size(household) == 0 or entry["household"] in self.replaced_cards
            is_blocked |= self.is_home_only and self.is_barred_by_home(entry)
            if entry["kind"] != "late_issue" and not is_permitted and (is_over_limit or is_blocked):
                return None
        is_usable = is_permitted or all(self.is_usable(entry["depot"], item) for item in goods)
        if not is_usable or not self.has_stock_for(entry["depot"], effect):
            return None
        if entry["kind"] == "transfer":
            self.waybills[position] = Waybill(entry["depot"], entry["counterparty"], goods)
            self.office.fill_requests(self.waybills[position])
        return effect

    def is_barred_by_home(self, entry: Json) -> bool:
        """The model has no acknowledgements, so it accepts a wait for one after a change of the household."""
        card, register = entry["household"], self.register
        if entry["rejection_code"] == "awaits_acknowledgement":
            return card in register.moved_cards
        return bool(register.home_depots.get(card, entry["depot"]) != entry["depot"])

    def is_usable(self, depot: int, item: str) -> bool:
        return item != LOT_GOODS["item"] or (self.expiry_dates.get(depot) != EXPIRED_DATE and depot not in self.holds)

    def get_expiry_date(self, entry: Json) -> str | None:
        """Return the date of the entry's lot, or None if its depot has no stock of it."""
        return self.expiry_dates[entry["depot"]] if self.stock[entry["depot"], entry["item"]] else None

    def execute_receive(self, entry: Json) -> Effect | None:
        if "lot" in entry:
            if self.get_expiry_date(entry) not in (None, entry["expires_on"]):
                return None
            self.expiry_dates[entry["depot"]] = entry["expires_on"]
        return Effect(get_goods(entry))

    def execute_correct_expiry(self, entry: Json) -> Effect | None:
        if self.get_expiry_date(entry) in (None, entry["expires_on"]):
            return None
        self.expiry_dates[entry["depot"]] = entry["expires_on"]
        return Effect()

    def execute_confirm(self, entry: Json) -> Effect | None:
        goods = get_goods(entry)
        waybills = [
            waybill
            for (sender, sequence), waybill in self.waybills.items()
            if (sender, waybill.receiver) == (entry["counterparty"], entry["depot"])
            and entry.get("waybill", sequence) == sequence
        ]
        if not goods <= sum((waybill.remainder for waybill in waybills), Counter[str]()):
            return None
        unconfirmed = goods.copy()
        for waybill in waybills:
            confirmed = waybill.remainder & unconfirmed
            waybill.remainder -= confirmed
            waybill.delivered += confirmed
            unconfirmed -= confirmed
            if "loss_reason" in entry:
                self.office.end_transit(waybill, [entry["item"]])
        return Effect(goods)

    def execute_return(self, entry: Json, position: tuple[int, int]) -> Effect | None:
        sender = entry["counterparty" if "counterparty" in entry else "depot"]
        waybill = self.waybills.get((sender, entry["waybill"]))
        if waybill is None or not waybill.remainder:
            return None
        remainder = waybill.remainder.copy()
        self.office.end_transit(waybill, list(remainder))
        if sender == entry["depot"]:
            return Effect(remainder)
        self.waybills[position] = Waybill(entry["depot"], sender, remainder)
        return Effect()

    def execute_reverse(self, entry: Json) -> Effect | None:
        target = (entry["depot"], entry["target_sequence"])
        if (original := self.reversible_effects.get(target)) is None:
            return None
        if target in self.register.provisional_changes and not self.register.reverse_change(target):
            return None
        effect = Effect(negate_counts(original.stock))
        is_waybill_used = target in self.waybills and self.waybills[target].remainder != effect.stock
        is_covered = any(self.count_sequences.get((target[0], item), 0) > target[1] for item in effect.stock)
        if is_covered and is_reversal_counted(entry):
            effect.stock.clear()
        if is_waybill_used or not self.has_stock_for(entry["depot"], effect):
            return None
        if target in self.waybills:
            self.office.end_transit(self.waybills.pop(target), list(effect.stock))
        self.office.requests.pop(target, None)
        if self.holds.get(target[0]) == target:
            del self.holds[target[0]]
        del self.reversible_effects[target]
        if original.household is not None:
            self.register.remove_issue(original.household, target)
        return effect

    def execute_replace_card(self, entry: Json) -> Effect | None:
        card, new_card = entry["household"], entry["new_card"]
        if card not in self.households or card in self.replaced_cards or new_card in self.households:
            return None
        household = self.households[card]
        is_new_card_used = any(self.register.compute_used(new_card, item) for item in self.register.limits)
        if is_new_card_used or list(self.households.values()).count(household) > MAX_CARD_REPLACEMENTS:
            return None
        self.households[new_card] = household
        self.replaced_cards.add(card)
        return Effect()
