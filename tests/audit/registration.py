"""The rules for registration at the depot in docs/ledger.md.

It relies on the workload's restrictions: officers review no change, the daily count suffices, these households' cards
are never replaced or served offline, and a late issue is dated no later than any change.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass

from .formats import Json
from .workload import HOUSEHOLD_ITEM, HOUSEHOLD_ITEM_LIMIT, MAX_REGISTERED_SIZE

Position = tuple[int, int]

MAX_FAMILY_CHANGES = 32


@dataclass(eq=False)
class Change:
    source: int | None
    target: int
    size: int
    is_new_card: bool
    remaining_size: int = 0
    earlier_issues: frozenset[Position] = frozenset()
    undone_change: "Change | None" = None
    earlier_target_issues: frozenset[Position] = frozenset()


class ModelRegister:
    """The households that supervisors have registered, and the collections of all households."""

    def __init__(self, limits: dict[str, int | None]) -> None:
        self.limits = {item: limit for item, limit in limits.items() if limit is not None}
        self.limits[HOUSEHOLD_ITEM] = HOUSEHOLD_ITEM_LIMIT
        self.issued_items: set[str] = set()
        self.sizes: dict[int, int] = {}
        self.home_depots: dict[int, int] = {}
        # The cards that persons have entered from another household, or whose registration was reversed.
        self.moved_cards: set[int] = set()
        self.changes: list[Change] = []
        self.provisional_changes: dict[Position, Change] = {}
        # By household, the goods of each standing issue.
        self.issues: dict[int, dict[Position, Counter[str]]] = defaultdict(dict)
        # By household, what offline issues have given beyond its allowance. That counts in the next period.
        self.deferred_goods: dict[int, Counter[str]] = defaultdict(Counter)
        self.late_issues: set[Position] = set()

    def get_size(self, card: int) -> int:
        return self.sizes.get(card, 1)

    def get_limit(self, card: int, item: str) -> int:
        return self.limits[item] * (1 if item == HOUSEHOLD_ITEM else self.get_size(card))

    def list_shared_issues(self, card: int) -> set[Position]:
        """Return the issues in which any present member of `card` may have had a part."""
        brought_issues: dict[Change, set[Position]] = {}
        for change in self.list_family_changes({card}):
            if change.undone_change is not None:
                del brought_issues[change.undone_change]
                brought_issues[change] = set(change.earlier_issues - change.undone_change.earlier_target_issues)
            else:
                arrivals = (issues for other, issues in brought_issues.items() if other.target == change.source)
                brought_issues[change] = set(change.earlier_issues).union(*arrivals)
        return set(self.issues[card]).union(*(each for change, each in brought_issues.items() if change.target == card))

    def defer_excess(self, card: int, goods: Counter[str]) -> None:
        """Defer what a new offline issue of `goods` gives beyond the remaining allowance."""
        for item in goods.keys() & self.limits.keys():
            remaining_quantity = max(self.get_limit(card, item) - self.compute_used(card, item), 0)
            self.deferred_goods[card][item] += max(goods[item] - remaining_quantity, 0)

    def compute_used(self, card: int, item: str) -> int:
        return self.compute_collected(card, item) - self.deferred_goods[card][item]

    def compute_collected(self, card: int, item: str) -> int:
        """Return what has been collected against the shares of the present members of `card`."""
        if item == HOUSEHOLD_ITEM:
            cards = {card, *(change.source for change in self.list_family_changes({card}) if change.source is not None)}
            positions = self.list_shared_issues(card)
            return sum(goods[item] for each in cards for key, goods in self.issues[each].items() if key in positions)
        balances: Counter[int] = Counter()
        carried: dict[Change, int] = {}
        for change in self.list_family_changes({card}):
            if change.source is None:
                continue
            issues, earlier_issues = self.issues[change.source], change.earlier_issues | self.late_issues
            shared = balances[change.source] + sum(issues[key][item] for key in earlier_issues & issues.keys())
            if change.undone_change is None:
                carried[change] = -(-shared * change.size // (change.size + change.remaining_size))
            else:
                excess = shared - self.limits[item] * change.remaining_size
                carried[change] = max(min(carried[change.undone_change], shared), excess)
            balances[change.source] -= carried[change]
            balances[change.target] += carried[change]
        return balances[card] + sum(goods[item] for goods in self.issues[card].values())

    def list_family_changes(self, cards: set[int | None]) -> list[Change]:
        changes = [change for change in self.changes if {change.source, change.target} & (cards - {None})]
        related_cards = cards.union(*({change.source, change.target} for change in changes))
        return changes if related_cards == cards else self.list_family_changes(related_cards)

    def execute_change(self, entry: Json, position: Position) -> bool:
        """Return whether the `register`, `split_household` or `merge_household` applies."""
        source = None if entry["kind"] == "register" else entry["household"]
        target, is_new_card = int(entry.get("new_card") or entry["household"]), entry["kind"] != "merge_household"
        source_size = 0 if source is None else self.sizes.get(source, 0)
        size = entry.get("size", source_size)
        if is_new_card:
            max_size = MAX_REGISTERED_SIZE if source is None else source_size - 1
            is_valid = target not in self.sizes and size <= max_size
        else:
            is_open = self.sizes.get(target, 0) > 0 and self.home_depots[target] == entry["depot"]
            is_valid = is_open and source != target and 0 < size <= source_size
        if not is_valid or len(self.list_family_changes({source, target})) >= MAX_FAMILY_CHANGES:
            return False
        if is_new_card:
            self.home_depots[target] = entry["depot"]
        self.provisional_changes[position] = self.move_persons(Change(source, target, size, is_new_card))
        return True

    def move_persons(self, change: Change) -> Change:
        self.sizes[change.target] = self.sizes.get(change.target, 0) + change.size
        change.earlier_target_issues = frozenset(self.issues[change.target])
        if change.source is not None:
            self.moved_cards.add(change.target)
            self.sizes[change.source] -= change.size
            change.remaining_size = self.sizes[change.source]
            change.earlier_issues = frozenset(self.issues[change.source])
        self.changes.append(change)
        return change

    def reverse_change(self, position: Position) -> bool:
        change, changes = self.provisional_changes[position], list(self.provisional_changes.values())
        for later in changes[changes.index(change) + 1 :]:
            if later.source == change.target or (change.is_new_card and later.target == change.target):
                return False
        if change.source is not None:
            self.move_persons(Change(change.target, change.source, change.size, False, undone_change=change))
        elif any(self.compute_used(change.target, item) for item in self.limits):
            return False
        else:
            self.changes.remove(change)
        if change.is_new_card:
            self.moved_cards.add(change.target)
            del self.sizes[change.target], self.home_depots[change.target]
        del self.provisional_changes[position]
        return True
