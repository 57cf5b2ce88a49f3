//! `slotledger export`.

use std::path::PathBuf;

use anyhow::Context;
use serde::Deserialize;
use slotledger_client::Client;
use slotledger_ledger::{Batch, Block, Committee, EncodedEntry};
use slotledger_records::receipt::{CertifiedHeader, CommitteeChange, Receipt, extract_receipt};
use slotledger_records::report::Month;

use super::export_archive;
use super::report::{TableArguments, open_archive};
use crate::connection::ConnectionArguments;
use crate::output::print_json;

/// Export the whole ledger, one entry's receipt, or entries for a spreadsheet
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    export: Export,
}

#[derive(clap::Subcommand)]
enum Export {
    /// Write the node's history to a file for `verify`, `report` and `restore`, or bring that file up to date
    Archive(export_archive::Arguments),
    /// Print the proof of one entry's commit, as JSON for `verify`
    Receipt {
        /// The id under which the entry was submitted at this node
        #[arg(long, required_unless_present = "height", conflicts_with_all = ["height", "archive_path"])]
        id: Option<String>,
        /// The height of the entry's block
        #[arg(long, requires = "index")]
        height: Option<u64>,
        /// The entry's index in its block
        #[arg(long, requires = "height")]
        index: Option<usize>,
        /// Read this archive instead of asking a node
        #[arg(long = "archive", value_name = "FILE")]
        archive_path: Option<PathBuf>,
        /// Has no effect: a receipt is always JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Print an archive's entries as CSV, or as JSON Lines with --json
    Entries {
        #[command(flatten)]
        table: TableArguments,
        /// Show only this month, as YYYY-MM
        #[arg(long)]
        month: Option<Month>,
        /// Show only this depot's entries, by index or name
        #[arg(long)]
        depot: Option<String>,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.export {
        Export::Archive(arguments) => export_archive::run(&arguments),
        Export::Receipt { id, height, index, archive_path, connection, .. } => {
            let receipt = match (archive_path, height.zip(index)) {
                (Some(path), Some((height, index))) => extract_receipt(&open_archive(&path)?, height, index)?,
                (_, position) => {
                    let client = connection.connect()?;
                    let (height, index) = position.map_or_else(|| find_entry(&client, &id.unwrap_or_default()), Ok)?;
                    fetch_receipt(&client, height, index)?
                }
            };
            print_json(&receipt)
        }
        Export::Entries { table, month, depot } => table.print_entries(month, depot),
    }
}

fn find_entry(client: &Client, id: &str) -> anyhow::Result<(u64, usize)> {
    let reply = client.get_entry(id, 0)?.with_context(|| format!("the node has no entry with id {id:?}"))?;
    let (height, index) = reply.height.zip(reply.index).with_context(|| format!("entry {id:?} is not committed"))?;
    Ok((height, index.try_into()?))
}

#[derive(Deserialize)]
struct BlockReply {
    #[serde(flatten)]
    certified_header: CertifiedHeader,
    entries: Vec<BlockEntry>,
}

#[derive(Deserialize)]
struct BlockEntry {
    depot: u16,
    encoded: EncodedEntry,
    outcome: String,
}

#[derive(Deserialize)]
struct ChangesReply {
    changes: Vec<ChangeReply>,
}

#[derive(Deserialize)]
struct ChangeReply {
    #[serde(flatten)]
    certified_header: CertifiedHeader,
    committee: Committee,
}

fn fetch_receipt(client: &Client, height: u64, index: usize) -> anyhow::Result<Receipt> {
    let BlockReply { certified_header, entries } = client.get_block(height)?;
    let batches = entries.chunk_by(|left, right| left.depot == right.depot).map(|entries| Batch {
        depot: entries[0].depot,
        entries: entries.iter().map(|entry| entry.encoded.clone()).collect(),
    });
    let block = Block { height, batches: batches.collect() };
    let applied_flags = entries.iter().map(|entry| entry.outcome == "applied").collect();
    let ChangesReply { changes } = client.read("/v1/committee/changes", &[])?;
    let committee_changes = (changes.into_iter())
        .filter(|change| change.certified_header.header.height < height)
        .map(|ChangeReply { certified_header, committee }| CommitteeChange { certified_header, committee })
        .collect();
    let genesis = client.read("/v1/genesis", &[])?;
    Ok(Receipt::new(&genesis, block, applied_flags, index, certified_header, committee_changes)?)
}
