//! A depot's and a relay's part in collecting entries, and the appeal of a depot that is left out.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use slotledger_crypto::{NodeIndex, NodeSet, Signature};
use slotledger_ledger::{Batch, EncodedEntry};

use super::Node;
use crate::Event;
use crate::plan::{Plan, Purpose, Window};
use crate::queue::{count_entry_bytes, take_fitting};
use crate::statement::get_batch_message;
use crate::tally::Verifier;
use crate::wire::{
    Appeal, CHUNK_OVERHEAD_BYTES, ChannelHint, Chunk, Collect, Directive, EntryChunk, FRAME_OVERHEAD_BYTES, Frame,
    MAX_CHUNK_BYTES, MissedWindows, SMALL_CHUNK_BYTES, SignedBatch, SizeClass, Step,
};

/// The bytes of entries that fit in an appeal.
const APPEAL_ENTRY_BYTES: usize = 21;
/// For this many blocks after an omission, a depot also uses open windows, since its own may be jammed.
const OPEN_WINDOW_BLOCKS: u64 = 12;
/// Where links are poor, one chunk in this many names a peer, which has reported its height within so many blocks.
const PEER_REPORT_PERIOD: u32 = 2;
const PEER_MAX_AGE_BLOCKS: u64 = 12;

#[derive(Default)]
pub struct Collection {
    /// The leader, height and number of the collection that the next four fields belong to.
    key: (NodeIndex, u64, u8),
    /// The chunks that this node heard, by window number, if it is a relay.
    heard_chunks: BTreeMap<u16, Vec<u8>>,
    /// The offset at which each of this depot's windows started.
    window_offsets: BTreeMap<u16, usize>,
    next_offset: usize,
    /// The leader's latest request to forward, and the time on the grid at which it was sent.
    pub missed_windows: Option<(NodeSet, i64)>,
    /// Whether the next block should carry this depot's entries, because they were queued in time.
    pub expects_inclusion: bool,
    /// Whether a proposal or a block has left them out.
    is_omitted: bool,
    open_windows_until_height: u64,
    /// The estimates of the latest leader that collected.
    pub channel_hint: Option<ChannelHint>,
}

impl Node {
    pub(super) fn follow_collect(&mut self, directive: &Directive, collect: &Collect) {
        self.complaints.record_grants(&collect.depots);
        let collection = &mut self.collection;
        let key = (directive.leader, directive.height, collect.collection_number);
        if std::mem::replace(&mut collection.key, key) != key || collect.first_window_number == 0 {
            collection.heard_chunks.clear();
            collection.window_offsets.clear();
            collection.next_offset = 0;
        }
        collection.missed_windows = None;
        collection.channel_hint = Some(collect.hint);
        if let Some((_, &offset)) = collection.window_offsets.last_key_value()
            && collect.resending_depots.contains(self.index)
        {
            collection.next_offset = offset;
        }
        let weight = if self.is_member() { self.ledger.committee().get_weight(self.index) } else { 1 };
        self.queue_limit.share_bytes = SizeClass::from_nibble(collect.share).bytes() * usize::from(weight);
    }

    pub(super) fn store_chunk(&mut self, number: u16, chunk: &Chunk) {
        if self.plan.as_ref().is_some_and(|plan| plan.signed.directive.relays.contains(&self.index)) {
            self.collection.heard_chunks.insert(number, chunk.to_bytes());
        }
    }

    /// Returns the entries that this depot wants in the next block. Its boot entry goes first and alone (rule R1).
    pub(super) fn get_sendable_entries(&self) -> Vec<EncodedEntry> {
        match self.recovery.boot_entry() {
            _ if !self.is_member() => Vec::new(),
            Some(boot_entry) => vec![boot_entry.clone()],
            None => self.queue.iter_sendable(self.queue.first_sequence()).cloned().collect(),
        }
    }

    /// Returns whether `entries` are this depot's next entries.
    pub(super) fn is_queue_prefix(&self, entries: &[EncodedEntry]) -> bool {
        self.queue.iter_sendable(self.queue.first_sequence()).take(entries.len()).eq(entries)
    }

    pub(super) fn needs_open_chunk_window(&self) -> bool {
        matches!(self.plan.as_ref().map(Plan::step), Some(Step::Collect(_)))
            && self.ledger.height() < self.collection.open_windows_until_height
    }

    pub(super) fn build_chunk(&mut self, number: u16, window: &Window) -> Option<Chunk> {
        let plan = self.plan.as_ref()?;
        let Step::Collect(collect) = plan.step() else { return None };
        let (height, has_poor_links) = (plan.signed.directive.height, collect.hint.has_poor_links);
        if height != self.get_next_height() {
            let peer = self.peers.get_best_peers(self.ledger.height()).choose(&mut self.rng).copied();
            let position = self.choose_reported_position();
            let chunk = peer.map(|peer| Chunk::HeightAndPeer(position, peer));
            let fits = |chunk: &Chunk| {
                CHUNK_OVERHEAD_BYTES + chunk.to_bytes().len() <= window.payload_bytes + Chunk::HEADER_BYTES
            };
            return Some(chunk.filter(fits).unwrap_or(Chunk::Height(position)));
        }
        // Anyone may transmit in an open window, so only a signature shows whose entries they are.
        let is_open = window.sender.is_none();
        let must_sign = is_open
            || !self.is_recovered()
            || self.options.always_sign_batches
            || collect.signing_depots.contains(self.index);
        let offset = if must_sign {
            0
        } else {
            *self.collection.window_offsets.entry(number).or_insert(self.collection.next_offset)
        };
        let header_bytes = CHUNK_OVERHEAD_BYTES + if offset > 0 { Chunk::OFFSET_BYTES } else { 0 };
        let room_bytes = window.payload_bytes.saturating_sub(header_bytes).min(MAX_CHUNK_BYTES);
        let sendable = self.get_sendable_entries();
        let unsent = sendable.get(offset..).unwrap_or_default();
        let signature_bytes = if must_sign { Signature::BYTES } else { 0 };
        let mut entries = take_fitting(unsent, room_bytes.saturating_sub(signature_bytes)).to_vec();
        if must_sign {
            // The leader cannot cut a signed batch to the depot's share, and would refuse it whole.
            entries.truncate(take_fitting(&entries, self.queue_limit.share_bytes).len().max(1));
        }
        let rest_bytes = count_entry_bytes(&unsent[entries.len()..]);
        let backlog_bytes = match must_sign {
            // A signed batch cannot be continued, so the depot asks for a window that holds a longer one.
            true if rest_bytes > 0 && room_bytes < MAX_CHUNK_BYTES => {
                (signature_bytes + count_entry_bytes(unsent)).min(MAX_CHUNK_BYTES)
            }
            true => 0,
            false => rest_bytes,
        };
        if is_open && entries.is_empty() {
            return None;
        }
        let signature = (must_sign && !entries.is_empty()).then(|| self.sign_batch(&entries));
        if !entries.is_empty() {
            self.collection.expects_inclusion = true;
            if self.is_recovered() {
                self.emit_event(Event::EntriesSent { height, entry_count: offset + entries.len() });
            }
        }
        if !must_sign {
            self.collection.next_offset = offset + entries.len();
        }
        let has_room = count_entry_bytes(&entries) + signature_bytes + Chunk::PEER_BYTES <= room_bytes;
        let names_peer = has_room && has_poor_links && self.rng.random_ratio(1, PEER_REPORT_PERIOD);
        let peers =
            if names_peer { self.peers.get_best_peers(height.saturating_sub(PEER_MAX_AGE_BLOCKS)) } else { Vec::new() };
        Some(Chunk::Entries(EntryChunk {
            best_peer: peers.choose(&mut self.rng).copied(),
            offset: offset as u16,
            entries,
            signature,
            backlog: SizeClass::covering(backlog_bytes),
        }))
    }

    fn sign_batch(&self, entries: &[EncodedEntry]) -> Signature {
        let batch = Batch { depot: self.index, entries: entries.to_vec() };
        self.sign(&get_batch_message(&self.ledger.chain_id(), &batch, self.ledger.get_next_sequence(self.index)))
    }

    /// Returns the leader's request that `window` repeats or answers, if this node has it.
    fn get_current_request(&self, window: &Window) -> Option<NodeSet> {
        let (missed_windows, sent_us) = self.collection.missed_windows?;
        let is_between = |other: &&Window| (sent_us..=window.start_us).contains(&other.start_us);
        let mut purposes = self.plan.as_ref()?.windows.iter().filter(is_between).map(|other| other.purpose);
        let is_later_round =
            purposes.any(|purpose| purpose == Purpose::Forward) && purposes.any(|purpose| purpose == Purpose::Missed);
        (!is_later_round).then_some(missed_windows)
    }

    pub(super) fn build_missed_windows(&mut self, window: &Window) -> Option<Frame> {
        let missed_windows = self.get_current_request(window).or_else(|| self.leader.as_mut()?.request_forwarding())?;
        (!missed_windows.is_empty()).then_some(Frame::Missed(MissedWindows(missed_windows)))
    }

    /// Forwards as many of the chunks that the leader missed as fit.
    pub(super) fn build_forward(&mut self, window: &Window) -> Option<Frame> {
        let missed_windows = self.get_current_request(window)?;
        let mut chunks = vec![Vec::new(); missed_windows.len()];
        let mut room_bytes = window.payload_bytes.checked_sub(FRAME_OVERHEAD_BYTES + 2 + chunks.len())?;
        let find_chunk = |(index, number)| Some((index, self.collection.heard_chunks.get(&number)?));
        let mut heard: Vec<(usize, &Vec<u8>)> = missed_windows.iter().enumerate().filter_map(find_chunk).collect();
        // Successive frames start at evenly spread chunks, by the golden ratio, so that they overlap little.
        let frame_number = self.plan.as_ref()?.windows.partition_point(|other| other.start_us < window.start_us);
        let first_index = (frame_number * 618 % 1000) * chunks.len() / 1000;
        // With many frames to a round, a small chunk needs to be in only some of them.
        let small_bytes: usize =
            heard.iter().map(|(_, chunk)| chunk.len()).filter(|&bytes| bytes <= SMALL_CHUNK_BYTES).sum();
        let prefers_small = frame_number % 3 != 0 || 4 * small_bytes < room_bytes;
        heard.sort_by_key(|&(index, chunk)| ((chunk.len() > SMALL_CHUNK_BYTES) == prefers_small, index < first_index));
        for (index, chunk) in heard {
            // The length of a chunk of 128 bytes or more takes a second byte.
            if let Some(rest_bytes) = room_bytes.checked_sub(chunk.len() + chunk.len() / 128) {
                (room_bytes, chunks[index]) = (rest_bytes, chunk.clone());
            }
        }
        Some(Frame::Forward(chunks))
    }

    /// Notes whether a proposal or a committed block has this depot's entries.
    pub(super) fn record_inclusion(&mut self, is_included: bool) {
        self.collection.is_omitted = self.collection.expects_inclusion && !is_included && !self.is_lagging();
        if self.collection.is_omitted {
            self.collection.open_windows_until_height = self.get_next_height() + OPEN_WINDOW_BLOCKS;
        }
    }

    pub(super) fn build_own_appeal(&self) -> Option<Frame> {
        if !self.collection.is_omitted || self.appeals.get(self.index).is_some() {
            return None;
        }
        let entries = take_fitting(&self.get_sendable_entries(), APPEAL_ENTRY_BYTES).to_vec();
        let signature = (!entries.is_empty()).then(|| self.sign_batch(&entries))?;
        Some(self.build_appeal_frame(&SignedBatch { batch: Batch { depot: self.index, entries }, signature }))
    }

    pub(super) fn build_relayed_appeal(&self) -> Option<Frame> {
        Some(self.build_appeal_frame(self.appeals.select_for_relay(self.height_state.get_candidate())?))
    }

    fn build_appeal_frame(&self, SignedBatch { batch, signature }: &SignedBatch) -> Frame {
        let sequence_byte = self.ledger.get_next_sequence(batch.depot) as u8;
        Frame::Appeal(Appeal {
            depot: batch.depot,
            sequence_byte,
            entries: batch.entries.clone(),
            signature: *signature,
        })
    }

    pub(super) fn handle_appeal(&mut self, Appeal { depot, sequence_byte, entries, signature }: Appeal) {
        let is_current = self.ledger.committee().members().contains(depot)
            && self.ledger.get_next_sequence(depot) as u8 == sequence_byte;
        if is_current && count_entry_bytes(&entries) <= APPEAL_ENTRY_BYTES {
            let verifier = Verifier::new(&self.ledger, &self.scheme);
            let signed = SignedBatch { batch: Batch { depot, entries }, signature };
            self.appeals.add_copy(signed, self.now_us, |signed| verifier.verify_batch(signed));
        }
    }
}
