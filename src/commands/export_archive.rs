//! `slotledger export archive`.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, BufWriter, Read, Seek};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt as _};
use std::path::{Path, PathBuf, absolute};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use atomic_write_file::AtomicWriteFile;
use atomic_write_file::unix::OpenOptionsExt as _;
use slotledger_client::Client;
use slotledger_http_api::{NodeStatus, decode_history};
use slotledger_ledger::{CertifiedBlock, Genesis, Ledger};
use slotledger_records::archive::{Archive, ArchiveError, ArchiveWriter, CertificateCheck};

use super::verify::{open_blocks, print_verified_archive, verify_with_progress};
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::print_diagnostic;
use crate::progress::create_progress_bar;

/// The start of an archive of any version.
const MAGIC_PREFIX: &[u8] = b"slotledger archive";
/// `atomic-write-file` names a temporary file `.NAME.` and this many random letters and digits.
const TEMPORARY_SUFFIX_BYTES: usize = 6;
/// A node that is only a few blocks behind another gets them within this time.
const STALE_HEIGHT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The archive to create or update
    #[arg(value_name = "ARCHIVE")]
    archive_path: PathBuf,
    /// Export what the node has stored although it has not caught up, as during an outage
    #[arg(long)]
    allow_stale: bool,
    /// Print the archive's height and state root as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Replaces the archive only once its successor is complete, verified and synced.
pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let genesis: Genesis = client.get_genesis()?;
    let describe_failure = || format!("cannot write {}", arguments.archive_path.display());
    let path = resolve_links(&arguments.archive_path).with_context(describe_failure)?;
    let _lock = ExportLock::acquire(&path).with_context(describe_failure)?;
    let staged_file = create_staged_file(&path).with_context(describe_failure)?;
    let output = BufWriter::new(&staged_file);
    // An empty file, as on a USB stick that was unplugged too early, holds nothing that an export could lose.
    let has_content = fs::metadata(&path).is_ok_and(|metadata| metadata.len() > 0);
    let describe_damage = || format!("cannot update {}; rename or delete it, or export to a new file", path.display());
    let previous_archive = has_content.then(|| open_blocks(&path)).transpose().with_context(describe_damage)?;
    let mut writer = if let Some(archive) = &previous_archive {
        ensure!(
            archive.genesis().chain_id() == genesis.chain_id(),
            "{} belongs to another ledger than the node; export to a new file",
            path.display()
        );
        ArchiveWriter::resume(output, archive).with_context(describe_damage)?
    } else {
        ArchiveWriter::create(output, &genesis)?
    };
    let status = client.get_status()?;
    if status.height < client.get_highest_height()? {
        wait_for_seen_height(&client, arguments)?;
    }
    if arguments.allow_stale && status.stale {
        print_diagnostic("note: the node has not caught up; the archive may lack the latest blocks");
    } else if !status.is_recovered {
        print_diagnostic("note: the node has not caught up; waiting, unless you pass --allow-stale");
    }
    let previous_height = writer.ledger().height();
    // The node's height is the ledger's only once it answers a read.
    let mut blocks = fetch_blocks(&client, previous_height + 1, arguments)?;
    let NodeStatus { height: last_height, stale: is_stale, stale_reason, .. } = client.get_status()?;
    ensure!(
        arguments.allow_stale || !is_stale,
        "the node may lack the latest blocks: {}; export at another node, or pass --allow-stale",
        stale_reason.as_deref().unwrap_or("its height is below one that this client has seen")
    );
    let describe_other_history =
        || format!("{} has another history than the node; export to a new file", path.display());
    // A later block proves the common history by its parent's hash.
    if let Some(archive) = previous_archive.filter(|_| (1..=previous_height).contains(&last_height)) {
        let node_hash = fetch_blocks(&client, last_height, arguments)?.first().map(|block| block.block_hash);
        ensure!(
            node_hash == Some(archive.read_block_hash(last_height).with_context(describe_damage)?),
            describe_other_history()
        );
    }
    let bar = create_progress_bar("exporting", last_height).with_position(writer.ledger().height());
    loop {
        for block in blocks {
            let follows_previous_archive = previous_height > 0 && block.block.height == previous_height + 1;
            match writer.append_block(block) {
                Err(error @ ArchiveError::InvalidBlock { .. }) if follows_previous_archive => {
                    return Err(error).context(describe_other_history());
                }
                result => result?,
            }
        }
        let height = writer.ledger().height();
        if height >= last_height {
            break;
        }
        bar.set_position(height);
        blocks = fetch_blocks(&client, height + 1, arguments)?;
        ensure!(!blocks.is_empty(), "the node has no block at height {}", height + 1);
    }
    drop(bar);
    writer.finish()?;
    (&staged_file).rewind()?;
    let verified_archive =
        verify_with_progress(BufReader::new(&staged_file), &genesis, CertificateCheck::Above(previous_height));
    let verified_archive = verified_archive.with_context(|| {
        if has_content { describe_damage() } else { format!("the new content of {} is invalid", path.display()) }
    })?;
    staged_file.commit().with_context(describe_failure)?;
    remove_abandoned_files(&path, |ledger| {
        ledger.chain_id() == genesis.chain_id() && ledger.height() <= verified_archive.height
    })?;
    print_verified_archive(&verified_archive, arguments.json)
}

/// Waits until the node has the greatest height that the client has seen, since it serves no block before that. With
/// `--allow-stale` the node may be cut off, so the wait is short.
fn wait_for_seen_height(client: &Client, arguments: &Arguments) -> anyhow::Result<()> {
    let (seen_height, mut deadline) = (client.get_highest_height()?, arguments.timeout.compute_deadline());
    if arguments.allow_stale {
        deadline = deadline.min(Instant::now() + STALE_HEIGHT_TIMEOUT);
    }
    print_diagnostic(format!("note: waiting until the node reaches height {seen_height}, which this client has seen"));
    let result = client.retry_until(deadline, |client| client.with_stale_reads(true).get_catalog());
    result.map(drop).with_context(|| {
        format!("the node has not reached height {seen_height}; to export what it has, pass --allow-stale and a new --state-dir")
    })
}

fn fetch_blocks(client: &Client, from_height: u64, arguments: &Arguments) -> anyhow::Result<Vec<CertifiedBlock>> {
    let client = client.with_stale_reads(arguments.allow_stale);
    let bytes = client.retry_until(arguments.timeout.compute_deadline(), |client| client.get_history(from_height))?;
    Ok(decode_history(&bytes)?)
}

/// Returns the absolute path of the file that `path` names through any symbolic links. The file need not exist.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    match (fs::canonicalize(path), fs::read_link(path)) {
        (Err(error), Ok(target)) if error.kind() == io::ErrorKind::NotFound => {
            resolve_links(&path.with_file_name(target))
        }
        (Err(error), Err(_)) if error.kind() == io::ErrorKind::NotFound => absolute(path),
        (result, _) => result,
    }
}

/// Makes the exports to one file take turns, so that none replaces a newer archive than the one that it read.
struct ExportLock {
    path: PathBuf,
    _file: File,
}

impl ExportLock {
    fn acquire(archive_path: &Path) -> io::Result<Self> {
        let path =
            archive_path.with_file_name(format!(".{}.lock", archive_path.file_name().unwrap_or_default().display()));
        loop {
            let file = File::options().append(true).create(true).open(&path)?;
            if let Err(TryLockError::WouldBlock) = file.try_lock() {
                print_diagnostic(format!("note: waiting for another export to {}", archive_path.display()));
            }
            file.lock()?;
            // The previous holder deletes the file before it releases the lock.
            let inode = file.metadata()?.ino();
            if fs::metadata(&path).is_ok_and(|metadata| metadata.ino() == inode) {
                return Ok(Self { path, _file: file });
            }
        }
    }
}

impl Drop for ExportLock {
    fn drop(&mut self) {
        // A file that stays does no harm, and the next export deletes it.
        let _ = fs::remove_file(&self.path);
    }
}

fn create_staged_file(path: &Path) -> io::Result<AtomicWriteFile> {
    remove_abandoned_files(path, |_| false)?;
    let file = AtomicWriteFile::options().read(true).preserve_mode(false).mode(0o600).open(path)?;
    file.lock().map(|()| file)
}

/// Removes the temporary files of interrupted exports to `path`; a complete one only if it `is_redundant`.
fn remove_abandoned_files(path: &Path, is_redundant: impl Fn(&Ledger) -> bool) -> io::Result<()> {
    let is_abandoned = |path: &Path| {
        let (mut file, mut first_bytes) = (File::open(path)?, Vec::new());
        (&file).take(MAGIC_PREFIX.len() as u64).read_to_end(&mut first_bytes)?;
        file.rewind()?;
        let read_state = || Archive::open_without_totals(BufReader::new(&file))?.read_closing_state();
        let is_unused_archive = MAGIC_PREFIX.starts_with(&first_bytes) && file.try_lock().is_ok();
        io::Result::Ok(is_unused_archive && read_state().ok().is_none_or(|ledger| is_redundant(&ledger)))
    };
    let prefix = format!(".{}.", path.file_name().unwrap_or_default().display());
    for entry in fs::read_dir(path.with_file_name(""))? {
        let entry = entry?;
        let suffix_bytes = entry.file_name().to_str().and_then(|name| Some(name.strip_prefix(&prefix)?.len()));
        if suffix_bytes == Some(TEMPORARY_SUFFIX_BYTES)
            && entry.file_type()?.is_file()
            && is_abandoned(&entry.path()).unwrap_or(false)
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
