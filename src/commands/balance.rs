//! `slotledger balance`.

use crate::connection::ConnectionArguments;
use crate::output::{format_quantity, print_json, print_line, print_table};

/// Show stock, in each item's base unit
#[derive(clap::Args)]
pub struct Arguments {
    /// Show only the depot with this index or name
    #[arg(long)]
    depot: Option<String>,
    /// Show names and display units, such as 12.5 kg, instead of indexes and base units
    #[arg(long, conflicts_with = "json")]
    human_readable: bool,
    /// Accept the stored data of a node that has not caught up or is cut off
    #[arg(long)]
    allow_stale: bool,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?.with_stale_reads(arguments.allow_stale);
    let reply = arguments.depot.map_or_else(|| client.get_balances(None), |depot| client.get_named_balances(&depot))?;
    if arguments.json {
        return print_json(&reply);
    }
    let note = reply.stale.then(|| format!(", possibly out of date: {}", reply.stale_reason.unwrap_or_default()));
    print_line(format!("height {}{}", reply.height, note.unwrap_or_default()))?;
    let catalog = client.with_stale_reads(true).get_catalog()?;
    let rows = reply.content.balances.into_iter().map(|row| {
        if arguments.human_readable {
            [row.depot_name, row.item_name, format_quantity(&catalog, &row.item, row.stock)]
        } else {
            [row.depot.to_string(), row.item, row.stock.to_string()]
        }
    });
    print_table([["depot", "item", "stock"].map(String::from)].into_iter().chain(rows))
}
