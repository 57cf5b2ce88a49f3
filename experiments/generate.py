#!/usr/bin/env python3
"""Generate a scenario from scenarios/NAME.toml for a model. Needs target/release/slotledger, or SLOTLEDGER."""

import argparse
import json
import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--rate", help="entries/s, instead of the template's")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    template = (ROOT / "scenarios" / f"{arguments.name}.toml").read_text()
    if arguments.rate:
        template = re.sub(r"rate_per_s = [\d.]+", f"rate_per_s = {arguments.rate}", template)
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "template.toml").write_text(template)
    program = os.environ.get("SLOTLEDGER", str(ROOT / "target/release/slotledger"))
    options = ["--output", directory, "--seed", arguments.seed]
    subprocess.run([program, "scenario", "generate", directory / "template.toml", *options], check=True)
    # The models read from_s from the first number, and excluded_depots from every number after that key.
    limits = json.loads((directory / "limits.json").read_text())
    limits["excluded_depots"] = limits.pop("excluded_depots")
    (directory / "limits.json").write_text(json.dumps(limits))


if __name__ == "__main__":
    main()
