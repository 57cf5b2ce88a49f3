//! `slotledger offline-counter`.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use slotledger_client::ClientError;
use slotledger_http_api::{OfflineCounter, OfflineCounterUpdate, OfflineOutcome};

use crate::answer_arguments::AnswerArguments;
use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line, print_stale_note, print_table};
use crate::questions::answer_questions;

/// The time for which one entry is retried, such as while the node catches up.
const RESEND_TIMEOUT: Duration = Duration::from_secs(120);

/// Show, open or close the offline counter, which serves home households while the node cannot commit
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show whether it is open, and the officers' policies
    Show(CommonArguments),
    /// As a supervisor, open it until the node commits again
    Open(CommonArguments),
    /// As a supervisor, close it
    Close(CommonArguments),
    /// Send the offline entries that this state directory keeps, if the node has lost them
    Resend(ResendArguments),
    /// As a supervisor, state after a lost disk or a new key that every device has resent its offline entries
    ConfirmResent(CommonArguments),
}

#[derive(clap::Args)]
struct CommonArguments {
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
struct ResendArguments {
    #[command(flatten)]
    answers: AnswerArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let create_update =
        |is_open, has_every_device_resent| Some(OfflineCounterUpdate { is_open, has_every_device_resent });
    let (common, update) = match arguments.command {
        Command::Show(common) => (common, None),
        Command::Open(common) => (common, create_update(Some(true), false)),
        Command::Close(common) => (common, create_update(Some(false), false)),
        Command::Resend(arguments) => return resend_entries(&arguments),
        Command::ConfirmResent(common) => (common, create_update(None, true)),
    };
    let client = common.connection.connect()?;
    let Some(update) = update else {
        let reply = client.get_offline_counter()?;
        print_stale_note(reply.stale_reason.as_deref());
        return if common.json { print_json(&reply) } else { print_reply(reply.content) };
    };
    let reply = client.update_offline_counter(&update)?;
    if common.json { print_json(&reply) } else { print_reply(reply) }
}

/// The answers are for the first entry that needs any, which is the one whose question the previous run has printed.
fn resend_entries(ResendArguments { answers, common: arguments }: &ResendArguments) -> anyhow::Result<()> {
    let (client, mut replies, mut errors) = (arguments.connection.connect()?, Vec::new(), Vec::new());
    let (mut answers, mut has_open_question) = (Some(answers.to_fields()?).filter(|it| !it.is_empty()), false);
    for (id, mut entry) in client.list_offline_entries()? {
        let send = |entry: &_| client.resend_offline_entry(&id, entry, Instant::now() + RESEND_TIMEOUT);
        if answers.is_some() && matches!(send(&entry), Err(ClientError::Question(_))) {
            entry.extend(answers.take().into_iter().flatten());
        }
        match answer_questions(&mut entry, send) {
            Ok(Ok(reply)) => replies.push(reply),
            Ok(Err(error)) if error.is_final_refusal() => errors.push(format!("{id}: {error}")),
            Ok(Err(error)) => return Err(error).context(format!("entry {id:?} and the later ones are not resent")),
            Err(_) if has_open_question => errors.push(format!("{id}: it needs an answer too, in a later run")),
            Err(error) => {
                has_open_question = true;
                errors.push(format!("{id}: {error}"));
            }
        }
    }
    let failures =
        Vec::from_iter(replies.iter().filter(|reply| reply.offline_outcome.is_none()).map(|reply| {
            format!("{}: {}", reply.id, reply.verdict.reason.as_deref().unwrap_or("its outcome is unknown"))
        }));
    let booked_count = replies.iter().filter(|reply| reply.offline_outcome == Some(OfflineOutcome::Booked)).count();
    match arguments.json {
        true => print_json(&serde_json::json!({"entries": replies}))?,
        false => print_line(format!(
            "{booked_count} booked, {} pending at the node",
            replies.len() - booked_count - failures.len()
        ))?,
    }
    errors.extend(failures);
    ensure!(errors.is_empty(), "these offline entries are not booked:\n{}", errors.join("\n"));
    Ok(())
}

fn print_reply(reply: OfflineCounter) -> anyhow::Result<()> {
    let state =
        reply.closed_reason.map_or(format!("open until {}", reply.last_date), |reason| format!("closed: {reason}"));
    let depots = Vec::from_iter(reply.unacknowledged_depots.iter().map(u16::to_string)).join(", ");
    let rows = [
        ("offline counter", state),
        ("collection", reply.collection.to_string()),
        ("awaited acknowledgements", if depots.is_empty() { "none".to_owned() } else { format!("depots {depots}") }),
    ];
    print_table(rows.map(|(name, value)| [name.to_owned(), value]))
}
