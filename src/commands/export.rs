//! `slotledger export`.

use std::path::PathBuf;

use anyhow::Context;
use slotledger_client::Client;
use slotledger_http_api::{BlockReply, CommitteeChangeReply, CommitteeChanges};
use slotledger_ledger::{Batch, Block, Genesis};
use slotledger_records::receipt::{
    CertifiedHeader, CommitteeChange, Disclosure, Receipt, ReceiptError, ReceiptSource, read_receipt_source,
};
use slotledger_records::report::Month;

use super::report::{TableArguments, open_archive};
use super::{export_archive, export_movements, export_register};
use crate::connection::ConnectionArguments;
use crate::output::print_json;

/// Export the whole ledger, one entry's receipt, or entries or households for a spreadsheet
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
        /// Consent to a receipt that shows every entry of its block, which a block of rule version 1 requires
        #[arg(long)]
        disclose_block: bool,
        /// Has no effect: a receipt is always JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Print the node's households as CSV, with their sizes and home depots
    Register(export_register::Arguments),
    /// Print all depots' stock movements from a node: one JSON page a line, each with the cursor that continues after it
    Movements(export_movements::Arguments),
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
        Export::Receipt { id, height, index, archive_path, disclose_block, connection, .. } => {
            let disclosure = if disclose_block { Disclosure::WholeBlock } else { Disclosure::SingleEntry };
            if let (Some(path), Some(height), Some(index)) = (archive_path, height, index) {
                let archive = open_archive(&path)?;
                return print_receipt(archive.genesis(), read_receipt_source(&archive, height)?, index, disclosure);
            }
            let client = connection.connect()?;
            let (height, index) = height.zip(index).map_or_else(|| find_entry(&client, &id.unwrap_or_default()), Ok)?;
            print_receipt(&client.get_genesis()?, fetch_receipt_source(&client, height)?, index, disclosure)
        }
        Export::Register(arguments) => export_register::run(&arguments),
        Export::Movements(arguments) => export_movements::run(&arguments),
        Export::Entries { table, month, depot } => table.print_entries(month, depot),
    }
}

fn find_entry(client: &Client, id: &str) -> anyhow::Result<(u64, usize)> {
    let reply = client.get_entry(id, 0)?.with_context(|| format!("the node has no entry with id {id:?}"))?;
    let (height, index) = reply.height.zip(reply.index).with_context(|| format!("entry {id:?} is not committed"))?;
    Ok((height, index.try_into()?))
}

fn fetch_receipt_source(client: &Client, height: u64) -> anyhow::Result<ReceiptSource> {
    let BlockReply { header, certificate, entries, salt, .. } = client.get_block(height)?;
    let batches = entries.chunk_by(|left, right| left.depot == right.depot).map(|entries| Batch {
        depot: entries[0].depot,
        entries: entries.iter().map(|entry| entry.encoded.clone()).collect(),
    });
    let block = Block { height, batches: batches.collect() };
    let applied_flags = entries.iter().map(|entry| entry.verdict.is_applied()).collect();
    let cards = entries.iter().map(|entry| entry.entry.household).collect();
    // A node that has the block has every earlier change.
    let CommitteeChanges { changes, .. } = client.with_stale_reads(true).get_committee_changes()?;
    let committee_changes = (changes.into_iter())
        .filter(|change| change.height < height)
        .map(|CommitteeChangeReply { header, certificate, committee, .. }| {
            let committee = serde_json::from_value(committee)?;
            Ok(CommitteeChange { certified_header: CertifiedHeader { header, certificate }, committee })
        })
        .collect::<anyhow::Result<_>>()?;
    let certified_header = CertifiedHeader { header, certificate };
    Ok(ReceiptSource { block, applied_flags, salt, cards, certified_header, committee_changes })
}

fn print_receipt(genesis: &Genesis, source: ReceiptSource, index: usize, disclosure: Disclosure) -> anyhow::Result<()> {
    match Receipt::new(genesis, source, index, disclosure) {
        Err(error @ ReceiptError::DisclosesBlock { .. }) => {
            anyhow::bail!("{error}; pass --disclose-block to accept that")
        }
        receipt => print_json(&receipt?),
    }
}
