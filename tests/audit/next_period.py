"""Moves the date into the next ration period of one item, and lets households collect before and after."""

import asyncio
from datetime import date, timedelta

from .clients import RETRY_DELAY_S, Client, DepotClient, Transport
from .formats import DATE_PATH, HOUSEHOLDS_PATH, Endpoint
from .workload import PERIOD_CARDS

# Over half of each limit in catalog.toml. The period of diesel has `PERIOD_DAYS`, and that of rice is longer.
QUANTITIES = {"diesel": 11, "rice": 7}
PERIOD_DAYS = 7


async def collect_across_periods(depots: list[DepotClient], nodes: list[Endpoint], transport: Transport) -> None:
    await collect_rations(depots, 0, transport)
    client = Client("dates", transport)
    old_date = date.fromisoformat((await client.call_until_answered(nodes[0], DATE_PATH, {})).reply["date"])
    new_date = (old_date + timedelta(days=PERIOD_DAYS)).isoformat()
    await asyncio.gather(*(state_date(client, node, new_date) for node in nodes))
    await asyncio.gather(*(collect_rations(depots, visit_index, transport) for visit_index in (1, 2)))


async def state_date(client: Client, node: Endpoint, new_date: str) -> None:
    """Return once `node` accepts entries under `new_date`."""
    while True:
        reply = (await client.call_node(node, DATE_PATH, {})).reply
        if reply.get("depot_date") != new_date:
            await client.call_node(node, DATE_PATH, {}, {"date": new_date})
        elif reply["date"] == new_date and reply["accepts_dated_entries"]:
            return
        await asyncio.sleep(RETRY_DELAY_S)


async def collect_rations(depots: list[DepotClient], visit_index: int, transport: Transport) -> None:
    """Each household asks for each item, at a depot that `visit_index` selects and that has just received it."""

    async def collect_ration(card: int, item: str) -> None:
        depot = depots[(card + visit_index) % len(depots)]
        prefix = f"@{depot.node.index}-period-{visit_index}-{card}-{item}"
        goods = {"item": item, "quantity": QUANTITIES[item]}
        receipt, issue = (
            {"id": f"{prefix}-receipt", "kind": "receive"},
            {"id": prefix, "kind": "issue", "household": card},
        )
        await asyncio.gather(depot.commit_entry(receipt | goods), depot.commit_entry(issue | goods))
        await Client(prefix, transport).call_until_answered(depot.node, f"{HOUSEHOLDS_PATH}{card}", {})

    await asyncio.gather(*(collect_ration(card, item) for card in PERIOD_CARDS for item in QUANTITIES))
