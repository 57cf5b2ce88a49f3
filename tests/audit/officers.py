"""Runs the operations of docs/administration.md, by file and by radio."""

import asyncio
import json
import os
import random
from dataclasses import dataclass
from pathlib import Path
from shlex import split
from tempfile import TemporaryDirectory

from .formats import Endpoint
from .workload import HOUSEHOLD_ITEM, HOUSEHOLD_ITEM_LIMIT, MAX_REGISTERED_SIZE, REGISTERED_CARDS, list_home_cards

RETRY_DELAY_S = 2
TIMEOUT_OPTION = "--timeout-s=10"
VERSION_2_COMMANDS = [
    "admin propose set-late-issues true --output proposal.json",
    "admin propose set-register-required false --output proposal.json",
    "import register.csv --proposal proposal.json",
]


def list_version_4_commands(collection: str) -> list[str]:
    changes = [
        f"set-registration true --daily-count 100000 --max-size {MAX_REGISTERED_SIZE}",
        f"set-ration {HOUSEHOLD_ITEM} --limit {HOUSEHOLD_ITEM_LIMIT} --per household --period-days 30",
        "set-offline-counter true",
    ]
    options = " ".join(f"--then '{change}'" for change in changes)
    return ["import homes.csv --proposal proposal.json", f"admin propose set-collection {collection} {options}"]


@dataclass(frozen=True)
class Officer:
    """The only officer, with the executable of the release that the nodes run."""

    program: Path
    secret_key: Path

    async def submit_files(self, nodes: list[Endpoint], proposal_commands: list[str]) -> None:
        """Propose, sign and submit each operation at node 0."""
        homes = (f"{card},1,{node.index}\n" for node in nodes for card in list_home_cards(node.index, len(nodes)))
        node, home_rows = nodes[0], "".join(homes)
        for proposal_command in proposal_commands:
            with TemporaryDirectory() as directory:
                rows = "".join(f"{card},1\n" for card in REGISTERED_CARDS)
                Path(directory, "register.csv").write_text(f"card,size\n{rows}")
                Path(directory, "homes.csv").write_text(f"card,size,home_depot\n{home_rows}")
                for arguments in (
                    split(proposal_command),
                    ["admin", "sign", "proposal.json", "--secret-key", str(self.secret_key), "--output", "officer.sig"],
                    ["admin", "submit", "proposal.json", "officer.sig"],
                ):
                    await self.repeat_program(arguments, directory, node)

    async def apply_by_radio(self, change: list[str], publisher: Endpoint, approver: Endpoint) -> None:
        """Publish `change` at one node and approve it at another. Return once it applies."""
        with TemporaryDirectory() as directory:
            await self.repeat_program(["admin", "propose", *change], directory, publisher)
            output = await self.repeat_program(["admin", "publish", "proposal.json", "--json"], directory, publisher)
            await self.repeat_program(self.get_approval_arguments(output), directory, approver)

    async def run_publication(self, nodes: list[Endpoint], generator: random.Random) -> None:
        """Publish a harmless proposal at one node, and approve it at another or withdraw it. Any command may fail."""
        publisher, approver = generator.sample(nodes, 2)
        with TemporaryDirectory() as directory:
            proposal_command = f"admin propose set-depot-limits --daily-replacements {generator.randrange(200, 1000)}"
            if await self.run_program(split(proposal_command), directory, publisher) is None:
                return
            arguments = ["admin", "publish", "proposal.json", "--json", TIMEOUT_OPTION]
            if output := await self.run_program(arguments, directory, publisher):
                approval = [*self.get_approval_arguments(output), TIMEOUT_OPTION]
                withdrawal = ["admin", "withdraw", json.loads(output)["id"], TIMEOUT_OPTION]
                # If both run, either may come first.
                commands = generator.sample([(approval, approver), (withdrawal, publisher)], generator.randint(1, 2))
                await asyncio.gather(*(self.run_program(arguments, directory, node) for arguments, node in commands))

    def get_approval_arguments(self, publish_output: bytes) -> list[str]:
        return ["admin", "approve", json.loads(publish_output)["id"], "--secret-key", str(self.secret_key), "--yes"]

    async def repeat_program(self, arguments: list[str], directory: str, node: Endpoint) -> bytes:
        """Repeat a command that fails, as in a stall, and return its output."""
        while (output := await self.run_program(arguments, directory, node)) is None:
            await asyncio.sleep(RETRY_DELAY_S)
        return output

    async def run_program(self, arguments: list[str], directory: str, node: Endpoint) -> bytes | None:
        """Return the program's output, or None if it fails."""
        # One state directory keeps a proposal from being made at a node that lacks the officer's last operation.
        variables = {"SLOTLEDGER_URL": node.url, "SLOTLEDGER_TOKEN": node.tokens["supervisor"]}
        variables["SLOTLEDGER_STATE_DIR"] = str(self.secret_key.with_name(f"{self.program.name}-state"))
        process = await asyncio.create_subprocess_exec(
            self.program, *arguments, cwd=directory, env=os.environ | variables, stdout=asyncio.subprocess.PIPE
        )
        try:
            output, _ = await process.communicate()
        except asyncio.CancelledError:
            process.kill()
            raise
        return output if process.returncode == 0 else None
