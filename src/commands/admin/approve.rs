//! `slotledger admin approve`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotledger_ceremony::read_secret_key;
use slotledger_client::Client;
use slotledger_crypto::Scheme;
use slotledger_http_api::PendingProposals;
use slotledger_ledger::{AdminError, DecidedProposal, replace_hidden_characters};

use super::messages::commit_message;
use super::pending::VerifiedProposal;
use super::preconditions::{check_bundle, check_quorum, fetch_chain_id};
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line};

/// As an officer, read a pending proposal and approve it
///
/// Needs a supervisor token of any node. The key stays on this computer, and the text is derived here from the signed
/// bytes. The last approval applies the proposal. Repeating the command is safe.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proposal's id from `admin pending`, or without --yes its start
    id: String,
    /// The officer's .key file
    #[arg(long = "secret-key", value_name = "FILE")]
    secret_key_path: PathBuf,
    /// Do not ask; the whole id then determines the text that is approved
    #[arg(long)]
    yes: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let secret_key = read_secret_key(&arguments.secret_key_path)?;
    let client = arguments.connection.connect()?;
    let fetch_list =
        |id: &str| client.retry_until(arguments.timeout.compute_deadline(), |client| client.list_proposals(id));
    let (list, chain_id) = (fetch_list(&arguments.id)?, fetch_chain_id(&client)?);
    let Some(proposal) = VerifiedProposal::select(list.proposals, &chain_id, &arguments.id)? else {
        let [decided] = &list.decided[..] else {
            bail!(
                "no such proposal is pending: {} is no id from `admin pending`, or its proposal has ended",
                arguments.id
            )
        };
        return print_decision(decided, arguments.json);
    };
    let officer = client.get_admin_view()?.content.officers.find_index(&secret_key.public_key())?;
    let (id, publication) = (proposal.id.to_string(), &proposal.reply.publication);
    let mut rejection = None;
    if !proposal.reply.approvers.contains(&officer) {
        print_diagnostic(proposal.format_text(list.threshold));
        check_proposal(&client, &proposal)?;
        match arguments.yes {
            true => ensure!(proposal.id.is_equal_to(&arguments.id), "--yes needs the whole id"),
            false => ask_for_approval()?,
        }
        let signature = Scheme::bls().sign(&secret_key, &publication.get_message(&chain_id));
        rejection = commit_message(&client, &publication.to_approval_requests(officer, signature), &arguments.timeout)?;
    }
    let PendingProposals { threshold, proposals, decided, .. } = fetch_list(&id)?;
    if let [decided] = &decided[..] {
        return print_decision(decided, arguments.json);
    }
    let reply = proposals.first().filter(|reply| reply.approvers.contains(&officer));
    let approval_count =
        reply.with_context(|| rejection.unwrap_or(AdminError::NotPending.to_string()))?.approvers.len();
    match arguments.json {
        true => print_json(
            &json!({"id": id, "status": "pending", "approval_count": approval_count, "threshold": threshold}),
        ),
        false => print_line(format!("approved; the proposal has {approval_count} of {threshold} approvals")),
    }
}

/// Fails if the ledger would reject the first operation of `proposal`, or stall after it.
fn check_proposal(client: &Client, proposal: &VerifiedProposal) -> anyhow::Result<()> {
    if let Some(error) = proposal.find_error() {
        bail!("the proposal cannot be approved: {error}");
    }
    let (proposals, _) = proposal.content.as_ref().map_err(Clone::clone)?;
    check_bundle(client, proposals)?;
    check_quorum(client, proposals)
}

fn ask_for_approval() -> anyhow::Result<()> {
    ensure!(io::stdin().is_terminal(), "to approve this text, repeat the command with the whole id and --yes");
    print_diagnostic("Type yes to approve this proposal:");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(answer.trim().eq_ignore_ascii_case("yes"), "the proposal was not approved");
    Ok(())
}

/// Prints what became of each operation, and fails if one was rejected or dropped.
fn print_decision(decided: &DecidedProposal, is_json: bool) -> anyhow::Result<()> {
    let DecidedProposal { id, nonces, results } = decided;
    let mut errors = Vec::new();
    for nonce in nonces {
        let result = results.iter().find(|result| result.nonce == *nonce);
        let text = match result.map(|result| (&result.operation, result.height, &result.error)) {
            None => "scheduled".to_owned(),
            Some((operation, height, None)) => format!("{operation} applied at height {height}"),
            Some((operation, _, Some(error))) => {
                errors.push(format!("{operation} with nonce {nonce} was rejected: {error}"));
                continue;
            }
        };
        if !is_json {
            print_line(replace_hidden_characters(&format!("nonce {nonce}: {text}")))?;
        }
    }
    if is_json {
        print_json(&json!({"id": id, "status": "decided", "nonces": nonces, "results": results}))?;
    }
    ensure!(errors.is_empty(), replace_hidden_characters(&errors.join("; ")));
    Ok(())
}
