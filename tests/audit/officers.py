"""Runs the operations of docs/administration.md that the workload's late issues and card replacements need."""

import asyncio
import os
from pathlib import Path
from tempfile import TemporaryDirectory

from .formats import Endpoint
from .workload import REGISTERED_CARDS

RETRY_DELAY_S = 2
PROPOSAL_COMMANDS = [
    "admin propose set-late-issues true --output proposal.json",
    "admin propose set-register-required false --output proposal.json",
    "import register.csv --proposal proposal.json",
]


async def run_operations(program: Path, officer_key: Path, node: Endpoint) -> None:
    """Propose, sign and submit each operation at `node`. A command that fails, as in a stall, is repeated."""
    for proposal_command in PROPOSAL_COMMANDS:
        with TemporaryDirectory() as directory:
            rows = "".join(f"{card},1\n" for card in REGISTERED_CARDS)
            Path(directory, "register.csv").write_text(f"card,size\n{rows}")
            variables = {"SLOTLEDGER_URL": node.url, "SLOTLEDGER_TOKEN": node.token, "SLOTLEDGER_STATE_DIR": directory}
            for arguments in (
                proposal_command.split(),
                ["admin", "sign", "proposal.json", "--secret-key", str(officer_key), "--output", "officer.sig"],
                ["admin", "submit", "proposal.json", "officer.sig"],
            ):
                while await run_program(program, arguments, directory, variables) != 0:
                    await asyncio.sleep(RETRY_DELAY_S)


async def run_program(program: Path, arguments: list[str], directory: str, variables: dict[str, str]) -> int:
    process = await asyncio.create_subprocess_exec(
        program, *arguments, cwd=directory, env=os.environ | variables, stdout=asyncio.subprocess.DEVNULL
    )
    return await process.wait()
