//! The two files that show whether a data directory has all votes of its key (rule R3).
//!
//! The *vote record* is beside the secret key, so it outlives the data directory. A backup of it may predate any vote,
//! so the record names its own file, and a copy is no evidence. A key's first start also needs the *founding marker*,
//! which is in the data directory.
//!
//! A record that was moved aside is no copy. So a node that has to write another record first raises the key's *epoch*,
//! which is in a third file, and a record of an earlier epoch counts as a copy.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};

use atomic_write_file::AtomicWriteFile;
use atomic_write_file::unix::OpenOptionsExt as _;
use serde::{Deserialize, Serialize};
use slotledger_core_api::BlockStore;
use slotledger_crypto::{Digest, NodeIndex, PublicKey};
use slotledger_ledger::{Committee, CommitteeChange, Genesis, Ledger};
use slotledger_replica::WriteBatch;

use crate::config::Config;
use crate::file_id::{FileId, FileSystem};

const FORMAT_VERSION: u8 = 1;
/// Writes alternate between two slots in different disk blocks, so a torn write leaves the previous record.
const SLOT_BYTES: usize = 4096;
const SLOT_COUNT: usize = 2;
/// The greatest age, at a crash, of a backup of the record that is trusted.
const MAX_BACKUP_AGE: Duration = Duration::from_secs(60);
/// A running node moves the record to a new file this often. Each move writes about 100 kB of metadata.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(50);
/// The time after which it tries again on a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// `atomic-write-file` names a temporary file `.NAME.` and this many random letters and digits.
const TEMPORARY_SUFFIX_BYTES: usize = 6;
/// The bits of a slot's `sequence` above these are its epoch.
const EPOCH_SHIFT: u32 = 40;
const FOUNDING_MARKER_FILE: &str = "founding.marker";

/// The vote record or the founding marker cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum VoteRecordError {
    /// The file beside the secret key is unusable.
    #[error(
        "cannot use the vote record {path}: {cause}; the node needs free space and write access in the directory of secret_key_file \
         (ReadWritePaths in slotledger.service)"
    )]
    Record {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The node could not tell the record from a restored copy, or would take it for one after a power cut.
    #[error(
        "cannot tell the vote record {path} from a copy, because its file system {defect}; move the directory of \
         secret_key_file to a local disk with ext4, XFS or Btrfs"
    )]
    FileSystem {
        /// The file.
        path: PathBuf,
        /// What is wrong with the file system.
        defect: &'static str,
    },
    /// The file in the data directory is unusable.
    #[error("cannot update {FOUNDING_MARKER_FILE} in the data directory {directory}: {cause}")]
    Marker {
        /// The data directory.
        directory: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
}

#[derive(Serialize, Deserialize)]
struct Slot {
    version: u8,
    /// It increases with each write.
    sequence: u64,
    key_hash: Digest,
    /// The file to which the slot was written.
    file_id: FileId,
    /// The ledgers that the key has joined.
    chain_ids: Vec<Digest>,
    /// The core's record in the last of them; empty before the first vote.
    content: Vec<u8>,
}

impl Slot {
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(content).to_le_bytes() == *checksum).then_some(())?;
        postcard::from_bytes(content).ok().filter(|slot: &Self| slot.version == FORMAT_VERSION)
    }

    fn get_epoch(&self) -> u64 {
        self.sequence >> EPOCH_SHIFT
    }

    /// Keeps the position of the next write, which must not overwrite the latest slot.
    fn raise_epoch(&mut self, epoch: u64) {
        self.sequence = self.sequence.max((epoch << EPOCH_SHIFT) + self.sequence % SLOT_COUNT as u64);
    }

    /// Durably writes the slot as the successor of the last one, and binds it to `file_id`.
    fn write_to(&mut self, file: &File, file_id: FileId) -> io::Result<()> {
        (self.sequence, self.file_id) = (self.sequence + 1, file_id);
        let mut bytes = vec![0; SLOT_BYTES - size_of::<u32>()];
        postcard::to_slice(self, &mut bytes).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        file.write_all_at(&bytes, self.sequence % SLOT_COUNT as u64 * SLOT_BYTES as u64)?;
        file.sync_data()
    }
}

/// What a record's file held when it was opened.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// No valid slot of the key.
    Missing,
    /// The latest slot was written to another file, or the key has had another record since.
    Copy,
    /// The latest slot was written to this very file.
    Original,
}

struct RecordFile {
    path: PathBuf,
    slot: Slot,
    origin: Origin,
    /// Whether the original record may exist elsewhere, and no epoch has outdated it yet.
    is_new_lineage: bool,
}

impl RecordFile {
    /// Creates the file if it is missing.
    fn open(secret_key_file: &Path, public_key: &PublicKey) -> Result<Self, VoteRecordError> {
        let (path, key_hash) = (get_record_path(secret_key_file), blake3::hash(&public_key.to_bytes()).into());
        let (slot, file_id) = run_with_record(&path, |file| {
            let mut bytes = Vec::new();
            file.take((SLOT_COUNT * SLOT_BYTES) as u64).read_to_end(&mut bytes)?;
            sync_parent_directory(&path)?;
            let slot = bytes.chunks(SLOT_BYTES).filter_map(Slot::from_bytes).max_by_key(|slot| slot.sequence);
            Ok((slot, FileId::read(file)?))
        })?;
        let epoch = run_with_record(&path, |_| read_epoch(&path))?;
        let (origin, mut slot) = match slot {
            Some(slot) if slot.key_hash == key_hash => {
                let is_original = slot.file_id.is_same_file(&file_id) && slot.get_epoch() >= epoch;
                (if is_original { Origin::Original } else { Origin::Copy }, slot)
            }
            _ => {
                let (sequence, chain_ids, content) = (slot.map_or(0, |slot| slot.sequence), Vec::new(), Vec::new());
                (Origin::Missing, Slot { version: FORMAT_VERSION, sequence, key_hash, file_id, chain_ids, content })
            }
        };
        slot.raise_epoch(epoch);
        Ok(Self { path, slot, origin, is_new_lineage: origin != Origin::Original })
    }

    /// Opens the file unless it is missing. Only `keygen` and the node create it, so that the node's user is the owner.
    fn open_existing(config: &Config, public_key: &PublicKey) -> Result<Option<Self>, VoteRecordError> {
        let is_present = get_record_path(&config.secret_key_file).exists();
        is_present.then(|| Self::open(&config.secret_key_file, public_key)).transpose()
    }

    fn set_content(&mut self, chain_id: Digest, content: Vec<u8>) {
        self.slot.chain_ids.retain(|known_id| *known_id != chain_id);
        self.slot.chain_ids.push(chain_id);
        self.slot.content = content;
    }

    /// Durably starts an epoch, unless the next write continues the original record.
    fn outdate_other_records(&mut self) -> Result<(), VoteRecordError> {
        run_with_record(&self.path, |file| {
            if self.is_new_lineage || !self.slot.file_id.is_same_file(&FileId::read(file)?) {
                let epoch = self.slot.get_epoch() + 1;
                let mut epoch_file = AtomicWriteFile::open(self.path.with_extension("epoch"))?;
                epoch_file.write_all(epoch.to_string().as_bytes())?;
                epoch_file.commit()?;
                self.slot.raise_epoch(epoch);
                self.is_new_lineage = false;
            }
            Ok(())
        })
    }

    fn write_slot(&mut self) -> Result<(), VoteRecordError> {
        run_with_record(&self.path, |file| self.slot.write_to(file, FileId::read(file)?))
    }

    /// Atomically moves the record to a new file. Every earlier backup is then a copy, even if it is written over that
    /// file. After a failed sync, this also stores a slot that only the page cache held.
    fn replace_file(&mut self) -> Result<(), VoteRecordError> {
        run_with_record(&self.path, |old_file| {
            let new_file =
                AtomicWriteFile::options().preserve_mode(false).mode(0o600).open(self.path.canonicalize()?)?;
            // Another hard link keeps the old file, and with it its id.
            if old_file.metadata()?.nlink() > 1 {
                (0..SLOT_COUNT).try_for_each(|_| self.slot.write_to(old_file, FileId::default()))?;
            }
            self.slot.write_to(&new_file, FileId::read(&new_file)?)?;
            new_file.commit()
        })
    }
}

/// A running node's vote record and founding marker.
pub(crate) struct VoteFiles {
    record_file: RecordFile,
    chain_id: Digest,
    /// The data directory, while it has the marker.
    marker_directory: Option<PathBuf>,
    /// The time of the first write since the last move. A backup from before it lacks the later votes, and would be trusted.
    reuse_time: Option<Instant>,
    /// The earliest time of the next move to a new file.
    replacement_time: Instant,
}

impl VoteFiles {
    /// Also returns the value for [`Setup::vote_record`](slotledger_core_api::Setup::vote_record).
    pub fn open(
        config: &Config,
        public_key: &PublicKey,
        chain_id: Digest,
    ) -> Result<(Self, Option<Vec<u8>>), VoteRecordError> {
        let mut record_file = RecordFile::open(&config.secret_key_file, public_key)?;
        run_with_record(&record_file.path, |_| remove_abandoned_files(&record_file.path.canonicalize()?))?;
        if record_file.origin == Origin::Original {
            record_file.replace_file()?;
        }
        let marker_directory = run_with_marker(&config.data_dir, Path::try_exists)?.then(|| config.data_dir.clone());
        let content = match record_file.slot.chain_ids.iter().rev().position(|known_id| *known_id == chain_id) {
            None => (record_file.origin != Origin::Missing).then(Vec::new),
            Some(0) => Some(record_file.slot.content.clone()),
            Some(_) => None,
        };
        Ok((
            Self { record_file, chain_id, marker_directory, reuse_time: None, replacement_time: Instant::now() },
            content,
        ))
    }

    /// Writes an empty record if the key has none, and then returns it. Beside a voting state of this release, a missing
    /// record is a lost disk, so it must precede the first such state after an upgrade.
    pub fn create_missing_record(&mut self) -> Result<Option<Vec<u8>>, VoteRecordError> {
        if self.record_file.origin != Origin::Missing {
            return Ok(None);
        }
        self.record_file.set_content(self.chain_id, Vec::new());
        self.record_file.write_slot().map(|()| Some(Vec::new()))
    }

    pub fn is_record_copy(&self) -> bool {
        self.record_file.origin == Origin::Copy
    }

    pub fn is_record_original(&self) -> bool {
        self.record_file.origin == Origin::Original
    }

    pub fn has_founding_marker(&self) -> bool {
        self.marker_directory.is_some()
    }

    /// Follows `batch`, whose transaction is durable. A stored voting state takes over the marker's role.
    pub fn write_batch(&mut self, batch: &WriteBatch) -> Result<(), VoteRecordError> {
        if let Some(directory) = self.marker_directory.take_if(|_| batch.voting_state.is_some()) {
            remove_founding_marker(&directory)?;
        }
        let Some(bytes) = &batch.vote_record else { return Ok(()) };
        self.record_file.outdate_other_records()?;
        self.record_file.set_content(self.chain_id, bytes.clone());
        self.reuse_time.get_or_insert_with(Instant::now);
        self.record_file.write_slot()
    }

    /// Calls [`Self::replace_record_file`], unless the last call is too recent.
    pub fn run_due_replacement(&mut self, now: Instant) -> Result<(), VoteRecordError> {
        if now < self.replacement_time { Ok(()) } else { self.replace_record_file(now) }
    }

    /// Moves the record to a new file if it has changed, so that no earlier backup is trusted when it is written in place.
    /// A full disk is an error if a try after the one at `start` would exceed [`MAX_BACKUP_AGE`].
    pub fn replace_record_file(&mut self, start: Instant) -> Result<(), VoteRecordError> {
        let Some(reuse_time) = self.reuse_time else { return Ok(()) };
        self.record_file.outdate_other_records()?;
        match self.record_file.replace_file() {
            // A vote needs no free space, and the old file is still in place. Its slots may be bound to no file by now.
            Err(VoteRecordError::Record { cause, .. })
                if matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
                    && start + RETRY_INTERVAL < reuse_time + MAX_BACKUP_AGE =>
            {
                tracing::warn!(%cause, "cannot move the vote record to a new file");
                self.record_file.write_slot()?;
            }
            result => self.reuse_time = result.map(|()| None)?,
        }
        self.replacement_time = start + if self.reuse_time.is_some() { RETRY_INTERVAL } else { REPLACEMENT_INTERVAL };
        Ok(())
    }
}

/// Fails unless the vote record of `config` can be told from a copy after a power cut.
pub(crate) fn check_record_file_system(config: &Config) -> Result<(), VoteRecordError> {
    let path = get_record_path(&config.secret_key_file);
    run_with_record(&path, |_| Ok(()))?;
    check_file_system(config, path)
}

/// Like [`check_record_file_system`], but creates no record. Without one, the key's file stands for it.
pub(crate) fn inspect_record_file_system(config: &Config) -> Result<(), VoteRecordError> {
    let path = get_record_path(&config.secret_key_file);
    check_write_access(&config.secret_key_file)
        .map_err(|cause| VoteRecordError::Record { path: path.clone(), cause })?;
    check_file_system(config, if path.exists() { path } else { config.secret_key_file.clone() })
}

/// Fails unless the key's owner, who is the node's user, can create files beside it. The caller may be another user.
fn check_write_access(secret_key_file: &Path) -> io::Result<()> {
    let directory_path = path::absolute(secret_key_file)?.with_file_name("");
    if rustix::fs::statvfs(&directory_path)?.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY) {
        return Err(io::ErrorKind::ReadOnlyFilesystem.into());
    }
    let (key, directory) = (secret_key_file.metadata()?, directory_path.metadata()?);
    let write_bit = match (directory.uid() == key.uid(), directory.gid() == key.gid()) {
        (true, _) => 0o200,
        (false, true) => 0o020,
        (false, false) => 0o002,
    };
    if key.uid() == 0 || directory.mode() & write_bit != 0 {
        return Ok(());
    }
    let message = format!("user {}, who owns the key, cannot write {}", key.uid(), directory_path.display());
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

fn check_file_system(config: &Config, path: PathBuf) -> Result<(), VoteRecordError> {
    let defect = File::open(&path).and_then(|file| {
        let data = path::absolute(&config.data_dir)?.ancestors().find_map(|it| FileSystem::read(it, None).ok());
        let record = FileSystem::read(&path.canonicalize()?.with_file_name(""), Some(&file))?;
        Ok(FileId::read(&file)?.find_defect(record, data.unwrap_or_default()))
    });
    let defect = defect.map_err(|cause| VoteRecordError::Record { path: path.clone(), cause })?;
    defect.map_or(Ok(()), |defect| Err(VoteRecordError::FileSystem { path, defect }))
}

/// Records that the new key in `secret_key_file` has joined no ledger.
pub fn create_vote_record(secret_key_file: &Path, public_key: &PublicKey) -> Result<(), VoteRecordError> {
    RecordFile::open(secret_key_file, public_key)?.write_slot()
}

/// Records that the key of `config` joins the ledger `chain_id`. Creates the founding marker if the vote record is no
/// copy, and shows that the key has not joined that ledger before. Returns whether the node can start as a founder.
pub fn record_join(config: &Config, public_key: &PublicKey, chain_id: Digest) -> Result<bool, VoteRecordError> {
    let record_file = RecordFile::open_existing(config, public_key)?;
    let Some(mut record_file) = record_file.filter(|file| file.origin == Origin::Original) else { return Ok(false) };
    if !record_file.slot.chain_ids.contains(&chain_id) {
        // The marker comes first, so that the command can be repeated after a failure.
        create_founding_marker(&config.data_dir)?;
        record_file.set_content(chain_id, Vec::new());
        record_file.replace_file()?;
    }
    run_with_marker(&config.data_dir, Path::try_exists)
}

/// Makes a copied vote record of `config` the original. Only a caller that starts every node of the ledger may do so.
pub fn adopt_vote_record(config: &Config, public_key: &PublicKey) -> Result<(), VoteRecordError> {
    let record_file = RecordFile::open_existing(config, public_key)?;
    record_file.filter(|file| file.origin == Origin::Copy).map_or(Ok(()), |mut file| file.write_slot())
}

/// Durably creates the founding marker, and `directory` if it is missing.
pub fn create_founding_marker(directory: &Path) -> Result<(), VoteRecordError> {
    run_with_marker(directory, |path| {
        let absolute_path = path::absolute(path)?;
        let new_paths = Vec::from_iter(absolute_path.ancestors().take_while(|ancestor| !ancestor.exists()));
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        File::create(path)?.sync_all()?;
        new_paths.into_iter().try_for_each(sync_parent_directory)
    })
}

/// Moves the founding marker to `new_directory`, if `old_directory` has it.
pub fn move_founding_marker(old_directory: &Path, new_directory: &Path) -> Result<(), VoteRecordError> {
    let get_identity = |directory: &Path| directory.canonicalize().ok();
    if run_with_marker(old_directory, Path::try_exists)? && get_identity(old_directory) != get_identity(new_directory) {
        create_founding_marker(new_directory)?;
        remove_founding_marker(old_directory)?;
    }
    Ok(())
}

fn get_record_path(secret_key_file: &Path) -> PathBuf {
    secret_key_file.with_extension("votes")
}

/// Returns the epoch of the key whose record is at `record_path`. It is 0 without a valid file.
fn read_epoch(record_path: &Path) -> io::Result<u64> {
    match fs::read(record_path.with_extension("epoch")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        result => Ok(String::from_utf8_lossy(&result?).parse::<u16>().map_or(0, u64::from)),
    }
}

/// Removes the temporary files that an interrupted [`RecordFile::replace_file`] left beside `record_path`.
fn remove_abandoned_files(record_path: &Path) -> io::Result<()> {
    let prefix = format!(".{}.", record_path.file_name().unwrap_or_default().display());
    for entry in fs::read_dir(record_path.with_file_name(""))? {
        let entry = entry?;
        if entry.file_name().to_str().and_then(|name| Some(name.strip_prefix(&prefix)?.len()))
            == Some(TEMPORARY_SUFFIX_BYTES)
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn remove_founding_marker(directory: &Path) -> Result<(), VoteRecordError> {
    run_with_marker(directory, |path| fs::remove_file(path).and_then(|()| sync_parent_directory(path)))
}

/// Opens `path` for each `operation`, so that no write goes to a file that was deleted or replaced.
fn run_with_record<T>(path: &Path, operation: impl FnOnce(&File) -> io::Result<T>) -> Result<T, VoteRecordError> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    file.and_then(|file| operation(&file)).map_err(|cause| VoteRecordError::Record { path: path.into(), cause })
}

fn run_with_marker<T>(directory: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, VoteRecordError> {
    operation(&directory.join(FOUNDING_MARKER_FILE))
        .map_err(|cause| VoteRecordError::Marker { directory: directory.into(), cause })
}

pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
}

/// Returns the height at which `depot` got `public_key`. `get_change` returns the first change of the committee above a
/// height. It fails if one of those does not follow from the previous committee.
pub(crate) fn find_key_height(
    genesis_committee: &Committee,
    get_change: impl Fn(u64) -> Option<CommitteeChange>,
    (depot, public_key): (NodeIndex, &PublicKey),
) -> Result<Option<u64>, impl std::error::Error> {
    let (mut committee, mut key_height) = (genesis_committee.clone(), 0);
    while committee.public_keys().get(usize::from(depot)) != Some(public_key) {
        let Some(change) = get_change(key_height) else { return Ok(None) };
        match change.derive_committee(&committee) {
            Ok(next_committee) => (committee, key_height) = (next_committee, change.proof.header.height),
            Err(error) => return Err(error),
        }
    }
    Ok(Some(key_height))
}

/// Returns whether the blocks up to `ledger` may have an entry that `depot` sent while it had `public_key`. A restored
/// archive thus refutes the marker of a disk image from before the first start.
pub(crate) fn has_key_entries(
    store: &dyn BlockStore,
    genesis: &Genesis,
    ledger: &Ledger,
    depot: NodeIndex,
    public_key: &PublicKey,
) -> bool {
    let key_height =
        match find_key_height(genesis.committee(), |it| store.get_committee_change(it), (depot, public_key)) {
            Ok(Some(height)) => height,
            result => return result.is_err(),
        };
    let may_have_entry = |height| store.get_block(height).is_none_or(|stored| stored.block.find_batch(depot).is_some());
    ledger.get_next_sequence(depot) > 0 && (key_height + 1..=ledger.height()).any(may_have_entry)
}
