//! The file `node.offline`, which shows whether the data directory has every entry that this depot has accepted.
//!
//! It is beside the secret key, so it outlives the data directory. The vote record cannot take its role: a node that is cut
//! off casts no vote, and its data directory may be rolled back within that outage.
//!
//! A missing record costs the waiting scans, so the file has a second hard link, from which the node restores its name.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};

use serde::{Deserialize, Serialize};
use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::{Digest, PublicKey};
use slotledger_replica::{DiskPosition, OfflineState};

const FORMAT_VERSION: u8 = 1;
/// The record is overwritten within one sector. If it is torn nevertheless, it counts as missing.
const RECORD_BYTES: usize = 64;

/// The file cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {path}: {cause}; the node needs write access in the directory of secret_key_file")]
pub struct OfflineRecordError {
    pub(crate) path: PathBuf,
    pub(crate) cause: io::Error,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Content {
    version: u8,
    /// The hash of the node's key and its ledger's id.
    owner: Digest,
    /// The highest ticket that the depot has given out while it may have served offline, or to a decision about a scan.
    last_ticket: SubmissionNumber,
    /// The height of the data directory when `last_ticket` or `state` last changed.
    height: u64,
    state: OfflineState,
    /// Whether it is known that no person has decided about a scan at this node. Release 0.4.0 had withdrawals and did not
    /// record them, so the padding of its record supplies `false`, and the next field.
    has_no_decision: bool,
    decision_loss: DecisionLoss,
}

/// The scans about which a lost disk may have had a decision, by the height of their first try.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum DecisionLoss {
    /// No decision is lost.
    Nothing,
    /// Those below this height.
    BelowHeight(u64),
    /// Those below the next recovery point.
    BelowRecovery,
    /// Those below the height at which the depot got this key.
    BelowKeyChange,
}

impl DecisionLoss {
    /// Returns the value for [`Replica::decision_loss_height`](slotledger_replica::Replica::decision_loss_height).
    pub fn get_height(self) -> Option<u64> {
        match self {
            Self::Nothing => Some(0),
            Self::BelowHeight(height) => Some(height),
            Self::BelowRecovery | Self::BelowKeyChange => None,
        }
    }
}

impl Content {
    fn new(owner: Digest, last_ticket: SubmissionNumber, height: u64) -> Self {
        let (state, decision_loss) = (OfflineState::default(), DecisionLoss::Nothing);
        Self { version: FORMAT_VERSION, owner, last_ticket, height, state, has_no_decision: true, decision_loss }
    }

    fn get_position(&self) -> DiskPosition {
        DiskPosition { last_ticket: self.last_ticket, height: self.height }
    }
}

pub(crate) struct OfflineRecord {
    path: PathBuf,
    content: Content,
    /// Whether the stored record showed at this boot that the data directory lacks nothing.
    pub is_disk_current: bool,
}

impl OfflineRecord {
    /// Reads the record, and requires a resend unless it shows that a data directory with `last_ticket` and `height`
    /// lacks nothing. `is_copy` says whether the files beside the key were restored, and `is_new_key` whether the key has
    /// never run.
    pub fn open(
        secret_key_file: &Path,
        (public_key, chain_id): (&PublicKey, Digest),
        (last_ticket, height): (SubmissionNumber, u64),
        (is_copy, is_new_key): (bool, bool),
    ) -> Result<Self, OfflineRecordError> {
        let owner = hash_owner(public_key, chain_id);
        let content = Content::new(owner, last_ticket, height);
        let mut record = Self { path: get_record_path(secret_key_file), content, is_disk_current: false };
        let stored = record.run_with_file(|file| sync_parent_directory(&record.path).and(read_content(file)))?;
        let trusted = stored.filter(|it| (it.version, it.owner) == (FORMAT_VERSION, owner) && !is_copy);
        record.is_disk_current = trusted.is_some_and(|it| content.get_position().covers(it.get_position()));
        record.content.has_no_decision = trusted.is_none_or(|it| it.has_no_decision);
        // Without the offline counter, release 0.4.0 recorded no ticket, so even an empty directory can cover its record.
        let has_all_decisions = record.is_disk_current && (last_ticket, height) != (0, 0);
        record.content.decision_loss = match trusted {
            Some(it) if has_all_decisions || it.has_no_decision => it.decision_loss,
            None if is_new_key => DecisionLoss::BelowKeyChange,
            _ => DecisionLoss::BelowRecovery,
        };
        let trusted = trusted.map(|it| (it.state, it.get_position()));
        record.content.state = OfflineState::restore(trusted, content.get_position());
        if stored != Some(record.content) {
            record.write_content(record.content)?;
        }
        Ok(record)
    }

    pub fn get_state(&self) -> OfflineState {
        self.content.state
    }

    pub fn get_decision_loss(&self) -> DecisionLoss {
        self.content.decision_loss
    }

    /// Returns whether the data directory is known to be a backup, and may predate a decision about one of its scans.
    pub fn may_backup_lack_decision(&self) -> bool {
        !self.content.has_no_decision && self.content.decision_loss == DecisionLoss::BelowRecovery
    }

    /// Records that only decisions about scans whose first try was below `height` may be lost.
    pub fn write_decision_loss(&mut self, height: u64) -> Result<(), OfflineRecordError> {
        self.write_content(Content { decision_loss: DecisionLoss::BelowHeight(height), ..self.content })
    }

    /// Records `state`, which holds only for a data directory that has the blocks up to `height`. They must be durable.
    pub fn write_state(&mut self, state: OfflineState, height: u64) -> Result<(), OfflineRecordError> {
        self.write_content(Content { state, height: height.max(self.content.height), ..self.content })
    }

    /// Records `last_ticket`, whose submission is durable, as are the blocks up to `height`. `has_decision` says whether a
    /// submission since the last call is a decision about a scan.
    pub fn write_ticket(
        &mut self,
        last_ticket: SubmissionNumber,
        height: u64,
        has_decision: bool,
    ) -> Result<(), OfflineRecordError> {
        let (height, has_no_decision) =
            (height.max(self.content.height), !has_decision && self.content.has_no_decision);
        self.write_content(Content { last_ticket, height, has_no_decision, ..self.content })
    }

    fn write_content(&mut self, content: Content) -> Result<(), OfflineRecordError> {
        self.run_with_file(|file| {
            let mut bytes = vec![0; RECORD_BYTES - size_of::<u32>()];
            postcard::to_slice(&content, &mut bytes).map_err(io::Error::other)?;
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            file.write_all_at(&bytes, 0)?;
            file.sync_data()
        })?;
        self.content = content;
        Ok(())
    }

    fn run_with_file<T>(&self, operation: impl FnOnce(&File) -> io::Result<T>) -> Result<T, OfflineRecordError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&self.path);
        let result = file.and_then(|file| update_link(&self.path, &file).and_then(|()| operation(&file)));
        result.map_err(|cause| OfflineRecordError { path: self.path.clone(), cause })
    }
}

/// Restores the name of a record that was deleted. The key's vote record must be its original, since the link is otherwise
/// as old as that may be.
pub(crate) fn restore_deleted_record(secret_key_file: &Path) {
    let path = get_record_path(secret_key_file);
    if std::fs::hard_link(get_link_path(&path), &path).is_ok() {
        tracing::warn!(path = %path.display(), "restored a deleted file from its second link");
    }
}

/// Points the second link at the record at `path`, which is open as `file`.
fn update_link(path: &Path, file: &File) -> io::Result<()> {
    let (link_path, inode) = (get_link_path(path), file.metadata()?.ino());
    if link_path.metadata().is_ok_and(|metadata| metadata.ino() == inode) {
        return Ok(());
    }
    remove_link(path)?;
    // The record is complete without the link, as on a full disk.
    _ = std::fs::hard_link(path, link_path);
    Ok(())
}

fn remove_link(path: &Path) -> io::Result<()> {
    match std::fs::remove_file(get_link_path(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_parent_directory(path)),
    }
}

fn get_link_path(record_path: &Path) -> PathBuf {
    record_path.with_extension("offline-link")
}

/// Creates the record of a data directory whose release had no offline counter, unless there is one. It must precede the
/// migration, after which a missing record means a loss.
pub(crate) fn create_first_record(
    secret_key_file: &Path,
    (public_key, chain_id): (&PublicKey, Digest),
) -> Result<(), OfflineRecordError> {
    let content = Content::new(hash_owner(public_key, chain_id), 0, 0);
    let mut record = OfflineRecord { path: get_record_path(secret_key_file), content, is_disk_current: true };
    if record.path.exists() {
        return Ok(());
    }
    record.write_content(content)?;
    record.run_with_file(|_| sync_parent_directory(&record.path))
}

/// Makes the next boot take its data directory for a backup, unless one at `position` lacks nothing that the record covers.
/// `position` is `None` if the directory is known to lack entries.
pub(crate) fn invalidate_record_unless_covered(
    secret_key_file: &Path,
    position: Option<DiskPosition>,
) -> Result<(), OfflineRecordError> {
    let path = get_record_path(secret_key_file);
    let result = match File::open(&path).and_then(|file| read_content(&file)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => remove_link(&path),
        Ok(Some(content)) if position.is_some_and(|it| it.covers(content.get_position())) => Ok(()),
        Ok(Some(content)) => {
            let mut record = OfflineRecord { path, content, is_disk_current: false };
            return record.write_content(Content { last_ticket: SubmissionNumber::MAX, ..content });
        }
        // An unreadable record shows nothing.
        _ => remove_link(&path).and_then(|()| std::fs::remove_file(&path)).and_then(|()| sync_parent_directory(&path)),
    };
    result.map_err(|cause| OfflineRecordError { path, cause })
}

fn hash_owner(public_key: &PublicKey, chain_id: Digest) -> Digest {
    blake3::Hasher::new().update(&public_key.to_bytes()).update(&chain_id).finalize().into()
}

/// Returns `None` if the file is empty or torn.
fn read_content(file: &File) -> io::Result<Option<Content>> {
    let mut bytes = [0; RECORD_BYTES];
    let byte_count = file.read_at(&mut bytes, 0)?;
    Ok(decode_content(&bytes[..byte_count]))
}

fn get_record_path(secret_key_file: &Path) -> PathBuf {
    secret_key_file.with_extension("offline")
}

pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
}

fn decode_content(bytes: &[u8]) -> Option<Content> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(content).to_le_bytes() == *checksum).then(|| postcard::from_bytes(content).ok())?
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::SecretKey;

    use super::*;

    #[test]
    fn second_empty_disk_awaits_a_resend_although_the_first_has_given_out_no_ticket() {
        let (directory, public_key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed(&[1; 32]).public_key());
        let open_record = |height| {
            let path = directory.path().join("node.key");
            OfflineRecord::open(&path, (&public_key, [0; 32]), (0, height), (false, false)).unwrap()
        };
        open_record(0).write_state(OfflineState::default(), 57).unwrap();
        assert!(!open_record(57).get_state().awaits_resend);
        assert!(open_record(0).get_state().awaits_resend);
    }

    #[test]
    fn record_of_release_0_4_0_shows_a_loss_of_decisions_unless_the_directory_is_current() {
        let (directory, public_key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed(&[1; 32]).public_key());
        let (path, state) = (directory.path().join("node.key"), OfflineState { is_open: true, awaits_resend: false });
        for (recorded_position, position, expected_loss) in [
            ((300_u64, 9000_u64), (300, 9000), DecisionLoss::Nothing),
            ((300, 9000), (299, 9000), DecisionLoss::BelowRecovery),
            ((300, 9000), (0, 0), DecisionLoss::BelowRecovery),
            ((0, 0), (0, 0), DecisionLoss::BelowRecovery),
        ] {
            let mut bytes = vec![0; RECORD_BYTES - 4];
            postcard::to_slice(&(1_u8, hash_owner(&public_key, [0; 32]), recorded_position, state), &mut bytes)
                .unwrap();
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            assert!(decode_content(&bytes).unwrap().state == state);
            std::fs::write(get_record_path(&path), bytes).unwrap();
            let record = OfflineRecord::open(&path, (&public_key, [0; 32]), position, (false, false)).unwrap();
            assert_eq!(record.get_decision_loss(), expected_loss, "{recorded_position:?}, {position:?}");
        }
    }
}
