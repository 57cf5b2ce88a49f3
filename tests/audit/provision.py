"""Runs the key ceremony of docs/deployment.md for nodes at given addresses, and writes their `cluster.json`."""

import json
import subprocess
import tomllib
from datetime import UTC, datetime
from pathlib import Path

CATALOG_PATH = Path(__file__).with_name("catalog.toml")


def get_node_directory(output_directory: Path, index: int) -> Path:
    return output_directory / f"node-{index}"


def provision_cluster(
    program: Path, output_directory: Path, node_addresses: list[str], medium_addresses: list[str]
) -> None:
    """Create node i, which serves HTTP at `node_addresses[i]` and has its radio at `medium_addresses[i]`.

    Both are `IP:PORT`. The node's ledger state is in `node-i/data`.
    """

    def run_program(*arguments: str | Path) -> None:
        subprocess.run([program, *arguments], check=True, stdout=subprocess.DEVNULL)

    directories = [get_node_directory(output_directory, index) for index in range(len(node_addresses))]
    for key_stem in [output_directory / "officer", *(directory / "node" for directory in directories)]:
        key_stem.parent.mkdir(parents=True, exist_ok=True)
        run_program("keygen", "--output", key_stem)
    run_program(
        *("genesis", "create", "--catalog", CATALOG_PATH, "--start-date", datetime.now(UTC).date().isoformat()),
        *("--officers", output_directory / "officer.pub", "--threshold", "1", "--output", output_directory),
        "--depots",
        *(directory / "node.pub" for directory in directories),
    )
    nodes = []
    for index, directory in enumerate(directories):
        run_program(
            *("genesis", "join", "--genesis", output_directory / "genesis.json"),
            *("--link-keys", output_directory / "link-keys.json", "--secret-key", directory / "node.key"),
            *("--medium-address", medium_addresses[index], "--listen-address", node_addresses[index]),
            *("--data-dir", directory / "data", "--output", directory),
        )
        tokens = tomllib.loads((directory / "node.toml").read_text())["tokens"]
        token = next(token["token"] for token in tokens if token["role"] == "supervisor")
        nodes.append({"index": index, "url": f"http://{node_addresses[index]}", "token": token})
    (output_directory / "cluster.json").write_text(json.dumps({"nodes": nodes}))
