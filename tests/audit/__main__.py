"""The audit's command line."""

import argparse
import asyncio
import json
import sys
from pathlib import Path

from .checker import check_history
from .formats import read_exchanges, read_faults
from .history import History
from .local_run import FAULT_LOG_FILE, RECORD_FILE, LocalCluster
from .mutations import check_mutations
from .provision import provision_cluster
from .recorder import Load, record_cluster
from .upgrade_run import UpgradedCluster


def create_parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--rate-per-s", type=float, default=40, help="entries per second over all depots")
    load.add_argument("--duration-s", type=float, default=600, help="the duration of the load")
    load.add_argument("--phase-timeout-s", type=float, default=240, help="the longest wait before and after the load")
    load.add_argument("--seed", type=int, default=1)
    cluster = argparse.ArgumentParser(add_help=False)
    cluster.add_argument("--program", type=Path, required=True, help="the slotledger executable")
    cluster.add_argument("--output", type=Path, required=True, help="a new directory")

    parser = argparse.ArgumentParser(prog="tests/audit/run", description="See docs/development.md.")
    commands = parser.add_subparsers(dest="command", required=True)
    provision = commands.add_parser("provision", parents=[cluster], help="create keys, genesis and configurations")
    provision.add_argument("--medium-address", required=True, metavar="IP:PORT")
    provision.add_argument("node_addresses", nargs="+", metavar="IP:PORT", help="each node's HTTP address")
    record = commands.add_parser("record", parents=[load], help="run clients against a new ledger and record them")
    record.add_argument("--program", type=Path, required=True, help="the executable for the officers' operations")
    record.add_argument("--manifest", type=Path, required=True, help="the cluster.json that `provision` wrote")
    record.add_argument("--output", type=Path, required=True, help="the record, as gzipped JSON lines")
    check = commands.add_parser("check", help="check a record against each promise")
    check.add_argument("--genesis", type=Path, required=True)
    check.add_argument("--record", type=Path, required=True)
    check.add_argument("--faults", type=Path, required=True, help="JSON lines with kind, nodes, start_s and end_s")
    local = commands.add_parser("local", parents=[cluster, load], help="record and check a cluster on this machine")
    local.add_argument("--nodes", type=int, default=31)
    local.add_argument(
        "--upgrade-from", type=Path, metavar="PROGRAM", help="upgrade from it instead of injecting faults"
    )
    return parser


def read_history(genesis_path: Path, record_path: Path, fault_log_path: Path) -> History:
    return History(json.loads(genesis_path.read_text()), read_exchanges(record_path), read_faults(fault_log_path))


def get_load(arguments: argparse.Namespace) -> Load:
    return Load(arguments.rate_per_s, arguments.duration_s, arguments.phase_timeout_s, arguments.seed)


def run_command(arguments: argparse.Namespace) -> bool:
    """Return whether every check passed."""
    if arguments.command == "check":
        return check_history(read_history(arguments.genesis, arguments.record, arguments.faults))
    output = arguments.output.resolve()
    if arguments.command == "local":
        parameters = (arguments.program, output, arguments.nodes, get_load(arguments))
        old_program = arguments.upgrade_from
        asyncio.run(
            (UpgradedCluster(old_program, *parameters) if old_program else LocalCluster(*parameters)).record_run()
        )
        history = read_history(output / "genesis.json", output / RECORD_FILE, output / FAULT_LOG_FILE)
        return check_history(history) and (old_program is not None or check_mutations(history))
    if arguments.command == "provision":
        medium_addresses = [arguments.medium_address] * len(arguments.node_addresses)
        provision_cluster(arguments.program, output, arguments.node_addresses, medium_addresses)
    else:
        program, manifest = arguments.program.resolve(), arguments.manifest.resolve()
        asyncio.run(record_cluster(program, manifest, get_load(arguments), output))
    return True


if __name__ == "__main__":
    sys.exit(0 if run_command(create_parser().parse_args()) else 1)
