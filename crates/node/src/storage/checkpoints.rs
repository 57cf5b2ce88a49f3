//! The checkpoint files: the state streams that the node serves. After a gap, one of them is also the base of the state.
//! That one has the second name `state.base`, so that every checkpoint file may be deleted.
//!
//! A file has the stream, a descriptor, the descriptor's 16-bit length and a CRC-32.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use slotledger_core_api::{CertifiedState, Checkpoint, RETAINED_CHECKPOINT_COUNT};
use slotledger_ledger::{CommitProof, Ledger, StateDownload, upgrade_state_stream};
use slotledger_replica::Store;

use super::error::{StorageError, StorageFault, run_in_directory};
use super::files::{ignore_not_found, replace_file, sync_directory};
use super::reader::Reader;
use super::rows::strip_checksum;

const FILE_PREFIX: &str = "checkpoint-";
/// A hard link to the checkpoint at the end of the last gap.
const BASE_FILE: &str = "state.base";
/// A file of version 1 has an earlier code of the stream, and is converted when it is opened.
const FORMAT_VERSION: u8 = 2;

/// The checkpoints of one data directory. Threads share it, and none holds its lock during I/O.
pub(crate) struct Checkpoints {
    directory: PathBuf,
    index: Mutex<Index>,
}

struct Index {
    by_height: BTreeMap<u64, Checkpoint>,
    /// The end of the last gap. No block can rebuild that state, so its file is never pruned.
    base_height: Option<u64>,
}

impl Checkpoints {
    /// Lists the intact files whose state the database has reached, and deletes the others, except the base.
    pub fn open(directory: &Path, reader: &Reader) -> Result<Self, StorageError> {
        let base_height = reader.get_gaps()?.last().map(|gap| gap.last_height);
        let mut by_height = BTreeMap::new();
        let database_height = reader.get_height()?;
        let mut upgraded_streams = Vec::new();
        run_in_directory(directory, || {
            if let Some(path) = base_height.map(|height| directory.join(get_file_name(height)))
                && !path.exists()
            {
                ignore_not_found(fs::hard_link(directory.join(BASE_FILE), path))?;
            }
            for file in fs::read_dir(directory)? {
                let (path, name) = file.map(|file| (file.path(), file.file_name()))?;
                let Some(suffix) = name.to_str().and_then(|name| name.strip_prefix(FILE_PREFIX)) else { continue };
                let height = suffix.parse().ok().filter(|&height| height <= database_height);
                let bytes =
                    fs::read(&path).inspect_err(|error| tracing::warn!(?name, %error, "cannot read a checkpoint"));
                let bytes = bytes.unwrap_or_default();
                if let Some((checkpoint, _)) = height.and_then(|height| parse_file(height, &bytes, FORMAT_VERSION)) {
                    by_height.insert(checkpoint.height(), checkpoint);
                } else if let Some(upgraded) = height.and_then(|height| upgrade_file(height, &bytes)) {
                    upgraded_streams.push(upgraded);
                } else if height.is_none() || height != base_height {
                    tracing::warn!(?name, "deleting an incomplete or damaged checkpoint");
                    remove_file(&path);
                }
            }
            Ok(())
        })?;
        for (checkpoint, stream) in upgraded_streams {
            write_file(directory, checkpoint.height(), |output| output.write_all(&stream).map(|()| checkpoint))?;
            by_height.insert(checkpoint.height(), checkpoint);
        }
        match base_height {
            Some(height) if by_height.contains_key(&height) => link_base(directory, height),
            Some(_) => {}
            None => remove_file(&directory.join(BASE_FILE)),
        }
        Ok(Self { directory: directory.into(), index: Mutex::new(Index { by_height, base_height }) })
    }

    /// Returns the checkpoints that the node serves, by ascending height.
    pub fn list_latest(&self) -> Vec<Checkpoint> {
        let by_height = &self.index.lock().by_height;
        by_height.values().skip(by_height.len().saturating_sub(RETAINED_CHECKPOINT_COUNT)).copied().collect()
    }

    /// Encodes `state` and writes it durably, which takes seconds for a large state. A state that cannot be encoded is
    /// skipped; a downloaded one always can be.
    pub fn write_state(&self, state: &CertifiedState) -> Result<(), StorageError> {
        let height = state.ledger.height();
        let (reader, mut read_result, mut is_oversized) = (Reader::open(&self.directory)?, Ok(()), false);
        let get_block = |height| Some(reader.get_block(height).map_err(|error| read_result = Err(error)).ok()??.block);
        let write_result = write_file(&self.directory, height, |output| {
            let result = state.ledger.write_state_stream(output);
            result.inspect_err(|error| is_oversized = error.kind() == ErrorKind::InvalidData)?;
            Ok(Checkpoint::new(state.proof, output.byte_count, get_block))
        });
        read_result?;
        let checkpoint = match write_result {
            Err(error) if is_oversized => {
                tracing::warn!(%error, height, "no checkpoint is written; laggards get blocks or an older checkpoint");
                return Ok(());
            }
            result => result?,
        };
        tracing::info!(height, checkpoint.stream_bytes, checkpoint.break_even_height, "checkpoint written");
        self.index.lock().by_height.insert(height, checkpoint);
        self.prune_files();
        Ok(())
    }

    /// Records that the gap which ends at `height` is durable.
    pub fn set_base_height(&self, height: u64) {
        self.index.lock().base_height = Some(height);
        link_base(&self.directory, height);
    }

    fn prune_files(&self) {
        let expired_heights = {
            let Index { by_height, base_height } = &mut *self.index.lock();
            let older_heights = by_height.keys().copied().rev().skip(RETAINED_CHECKPOINT_COUNT);
            let expired_heights = Vec::from_iter(older_heights.filter(|&height| Some(height) != *base_height));
            by_height.retain(|height, _| !expired_heights.contains(height));
            expired_heights
        };
        expired_heights.into_iter().for_each(|height| remove_file(&self.get_path(height)));
    }

    /// Returns the bytes in `range` of the stream at `height`, or `None` if they cannot be read. An unreadable
    /// file is no longer offered.
    pub fn read_stream(&self, height: u64, range: Range<usize>) -> Option<Vec<u8>> {
        let (mut bytes, path) = (vec![0; range.len()], self.get_path(height));
        let Err(error) = File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, range.start as u64)) else {
            return Some(bytes);
        };
        tracing::warn!(height, %error, "cannot read a checkpoint");
        if !matches!(StorageFault::from(error), StorageFault::DescriptorLimit) {
            self.index.lock().by_height.remove(&height);
        }
        None
    }

    /// Decodes the state at `height`, the end of the last gap. `genesis_ledger` identifies the chain.
    pub(super) fn load_base(&self, height: u64, genesis_ledger: &Ledger) -> Result<Ledger, StorageError> {
        Ok(read_base_state(&self.directory, height, genesis_ledger)?.0)
    }

    pub(super) fn get_path(&self, height: u64) -> PathBuf {
        self.directory.join(get_file_name(height))
    }
}

/// Returns the state at `height`, the end of the last gap, with its unverified proof. It changes no file.
pub(super) fn read_base_state(
    directory: &Path,
    height: u64,
    genesis_ledger: &Ledger,
) -> Result<(Ledger, CommitProof), StorageError> {
    let decode_stream = |Checkpoint { proof, .. }, stream: &[u8]| {
        let mut download = StateDownload::with_base(proof.header, genesis_ledger);
        download.append_bytes(stream, &mut Vec::new()).ok()?;
        Some((download.build_ledger(genesis_ledger)?, proof))
    };
    let name = get_file_name(height);
    run_in_directory(directory, || {
        let path = directory.join(if directory.join(&name).exists() { name.as_str() } else { BASE_FILE });
        let bytes = fs::read(path).or_else(|error| ignore_not_found(Err(error)).map(|()| Vec::new()))?;
        let state = match parse_file(height, &bytes, FORMAT_VERSION) {
            Some((checkpoint, stream)) => decode_stream(checkpoint, stream),
            None => upgrade_file(height, &bytes).and_then(|(checkpoint, stream)| decode_stream(checkpoint, &stream)),
        };
        state.ok_or_else(|| {
            StorageFault::Corrupt(format!("{name} is missing or damaged, and block {height} is in a history gap"))
        })
    })
}

/// Makes [`BASE_FILE`] a link to the checkpoint at `height`. After a failure, the next start tries again.
fn link_base(directory: &Path, height: u64) {
    let base_path = directory.join(BASE_FILE);
    remove_file(&base_path);
    let result = fs::hard_link(directory.join(get_file_name(height)), base_path);
    if let Err(error) = result.and_then(|()| sync_directory(directory)) {
        tracing::warn!(height, %error, "cannot link {BASE_FILE} to the checkpoint at the end of the gap");
    }
}

/// A file that stays only wastes space.
fn remove_file(path: &Path) {
    if let Err(error) = ignore_not_found(fs::remove_file(path)) {
        tracing::warn!(?path, %error, "cannot delete a checkpoint");
    }
}

fn get_file_name(height: u64) -> String {
    format!("{FILE_PREFIX}{height}")
}

/// Counts the bytes that pass through it, and computes the checksum that `strip_checksum` expects.
struct ChecksumWriter<'a> {
    output: &'a mut BufWriter<File>,
    hasher: crc32fast::Hasher,
    byte_count: usize,
}

impl Write for ChecksumWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.output.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        self.byte_count += length;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// `write_stream` returns the descriptor. The stream is never in memory as a whole, since it would set the node's peak.
fn write_file(
    directory: &Path,
    height: u64,
    write_stream: impl FnOnce(&mut ChecksumWriter) -> io::Result<Checkpoint>,
) -> Result<Checkpoint, StorageError> {
    replace_file(directory, &get_file_name(height), |output| {
        let mut writer = ChecksumWriter { output, hasher: crc32fast::Hasher::new(), byte_count: 0 };
        writer.hasher.update(&height.to_le_bytes());
        let checkpoint = write_stream(&mut writer)?;
        let descriptor = postcard::to_stdvec(&(FORMAT_VERSION, checkpoint)).expect("a checkpoint is serializable");
        writer.write_all(&descriptor)?;
        writer.write_all(&(descriptor.len() as u16).to_le_bytes())?;
        writer.output.write_all(&writer.hasher.finalize().to_le_bytes())?;
        Ok(checkpoint)
    })
}

/// Returns the current descriptor and stream, if `bytes` are an intact file of version 1.
fn upgrade_file(height: u64, bytes: &[u8]) -> Option<(Checkpoint, Vec<u8>)> {
    let (checkpoint, old_stream) = parse_file(height, bytes, 1)?;
    let stream = upgrade_state_stream(checkpoint.proof.header, old_stream)?;
    Some((Checkpoint { stream_bytes: stream.len(), ..checkpoint }, stream))
}

/// Returns the descriptor and the stream, unless `bytes` are damaged or not of `expected_version`.
fn parse_file(height: u64, bytes: &[u8], expected_version: u8) -> Option<(Checkpoint, &[u8])> {
    let (bytes, length) = strip_checksum(&height.to_le_bytes(), bytes)?.split_last_chunk()?;
    let (stream, descriptor) = bytes.split_at(bytes.len().checked_sub(u16::from_le_bytes(*length).into())?);
    let (version, checkpoint): (u8, Checkpoint) = postcard::from_bytes(descriptor).ok()?;
    (version == expected_version).then_some((checkpoint, stream))
}
