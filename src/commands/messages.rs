//! `slotledger messages`.

use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_table};

/// List the depots' latest messages, newest first
///
/// `submit message --text TEXT` sends one.
#[derive(clap::Args)]
pub struct Arguments {
    /// Show only the messages from or for the depot with this index or name
    #[arg(long)]
    depot: Option<String>,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let reply = arguments.connection.connect()?.get_messages(arguments.depot.as_deref())?;
    if arguments.json {
        return print_json(&reply);
    }
    let rows = reply.content.messages.into_iter().map(|message| {
        let addressee = message.counterparty_name.unwrap_or_else(|| "all".into());
        [
            message.date.to_string(),
            message.depot_name,
            message.submitted_by.unwrap_or_default(),
            addressee,
            message.text,
        ]
    });
    print_table([["date", "from", "by", "to", "text"].map(String::from)].into_iter().chain(rows))
}
