//! `slotledger admin submit`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotledger_client::{Client, EntryReply, EntryStatus};
use slotledger_crypto::{Digest, PublicKey, Scheme, Signature};

use super::documents::{ProposalFile, Signable, SignatureFile};
use super::preconditions::{check_chain, check_quorum};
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
    check_chain(&client, &file.chain_id)?;
    let mut results = Vec::new();
    let mut drop_causes = Vec::new();
    for (index, signable) in file.list_signables()?.iter().enumerate() {
        let proposals = signable.list_proposals();
        let signatures: Vec<_> = signature_files.iter().map(|file| (file.public_key, file.signatures[index])).collect();
        let reply = commit_signable(&client, &file.chain_id, signable, &signatures, &arguments.timeout);
        let describe_failure =
            || format!("{} with nonce {} is not confirmed", proposals[0].operation.name(), proposals[0].nonce);
        let height = reply.with_context(describe_failure)?.height.unwrap_or(0);
        let ledger_results =
            client.retry_until(arguments.timeout.compute_deadline(), Client::get_admin_view)?.content.results;
        for proposal in proposals {
            let (nonce, operation, effective_height) =
                (proposal.nonce, proposal.operation.name(), proposal.effective_height);
            let result = ledger_results.iter().find(|result| (result.nonce, result.height) == (nonce, height));
            if let Some(error) = result.and_then(|result| result.error.as_ref()) {
                drop_causes.push(format!("{operation} with nonce {nonce} was dropped: {error}"));
                continue;
            }
            if !arguments.json {
                let schedule =
                    (effective_height > height).then(|| format!(", effective {}", proposal.describe_effective_time()));
                print_line(format!(
                    "nonce {nonce}: {operation} committed at height {height}{}",
                    schedule.unwrap_or_default()
                ))?;
            }
            results.push(
                json!({"nonce": nonce, "operation": operation, "height": height, "effective_height": effective_height}),
            );
        }
    }
    if arguments.json {
        print_json(&results)?;
    }
    ensure!(drop_causes.is_empty(), "{}", drop_causes.join("; "));
    Ok(())
}

/// Verifies each file by itself, so that an error names the file.
fn read_signature_files(paths: &[PathBuf], proposal_file: &ProposalFile) -> anyhow::Result<Vec<SignatureFile>> {
    let messages = proposal_file.list_messages()?;
    let read_file = |path: &PathBuf| {
        let file = SignatureFile::read(path)?;
        let mut pairs = messages.iter().zip(&file.signatures);
        let is_valid = file.signatures.len() == messages.len()
            && pairs.all(|(message, signature)| Scheme::bls().verify(&file.public_key, message, signature));
        ensure!(is_valid, "{} is not a signature on this proposal file", path.display());
        Ok(file)
    };
    paths.iter().map(read_file).collect()
}

/// Returns the applied reply of the last fragment of `signable`.
fn commit_signable(
    client: &Client,
    chain_id: &Digest,
    signable: &Signable,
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
    let (next_nonce, proposals) = (view.next_nonce, signable.list_proposals());
    ensure!(
        proposals[0].nonce == next_nonce,
        "the ledger expects nonce {next_nonce}; see `admin status`, and propose again if needed"
    );
    if let Signable::Bundle(bundle) = signable {
        bundle.verify_labels(&client.get_catalog()?)?;
    }
    check_quorum(client, &proposals)?;
    let requests = signable.to_requests(chain_id, &view.officers, signatures)?;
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
