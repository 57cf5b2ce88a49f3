"""Runs the operations of docs/administration.md that the workload's late issues and household changes need,
and publishes, approves and withdraws others under load.
"""

import asyncio
import json
import os
import random
from pathlib import Path
from tempfile import TemporaryDirectory

from .formats import Endpoint
from .workload import MAX_REGISTERED_SIZE, REGISTERED_CARDS, list_home_cards

RETRY_DELAY_S = 2
TIMEOUT_OPTION = "--timeout-s=10"
PROPOSAL_COMMANDS = [
    "admin propose set-late-issues true --output proposal.json",
    "admin propose set-register-required false --output proposal.json",
    "import register.csv --proposal proposal.json",
]
REGISTRATION_COMMAND = f"admin propose set-registration true --daily-count 100000 --max-size {MAX_REGISTERED_SIZE}"
OFFLINE_COMMANDS = ["admin propose set-offline-counter true", "import homes.csv --proposal proposal.json"]


async def run_operations(program: Path, officer_key: Path, nodes: list[Endpoint], proposal_commands: list[str]) -> None:
    """Propose, sign and submit each operation at node 0. A command that fails, as in a stall, is repeated."""
    homes = (f"{card},1,{node.index}\n" for node in nodes for card in list_home_cards(node.index, len(nodes)))
    node, home_rows = nodes[0], "".join(homes)
    for proposal_command in proposal_commands:
        with TemporaryDirectory() as directory:
            rows = "".join(f"{card},1\n" for card in REGISTERED_CARDS)
            Path(directory, "register.csv").write_text(f"card,size\n{rows}")
            Path(directory, "homes.csv").write_text(f"card,size,home_depot\n{home_rows}")
            for arguments in (
                proposal_command.split(),
                ["admin", "sign", "proposal.json", "--secret-key", str(officer_key), "--output", "officer.sig"],
                ["admin", "submit", "proposal.json", "officer.sig"],
            ):
                while await run_program(program, arguments, directory, node) is None:
                    await asyncio.sleep(RETRY_DELAY_S)


async def run_publication(program: Path, officer_key: Path, nodes: list[Endpoint], generator: random.Random) -> None:
    """Publish a harmless proposal at one node, and approve it at another or withdraw it. Any command may fail."""
    publisher, approver = generator.sample(nodes, 2)
    with TemporaryDirectory() as directory:
        proposal_command = f"admin propose set-depot-limits --daily-replacements {generator.randrange(200, 1000)}"
        await run_program(program, proposal_command.split(), directory, publisher)
        arguments = ["admin", "publish", "proposal.json", "--json", TIMEOUT_OPTION]
        if output := await run_program(program, arguments, directory, publisher):
            proposal_id = json.loads(output)["id"]
            approval = ["admin", "approve", proposal_id, "--secret-key", str(officer_key), "--yes", TIMEOUT_OPTION]
            withdrawal = ["admin", "withdraw", proposal_id, TIMEOUT_OPTION]
            # If both run, either may come first.
            commands = generator.sample([(approval, approver), (withdrawal, publisher)], generator.randint(1, 2))
            await asyncio.gather(*(run_program(program, arguments, directory, node) for arguments, node in commands))


async def run_program(program: Path, arguments: list[str], directory: str, node: Endpoint) -> bytes | None:
    """Return the program's output, or None if it fails."""
    variables = {"SLOTLEDGER_URL": node.url, "SLOTLEDGER_TOKEN": node.token, "SLOTLEDGER_STATE_DIR": directory}
    process = await asyncio.create_subprocess_exec(
        program, *arguments, cwd=directory, env=os.environ | variables, stdout=asyncio.subprocess.PIPE
    )
    output, _ = await process.communicate()
    return output if process.returncode == 0 else None
