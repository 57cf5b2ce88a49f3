//! `slotledger verify`.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::Context;
use slotledger_ceremony::files::{read_json, read_text};
use slotledger_ledger::Genesis;
use slotledger_records::archive::{Archive, ArchiveError, CertificateCheck, VerifiedArchive, verify_archive};
use slotledger_records::receipt::Receipt;

use crate::output::{print_json, print_line};
use crate::progress::create_progress_bar;

/// Check an archive or a receipt against the genesis file, without a node
///
/// Fails, and names the first bad height, if any byte was altered.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `export archive` or `export receipt`
    file: PathBuf,
    /// Your own copy of genesis.json
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: PathBuf,
    /// Verify only the last certificate of each segment. That proves the entries much faster, but overlooks a bad
    /// certificate on another block
    #[arg(long)]
    checkpoint_certificates: bool,
    /// Has no effect: every certificate is verified by default
    #[arg(long, conflicts_with = "checkpoint_certificates")]
    all_certificates: bool,
    /// Print what the file proves as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { file, genesis_path, checkpoint_certificates, json, .. } = arguments;
    let genesis: Genesis = read_json(&genesis_path)?;
    if open_file(&file)?.fill_buf()?.trim_ascii_start().starts_with(b"{") {
        let describe_failure = || format!("{} is invalid", file.display());
        let receipt = Receipt::from_json(&read_text(&file)?).with_context(describe_failure)?;
        let claim = receipt.verify(&genesis).with_context(describe_failure)?;
        if json {
            return print_json(claim);
        }
        let outcome = if claim.is_applied { "applied" } else { "rejected" };
        let (depot, height, index, entry) =
            (claim.depot, claim.height, claim.index, serde_json::to_string(&claim.entry)?);
        return print_line(format!(
            "valid: this entry of depot {depot} was {outcome} at height {height}, index {index}\n{entry}"
        ));
    }
    let certificate_check = if checkpoint_certificates { CertificateCheck::Checkpoints } else { CertificateCheck::All };
    print_verified_archive(&verify_archive_file(&file, &genesis, certificate_check)?, json)
}

pub(super) fn open_file(path: &Path) -> anyhow::Result<BufReader<File>> {
    Ok(BufReader::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?))
}

/// Opens the archive at `path` for reading its blocks.
pub(super) fn open_blocks(path: &Path) -> anyhow::Result<Archive<BufReader<File>>> {
    Archive::open_without_totals(open_file(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Verifies the archive at `path` with a progress bar.
pub(super) fn verify_archive_file(
    path: &Path,
    genesis: &Genesis,
    certificate_check: CertificateCheck,
) -> anyhow::Result<VerifiedArchive> {
    verify_with_progress(open_file(path)?, genesis, certificate_check)
        .with_context(|| format!("{} is invalid", path.display()))
}

pub(super) fn verify_with_progress(
    input: impl Read + Seek,
    genesis: &Genesis,
    certificate_check: CertificateCheck,
) -> Result<VerifiedArchive, ArchiveError> {
    let bar = create_progress_bar("verifying", 0);
    let report_progress = |height, last_height| {
        bar.set_length(last_height);
        bar.set_position(height);
    };
    verify_archive(input, genesis, certificate_check, report_progress)
}

pub(super) fn print_verified_archive(archive: &VerifiedArchive, is_json: bool) -> anyhow::Result<()> {
    if is_json {
        return print_json(archive);
    }
    let VerifiedArchive { height, date, entry_count, state_root, committee_change_heights, .. } = archive;
    let change_count = committee_change_heights.len();
    print_line(format!(
        "valid up to height {height} ({date}): {entry_count} entries, {change_count} committee changes"
    ))?;
    print_line(format!("state root {}", hex::encode(state_root)))
}
