"""The rules for registration at the depot in docs/ledger.md.

It relies on the workload's restrictions: officers review no change, the daily count suffices, these households' cards
are never replaced or served offline, and a late issue has the date of every earlier change.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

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
    old_target_size: int = 0
    # Those of both households.
    earlier_issues: set[Position] = field(default_factory=set)
    undone_change: "Change | None" = None


# A household's time up to one of its moves, or since the last.
Stage = tuple[int, Change | None]


class ModelRegister:
    """The households that supervisors have registered, and the collections of all households."""

    def __init__(self, limits: dict[str, int | None]) -> None:
        self.limits = {item: limit for item, limit in limits.items() if limit is not None}
        self.limits[HOUSEHOLD_ITEM] = HOUSEHOLD_ITEM_LIMIT
        self.rule_version = 1
        self.issued_items: set[str] = set()
        self.sizes: dict[int, int] = {}
        self.home_depots: dict[int, int] = {}
        # The cards that persons have entered from another household, or whose registration was reversed.
        self.moved_cards: set[int] = set()
        self.changes: list[Change] = []
        self.provisional_changes: dict[Position, Change] = {}
        # By household, the goods of each standing issue.
        self.issues: dict[int, dict[Position, Counter[str]]] = defaultdict(dict)
        # By `get_stage_start`, what was given beyond an allowance. That counts in the next period.
        self.overdraws: dict[tuple[int, int], Counter[str]] = defaultdict(Counter)
        # The cards that were registered again since their last move, and the sizes of the reversed registrations.
        self.reopened_cards: set[int] = set()
        self.former_sizes: dict[int, int] = {}
        self.late_issues: set[Position] = set()

    def get_size(self, card: int) -> int:
        return self.sizes.get(card, 1)

    def get_limit(self, card: int, item: str) -> int:
        return self.limits[item] * (1 if item == HOUSEHOLD_ITEM else self.get_size(card))

    def list_moves(self, card: int) -> list[Change]:
        return [each for each in self.changes if each.source is not None and card in (each.source, each.target)]

    def list_stages(self, card: int) -> list[Stage]:
        """Return the stages of all households that moves connect to `card`, in the order of their ends."""
        moves = [change for change in self.list_family_changes({card}) if change.source is not None]
        stages: list[Stage] = [
            (each, move) for move in moves for each in (move.target, move.source) if each is not None
        ]
        return stages + [(each, None) for each in sorted({card, *(each for each, _ in stages)})]

    def find_late_stage(self, card: int, index: int) -> Stage:
        """Return the stage with `index` among those of `card` in which it had persons, or the last of them."""
        moves = self.list_moves(card)
        ends: list[Change | None] = [move for move in moves if move.source == card or move.old_target_size > 0]
        if not moves or (moves[-1].source, moves[-1].remaining_size) != (card, 0) or card in self.reopened_cards:
            ends.append(None)
        return card, ends[min(index, len(ends) - 1)]

    def add_issue(self, stage: Stage, position: Position, goods: Counter[str]) -> None:
        """Record `goods` before the move that ends `stage`, and all later ones."""
        card, end = stage
        self.issues[card][position] = goods
        moves = self.list_moves(card)
        for move in [] if end is None else moves[moves.index(end) :]:
            move.earlier_issues.add(position)

    def charge_past_issue(self, stage: Stage, position: Position, goods: Counter[str]) -> None:
        """Record a late or offline issue, and defer from each stage what that has taken beyond the stage's limit."""
        keys = [(each, item) for item in goods.keys() & self.limits.keys() for each in self.list_stages(stage[0])]
        old_excesses = {key: self.compute_excess(*key) for key in keys}
        self.add_issue(stage, position, goods)
        for each, item in keys:
            if (excess := self.compute_excess(each, item) - old_excesses[each, item]) > 0 and self.get_stage_size(each):
                self.overdraws[self.get_stage_start(each)][item] += excess

    def release_overdraws(self, change: Change) -> None:
        """Charge the persons of a new card with its overdraws, as far as their limit bears those."""
        stage = (change.target, None)
        overdraws = self.overdraws[self.get_stage_start(stage if change.source is None else (change.target, change))]
        for item in list(+overdraws):
            remaining_quantity = self.limits[item] * self.get_stage_size(stage) - self.compute_stage_usage(stage, item)
            overdraws[item] -= min(overdraws[item], max(remaining_quantity, 0))

    def remove_issue(self, card: int, position: Position) -> None:
        """Refund an issue, and lower each overdraw by what that has freed in its stage."""
        items = self.issues[card][position].keys() & self.limits.keys()
        keys = [(stage, item) for item in items for stage in self.list_stages(card)]
        old_quantities = {key: self.compute_stage_usage(*key) for key in keys}
        del self.issues[card][position]
        for stage, item in keys:
            freed_quantity = max(old_quantities[stage, item] - self.compute_stage_usage(stage, item), 0)
            overdraws = self.overdraws[self.get_stage_start(stage)]
            overdraws[item] = max(overdraws[item] - freed_quantity, 0)

    def get_stage_start(self, stage: Stage) -> tuple[int, int]:
        """Return the card of `stage` and the number of its moves before it."""
        card, end = stage
        moves = self.list_moves(card)
        return card, len(moves) if end is None else moves.index(end)

    def get_stage_size(self, stage: Stage) -> int:
        card, end = stage
        if end is None:
            is_closed = card not in self.sizes and self.list_moves(card) and card not in self.reopened_cards
            return 0 if is_closed else max(self.get_size(card), self.former_sizes.get(card, 0))
        return end.size + end.remaining_size if end.source == card else end.old_target_size

    def compute_excess(self, stage: Stage, item: str) -> int:
        """Return the part of what the household has collected during `stage` that lies beyond its limit."""
        card, move_count = self.get_stage_start(stage)
        earlier_stage = (card, self.list_moves(card)[move_count - 1]) if move_count else None
        own_quantity = self.sum_own_charges(stage, item)
        own_quantity -= self.sum_own_charges(earlier_stage, item) if earlier_stage else 0
        limit = self.limits[item] * self.get_stage_size(stage)
        return max(min(self.compute_stage_usage(stage, item) - limit, own_quantity), 0)

    def sum_own_charges(self, stage: Stage, item: str) -> int:
        """Return what the household has collected itself up to the end of `stage`, without its overdraws."""
        (card, end), (_, move_count) = stage, self.get_stage_start(stage)
        issues = (goods for key, goods in self.issues[card].items() if end is None or key in end.earlier_issues)
        return sum(goods[item] for goods in issues) - sum(
            self.overdraws[card, it][item] for it in range(move_count + 1)
        )

    def compute_used(self, card: int, item: str) -> int:
        """Return what counts against the shares of the present members of `card`."""
        if item == HOUSEHOLD_ITEM:
            positions = self.list_shared_issues(card)
            cards = {each for each, _ in self.list_stages(card)}
            return sum(goods[item] for each in cards for key, goods in self.issues[each].items() if key in positions)
        return max(self.compute_stage_usage((card, None), item), 0)

    def compute_shown_usage(self, card: int, item: str) -> int:
        """Return the `used` of a reply, which from rule version 5 includes the household's overdraws."""
        deferred_quantity = sum(goods[item] for (other, _), goods in self.overdraws.items() if other == card)
        return self.compute_used(card, item) + (deferred_quantity if self.rule_version >= 5 else 0)

    def compute_stage_usage(self, stage: Stage, item: str) -> int:
        balances: Counter[int] = Counter()
        carried: dict[Change, int] = {}
        excesses: dict[Change, int] = {}
        for change in self.list_family_changes({stage[0]}):
            if change is stage[1]:
                break
            if change.source is None:
                continue
            shared, target_usage = (
                max(balances[card] + self.sum_own_charges((card, change), item), 0)
                for card in (change.source, change.target)
            )
            excesses[change] = max(target_usage - self.limits[item] * change.old_target_size, 0)
            if change.undone_change is None:
                carried[change] = -(-shared * change.size // (change.size + change.remaining_size))
            else:
                kept_quantity = self.limits[item] * change.remaining_size
                kept_quantity += excesses[change.undone_change] if self.rule_version >= 5 and kept_quantity else 0
                carried[change] = max(min(carried[change.undone_change], shared), shared - kept_quantity)
            balances[change.source] -= carried[change]
            balances[change.target] += carried[change]
        return balances[stage[0]] + self.sum_own_charges(stage, item)

    def list_shared_issues(self, card: int) -> set[Position]:
        """Return the issues in which any present member of `card` may have had a part."""
        brought_issues: dict[Change, set[Position]] = {}
        # The issues of closed cards, which have left with their persons.
        departed_issues: set[Position] = set()
        for change in self.list_family_changes({card}):
            if change.source is None:
                continue
            positions = (change.earlier_issues & self.issues[change.source].keys()) - departed_issues
            is_closing = self.rule_version >= 5 and change.undone_change is not None and change.remaining_size == 0
            if change.undone_change is not None:
                brought_issues.pop(change.undone_change, None)
                positions -= change.undone_change.earlier_issues
            arrivals = [other for other in brought_issues if other.target == change.source]
            if is_closing:
                departed_issues |= positions
                positions = positions.union(*(brought_issues.pop(other) for other in arrivals))
            elif change.undone_change is None:
                positions = positions.union(*(brought_issues[other] for other in arrivals))
            brought_issues[change] = positions
        arrived_issues = (issues for change, issues in brought_issues.items() if change.target == card)
        return (self.issues[card].keys() - departed_issues).union(*arrived_issues)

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
            self.reopened_cards.add(target)
            self.former_sizes.pop(target, None)
        self.provisional_changes[position] = self.move_persons(Change(source, target, size, is_new_card))
        if is_new_card and self.rule_version >= 5:
            self.release_overdraws(self.provisional_changes[position])
        return True

    def move_persons(self, change: Change) -> Change:
        change.old_target_size = self.sizes.get(change.target, 0)
        self.sizes[change.target] = change.old_target_size + change.size
        if change.source is not None:
            self.moved_cards.add(change.target)
            self.sizes[change.source] -= change.size
            change.remaining_size = self.sizes[change.source]
            change.earlier_issues = {*self.issues[change.source], *self.issues[change.target]}
            self.reopened_cards -= {change.source, change.target}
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
            self.former_sizes[change.target] = self.sizes[change.target]
        if change.is_new_card:
            self.moved_cards.add(change.target)
            del self.sizes[change.target], self.home_depots[change.target]
        del self.provisional_changes[position]
        return True
