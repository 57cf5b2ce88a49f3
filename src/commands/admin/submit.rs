//! `slotledger admin submit`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotledger_client::{Client, EntryReply, EntryStatus};
use slotledger_crypto::{Digest, PublicKey, Scheme, Signature};
use slotledger_ledger::{Catalog, Proposal};

use super::description::{describe_effective_time, describe_proposal};
use super::documents::{ProposalFile, SignatureFile};
use super::preconditions::check_quorum;
use crate::bulk_submission::{TimeoutArguments, commit_in_order};
use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Submit a proposal file with its officers' signatures, and wait for the commit
///
/// Needs a supervisor token. Repeating the command at the same node resumes it and applies nothing twice.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proposal file
    #[arg(value_name = "PROPOSAL")]
    proposal_path: PathBuf,
    /// One signature file for each officer
    #[arg(value_name = "SIGNATURE", required = true)]
    signature_paths: Vec<PathBuf>,
    /// Print the nonces and heights as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let file = ProposalFile::read(&arguments.proposal_path)?;
    let signature_files = read_signature_files(&arguments.signature_paths, &file)?;
    let client = arguments.connection.connect()?;
    let chain_id = hex::encode(file.chain_id);
    ensure!(
        client.get_status()?.chain_id == chain_id,
        "the proposal belongs to chain {chain_id}, and the node to another"
    );
    let mut results = Vec::new();
    for (index, proposal) in file.proposals.into_iter().enumerate() {
        let (nonce, operation, effective_height) =
            (proposal.nonce, proposal.operation.name(), proposal.effective_height);
        let effective_time = describe_effective_time(&proposal);
        let signatures: Vec<_> = signature_files.iter().map(|file| (file.public_key, file.signatures[index])).collect();
        let reply = commit_proposal(
            &client,
            (&file.chain_id, file.catalog.as_ref()),
            proposal,
            &signatures,
            &arguments.timeout,
        );
        let height =
            reply.with_context(|| format!("{operation} with nonce {nonce} is not confirmed"))?.height.unwrap_or(0);
        if !arguments.json {
            let schedule = (effective_height > height).then(|| format!(", effective {effective_time}"));
            print_line(format!(
                "nonce {nonce}: {operation} committed at height {height}{}",
                schedule.unwrap_or_default()
            ))?;
        }
        results.push(
            json!({"nonce": nonce, "operation": operation, "height": height, "effective_height": effective_height}),
        );
    }
    if arguments.json { print_json(&results) } else { Ok(()) }
}

/// Verifies each file by itself, so that an error names the file.
fn read_signature_files(paths: &[PathBuf], proposal_file: &ProposalFile) -> anyhow::Result<Vec<SignatureFile>> {
    let read_file = |path: &PathBuf| {
        let file = SignatureFile::read(path)?;
        let mut pairs = proposal_file.get_messages().zip(&file.signatures);
        let is_valid = file.signatures.len() == proposal_file.proposals.len()
            && pairs.all(|(message, signature)| Scheme::bls().verify(&file.public_key, &message, signature));
        ensure!(is_valid, "{} is not a signature on this proposal file", path.display());
        Ok(file)
    };
    paths.iter().map(read_file).collect()
}

/// Fails unless officers who read `proposal` with `signed_catalog` saw the ledger's own units and names.
fn check_description(client: &Client, proposal: &Proposal, signed_catalog: &Catalog) -> anyhow::Result<()> {
    let [signed_text, actual_text] =
        [signed_catalog, &client.get_catalog()?].map(|catalog| describe_proposal(proposal, catalog));
    ensure!(
        signed_text == actual_text,
        "the officers read {signed_text:?}, but in the ledger it means {actual_text:?}; propose it again"
    );
    Ok(())
}

/// Returns the applied reply of the proposal's last fragment.
fn commit_proposal(
    client: &Client,
    (chain_id, signed_catalog): (&Digest, Option<&Catalog>),
    proposal: Proposal,
    signatures: &[(PublicKey, Signature)],
    timeout: &TimeoutArguments,
) -> anyhow::Result<EntryReply> {
    let view = client.retry_until(timeout.compute_deadline(), Client::get_admin_view)?.content;
    // The ids do not depend on the ledger's officers, because the proposal itself may have replaced them.
    let distinct_signatures: BTreeSet<_> = signatures.iter().map(|(_, signature)| signature.0).collect();
    let content_hash = blake3::hash(&Vec::from_iter(distinct_signatures.into_iter().flatten())).to_hex();
    let format_id =
        |attempt: u32, remaining_count: usize| format!("admin-{}/{attempt}/{remaining_count}", &content_hash[..16]);
    // A node remembers a failed id permanently, so each attempt after a failure needs new ids.
    let mut attempt = 0;
    while let Some(reply) = client.get_entry(&format_id(attempt, 0), 0)? {
        match reply.status {
            _ if reply.is_applied() => return Ok(reply),
            EntryStatus::Pending => break,
            _ => attempt += 1,
        }
    }
    let next_nonce = view.next_nonce;
    ensure!(
        proposal.nonce == next_nonce,
        "the ledger expects nonce {next_nonce}; see `admin status`, and propose again if needed"
    );
    if let Some(signed_catalog) = signed_catalog {
        check_description(client, &proposal, signed_catalog)?;
    }
    check_quorum(client, &proposal.operation)?;
    let requests = proposal.attach_signatures(chain_id, &view.officers, signatures)?.to_requests()?;
    let ids: Vec<_> = (0..requests.len()).rev().map(|remaining_count| format_id(attempt, remaining_count)).collect();
    let entries: Vec<_> = ids.iter().map(String::as_str).zip(&requests).collect();
    let mut replies = commit_in_order(client, &entries, timeout, |index| format!("fragment {index}"))?;
    let reply = replies.pop().context("the proposal has no fragments")?.reply;
    if !reply.is_applied() {
        bail!(
            "{}",
            reply.verdict.reason.as_deref().unwrap_or("the node lost its disk; see `admin status` for the result")
        );
    }
    Ok(reply)
}
