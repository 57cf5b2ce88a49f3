//! `slotledger balance`.

use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line, print_table};

/// Show stock, in each item's base unit
#[derive(clap::Args)]
pub struct Arguments {
    /// Show only this depot
    #[arg(long)]
    depot: Option<u16>,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let reply = arguments.connection.connect()?.get_balances(arguments.depot)?;
    if arguments.json {
        return print_json(&reply);
    }
    print_line(format!("height {}", reply.height))?;
    let rows = reply.content.balances.into_iter().map(|row| [row.depot.to_string(), row.item, row.stock.to_string()]);
    print_table([["depot", "item", "stock"].map(String::from)].into_iter().chain(rows))
}
