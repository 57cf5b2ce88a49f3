//! `slotledger status`.

use anyhow::ensure;
use slotledger_http_api::{DepotHealth, NodeStatus};

use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line, print_table};

/// Show a node's height and, if nothing commits, the reason
#[derive(clap::Args)]
pub struct Arguments {
    /// Print the node's reply as JSON, with the radio's counters
    #[arg(long)]
    json: bool,
    /// List every depot with its lag, its version and when it was last heard
    #[arg(long)]
    depots: bool,
    /// Exit with code 1 unless the state is `ready`
    #[arg(long)]
    check: bool,
    /// Only after the operators have given up blocks: lower the height in the state directory to this node's
    #[arg(long)]
    reset_height: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.reset_height {
        let status = arguments.connection.create_client()?.get_status()?;
        let reason = status.stale_reason.unwrap_or_default();
        ensure!(!status.stale, "the node may lack later blocks, so the client keeps its height: {reason}");
        arguments.connection.connect()?.lower_height(status.height)?;
    }
    let client = arguments.connection.connect_with_optional_history()?;
    let status = client.get_status()?;
    let highest_height = client.get_highest_height()?;
    if status.height < highest_height {
        print_diagnostic(format!(
            "warning: this node is at height {}, but this client has seen {highest_height}",
            status.height
        ));
    }
    if arguments.json { print_json(&status) } else { print_status(&status, arguments.depots) }?;
    ensure!(!arguments.check || status.is_ready(), "the state is {}: {}", status.state, status.explanation);
    Ok(())
}

fn print_status(status: &NodeStatus, lists_all_depots: bool) -> anyhow::Result<()> {
    print_line(format!("{} at height {}\n{}\n", status.state, status.height, status.explanation))?;
    let gaps =
        status.history_gaps.iter().map(|gap| ("history gap", format!("{} to {}", gap.first_height, gap.last_height)));
    let airtime = status.core.airtime.iter().map(|airtime| {
        let [available_s, capacity_s] = [airtime.available_us, airtime.capacity_us].map(|time_us| time_us / 1_000_000);
        ("duty limit", format!("{}%, with {available_s} of {capacity_s} s in the budget", airtime.limit_percent))
    });
    let rows = [
        ("depot", format!("{} ({})", status.depot, status.depot_name)),
        ("date", status.date.to_string()),
        ("pending entries", status.core.pending_count.to_string()),
        ("software version", status.software_version.clone()),
        ("rule version", format!("{} (the software has {})", status.rule_version, status.max_rule_version)),
        ("chain_id", status.chain_id.clone()),
        ("state_root", status.state_root.clone()),
    ];
    print_table(rows.into_iter().chain(airtime).chain(gaps).map(|(name, value)| [name.to_owned(), value]))?;
    let depots = Vec::from_iter(status.depots.iter().filter(|health| lists_all_depots || health.problem.is_some()));
    if depots.is_empty() {
        return Ok(());
    }
    print_line("")?;
    let header = ["depot", "name", "condition", "blocks behind", "last heard", "software", "rules"].map(String::from);
    print_table([header].into_iter().chain(depots.into_iter().map(format_depot)))
}

fn format_depot(health: &DepotHealth) -> [String; 7] {
    let cells = [
        Some(health.depot.to_string()),
        Some(health.name.clone()),
        Some(health.condition.to_string()),
        health.lag_blocks.map(|lag| lag.to_string()),
        health.last_heard_age_s.map(|age_s| format!("{age_s} s ago")),
        health.software_version.clone(),
        health.max_rule_version.map(|version| version.to_string()),
    ];
    cells.map(|cell| cell.unwrap_or("-".into()))
}
