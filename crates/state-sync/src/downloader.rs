//! Downloads a checkpoint and verifies it (rules S5 to S8).

use serde::{Deserialize, Serialize};
use slotledger_core_api::{CertifiedState, DownloadStatus, Options, Write};
use slotledger_crypto::Scheme;
use slotledger_ledger::{CheckpointError, CommitProof, Committee, CommitteeChain, CommitteeChange, Ledger};

use crate::serving::{Offer, encode_value};
use crate::stream::StreamReceiver;
use crate::{SEGMENT_BYTES, SegmentId};

/// After each such time without progress, the node alternates between its download and a new offer.
const REQUEST_TIMEOUT_US: i64 = 60_000_000;
/// Before this long without progress, no offer replaces the download, so a short hostile term cannot discard it.
const REPLACEMENT_TIMEOUT_US: i64 = 300_000_000;
const STORED_DOWNLOAD_VERSION: u8 = 1;

/// The start of a stored download. The verified units follow it.
#[derive(Serialize, Deserialize)]
struct StoredHeader {
    version: u8,
    committee_changes: Vec<CommitteeChange>,
    proof: CommitProof,
}

/// Why a segment was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    /// A segment of a state stream has this many bytes.
    #[error("the segment has {0} bytes, expected at most {SEGMENT_BYTES}")]
    Oversized(usize),
    /// The bytes are not an offer.
    #[error("the offer is malformed: {0}")]
    MalformedOffer(#[from] postcard::Error),
    /// No honest node could serve a state at this height.
    #[error("height {0} is not a checkpoint height")]
    NotCheckpointHeight(u64),
    /// A proof or a unit of the stream is invalid.
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
}

/// A complete, verified checkpoint.
pub struct DownloadedState {
    /// The state.
    pub state: CertifiedState,
    /// The changes of the committee that lead from the node's ledger to `state`, each with its result.
    pub committee_changes: Vec<(CommitteeChange, Committee)>,
    /// Whether `state` proves that no change is missing.
    pub has_all_changes: bool,
}

/// The effects of one segment. It can complete valid units before an invalid one.
#[derive(Default)]
pub struct SegmentOutcome {
    /// The verified bytes to store.
    pub write: Option<Write>,
    /// The checkpoint, if it is complete.
    pub finished: Option<Box<DownloadedState>>,
    /// Why all or part of the segment was refused.
    pub error: Option<SegmentError>,
}

/// What the node has verified of a checkpoint.
struct Download {
    chain: CommitteeChain,
    /// The checkpoint, once `chain` has reached its signers.
    stream: Option<StreamReceiver>,
    /// The time at which something was last verified.
    progress_us: i64,
}

impl Download {
    fn get_next_segment(&self) -> SegmentId {
        let offer = SegmentId { height: self.chain.height(), index: 0 };
        self.stream
            .as_ref()
            .map_or(offer, |stream| SegmentId { height: stream.height(), index: stream.get_next_index() })
    }
}

/// A node's download, if it has one. All times are on the node's clock, and `ledger` is its committed state.
pub struct Downloader {
    scheme: Scheme,
    options: Options,
    download: Option<Download>,
    /// When an offer last listed the checkpoint of the download.
    confirmation_us: i64,
}

impl Downloader {
    /// Resumes the download in `stored`. If that is damaged or not above `ledger`, the next download overwrites it.
    pub fn resume(stored: &[u8], ledger: &Ledger, scheme: Scheme, options: Options, now_us: i64) -> Self {
        let read_download = || {
            let (header, units) = postcard::take_from_bytes::<StoredHeader>(stored).ok()?;
            (header.version == STORED_DOWNLOAD_VERSION && options.is_checkpoint_height(header.proof.header.height))
                .then_some(())?;
            let mut chain = CommitteeChain::new(ledger);
            extend_chain(&scheme, &mut chain, header.committee_changes, &header.proof).ok()?;
            let mut stream = StreamReceiver::new(header.proof, ledger);
            let mut verified_bytes = 0;
            // All units at once would be copied twice.
            for chunk in units.chunks(SEGMENT_BYTES) {
                let mut verified_units = Vec::new();
                stream.state.append_bytes(chunk, &mut verified_units).ok()?;
                verified_bytes += verified_units.len();
            }
            (verified_bytes == units.len()).then_some(Download { chain, stream: Some(stream), progress_us: now_us })
        };
        Self { download: read_download(), scheme, options, confirmation_us: now_us }
    }

    /// Returns the segment to ask for. With `None` the node reports its height, and may get an offer in reply.
    pub fn get_request(&self, now_us: i64) -> Option<SegmentId> {
        let download = self.download.as_ref()?;
        ((now_us - download.progress_us.max(self.confirmation_us)) / REQUEST_TIMEOUT_US % 2 == 0)
            .then(|| download.get_next_segment())
    }

    /// Returns the progress, once a checkpoint is proven.
    pub fn get_status(&self) -> Option<DownloadStatus> {
        let stream = self.download.as_ref()?.stream.as_ref()?;
        Some(DownloadStatus { height: stream.height(), received_bytes: stream.state.get_offset() })
    }

    /// Drops the download if blocks have brought the node as far, and then returns the write that deletes it.
    pub fn discard_up_to(&mut self, height: u64) -> Option<Write> {
        let download = self.download.take_if(|download| download.get_next_segment().height <= height);
        download.map(|_| Write::StartDownload(Vec::new()))
    }

    /// Verifies a segment, which takes milliseconds. A segment of no use has no effect.
    pub fn handle_segment(&mut self, id: SegmentId, bytes: &[u8], ledger: &Ledger, now_us: i64) -> SegmentOutcome {
        let mut outcome = SegmentOutcome::default();
        let result = if id.is_offer() {
            self.handle_offer(id.height, bytes, ledger, now_us).map(|write| outcome.write = write)
        } else if bytes.len() > SEGMENT_BYTES {
            Err(SegmentError::Oversized(bytes.len()))
        } else {
            self.handle_stream_segment(id, bytes, ledger, now_us, &mut outcome)
        };
        SegmentOutcome { error: result.err(), ..outcome }
    }

    fn handle_offer(
        &mut self,
        base_height: u64,
        bytes: &[u8],
        ledger: &Ledger,
        now_us: i64,
    ) -> Result<Option<Write>, SegmentError> {
        let Offer { committee_changes, proof, served_heights } = postcard::from_bytes(bytes)?;
        let height = proof.header.height;
        if !self.options.is_checkpoint_height(height) {
            return Err(SegmentError::NotCheckpointHeight(height));
        }
        if let Some(Download { stream: Some(stream), progress_us, .. }) = &self.download {
            if served_heights.contains(&stream.height()) {
                self.confirmation_us = now_us;
                return Ok(None);
            } else if now_us - progress_us < REPLACEMENT_TIMEOUT_US {
                return Ok(None);
            }
        }
        let known_chain = self.download.as_ref().map(|download| &download.chain);
        let known_chain = known_chain.filter(|chain| (ledger.height() + 1..height).contains(&chain.height()));
        let mut chain = known_chain.cloned().unwrap_or_else(|| CommitteeChain::new(ledger));
        let known_height = chain.height();
        if base_height > known_height {
            return Ok(None);
        }
        // An offer with changes may lack later ones although its proof verifies, since a committee can return to an
        // earlier value. So the node asks again from the height that it has reached, until an offer has none.
        let is_last_offer = committee_changes.is_empty();
        let result = extend_chain(&self.scheme, &mut chain, committee_changes, &proof);
        if chain.height() == known_height && (is_last_offer || base_height == known_height) {
            result?;
            if !is_last_offer {
                return Ok(None);
            }
        }
        let stream = is_last_offer.then(|| StreamReceiver::new(proof, ledger));
        let write = stream.is_some().then(|| {
            tracing::info!(height, "downloading a checkpoint");
            let committee_changes = chain.changes().to_vec();
            Write::StartDownload(encode_value(&StoredHeader {
                version: STORED_DOWNLOAD_VERSION,
                committee_changes,
                proof,
            }))
        });
        self.download = Some(Download { chain, stream, progress_us: now_us });
        Ok(write)
    }

    fn handle_stream_segment(
        &mut self,
        id: SegmentId,
        bytes: &[u8],
        ledger: &Ledger,
        now_us: i64,
        outcome: &mut SegmentOutcome,
    ) -> Result<(), SegmentError> {
        let Some(Download { chain, stream: Some(stream), progress_us }) = &mut self.download else { return Ok(()) };
        if stream.height() != id.height {
            return Ok(());
        }
        let mut verified_units = Vec::new();
        let result = stream.add_segment(id.index, bytes, &mut verified_units);
        if let Some(downloaded) = stream.state.build_ledger(ledger) {
            let state = CertifiedState { ledger: downloaded, proof: stream.proof };
            let committee_changes = list_skipped_changes(ledger, chain, &state);
            // With incomplete changes, the download starts again from a new offer.
            self.download = None;
            outcome.write = committee_changes.is_err().then(|| Write::StartDownload(Vec::new()));
            let (committee_changes, has_all_changes) = (committee_changes?, ledger.counts_committee_changes());
            outcome.finished = Some(Box::new(DownloadedState { state, committee_changes, has_all_changes }));
        } else if !verified_units.is_empty() {
            (*progress_us, outcome.write) = (now_us, Some(Write::ExtendDownload(verified_units)));
        }
        Ok(result?)
    }
}

/// Adds those of `changes` that `chain` lacks, and then verifies `proof` with it.
fn extend_chain(
    scheme: &Scheme,
    chain: &mut CommitteeChain,
    changes: Vec<CommitteeChange>,
    proof: &CommitProof,
) -> Result<(), CheckpointError> {
    let known_height = chain.height();
    let mut new_changes = changes.into_iter().filter(|change| change.proof.header.height > known_height);
    new_changes.try_for_each(|change| chain.append_change(scheme, change))?;
    chain.verify_proof(scheme, proof)
}

fn list_skipped_changes(
    previous: &Ledger,
    chain: &CommitteeChain,
    state: &CertifiedState,
) -> Result<Vec<(CommitteeChange, Committee)>, CheckpointError> {
    let (mut changes, mut committee) = (Vec::new(), previous.committee().clone());
    for change in chain.changes().iter().filter(|change| change.proof.header.height > previous.height()) {
        committee = change.derive_committee(&committee)?;
        changes.push((change.clone(), committee.clone()));
    }
    let last_committee = state.ledger.committee();
    if *last_committee != committee {
        changes.push((CommitteeChange::new(state.proof, &committee, last_committee), last_committee.clone()));
    }
    state.ledger.check_committee_changes(previous, changes.iter().map(|(change, _)| change.proof.header.height))?;
    Ok(changes)
}
