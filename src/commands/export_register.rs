//! `slotledger export register`.

use std::io;

use serde_json::json;
use slotledger_ledger::Card;
use slotledger_records::spreadsheet::{SpreadsheetWriter, protect_code};

use crate::connection::ConnectionArguments;
use crate::output::print_json;

/// `import` reads these columns as a register.
const COLUMNS: &str = "household,size,home_depot";
const PROVISIONAL_COLUMNS: &str = "id,date,kind,household,size,source,present_card,present_source,depot,depot_name";

#[derive(clap::Args)]
pub struct Arguments {
    /// List the supervisors' changes that officers have not confirmed, instead of the households
    #[arg(long)]
    provisional: bool,
    /// Show only the households of this home depot, or the changes that it made; an index or a name
    #[arg(long)]
    depot: Option<String>,
    /// Print JSON instead of CSV
    #[arg(long)]
    json: bool,
    /// Start the CSV with a byte-order mark, which Excel needs to read UTF-8
    #[arg(long, conflicts_with = "json")]
    bom: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let (client, depot) = (arguments.connection.connect()?, arguments.depot.as_deref());
    let create_writer = |columns| SpreadsheetWriter::new(io::stdout().lock(), columns, arguments.bom);
    if arguments.provisional {
        let reply = client.get_provisional_changes(depot)?;
        if arguments.json {
            return print_json(&reply);
        }
        return Ok(create_writer(PROVISIONAL_COLUMNS)?.write_rows(&reply.content.changes)?);
    }
    let reply = client.get_register(depot)?;
    if arguments.json {
        return print_json(&reply);
    }
    let rows = reply.content.households.iter().map(|row| {
        let card = if let Card::Printed(_) = row.household {
            protect_code(&row.household.to_string())
        } else {
            row.household.to_string()
        };
        json!({"household": card, "size": row.size, "home_depot": row.home_depot})
    });
    Ok(create_writer(COLUMNS)?.write_rows(&Vec::from_iter(rows))?)
}
