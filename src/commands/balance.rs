//! `slotledger balance`.

use slotledger_http_api::{AtHeight, Balances};
use slotledger_ledger::Catalog;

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
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let query = Vec::from_iter(arguments.depot.map(|depot| ("depot", depot)));
    let reply: AtHeight<Balances> = client.read("/v1/balances", &query)?;
    if arguments.json {
        return print_json(&reply);
    }
    print_line(format!("height {}", reply.height))?;
    let catalog: Catalog = client.read("/v1/catalog", &[])?;
    let rows = reply.content.balances.into_iter().map(|row| {
        if arguments.human_readable {
            [row.depot_name, row.item_name, format_quantity(&catalog, &row.item, row.stock)]
        } else {
            [row.depot.to_string(), row.item, row.stock.to_string()]
        }
    });
    print_table([["depot", "item", "stock"].map(String::from)].into_iter().chain(rows))
}
