//! `slotledger admin publish` and `slotledger admin withdraw`.

use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::json;
use slotledger_ledger::AdminError;

use super::documents::{ProposalFile, Signable};
use super::messages::commit_message;
use super::pending::VerifiedProposal;
use super::preconditions::{check_chain, check_draft, check_quorum, fetch_chain_id};
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Send a proposal file to every node, where officers can approve it
///
/// Needs a supervisor token. Repeating the command at the same node publishes nothing twice.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proposal file
    #[arg(value_name = "PROPOSAL")]
    proposal_path: PathBuf,
    /// Print the pending proposal as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// End a pending proposal with its approvals, at the depot that published it
#[derive(clap::Args)]
pub struct WithdrawArguments {
    /// The proposal's id, or its start
    id: String,
    /// Print the whole id as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (file, path) = (ProposalFile::read(&arguments.proposal_path)?, arguments.proposal_path.display());
    let [Signable::Bundle(bundle)] = &file.list_signables()?[..] else {
        bail!(
            "{path} was written before rule version 4, or has a register in several parts; propose it again, or use \
             `admin sign` and `admin submit`"
        );
    };
    let client = arguments.connection.connect()?;
    check_chain(&client, &file.chain_id)?;
    let (depot, body_hash) = (client.get_session()?.depot, bundle.compute_body_hash());
    let find_publication = || {
        let list = client.retry_until(arguments.timeout.compute_deadline(), |client| client.list_proposals(""))?;
        let reply = list
            .proposals
            .into_iter()
            .find(|it| (it.publication.publisher, it.publication.body_hash) == (depot, body_hash));
        anyhow::Ok(reply.map(|reply| (VerifiedProposal::new(reply, &file.chain_id), list.threshold)))
    };
    let (proposal, threshold) = match find_publication()? {
        Some(publication) => publication,
        None => {
            let proposals = bundle.to_proposals(bundle.nonce);
            bundle.verify_labels(&client.get_catalog()?)?;
            check_draft(&client, &proposals)?;
            check_quorum(&client, &proposals)?;
            let rejection = commit_message(&client, &bundle.to_publication_requests()?, &arguments.timeout)?;
            find_publication()?.ok_or_else(|| anyhow!(rejection.unwrap_or(AdminError::NotPending.to_string())))?
        }
    };
    if let Some(error) = proposal.find_error() {
        commit_message(&client, &proposal.reply.publication.to_withdrawal_requests(), &arguments.timeout)?;
        bail!("{path} cannot be approved: {error}");
    }
    if arguments.json { print_json(&proposal.to_json()) } else { print_line(proposal.format_text(threshold)) }
}

pub fn withdraw_proposal(arguments: WithdrawArguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let list =
        client.retry_until(arguments.timeout.compute_deadline(), |client| client.list_proposals(&arguments.id))?;
    let proposal = VerifiedProposal::select(list.proposals, &fetch_chain_id(&client)?, &arguments.id)?;
    let VerifiedProposal { id, reply, .. } = proposal.context(AdminError::NotPending)?;
    ensure!(
        client.get_session()?.depot == reply.publication.publisher,
        "only {}, which published the proposal, can withdraw it",
        reply.publication.publisher_name
    );
    if let Some(reason) = commit_message(&client, &reply.publication.to_withdrawal_requests(), &arguments.timeout)? {
        bail!(reason);
    }
    if arguments.json {
        print_json(&json!({"id": id.to_string()}))
    } else {
        print_line(format!("proposal {id} is withdrawn"))
    }
}
