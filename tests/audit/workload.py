"""Generates uneven traffic in which depots compete for the same households' allowances."""

import random
from collections.abc import Iterator

from .formats import Json

HOUSEHOLD_COUNT = 200_000
SHARED_CARD_COUNT = 40
SHARED_CARD_PROBABILITY = 0.1
TWIN_PROBABILITY = 0.01
KIND_WEIGHTS = {"issue": 80, "receive": 5, "transfer": 6, "confirm": 6, "write_off": 3}
ITEM_WEIGHTS = {"rice": 6, "diesel": 3, "paracetamol": 1}


def choose_weighted(weights: dict[str, int], generator: random.Random) -> str:
    return generator.choices(list(weights), list(weights.values()))[0]


def generate_entries(
    depot_count: int, rate_per_s: float, duration_s: float, generator: random.Random
) -> Iterator[tuple[float, int, Json]]:
    """Yield (time in seconds, depot, entry) with Poisson arrivals. The busiest of 150 depots has 18% of the load."""
    depots = generator.sample(range(depot_count), depot_count)
    zipf_weights = [1 / rank for rank in range(1, depot_count + 1)]
    transfers: list[tuple[int, Json]] = []
    time_s = 0.0
    while (time_s := time_s + generator.expovariate(rate_per_s)) < duration_s:
        depot = generator.choices(depots, zipf_weights)[0]
        kind = choose_weighted(KIND_WEIGHTS, generator)
        entry: Json = {"kind": kind, "item": choose_weighted(ITEM_WEIGHTS, generator)}
        entry["quantity"] = generator.randint(1, 10 if kind == "issue" else 200)
        if kind == "issue":
            is_shared = generator.random() < SHARED_CARD_PROBABILITY
            entry["household"] = generator.randrange(SHARED_CARD_COUNT if is_shared else HOUSEHOLD_COUNT)
        elif kind == "confirm" and transfers:
            source, transfer = transfers.pop(generator.randrange(len(transfers)))
            depot, entry = transfer["counterparty"], transfer | {"kind": kind, "counterparty": source}
        elif kind in ("transfer", "confirm"):
            entry["counterparty"] = (depot + generator.randrange(1, depot_count)) % depot_count
            if kind == "transfer":
                transfers.append((depot, entry))
        yield time_s, depot, entry
        # Equal content under another id is a second entry, not a retry.
        if generator.random() < TWIN_PROBABILITY:
            yield time_s, depot, entry
