//! Downloads a checkpoint, verifies it and installs it (rules S5 to S8).

use rand::Rng;
use serde::{Deserialize, Serialize};
use slotledger_ledger::{
    CheckpointError, CommitProof, Committee, CommitteeChain, CommitteeChange, Ledger, StateDownload,
};

use super::Node;
use super::commit::LastCommit;
use crate::position::{PAGE_BYTES, Position, get_checkpoint_tag};
use crate::wire::{CheckpointOffer, encode};
use crate::{CertifiedState, DownloadStatus, Installation, Write};

/// After this long without progress, half of the node's reports name its height. The leader may lack the checkpoint.
const REPORT_TIMEOUT_US: i64 = 60_000_000;
/// Before this long without progress, no offer replaces the download, so a short hostile term cannot discard it.
const REPLACEMENT_TIMEOUT_US: i64 = 300_000_000;
const STORED_DOWNLOAD_VERSION: u8 = 1;

/// What the node has verified of a checkpoint.
pub struct Download {
    chain: CommitteeChain,
    /// The checkpoint, once `chain` has reached its signers.
    target: Option<Target>,
    /// The time at which something was last verified.
    progress_us: i64,
}

struct Target {
    proof: CommitProof,
    state: StateDownload,
}

/// The start of a stored download. The verified units follow it.
#[derive(Serialize, Deserialize)]
struct StoredHeader {
    version: u8,
    committee_changes: Vec<CommitteeChange>,
    proof: CommitProof,
}

impl Download {
    fn get_position(&self) -> Position {
        self.target.as_ref().map_or(Position::Offer(self.chain.height()), |target| Position::Page {
            tag: get_checkpoint_tag(target.proof.header.height),
            index: target.state.get_offset() / PAGE_BYTES,
        })
    }

    /// Returns the height at which the download is of no more use.
    fn get_height(&self) -> u64 {
        self.target.as_ref().map_or(self.chain.height(), |target| target.proof.header.height)
    }

    pub fn get_status(&self) -> Option<DownloadStatus> {
        let Target { proof, state } = self.target.as_ref()?;
        Some(DownloadStatus { height: proof.header.height, received_bytes: state.get_offset() })
    }
}

impl Node {
    /// Returns what the node reports to a leader that is ahead of it.
    pub(super) fn choose_reported_position(&mut self) -> u64 {
        match &self.download {
            Some(download) if self.now_us - download.progress_us < REPORT_TIMEOUT_US || self.rng.random_bool(0.5) => {
                download.get_position().to_integer()
            }
            _ => self.ledger.height(),
        }
    }

    /// Resumes the download in `stored`, if it is intact and of a state above the node's.
    pub(super) fn resume_download(&mut self, stored: &[u8]) -> Option<()> {
        let (header, units) = postcard::take_from_bytes::<StoredHeader>(stored).ok()?;
        (header.version == STORED_DOWNLOAD_VERSION).then_some(())?;
        let mut chain = CommitteeChain::new(&self.ledger);
        self.extend_chain(&mut chain, header.committee_changes, &header.proof).ok()?;
        let mut state = StateDownload::new(header.proof.header);
        state.append_bytes(units, &mut Vec::new()).ok()?;
        let target = Some(Target { proof: header.proof, state });
        self.download = Some(Download { chain, target, progress_us: self.now_us });
        Some(())
    }

    /// Drops the download once blocks have brought the node as far.
    pub(super) fn drop_overtaken_download(&mut self) {
        if self.download.take_if(|download| download.get_height() <= self.ledger.height()).is_some() {
            self.request_write(Write::StartDownload(Vec::new()));
        }
    }

    /// Handles the leader's offer to the nodes that know the committee up to `height`.
    pub(super) fn handle_offer(&mut self, height: u64, offer: CheckpointOffer) {
        let CheckpointOffer { blocks, committee_changes, proof, stream_sizes } = offer;
        if height == self.ledger.height() {
            self.commit_served_blocks(height + 1, blocks);
        } else if self.download.as_ref().is_none_or(|download| download.get_position() != Position::Offer(height)) {
            return;
        }
        if let Some(Download { target: Some(target), progress_us, .. }) = &mut self.download {
            let served = stream_sizes.iter().find(|(height, _)| *height == target.proof.header.height);
            if let Some(&(_, stream_bytes)) = served {
                return target.state.discard_overrun(stream_bytes);
            }
            if self.now_us - *progress_us < REPLACEMENT_TIMEOUT_US {
                return;
            }
        }
        let offered_height = proof.header.height;
        if !self.options.is_checkpoint_height(offered_height) {
            return;
        }
        let useful_heights = self.get_next_height()..offered_height;
        let known_chain = self.download.as_ref().map(|download| &download.chain);
        let known_chain = known_chain.filter(|chain| useful_heights.contains(&chain.height()));
        let mut chain = known_chain.cloned().unwrap_or_else(|| CommitteeChain::new(&self.ledger));
        let known_height = chain.height();
        let target = match self.extend_chain(&mut chain, committee_changes.into_iter().map(|change| *change), &proof) {
            Ok(()) => {
                tracing::info!(height = offered_height, "downloading a checkpoint");
                let committee_changes = chain.changes().to_vec();
                let header = StoredHeader { version: STORED_DOWNLOAD_VERSION, committee_changes, proof };
                self.request_write(Write::StartDownload(encode(&header)));
                Some(Target { proof, state: StateDownload::new(proof.header) })
            }
            // The other changes did not fit in the offer.
            Err(_) if chain.height() > known_height => None,
            Err(error) => return tracing::debug!(%error, height = offered_height, "refused a checkpoint"),
        };
        self.download = Some(Download { chain, target, progress_us: self.now_us });
    }

    /// Adds those of `changes` that `chain` lacks, and then verifies `proof` with it.
    fn extend_chain(
        &self,
        chain: &mut CommitteeChain,
        changes: impl IntoIterator<Item = CommitteeChange>,
        proof: &CommitProof,
    ) -> Result<(), CheckpointError> {
        let known_height = chain.height();
        let mut new_changes = changes.into_iter().filter(|change| change.proof.header.height > known_height);
        new_changes.try_for_each(|change| chain.append_change(&self.scheme, change))?;
        chain.verify_proof(&self.scheme, proof)
    }

    /// Handles `pages`, which start at `first_index` in the stream of the checkpoint with `tag`.
    pub(super) fn handle_pages(&mut self, tag: u64, first_index: usize, pages: &[u8]) -> Option<()> {
        let download = self.download.as_mut()?;
        let target = download.target.as_mut().filter(|target| get_checkpoint_tag(target.proof.header.height) == tag)?;
        let known_bytes = target.state.get_offset().checked_sub(first_index.checked_mul(PAGE_BYTES)?)?;
        let mut verified_units = Vec::new();
        if let Err(error) = target.state.append_bytes(pages.get(known_bytes..)?, &mut verified_units) {
            tracing::warn!(%error, offset = target.state.get_offset(), "refused a part of a checkpoint");
        }
        if let Some(ledger) = target.state.build_ledger(&self.ledger) {
            let Download { chain, target, .. } = self.download.take()?;
            return self.install_state(CertifiedState { ledger, proof: target?.proof }, &chain);
        }
        if !verified_units.is_empty() {
            download.progress_us = self.now_us;
            self.request_write(Write::ExtendDownload(verified_units));
        }
        Some(())
    }

    /// Replaces the node's ledger with a verified later one, and asks for that to be stored.
    fn install_state(&mut self, state: CertifiedState, chain: &CommitteeChain) -> Option<()> {
        let committee_changes = list_skipped_changes(&self.ledger, chain, &state)?;
        let has_own_entries =
            state.ledger.get_next_sequence(self.index) > self.queue.first_sequence() && !self.is_recovered();
        let unknown_tickets = self.queue.resolve_gap(&state.ledger, self.is_recovered());
        let first_height = self.get_next_height();
        tracing::info!(first_height, height = state.ledger.height(), has_own_entries, "installing a checkpoint");
        self.ledger = state.ledger.clone();
        self.follow_committee();
        self.link_keys.follow_ledger(&self.ledger, self.index, &self.secret_key);
        self.last_commit = LastCommit::new(self.now_us);
        self.height_state.advance_past(self.ledger.height());
        let installation = Installation { state, first_height, committee_changes, has_own_entries, unknown_tickets };
        self.request_write(Write::Install(Box::new(installation)));
        self.commit_overheard_blocks();
        Some(())
    }
}

/// Returns the changes of the committee that lead from `previous` to `state`, each with its result.
fn list_skipped_changes(
    previous: &Ledger,
    chain: &CommitteeChain,
    state: &CertifiedState,
) -> Option<Vec<(CommitteeChange, Committee)>> {
    let (mut changes, mut committee) = (Vec::new(), previous.committee().clone());
    for change in chain.changes().iter().filter(|change| change.proof.header.height > previous.height()) {
        committee = change.derive_committee(&committee).ok()?;
        changes.push((change.clone(), committee.clone()));
    }
    let last_committee = state.ledger.committee();
    if *last_committee != committee {
        changes.push((CommitteeChange::new(state.proof, &committee, last_committee), last_committee.clone()));
    }
    Some(changes)
}
