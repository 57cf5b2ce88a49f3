//! Gathers a run record from the nodes and the logs.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use slotledger_client::{AtHeight, Balances, Client};
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{BlockEntry, BlockReply};
use slotledger_scenario::{BalanceRow, CommitRow, FrameRow, LedgerRow, Outcome};

use crate::clock::ChannelClock;
use crate::cluster::{COMMIT_LOG_FILE, FRAME_LOG_FILE};
use crate::{Cluster, ClusterDirectory};

const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the ledger and the balances of the running node outside `excluded_nodes` that got furthest with no
/// gap in its history.
pub(crate) fn fetch_ledger(
    cluster: &Cluster,
    excluded_nodes: &BTreeSet<NodeIndex>,
) -> anyhow::Result<(Vec<LedgerRow>, Vec<BalanceRow>)> {
    let candidates =
        cluster.get_node_indexes().filter(|node| cluster.is_node_running(*node) && !excluded_nodes.contains(node));
    let get_height = |node| {
        let status = cluster.create_client(node).ok()?.get_status().ok()?;
        status.history_gaps.is_empty().then_some((status.height, node))
    };
    let (_, node) = candidates
        .filter_map(get_height)
        .max()
        .context("no honest node with the full history answers at the end of the run")?;
    read_ledger(&cluster.create_client(node)?).with_context(|| format!("cannot read the ledger of node {node}"))
}

fn read_ledger(client: &Client) -> anyhow::Result<(Vec<LedgerRow>, Vec<BalanceRow>)> {
    // The record describes the node's disk, whether or not the node has caught up.
    let query = [("allow_stale", true.to_string())];
    let reply: AtHeight<Balances> = client.read("/v1/balances", &query)?;
    let mut ledger = Vec::new();
    for height in 1..=reply.height {
        let read_block = |client: &Client| client.read_raw(&format!("/v1/blocks/{height}"), &query);
        let response = client.retry_until(Instant::now() + READ_TIMEOUT, read_block)?;
        let block: BlockReply = serde_json::from_reader(std::io::BufReader::new(response.into_body().into_reader()))?;
        for BlockEntry { index, depot, entry, verdict, .. } in block.entries {
            let outcome = if verdict.is_applied() { Outcome::Applied } else { Outcome::Rejected };
            ledger.extend(LedgerRow::from_request(height, index as u32, depot, entry, outcome));
        }
    }
    let balances =
        reply.content.balances.into_iter().map(|row| BalanceRow { depot: row.depot, item: row.item, stock: row.stock });
    Ok((ledger, balances.collect()))
}

/// Merges the nodes' commit logs, in the order of the medium's clock.
pub(crate) fn read_commits(directory: &ClusterDirectory, clock: ChannelClock) -> anyhow::Result<Vec<CommitRow>> {
    #[derive(Deserialize)]
    struct LogRow(i64, u64, #[serde(with = "hex")] [u8; 32], #[serde(with = "hex")] [u8; 32]);

    let mut commits = Vec::new();
    for node in 0..directory.node_count() as NodeIndex {
        let path = directory.get_node_directory(node).join(COMMIT_LOG_FILE);
        // A node that never started has no log.
        if path.exists() {
            commits.extend(read_log(&path, false)?.into_iter().map(
                |LogRow(unix_us, height, block_hash, state_root)| CommitRow {
                    node,
                    time_us: clock.convert_unix_us(unix_us),
                    height,
                    block_hash,
                    state_root,
                },
            ));
        }
    }
    commits.sort_by_key(|commit| commit.time_us);
    Ok(commits)
}

/// Reads the medium's frame log.
pub(crate) fn read_frames(directory: &ClusterDirectory) -> anyhow::Result<Vec<FrameRow>> {
    read_log(&directory.path().join(FRAME_LOG_FILE), true)
}

fn read_log<Row: DeserializeOwned>(path: &Path, has_header: bool) -> anyhow::Result<Vec<Row>> {
    (csv::ReaderBuilder::new().has_headers(has_header).from_path(path))
        .and_then(|reader| reader.into_deserialize().collect())
        .with_context(|| format!("cannot read {}", path.display()))
}
