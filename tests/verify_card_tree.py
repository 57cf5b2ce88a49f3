#!/usr/bin/env python3
"""Check that examples/verify_commit.py accepts a block with a card tree. Run it under `.ci/with-cluster`."""

import json
import os
import runpy
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CARD = "SV-0412-00731"


def run_command(*arguments: str) -> str:
    command = [str(ROOT / "target/debug/slotledger"), *arguments]
    return subprocess.check_output(command, cwd=os.environ["SLOTLEDGER_STATE_DIR"], text=True)


def main() -> None:
    manifest = json.loads((Path(os.environ["SLOTLEDGER_GENESIS"]).parent / "cluster.json").read_text())
    run_command("admin", "propose", "set-household", CARD, "4", "--output", "proposal.json")
    for index, key in enumerate(manifest["officer_keys"][:2]):
        run_command("admin", "sign", "proposal.json", "--secret-key", key, "--output", f"{index}.json")
    run_command("admin", "submit", "proposal.json", "0.json", "1.json")
    height = json.loads(run_command("submit", "issue", "rice", "1", "--household", CARD, "--json"))["height"]

    example = runpy.run_path(str(ROOT / "examples/verify_commit.py"))
    block = example["call_node"](f"/v1/blocks/{height}")
    assert len(bytes.fromhex(block["salt"])) == 48, "the block has no card tree"
    example["verify_entries"](block)


if __name__ == "__main__":
    main()
