//! `slotledger date`.

use slotledger_http_api::{DateReply, DateSource, DateStatement};
use slotledger_ledger::Date;

use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_stale_note, print_table};

/// Show the ledger's date and the depot's, or state today's date
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the ledger's date, the depot's date and its source
    Show(CommonArguments),
    /// As a supervisor, state today's date at this depot
    Set {
        /// Today's local date
        #[arg(value_name = "YYYY-MM-DD")]
        date: Date,
        /// The local time of day; without it, the statement lasts for an hour unless a trusted clock shows the same date
        #[arg(value_name = "HH:MM")]
        time: Option<String>,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
struct CommonArguments {
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Show(common) => print_reply(&common.connection.connect()?.get_date()?, common.json),
        Command::Set { date, time, common } => {
            let statement = DateStatement { date, time };
            let reply = common.connection.connect()?.state_date(&statement)?;
            if statement.time.is_none() && reply.source == Some(DateSource::Statement) {
                print_diagnostic(format!(
                    "warning: no trusted clock at this depot shows {date}, so the statement lasts for an hour; add the time \
                     of day"
                ));
            }
            print_reply(&reply, common.json)
        }
    }
}

fn print_reply(reply: &DateReply, is_json: bool) -> anyhow::Result<()> {
    print_stale_note(reply.stale_reason.as_deref());
    if is_json {
        return print_json(reply);
    }
    let status = match (reply.is_disputed, reply.is_confirmed) {
        (true, _) => ", disputed",
        (false, true) => ", confirmed",
        (false, false) => "",
    };
    let depot_date = reply.depot_date.zip(reply.source).map(|(date, source)| format!("{date}, from {source}"));
    let rows = [
        ("ledger date", format!("{}{status}", reply.date)),
        ("depot date", depot_date.unwrap_or_else(|| "no source".to_owned())),
        ("UTC offset", reply.utc_offset.to_string()),
        ("dated entries", if reply.accepts_dated_entries { "accepted" } else { "waiting" }.to_owned()),
    ];
    let alarm_row = reply.alarm.clone().map(|alarm| ("alarm", alarm));
    print_table(rows.into_iter().chain(alarm_row).map(|(name, value)| [name.to_owned(), value]))
}
