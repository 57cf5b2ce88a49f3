//! `slotledger export`.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use serde::Deserialize;
use slotledger_client::Client;
use slotledger_ledger::{Batch, Block, CertifiedBlock, Committee, EncodedEntry, Genesis};
use slotledger_node::decode_history;
use slotledger_records::archive::{ArchiveWriter, CertificateCheck};
use slotledger_records::receipt::{CertifiedHeader, CommitteeChange, Receipt, extract_receipt};
use slotledger_records::report::{EntryRow, Month, for_each_entry_row};
use tempfile::NamedTempFile;

use super::report::{TableArguments, open_archive};
use super::verify::{print_verified_archive, verify_archive_file};
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::print_json;
use crate::progress::create_progress_bar;

/// Export the whole ledger, one entry's receipt, or entries for a spreadsheet
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    export: Export,
}

#[derive(clap::Subcommand)]
enum Export {
    /// Write the node's history to a file for `verify`, `report` and `restore`, or bring that file up to date
    Archive {
        /// The archive to create or update
        #[arg(value_name = "ARCHIVE")]
        archive_path: PathBuf,
        /// Print the archive's height and state root as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        timeout: TimeoutArguments,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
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
        /// Show only this depot's entries
        #[arg(long)]
        depot: Option<u16>,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.export {
        Export::Archive { archive_path, json, timeout, connection } => {
            export_archive(&connection.connect()?, &archive_path, &timeout, json)
        }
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
        Export::Entries { table, month, depot } => export_entries(&table, month, depot),
    }
}

fn export_entries(table: &TableArguments, month: Option<Month>, depot: Option<u16>) -> anyhow::Result<()> {
    let archive = open_archive(&table.archive_path)?;
    if table.json {
        let mut output = BufWriter::new(std::io::stdout().lock());
        let write_row = |row| anyhow::Ok(writeln!(output, "{}", serde_json::to_string(&row)?)?);
        for_each_entry_row(&archive, month, depot, write_row)?;
        return Ok(output.flush()?);
    }
    let mut writer = table.create_writer(EntryRow::COLUMNS)?;
    for_each_entry_row(&archive, month, depot, |row| anyhow::Ok(writer.write_row(&row)?))?;
    Ok(writer.finish()?)
}

/// Replaces the file at `path` only once its successor is complete, synced and verified.
fn export_archive(client: &Client, path: &Path, timeout: &TimeoutArguments, is_json: bool) -> anyhow::Result<()> {
    let genesis: Genesis = client.read("/v1/genesis", &[])?;
    let staged_file = NamedTempFile::new_in(absolute(path)?.with_file_name(""));
    let staged_file = staged_file.with_context(|| format!("cannot write next to {}", path.display()))?;
    let output = BufWriter::new(staged_file.as_file());
    let mut writer = if path.exists() {
        let archive = open_archive(path)?;
        ensure!(archive.genesis() == &genesis, "{} belongs to another ledger than the node", path.display());
        ArchiveWriter::resume(output, &archive)?
    } else {
        ArchiveWriter::create(output, &genesis)?
    };
    let last_height = client.get_highest_height()?;
    let bar = create_progress_bar("exporting", last_height).with_position(writer.ledger().height());
    while writer.ledger().height() < last_height {
        let from_height = writer.ledger().height() + 1;
        let blocks = fetch_blocks(client, from_height, timeout)?;
        ensure!(!blocks.is_empty(), "the node has no block at height {from_height}");
        blocks.into_iter().try_for_each(|block| writer.append_block(block))?;
        bar.set_position(writer.ledger().height());
    }
    drop(bar);
    writer.finish()?;
    staged_file.as_file().sync_all()?;
    let verified_archive = verify_archive_file(staged_file.path(), &genesis, CertificateCheck::Checkpoints);
    let verified_archive =
        verified_archive.with_context(|| format!("the new content of {} is invalid", path.display()))?;
    staged_file.persist(path).with_context(|| format!("cannot write {}", path.display()))?;
    print_verified_archive(&verified_archive, is_json)
}

fn fetch_blocks(client: &Client, from_height: u64, timeout: &TimeoutArguments) -> anyhow::Result<Vec<CertifiedBlock>> {
    let query = [("from_height", from_height.to_string())];
    let response = client.retry_until(timeout.compute_deadline(), |client| client.read_raw("/v1/history", &query))?;
    Ok(decode_history(&response.into_body().read_to_vec()?)?)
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
