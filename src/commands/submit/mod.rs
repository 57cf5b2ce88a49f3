//! `slotledger submit`.

mod entry_arguments;

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use slotledger_client::{Client, ClientError, EntryReply, EntryStatus};
use slotledger_http_api::{Handover, HandoverCode, OfflineOutcome, get_bound_depot};
use slotledger_ledger::{Catalog, EntryRequest, Quantity};

use self::entry_arguments::EntryArguments;
use crate::answer_arguments::AnswerArguments;
use crate::connection::ConnectionArguments;
use crate::output::{format_quantity, print_diagnostic, print_json, print_line, print_table};
use crate::questions::answer_questions;

/// Submit one entry and wait for its commit
///
/// Fails unless the node's verdict is that the entry stands and its goods may be handed over, or --no-wait leaves it
/// pending.
#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    /// The entry's name; submitting the same id again never applies the entry twice. A new id must start with @N-,
    /// so that only depot N accepts it [default: that prefix and random digits]
    #[arg(long)]
    id: Option<String>,
    /// State that --id was never used with another state directory; an id without @N- needs this, and a
    /// node that lost its disk may ask for it
    #[arg(long, requires = "id")]
    first_try: bool,
    /// Return once the entry is on the node's disk, before it commits
    #[arg(long)]
    no_wait: bool,
    /// Stop retrying and waiting after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout_s: u32,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    entry: EntryArguments,
    #[command(flatten)]
    answers: AnswerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let timeout = Duration::from_secs(arguments.timeout_s.into());
    let deadline = Instant::now() + timeout;
    let is_offline = arguments.entry.is_offline;
    let no_wait = arguments.no_wait || is_offline;
    let client = arguments.connection.connect_until(deadline)?.with_stale_reads(is_offline);
    let client = if arguments.id.is_some() && !arguments.first_try { client.allow_for_earlier_tries() } else { client };
    let create_id = |client: &Client| {
        let id = client.create_id(&hex::encode(rand::random::<[u8; 8]>()))?;
        client.record_generated_id(&id).map(|()| id)
    };
    let is_id_generated = arguments.id.is_none();
    let id = arguments.id.map_or_else(|| client.retry_until(deadline, create_id), Ok)?;
    let catalog = client.retry_until(deadline, Client::get_catalog)?;
    let request = arguments.entry.into_request(|name| {
        let depot = catalog.find_depot(&name);
        find_counterparty(&name, depot, client.bind_counterparty(&id, &name, depot)?)
    })?;
    let is_new_id = || {
        anyhow::Ok(
            !client.has_tried(&id)? && client.retry_until(deadline, |client| client.get_entry(&id, 0))?.is_none(),
        )
    };
    // An earlier catalog may have had the request's names and packs, and then only the node knows the outcome.
    if let Err(error) = request.normalize(&catalog)
        && request.target_id.is_none()
        && is_new_id()?
    {
        return Err(error.into());
    }
    check_other_depots(&client, &id, &request, &catalog)?;
    // Only the state directory of its first try knows the depot of such an id.
    if get_bound_depot(&id).is_none() && !arguments.first_try && is_new_id()? {
        bail!(
            "id {id:?} is new to this node and names no depot, so another depot may have applied it; if it was never \
             sent before, use --id {:?} or add --first-try",
            client.create_id(&id)?
        );
    }
    let mut body = arguments.answers.create_body(&request)?;
    if is_id_generated {
        print_diagnostic(format!("submitting with --id {id}; add that option if you repeat the command"));
    }
    let mut first_deadline = Some(deadline);
    let result = answer_questions(&mut body, |body| {
        // The timeout starts again after each answer.
        let deadline = first_deadline.take().unwrap_or_else(|| Instant::now() + timeout);
        if no_wait {
            client.with_deadline(deadline).retry_until(deadline, |client| client.submit_entry(&id, body, 0))
        } else {
            client.commit_entry(&id, body, deadline)
        }
    })?;
    let retry_hint = format!("entry is not confirmed; repeat the command with --id {id:?} to learn its outcome");
    let reply = match result {
        Err(error @ ClientError::PossibleRetry { .. }) => {
            bail!("{error}; if id {id:?} is new, repeat the command with --first-try")
        }
        Err(error) if !error.is_final_refusal() => Err(error).context(retry_hint.clone())?,
        result => result?,
    };
    if arguments.json { print_json(&reply) } else { print_reply(&reply, &catalog) }
        .with_context(|| format!("the node has the entry; repeat the command with --id {id:?} to learn its outcome"))?;
    let Handover { code, reason, .. } = reply.handover;
    match code {
        HandoverCode::HandOver | HandoverCode::HandOverOffline => Ok(()),
        HandoverCode::Recorded | HandoverCode::StoredOffline => Ok(()),
        // The node accepts a withdrawal even if its offline counter has closed.
        HandoverCode::Waiting if is_offline && request.target_id.is_none() => {
            bail!(
                "entry {id:?} waits for the ledger, and the offline counter has not accepted it; withdraw it, and use a new id"
            )
        }
        HandoverCode::Waiting if no_wait => Ok(()),
        HandoverCode::Waiting => bail!(retry_hint),
        HandoverCode::Rejected => bail!("entry rejected: {reason}"),
        HandoverCode::Unknown => bail!("entry {id:?} is not confirmed: {reason}"),
        _ => bail!("do not act on entry {id:?}: {reason}"),
    }
}

/// Fails if `id` was tried at another depot with an entry that may equal `request`.
fn check_other_depots(client: &Client, id: &str, request: &EntryRequest, catalog: &Catalog) -> anyhow::Result<()> {
    let spellings = Vec::from_iter(catalog.items.iter().map(|item| (&item.code, &item.name, &item.unit, &item.packs)));
    let is_same_catalog = client.bind_catalog(id, blake3::hash(&serde_json::to_vec(&spellings)?).as_bytes())?;
    // Only an item of the genesis has an opening stock, so this is a lower bound.
    let genesis_item_count = catalog.items.iter().rposition(|item| item.opening_stock > 0).map_or(0, |index| index + 1);
    Ok(client.check_other_depots(id, |earlier_request: &EntryRequest| {
        // Either try may lack answers that the other has.
        let (request, earlier_request) =
            (&request.with_answers_of(earlier_request), &earlier_request.with_answers_of(request));
        if is_same_catalog {
            return request.has_same_content(earlier_request, catalog);
        }
        request.may_resolve_to(earlier_request, catalog, genesis_item_count)
            || earlier_request.may_resolve_to(request, catalog, genesis_item_count)
    })?)
}

/// Returns the depot that `name` denotes now, and denoted at the entry's first try.
fn find_counterparty(name: &str, depot: Option<u16>, first_depot: Option<u16>) -> anyhow::Result<u16> {
    if let Some((depot, first_depot)) = depot.zip(first_depot).filter(|(depot, first_depot)| depot != first_depot) {
        bail!(
            "{name:?} is depot {depot}, but was depot {first_depot} at this id's first try, which may have applied; \
             repeat the command with --counterparty {first_depot} to learn its outcome"
        );
    }
    first_depot.or(depot).with_context(|| format!("no depot is named {name:?}"))
}

fn print_reply(reply: &EntryReply, catalog: &Catalog) -> anyhow::Result<()> {
    let id = &reply.id;
    if let Some(outcome) = reply.offline_outcome.filter(|_| !reply.is_applied()) {
        return print_offline_reply(reply, outcome, catalog);
    }
    let (Some(outcome), Some(height), Some(index), Some(sequence)) =
        (&reply.verdict.outcome, reply.height, reply.index, reply.sequence)
    else {
        return print_line(format!(
            "{id}: {}",
            if reply.status == EntryStatus::Unknown { "unknown" } else { "pending" }
        ));
    };
    print_line(format!("{id}: {outcome} at height {height}, index {index}\nentry number {sequence}"))?;
    if !reply.verdict.over_allowance.is_empty() {
        print_line(format!("the household is over its allowance of {}", reply.verdict.over_allowance.join(", ")))?;
    }
    let movements = reply.movements.iter().flatten().map(|movement| {
        let quantity = format_quantity(catalog, &movement.item, movement.quantity);
        let lot = movement.lot.as_ref().map(|lot| format!("lot {lot}"));
        [movement.kind.to_string(), movement.item_name.clone(), quantity, lot.unwrap_or_default()]
    });
    let remainders = reply.verdict.remainders.iter().map(|remainder| {
        let quantity = format_quantity(catalog, &remainder.item, remainder.available);
        ["available".into(), remainder.item.clone(), quantity, String::new()]
    });
    let rows = Vec::from_iter(movements.chain(remainders));
    if rows.is_empty() { Ok(()) } else { print_table(rows) }
}

fn print_offline_reply(reply: &EntryReply, outcome: OfflineOutcome, catalog: &Catalog) -> anyhow::Result<()> {
    let text = match outcome {
        OfflineOutcome::HandOver => "hand over offline; no other depot has seen it",
        OfflineOutcome::Stored => "stored offline; no other depot has seen it",
        OfflineOutcome::Booked => "booked by an earlier copy",
    };
    print_line(format!("{}: {text}", reply.id))?;
    let entry = &reply.entry;
    let single_line =
        entry.item.as_ref().zip(entry.quantity.as_ref()).map(|(item, quantity)| (item, quantity, &entry.lot));
    let lines = entry.lines.iter().flatten().map(|line| (&line.item, &line.quantity, &line.lot)).chain(single_line);
    let rows = Vec::from_iter(lines.filter_map(|(item, quantity, lot)| {
        let &Quantity::BaseUnits(quantity) = quantity else { return None };
        let lot = lot.as_ref().map(|lot| format!("lot {lot}"));
        Some([item.clone(), format_quantity(catalog, item, quantity), lot.unwrap_or_default()])
    }));
    if rows.is_empty() { Ok(()) } else { print_table(rows) }
}
