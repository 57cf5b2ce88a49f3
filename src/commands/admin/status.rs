//! `slotledger admin status`.

use slotledger_ledger::{AdminView, Labels, WaveView};

use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Show the officers, the scheduled operations and the latest results
#[derive(clap::Args)]
pub struct Arguments {
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let reply = client.get_admin_view()?;
    if arguments.json {
        return print_json(&reply);
    }
    print_line(format!("height {}", reply.height))?;
    let AdminView {
        wave,
        officers,
        officer_names,
        next_nonce,
        registered_count,
        scheduled,
        results,
        coordinators,
        registration,
        ..
    } = reply.content;
    print_line(format!(
        "{} of {} officers must sign: {}",
        officers.threshold,
        officer_names.len(),
        officer_names.join(", ")
    ))?;
    print_line(format!("{registered_count} registered households\nnext nonce {next_nonce}"))?;
    if registration.is_enabled {
        let (daily_count, max_size) = (registration.daily_count, registration.max_size);
        print_line(format!(
            "each depot may make {daily_count} changes of the register a day, and register {max_size} persons on a card"
        ))?;
    }
    let catalog = client.get_catalog()?;
    if !coordinators.is_empty() {
        let names = Vec::from_iter(coordinators.into_iter().map(|depot| catalog.get_depot_name(depot)));
        print_line(format!("coordinators: {}", names.join(", ")))?;
    }
    if let Some(WaveView { joining_depots, ready_depots, required_count }) = wave {
        let (joining_count, ready_count) = (joining_depots.len(), ready_depots.len());
        print_line(format!(
            "{joining_count} depots are joining; they enter once {required_count} depots, members included, are ready, and {ready_count} are"
        ))?;
        let names =
            Vec::from_iter(joining_depots.difference(&ready_depots).iter().map(|it| catalog.get_depot_name(it)));
        print_line(format!(
            "joining and not ready: {}",
            if names.is_empty() { "none".to_owned() } else { names.join(", ") }
        ))?;
    }
    for result in results {
        let outcome = result.error.map_or("applied".to_owned(), |error| format!("dropped ({error})"));
        print_line(format!("nonce {}: {} {outcome} at height {}", result.nonce, result.operation, result.height))?;
    }
    let labels = Labels::collect(scheduled.iter().map(|proposal| &proposal.operation), &catalog);
    scheduled.iter().try_for_each(|proposal| print_line(format!("scheduled: {}", proposal.describe(&labels))))
}
