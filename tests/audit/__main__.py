"""The audit's command line."""

import argparse
import asyncio
import json
import resource
import sys
from dataclasses import replace
from pathlib import Path

from . import power_machine
from .checker import check_history
from .coverage import check_coverage, count_events
from .formats import read_exchanges, read_faults
from .full_run import FullCluster
from .history import History
from .local_run import FAULT_LOG_FILE, RECORD_FILE, Conditions, LocalCluster
from .mutations import check_mutations
from .power_checks import count_power_events, list_cut_offs, list_power_losses, read_events
from .provision import provision_cluster
from .recorder import Load, record_cluster
from .upgrade_run import UpgradedCluster


def create_parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--rate-per-s", type=float, default=40, help="entries per second over all depots")
    load.add_argument("--duration-s", type=float, default=300, help="the duration of the load")
    load.add_argument("--phase-timeout-s", type=float, default=240, help="the longest wait before and after the load")
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--collection", choices=["any_depot", "home_depot"], default="any_depot", help="the policy")
    program = argparse.ArgumentParser(add_help=False)
    program.add_argument("--program", type=resolve_path, required=True, help="the slotledger executable")
    cluster = argparse.ArgumentParser(add_help=False, parents=[program])
    cluster.add_argument("--output", type=resolve_path, required=True, help="a new directory")
    record_files = argparse.ArgumentParser(add_help=False)
    record_files.add_argument("--genesis", type=Path, required=True)
    record_files.add_argument("--record", type=Path, required=True)
    machine = argparse.ArgumentParser(add_help=False)
    machine.add_argument("--logs", type=Path, required=True, help="a directory that keeps its files without power")

    parser = argparse.ArgumentParser(prog="tests/audit/run", description="See docs/development.md.")
    add_command = parser.add_subparsers(dest="command", required=True).add_parser
    local = add_command("local", parents=[cluster, load], help="record and check one fault after another")
    local.add_argument("--nodes", type=int, default=31)
    local.add_argument("--upgrade-from", type=resolve_path, metavar="PROGRAM", help="upgrade instead of faults")
    local.add_argument("--topology", choices=["full", "valley", "ridge"], default=Conditions.topology)
    local.add_argument("--loss", type=float, default=Conditions.loss, help="the medium's share of lost frames")
    local.add_argument("--checkpoint-interval-blocks", type=int, help="a short one lets laggards install a checkpoint")
    local.add_argument("--damage", action="store_true", help="flip bits in the databases of the first nodes that crash")
    full = add_command(
        "full", parents=[cluster, load], help="record overlapping faults, attacks and changes of members"
    )
    full.add_argument("--nodes", type=int, default=150)
    check = add_command("check", parents=[record_files], help="check a record against each promise")
    check.add_argument("--faults", type=Path, required=True, help="JSON lines with kind, nodes, start_s and end_s")
    check.add_argument("--full", action="store_true", help="require every event of `full`, and try the mutations")

    provision = add_command("provision", parents=[cluster], help="create keys, genesis and configurations")
    provision.add_argument("--medium-address", required=True, metavar="HOST:PORT")
    provision.add_argument("node_addresses", nargs="+", metavar="HOST:PORT", help="each node's HTTP address")
    record = add_command("record", parents=[program, load], help="run clients against a new ledger and record them")
    record.add_argument("--old-program", type=resolve_path, help="the executable for operations before an upgrade")
    record.add_argument("--manifest", type=resolve_path, required=True, help="the cluster.json that `provision` wrote")
    record.add_argument("--output", type=Path, required=True, help="the record, as gzipped JSON lines")
    record.add_argument("--hostile-depots", type=int, nargs="*", default=[], help="depots that will turn hostile")
    record.add_argument("--external-officers", action="store_true", help="leave the proposals to another program")
    start_medium = add_command("start-medium", parents=[program, machine], help="start the medium in the background")
    start_medium.add_argument("--listen-address", required=True, metavar="IP:PORT")
    start_medium.add_argument("--nodes", type=int, required=True)
    add_command("stop-medium", parents=[machine], help="kill the medium that `start-medium` started")
    start = add_command("start-nodes", parents=[program, machine], help="start a machine's nodes in the background")
    start.add_argument("--directory", type=resolve_path, required=True, help="the directory of the nodes' files")
    start.add_argument("--install-from", type=Path, metavar="DIRECTORY", help="first copy what `provision` wrote")
    start.add_argument("--nodes", type=int, nargs="+", required=True, metavar="INDEX")
    start.add_argument(
        "--freeze-after", type=int, nargs="+", default=[], metavar="COUNT", help="writes into the migration"
    )
    check_power = add_command("check-power", parents=[record_files], help="check a record with losses of power")
    check_power.add_argument("--events", type=Path, nargs="+", required=True, help="each machine's events.jsonl")
    return parser


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def read_history(genesis_path: Path, record_path: Path, fault_log_path: Path) -> History:
    return History(json.loads(genesis_path.read_text()), read_exchanges(record_path), read_faults(fault_log_path))


def get_load(arguments: argparse.Namespace) -> Load:
    values = (arguments.rate_per_s, arguments.duration_s, arguments.phase_timeout_s, arguments.seed)
    return Load(*values, arguments.collection)


def run_local_audit(arguments: argparse.Namespace) -> bool:
    output, old_program = arguments.output, arguments.upgrade_from
    conditions = Conditions(arguments.topology, arguments.loss, arguments.checkpoint_interval_blocks, arguments.damage)
    parameters = (arguments.program, output, arguments.nodes, get_load(arguments), conditions)
    asyncio.run((UpgradedCluster(old_program, *parameters) if old_program else LocalCluster(*parameters)).record_run())
    history = read_history(output / "genesis.json", output / RECORD_FILE, output / FAULT_LOG_FILE)
    violations = check_history(history)
    return not violations and (old_program is not None or check_mutations(history, violations))


def check_record(arguments: argparse.Namespace) -> bool:
    history = read_history(arguments.genesis, arguments.record, arguments.faults)
    violations = check_history(history)
    results = [check_coverage(count_events(history)), check_mutations(history, violations)] if arguments.full else []
    return not violations and all(results)


def check_power_record(arguments: argparse.Namespace) -> bool:
    genesis, events = json.loads(arguments.genesis.read_text()), read_events(arguments.events)
    exchanges = read_exchanges(arguments.record)
    faults = list_power_losses(events, exchanges) + list_cut_offs(events, len(genesis["nodes"]))
    history = History(genesis, exchanges, faults, events)
    return all([not check_history(history), check_coverage(count_power_events(history))])


def run_command(arguments: argparse.Namespace) -> bool:
    """Return whether every check passed."""
    match arguments.command:
        case "local":
            return run_local_audit(arguments)
        case "check":
            return check_record(arguments)
        case "check-power":
            return check_power_record(arguments)
        case "full":
            cluster = FullCluster(arguments.program, arguments.output, arguments.nodes, get_load(arguments))
            asyncio.run(cluster.record_run())
        case "provision":
            medium_addresses = [arguments.medium_address] * len(arguments.node_addresses)
            provision_cluster(arguments.program, arguments.output, arguments.node_addresses, medium_addresses)
        case "record":
            programs = (arguments.old_program or arguments.program, arguments.program)
            load = replace(
                get_load(arguments),
                hostile_depots=arguments.hostile_depots,
                has_external_officers=arguments.external_officers,
            )
            asyncio.run(record_cluster(*programs, arguments.manifest, load, arguments.output))
        case "start-medium":
            power_machine.start_medium(arguments.program, arguments.listen_address, arguments.nodes, arguments.logs)
        case "stop-medium":
            power_machine.stop_medium(arguments.logs)
        case "start-nodes":
            directory, nodes = arguments.directory, arguments.nodes
            if arguments.install_from:
                power_machine.install_nodes(arguments.install_from, directory, nodes)
            power_machine.start_nodes(arguments.program, directory, nodes, arguments.logs, arguments.freeze_after)
    return True


if __name__ == "__main__":
    # The recorder of 150 nodes has more connections than the usual soft limit of 1,024.
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    sys.exit(0 if run_command(create_parser().parse_args()) else 1)
