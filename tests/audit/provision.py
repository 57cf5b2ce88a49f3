"""Runs the key ceremony for nodes at given addresses, and writes their `cluster.json`."""

import json
import subprocess
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from .formats import Json

CATALOG_PATH = Path(__file__).with_name("catalog.toml")


def get_node_directory(output_directory: Path, index: int) -> Path:
    return output_directory / f"node-{index}"


def run_program(program: Path, *arguments: str | Path) -> None:
    subprocess.run([program, *arguments], check=True, stdout=subprocess.DEVNULL)


def join_node(program: Path, output_directory: Path, index: int, node_address: str, medium_address: str) -> Json:
    """Write the node's configuration, and return its element of `cluster.json`."""
    directory, port = get_node_directory(output_directory, index), node_address.rpartition(":")[2]
    listen_address = node_address if node_address.startswith("127.") else f"0.0.0.0:{port}"
    run_program(
        *(program, "genesis", "join", "--genesis", output_directory / "genesis.json"),
        *("--link-keys", output_directory / "link-keys.json", "--secret-key", directory / "node.key"),
        *("--medium-address", medium_address, "--listen-address", listen_address),
        *("--data-dir", directory / "data", "--output", directory),
    )
    # With relative paths, `output_directory` can be copied to another machine.
    config_path = directory / "node.toml"
    config = config_path.read_text().replace(f'"{directory}/', '"').replace(f'"{output_directory}/', '"../')
    # The audit's network is private, and its tokens are for one run.
    config_path.write_text("allow_clear_text = true\n" * listen_address.startswith("0.") + config)
    tokens = {token["role"]: token["token"] for token in tomllib.loads(config)["tokens"]}
    return {"index": index, "url": f"http://{node_address}", "tokens": tokens}


def provision_cluster(
    program: Path,
    output_directory: Path,
    node_addresses: list[str],
    medium_addresses: list[str],
    coordinators: Sequence[int] = (),
) -> None:
    """Create node i, which serves HTTP at `node_addresses[i]` and has its radio at `medium_addresses[i]`.

    Both are `HOST:PORT`. The node's ledger state is in `node-i/data`.
    """
    indexes = range(len(node_addresses))
    directories = [get_node_directory(output_directory, index) for index in indexes]
    for key_stem in [output_directory / "officer", *(directory / "node" for directory in directories)]:
        key_stem.parent.mkdir(parents=True, exist_ok=True)
        run_program(program, "keygen", "--output", key_stem)
    run_program(
        *(
            program,
            "genesis",
            "create",
            "--catalog",
            CATALOG_PATH,
            "--start-date",
            datetime.now(UTC).date().isoformat(),
        ),
        *("--officers", output_directory / "officer.pub", "--threshold", "1", "--output", output_directory),
        *(["--coordinators", *map(str, coordinators)] if coordinators else []),
        "--depots",
        *(directory / "node.pub" for directory in directories),
    )
    with ThreadPoolExecutor() as executor:
        nodes = executor.map(partial(join_node, program, output_directory), indexes, node_addresses, medium_addresses)
        (output_directory / "cluster.json").write_text(json.dumps({"nodes": list(nodes)}))
