//! Refuses a proposal that the ledger would reject, or after which nothing would commit.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use hex::FromHex;
use slotledger_client::Client;
use slotledger_crypto::Digest;
use slotledger_http_api::{DepotCondition, DepotHealth, ProposalPrediction, Signer, Signers};
use slotledger_ledger::{Committee, JOINING_WEIGHT, Operation, Proposal, replace_hidden_characters};

use crate::output::print_diagnostic;

/// This many registrations fit in the body of a request.
const MAX_PREDICTED_REGISTRATIONS: usize = 150;
/// A depot that has missed a block or a few frames takes part again within this time.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(500);
const PREDICTION_TIMEOUT: Duration = Duration::from_secs(60);

pub fn fetch_chain_id(client: &Client) -> anyhow::Result<Digest> {
    Digest::from_hex(client.get_status()?.chain_id).context("the node's chain_id is malformed")
}

pub fn check_chain(client: &Client, chain_id: &Digest) -> anyhow::Result<()> {
    let is_same_chain = fetch_chain_id(client)? == *chain_id;
    ensure!(is_same_chain, "the proposal belongs to chain {}, and the node to another", hex::encode(chain_id));
    Ok(())
}

pub fn fetch_committee(client: &Client) -> anyhow::Result<Committee> {
    let Signers { nodes, .. } = client.get_committee()?;
    let get_weight = |node: &Signer| if node.is_joining { JOINING_WEIGHT } else { node.weight };
    let (public_keys, weights) = nodes.iter().map(|node| (node.public_key, get_weight(node))).unzip();
    Ok(Committee::new(public_keys, weights)?)
}

/// Fails with the ledger's reason if it would reject the first of `proposals`. A thief can make a later one fail, and must
/// not thereby avert the first, so that gives a warning.
pub fn check_bundle(client: &Client, proposals: &[Proposal]) -> anyhow::Result<()> {
    check_prediction(client, &proposals[..1])?;
    if proposals.len() > 1
        && let Some(error) = find_predicted_error(client, proposals)?
    {
        print_diagnostic(format!("warning: the ledger would now drop {}", replace_hidden_characters(&error)));
    }
    Ok(())
}

/// As [`check_prediction`] for the author of `proposals`. An eviction cannot wait until its further operations are valid.
pub fn check_draft(client: &Client, proposals: &[Proposal]) -> anyhow::Result<()> {
    match proposals[0].operation.list_evicted_depots().is_empty() {
        true => check_prediction(client, proposals),
        false => check_bundle(client, proposals),
    }
}

/// Fails with the ledger's reason if it would reject one of `proposals`, or drop it when it is due.
fn check_prediction(client: &Client, proposals: &[Proposal]) -> anyhow::Result<()> {
    match find_predicted_error(client, proposals)? {
        Some(error) => bail!("the ledger would reject this {}: {error}", name_proposals(proposals)),
        None => Ok(()),
    }
}

/// Returns the reason with which [`check_prediction`] fails.
pub fn find_predicted_error(client: &Client, proposals: &[Proposal]) -> anyhow::Result<Option<String>> {
    let bodies = match proposals {
        [proposal @ Proposal { operation: Operation::RegisterHouseholds(lines), .. }] => {
            let create_body =
                |lines: &[_]| vec![Proposal { operation: Operation::RegisterHouseholds(lines.into()), ..*proposal }];
            lines.chunks(MAX_PREDICTED_REGISTRATIONS).map(create_body).collect()
        }
        _ => vec![proposals.to_vec()],
    };
    for body in bodies {
        let deadline = Instant::now() + PREDICTION_TIMEOUT;
        let ProposalPrediction { error } = client.retry_until(deadline, |client| client.predict_proposals(&body))?;
        if error.is_some() {
            return Ok(error);
        }
    }
    Ok(None)
}

fn name_proposals(proposals: &[Proposal]) -> &'static str {
    if let [proposal] = proposals { proposal.operation.name() } else { "proposal" }
}

/// Fails unless the nodes that take part now make a quorum after `proposals`. A new node can start only after the
/// operation has committed, and officers cannot take an operation back while nothing commits.
pub fn check_quorum(client: &Client, proposals: &[Proposal]) -> anyhow::Result<()> {
    let operations = proposals.iter().map(|proposal| &proposal.operation);
    let changes = Vec::from_iter(operations.filter(|operation| operation.rotation().is_some()));
    if changes.is_empty() {
        return Ok(());
    }
    // The node refuses to predict a rotation with false envelopes.
    find_predicted_error(client, proposals)?;
    let committee = fetch_committee(client)?;
    let next_committee = changes.iter().try_fold(committee.clone(), |committee, it| it.derive_committee(&committee))?;
    let start = Instant::now();
    let is_working = |health: &DepotHealth| {
        let index = usize::from(health.depot);
        // A replaced node marks its depot for ten minutes, but only the node with the present key is heard.
        let is_replacement_running = health.condition == DepotCondition::OldKey
            && health.last_heard_age_s.is_some_and(|age_s| age_s < start.elapsed().as_secs())
            && health.lag_blocks.is_some_and(|lag_blocks| lag_blocks <= 1);
        (health.condition == DepotCondition::Ok || is_replacement_running)
            && committee.public_keys().get(index) == next_committee.public_keys().get(index)
    };
    let deadline = start + HEALTH_TIMEOUT;
    loop {
        let depots = client.get_status()?.depots.into_iter().filter(|it| next_committee.members().contains(it.depot));
        let (working_depots, other_depots): (Vec<_>, Vec<_>) = depots.partition(is_working);
        if working_depots.len() >= next_committee.quorum() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "after this {}, a commit needs {} of {} depots, but only {} of them take part now, so nothing would commit. \
             These do not take part: {}. Make one change at a time, or add depots with add-depots",
            name_proposals(proposals),
            next_committee.quorum(),
            next_committee.members().len(),
            working_depots.len(),
            Vec::from_iter(other_depots.into_iter().map(|health| health.name)).join(", ")
        );
        thread::sleep(HEALTH_POLL_INTERVAL);
    }
}
