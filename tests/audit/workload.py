"""Generates counter traffic with every entry kind, in which depots compete for the same households' allowances."""

import random
from collections import Counter, defaultdict, deque
from collections.abc import Iterator

from .formats import Json

HOUSEHOLD_COUNT = 200_000
SHARED_CARDS = range(140)
# The officers register these shared cards, which `replace_card` requires.
REGISTERED_CARDS = range(40, 140)
SHARED_CARD_PROBABILITY = 0.1
# Supervisors register these, and split and merge their households.
PROVISIONAL_CARDS = range(200, 300)
# Officers register these with one person each and a home depot, and enable the offline counter.
HOME_CARDS = range(300, 900)
MAX_DEPOT_HOME_CARDS = 8
# These collect only just before and after the end of a ration period.
PERIOD_CARDS = range(1000, 1010)
HOME_CARD_PROBABILITY = 0.05
MAX_REGISTERED_SIZE = 6
TWIN_PROBABILITY = 0.01
MAX_VISIT_ENTRIES = 5
RESHUFFLE_INTERVAL_S = 150
# A visit has three entries on average, so three quarters of the entries are issues.
BASIC_WEIGHTS = {"visit": 50, "basket": 8, "receive": 8, "transfer": 8, "confirm": 7, "write_off": 3, "count": 5}
KIND_WEIGHTS = BASIC_WEIGHTS | {
    "supply": 8,
    "reverse": 4,
    "reverse_counted": 2,
    "late_document": 4,
    "late_issue": 2,
    "return": 2,
    "flag": 1,
    "correct_expiry": 2,
    "replace_card": 1,
    "register": 2,
    "split_household": 3,
    "merge_household": 3,
    "provisional_basket": 5,
    "household_item": 5,
    "request_stock": 2,
    "message": 1,
    "hold_lot": 2,
}
ITEM_WEIGHTS = {"rice": 6, "diesel": 3, "paracetamol": 1}
# Only this item is counted. Its late documents and reversals start with rule version 4.
COUNTED_ITEM = "soap"
# Officers limit this item per household, whatever its size.
HOUSEHOLD_ITEM = "tarpaulin"
HOUSEHOLD_ITEM_LIMIT = 2
LOT_GOODS = {"item": "amoxicillin", "lot": "AX-7"}
EXPIRED_DATE = "2020-01-31"
# It precedes every count.
LATE_DOCUMENT_DATE = "2021-06-30"
EXPIRY_DATES = ("2098-01-31", "2099-07-31", EXPIRED_DATE)
REVERSED_KINDS = ("issue", "basket", "late_issue", "receive", "transfer", "write_off")
CHANGE_KINDS = ("register", "split_household", "merge_household")
TARGET_COUNT = 20
# A depot stays within the limits of open requests and daily messages, with twins.
MAX_KIND_COUNTS = {"request_stock": 8, "message": 10}


def is_reversal_counted(entry: Json) -> bool:
    """Return whether the goods of a reversal went back before the last count. No block shows a client's answer."""
    return bool(entry["target_sequence"] % 2)


def list_home_cards(depot: int, depot_count: int) -> range:
    return HOME_CARDS[depot::depot_count][:MAX_DEPOT_HOME_CARDS]


def choose_weighted(weights: dict[str, int], generator: random.Random) -> str:
    return generator.choices(list(weights), list(weights.values()))[0]


def generate_arrivals(
    depots: list[int], rate_per_s: float, duration_s: float, generator: random.Random
) -> Iterator[tuple[float, int, str, int]]:
    """Yield (time in seconds, depot, key of `KIND_WEIGHTS`, entry count). The busiest of 150 depots has 18%."""
    zipf_weights = [1 / rank for rank in range(1, len(depots) + 1)]
    depots, time_s, reshuffle_s = depots.copy(), 0.0, 0.0
    while time_s < duration_s:
        if time_s >= reshuffle_s:
            generator.shuffle(depots)
            reshuffle_s += RESHUFFLE_INTERVAL_S
        kind = choose_weighted(KIND_WEIGHTS, generator)
        entry_count = generator.randint(1, MAX_VISIT_ENTRIES) if kind == "visit" else 1
        yield time_s, generator.choices(depots, zipf_weights)[0], kind, entry_count
        time_s += generator.expovariate(rate_per_s / entry_count)


class Workload:
    """Creates the entries of each arrival. Some refer to earlier ones, whose results `record_commit` supplies.

    Officers suspend hostile depots, so only `honest_depots` are counterparties and homes.
    """

    def __init__(self, depot_count: int, honest_depots: list[int], generator: random.Random) -> None:
        self.depot_count = depot_count
        self.honest_depots = honest_depots
        self.generator = generator
        # Set once rule version 2 and the officers' operations are in force. Until then only `BASIC_WEIGHTS` apply.
        self.ledger_date: str | None = None
        self.has_rule_version_4 = False
        self.has_registration = False
        # The depot that each of `PROVISIONAL_CARDS` was first given to persons at, if any.
        self.home_depots: dict[int, int] = {}
        self.counting_depots: set[int] = set()
        self.kind_counts: Counter[tuple[int, str]] = Counter()
        self.hold_sequences: dict[int, int] = {}
        self.cards = list(SHARED_CARDS)
        self.targets: dict[int, deque[int]] = defaultdict(lambda: deque(maxlen=TARGET_COUNT))
        self.counted_targets: dict[int, deque[int]] = defaultdict(lambda: deque(maxlen=TARGET_COUNT))
        self.waybills: dict[int, list[tuple[int, int, Json]]] = defaultdict(list)

    def record_commit(self, depot: int, entry: Json, sequence: int, was_sent_under_version_4: bool) -> None:
        if entry["kind"] == "count" and was_sent_under_version_4:
            self.counting_depots.add(depot)
        if entry["kind"] == "issue" and entry["item"] == COUNTED_ITEM and was_sent_under_version_4:
            self.counted_targets[depot].append(sequence)
        if entry["kind"] in REVERSED_KINDS and entry.get("item") not in (COUNTED_ITEM, LOT_GOODS["item"]):
            self.targets[depot].append(sequence)
        if entry["kind"] in CHANGE_KINDS:
            self.targets[depot].append(sequence)
            self.home_depots.setdefault(int(entry.get("new_card") or entry["household"]), depot)
        if entry["kind"] == "request_stock":
            self.targets[depot].append(sequence)
        if entry["kind"] == "hold_lot":
            self.hold_sequences[depot] = sequence
        if entry["kind"] == "transfer":
            for party in (depot, entry["counterparty"]):
                self.waybills[party].append((depot, sequence, entry))

    def create_entries(self, depot: int, kind: str, entry_count: int) -> list[Json]:
        if kind == "visit":
            card = self.choose_card(depot)
            entries = [{"kind": "issue", "household": card} | self.choose_goods(10) for _ in range(entry_count)]
        else:
            is_available = kind in BASIC_WEIGHTS or self.ledger_date is not None
            fields = self.create_fields(depot, kind) if is_available else None
            entries = [{"kind": kind} | fields if fields else self.create_recipient_issue()]
        # Equal content under another id is a second entry, not a retry.
        return entries + entries[-1:] if self.generator.random() < TWIN_PROBABILITY else entries

    def choose_counterparty(self, depot: int) -> int:
        """Return another depot, in half of the cases one that has requested stock."""
        requesters = [other for other, kind in self.kind_counts if kind == "request_stock" and other != depot]
        others = [other for other in self.honest_depots if other != depot]
        return self.generator.choice(self.generator.choice([requesters or others, others]))

    def choose_home_card(self, depot: int, own_probability: float) -> int:
        home = depot if self.generator.random() < own_probability else self.choose_counterparty(depot)
        return self.generator.choice(list_home_cards(home, self.depot_count))

    def choose_provisional_card(self, depot: int, own_probability: float) -> int:
        own_cards = [card for card, home in self.home_depots.items() if home == depot]
        is_own = own_cards and self.generator.random() < own_probability
        return self.generator.choice(own_cards if is_own else list(self.home_depots))

    def choose_card(self, depot: int) -> int:
        if self.has_registration and self.generator.random() < HOME_CARD_PROBABILITY:
            return self.choose_home_card(depot, 0.5)
        if self.generator.random() < SHARED_CARD_PROBABILITY:
            return self.generator.choice(self.cards)
        return random.Random(self.generator.randrange(HOUSEHOLD_COUNT)).randrange(10**8, 10**9)

    def choose_goods(self, max_quantity: int) -> Json:
        item = choose_weighted(ITEM_WEIGHTS, self.generator)
        return {"item": item, "quantity": self.generator.randint(1, max_quantity)}

    def choose_lines(self, max_quantity: int) -> list[Json]:
        items = list(ITEM_WEIGHTS)[: self.generator.randint(2, len(ITEM_WEIGHTS))]
        return [{"item": item, "quantity": self.generator.randint(1, max_quantity)} for item in items]

    def create_recipient_issue(self) -> Json:
        item = self.generator.choice([COUNTED_ITEM, LOT_GOODS["item"]])
        return {"kind": "issue", "item": item, "quantity": self.generator.randint(1, 50), "recipient": "clinic"}

    def create_fields(self, depot: int, kind: str) -> Json | None:
        """Return the fields of an entry of `kind`, or None for an issue to a recipient in its stead."""
        generator = self.generator
        match kind:
            case "basket":
                return {"household": self.choose_card(depot), "lines": self.choose_lines(10)}
            case "receive" if generator.random() < 0.3:
                return LOT_GOODS | {"quantity": generator.randint(1, 200), "expires_on": EXPIRY_DATES[0]}
            case "receive" if self.has_rule_version_4:
                return self.choose_goods(200) | {"supplier": "WFP", "reference": f"GRN-{generator.randrange(100)}"}
            case "receive" | "write_off":
                return self.choose_goods(200)
            case "transfer":
                is_convoy = self.ledger_date is not None and generator.random() < 0.3
                goods = {"lines": self.choose_lines(200), "reference": "TRK-1"} if is_convoy else self.choose_goods(200)
                return goods | {"counterparty": self.choose_counterparty(depot)}
            case "confirm" | "return":
                return self.create_waybill_fields(depot, kind)
            case "count":
                # A count without the statement meets the question.
                is_stated = depot in self.counting_depots and generator.random() < 0.5
                statement = {"has_unbooked_documents": generator.random() < 0.5} if is_stated else {}
                return {"item": COUNTED_ITEM, "quantity": generator.randint(1, 600)} | statement
            case "late_document" if depot in self.counting_depots:
                goods = {"item": COUNTED_ITEM, "quantity": generator.randint(1, 900), "occurred_on": LATE_DOCUMENT_DATE}
                return goods | {"kind": generator.choice(["receive", "write_off"])}
            case "late_issue":
                return self.choose_goods(10) | {"household": self.choose_card(depot), "issued_on": self.ledger_date}
            case "correct_expiry":
                return LOT_GOODS | {"expires_on": generator.choice(EXPIRY_DATES)}
            case "replace_card":
                card = generator.choice(self.cards[REGISTERED_CARDS.start :])
                self.cards.append(10**9 + len(self.cards))
                return {"household": card, "new_card": self.cards[-1]}
            case "register" | "split_household" | "merge_household" | "provisional_basket" | "household_item":
                return self.create_registration_fields(depot, kind) if self.has_registration else None
            case "request_stock" | "message" | "hold_lot":
                return self.create_office_fields(depot, kind) if self.has_rule_version_4 else None
            case "flag":
                return {"household": self.choose_card(depot)}
            case "supply" | "late_document":
                return None
        targets = (self.counted_targets if kind == "reverse_counted" else self.targets)[depot]
        if not targets:
            return None
        reversal: Json = {"kind": "reverse", "target_sequence": generator.choice(targets)}
        return reversal | ({"is_counted": is_reversal_counted(reversal)} if kind == "reverse_counted" else {})

    def create_office_fields(self, depot: int, kind: str) -> Json | None:
        if kind == "hold_lot":
            if depot in self.hold_sequences:
                return {"kind": "reverse", "target_sequence": self.hold_sequences.pop(depot)}
            return dict(LOT_GOODS)
        self.kind_counts[depot, kind] += 1
        if self.kind_counts[depot, kind] > MAX_KIND_COUNTS[kind]:
            return None
        text = f"=Route {self.kind_counts[depot, kind]} fermée <b>"
        content: Json = {"text": text} if kind == "message" else {"lines": self.choose_lines(200)}
        return content | self.generator.choice([{}, {"counterparty": self.choose_counterparty(depot)}])

    def create_registration_fields(self, depot: int, kind: str) -> Json:
        generator = self.generator
        if kind == "register" or not self.home_depots:
            size = generator.randint(2, MAX_REGISTERED_SIZE + 1)
            return {"kind": "register", "household": generator.choice(PROVISIONAL_CARDS), "size": size}
        fields: Json = {"household": self.choose_provisional_card(depot, 0.7)}
        if kind == "household_item":
            card = generator.choice([fields["household"], fields["household"], self.choose_card(depot)])
            return {"kind": "issue", "item": HOUSEHOLD_ITEM, "quantity": 1, "household": card}
        if kind == "split_household":
            return fields | {"new_card": generator.choice(PROVISIONAL_CARDS), "size": generator.randint(1, 2)}
        if kind == "merge_household":
            return fields | {"new_card": self.choose_provisional_card(depot, 1)} | generator.choice([{}, {"size": 1}])
        basket = fields | {"kind": "basket", "lines": self.choose_lines(25)}
        return basket | ({"kind": "late_issue", "issued_on": self.ledger_date} if generator.random() < 0.2 else {})

    def create_waybill_fields(self, depot: int, kind: str) -> Json | None:
        """Return the fields of a `confirm` or `return` of one of `depot`'s last waybills, which may be closed."""
        waybills = [each for each in self.waybills[depot] if kind == "return" or each[0] != depot][-3:]
        if not waybills:
            return None
        sender, sequence, transfer = self.generator.choice(waybills)
        if kind == "return":
            return {"waybill": sequence} | ({} if sender == depot else {"counterparty": sender})
        if "lines" in transfer:
            return {"counterparty": sender, "waybill": sequence, "lines": transfer["lines"]}
        quantity = self.generator.choice([transfer["quantity"], (transfer["quantity"] + 1) // 2])
        variants: list[Json] = [{}, {"waybill": sequence}, {"waybill": sequence, "loss_reason": "damaged"}]
        return {"counterparty": sender, "item": transfer["item"], "quantity": quantity} | self.generator.choice(
            variants
        )
