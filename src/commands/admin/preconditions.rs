//! Refuses a proposal that the ledger would reject, or after which nothing would commit.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use slotledger_client::Client;
use slotledger_http_api::{DepotCondition, DepotHealth, ProposalPrediction, Signers};
use slotledger_ledger::{Committee, Operation, Proposal};

/// This many registrations fit in the body of a request.
const MAX_PREDICTED_REGISTRATIONS: usize = 150;
/// A depot that has missed a block or a few frames takes part again within this time.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(500);
const PREDICTION_TIMEOUT: Duration = Duration::from_secs(60);

pub fn fetch_committee(client: &Client) -> anyhow::Result<Committee> {
    let Signers { nodes, .. } = client.get_committee()?;
    let (public_keys, weights) = nodes.into_iter().map(|node| (node.public_key, node.weight)).unzip();
    Ok(Committee::new(public_keys, weights)?)
}

/// Fails with the ledger's reason if it would reject `proposal`, or drop it when it is due.
pub fn check_prediction(client: &Client, proposal: &Proposal) -> anyhow::Result<()> {
    let operations = match &proposal.operation {
        Operation::RegisterHouseholds(lines) => {
            Vec::from_iter(lines.chunks(MAX_PREDICTED_REGISTRATIONS).map(|it| Operation::RegisterHouseholds(it.into())))
        }
        operation => vec![operation.clone()],
    };
    for operation in operations {
        let body = Proposal { operation, ..*proposal };
        let deadline = Instant::now() + PREDICTION_TIMEOUT;
        let ProposalPrediction { error } = client.retry_until(deadline, |client| client.predict_proposal(&body))?;
        if let Some(error) = error {
            bail!("the ledger would reject this {}: {error}", proposal.operation.name());
        }
    }
    Ok(())
}

/// Fails unless the nodes that take part now make a quorum after `operation`. A new node can start only after the
/// operation has committed, and officers cannot take an operation back while nothing commits.
pub fn check_quorum(client: &Client, operation: &Operation) -> anyhow::Result<()> {
    if operation.rotation().is_none() {
        return Ok(());
    }
    let committee = fetch_committee(client)?;
    let next_committee = operation.derive_committee(&committee)?;
    let is_single_resumption = matches!(operation, Operation::ResumeDepots { depots, .. } if depots.len() == 1);
    let start = Instant::now();
    let is_working = |health: &DepotHealth| {
        let index = usize::from(health.depot);
        // One running node catches up by itself, and there is no smaller step.
        let is_returning = is_single_resumption && health.condition == DepotCondition::EvictedTransmitting;
        // A replaced node marks its depot for ten minutes, but only the node with the present key is heard.
        let is_replacement_running = health.condition == DepotCondition::OldKey
            && health.last_heard_age_s.is_some_and(|age_s| age_s < start.elapsed().as_secs())
            && health.lag_blocks.is_some_and(|lag_blocks| lag_blocks <= 1);
        (health.condition == DepotCondition::Ok || is_returning || is_replacement_running)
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
             These do not take part: {}. Make one change at a time, and start each depot's node before the next",
            operation.name(),
            next_committee.quorum(),
            next_committee.members().len(),
            working_depots.len(),
            Vec::from_iter(other_depots.into_iter().map(|health| health.name)).join(", ")
        );
        thread::sleep(HEALTH_POLL_INTERVAL);
    }
}
