//! The entries that a collection has received, and the body that they make.

use std::collections::BTreeMap;

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::{Batch, EncodedEntry};

use crate::leader::Context;

use crate::leader::roster::Roster;
use crate::queue::{count_entry_bytes, take_fitting};
use crate::tally::Verifier;
use crate::wire::{BatchSignatures, Batches, Body, Chunk, EntryChunk, MAX_CHUNK_BYTES, SignedBatch, SizeClass};

/// Signed batches and single large entries cannot be cut to the fair share, so a body may exceed the block's budget up
/// to this size.
const MAX_BODY_ENTRY_BYTES: usize = 7_000;
const MAX_BACKLOG_RATIO: usize = 8;
/// A smaller grant would not hold a typical entry.
const MIN_GRANT_BYTES: usize = 5;

#[derive(Default)]
struct DepotInbox {
    /// The unsigned entries by offset. There may be gaps.
    entries: BTreeMap<u16, EncodedEntry>,
    /// The signed batch, which is not verified yet.
    signed: Option<SignedBatch>,
    /// The number of the depot's latest received window, and the backlog that it reported there.
    backlog: (u16, SizeClass),
    reported_height: Option<u64>,
    best_peer: Option<NodeIndex>,
    /// Whether the depot has had a grant for a backlog without having sent any entry.
    was_granted_on_trust: bool,
    was_asked_after_commit: bool,
}

impl DepotInbox {
    fn count_bytes(&self) -> usize {
        let unsigned_bytes: usize = self.entries.values().map(|entry| entry.as_bytes().len()).sum();
        unsigned_bytes.max(self.signed.as_ref().map_or(0, |signed| count_entry_bytes(&signed.batch.entries)))
    }

    fn count_queued_bytes(&self) -> usize {
        match self.signed {
            Some(_) => self.count_bytes().max(self.get_credible_backlog().bytes().saturating_sub(Signature::BYTES)),
            None if self.entries.is_empty() => self.backlog.1.bytes().min(2 * MIN_GRANT_BYTES),
            None => self.count_bytes() + self.get_credible_backlog().bytes(),
        }
    }

    /// A claim costs nothing, so it is believed only in proportion to the entries that came with it.
    fn get_credible_backlog(&self) -> SizeClass {
        let base_bytes = if self.entries.is_empty() { MAX_CHUNK_BYTES } else { 0 };
        self.backlog.1.min(SizeClass::covering(base_bytes.max(MAX_BACKLOG_RATIO * self.count_bytes())))
    }

    /// Returns the unsigned entries up to the first gap.
    fn get_prefix(&self) -> Vec<EncodedEntry> {
        (0..)
            .zip(&self.entries)
            .take_while(|(index, (offset, _))| index == *offset)
            .map(|(_, (_, entry))| entry.clone())
            .collect()
    }
}

pub struct Inbox {
    depots: BTreeMap<NodeIndex, DepotInbox>,
    /// Batches from open windows. Their claimed sender is unproven until the signature is verified.
    open_batches: Vec<SignedBatch>,
    open_heights: BTreeMap<NodeIndex, u64>,
    signing_depots: NodeSet,
}

/// An entry that is larger than the fair share gets through in one of this many blocks, and so does a depot whose
/// claims have been false.
const OVERSIZE_PERIOD_BLOCKS: u64 = 8;

fn has_oversize_turn(depot: NodeIndex, height: u64) -> bool {
    (u64::from(depot) + height).is_multiple_of(OVERSIZE_PERIOD_BLOCKS)
}

fn get_signed_batch(depot: NodeIndex, chunk: &EntryChunk) -> Option<SignedBatch> {
    Some(SignedBatch { batch: Batch { depot, entries: chunk.entries.clone() }, signature: chunk.signature? })
}

impl Inbox {
    pub fn new(signing_depots: NodeSet) -> Self {
        Self { depots: BTreeMap::new(), open_batches: Vec::new(), open_heights: BTreeMap::new(), signing_depots }
    }

    pub fn signing_depots(&self) -> NodeSet {
        self.signing_depots
    }

    pub fn add_chunk(&mut self, depot: NodeIndex, window_number: u16, chunk: Chunk, capacity_bytes: usize) {
        let inbox = self.depots.entry(depot).or_default();
        let is_latest = window_number >= inbox.backlog.0;
        if let Chunk::HeightAndPeer(_, peer) = chunk {
            inbox.best_peer = Some(peer);
        }
        match chunk {
            Chunk::Height(height) | Chunk::HeightAndPeer(height, _) if is_latest => {
                (inbox.reported_height, inbox.backlog) = (Some(height), (window_number, SizeClass::default()))
            }
            Chunk::Height(_) | Chunk::HeightAndPeer(..) => {}
            Chunk::Entries(chunk) => {
                inbox.best_peer = chunk.best_peer.or(inbox.best_peer);
                if is_latest {
                    (inbox.reported_height, inbox.backlog) =
                        (None, (window_number, chunk.get_plausible_backlog(capacity_bytes)));
                }
                match get_signed_batch(depot, &chunk) {
                    Some(signed) => inbox.signed = Some(signed),
                    None if self.signing_depots.contains(depot) => {}
                    None => inbox.entries.extend((chunk.offset..=u16::MAX).zip(chunk.entries)),
                }
            }
        }
    }

    pub fn add_open_chunk(&mut self, sender: NodeIndex, chunk: &Chunk) {
        match chunk {
            Chunk::Entries(chunk) => self.open_batches.extend(get_signed_batch(sender, chunk)),
            Chunk::Height(height) | Chunk::HeightAndPeer(height, _) => drop(self.open_heights.insert(sender, *height)),
        }
    }

    pub fn get_heard_depots(&self) -> NodeSet {
        self.depots.keys().copied().collect()
    }

    pub fn has_entries(&self, depot: NodeIndex) -> bool {
        self.depots.get(&depot).is_some_and(|inbox| inbox.count_bytes() > 0)
    }

    /// Returns whether about the older half of the entries of `depot`, or more, has arrived. A backlog's class rounds up.
    pub fn has_older_half(&self, depot: NodeIndex) -> bool {
        self.depots.get(&depot).is_some_and(|inbox| 3 * inbox.count_bytes() >= 2 * inbox.backlog.1.bytes())
    }

    pub fn get_received_bytes(&self) -> Vec<(NodeIndex, usize)> {
        self.depots.iter().map(|(&depot, inbox)| (depot, inbox.count_bytes())).collect()
    }

    pub fn count_received_bytes(&self) -> usize {
        self.depots.values().map(DepotInbox::count_bytes).sum()
    }

    /// Returns the bytes that each depot at the leader's height has queued.
    pub fn get_demands(&self) -> Vec<(NodeIndex, usize)> {
        let current = self.depots.iter().filter(|(_, inbox)| inbox.reported_height.is_none());
        current.map(|(&depot, inbox)| (depot, inbox.count_queued_bytes())).collect()
    }

    pub fn get_best_peers(&self) -> BTreeMap<NodeIndex, NodeIndex> {
        self.depots.iter().filter_map(|(&depot, inbox)| Some((depot, inbox.best_peer?))).collect()
    }

    pub fn get_reported_heights(&self) -> BTreeMap<NodeIndex, u64> {
        let scheduled = self.depots.iter().filter_map(|(&depot, inbox)| Some((depot, inbox.reported_height?)));
        let open = self.open_heights.iter().filter(|(depot, _)| !self.depots.contains_key(depot));
        scheduled.chain(open.map(|(&depot, &height)| (depot, height))).collect()
    }

    /// Returns, once, whether `depot` lacked only the last block. Then its certificate has probably arrived by now.
    pub fn take_late_commit(&mut self, depot: NodeIndex, committed_height: u64) -> bool {
        self.depots.get_mut(&depot).is_some_and(|inbox| {
            inbox.reported_height.is_some_and(|height| Some(height) == committed_height.checked_sub(1))
                && !std::mem::replace(&mut inbox.was_asked_after_commit, true)
        })
    }

    /// Returns the grant for the backlog of `depot` within its `limit_bytes`.
    pub fn compute_backlog_grant(
        &mut self,
        depot: NodeIndex,
        limit_bytes: usize,
        is_trusted: bool,
        height: u64,
    ) -> Option<SizeClass> {
        let inbox = self.depots.get_mut(&depot)?;
        let (received_bytes, backlog) = (inbox.count_bytes(), inbox.get_credible_backlog());
        let may_claim = is_trusted || has_oversize_turn(depot, height);
        if received_bytes == 0
            && backlog.bytes() > 0
            && (!may_claim || std::mem::replace(&mut inbox.was_granted_on_trust, true))
        {
            return None;
        }
        let room_bytes = limit_bytes.saturating_sub(received_bytes);
        let is_worthwhile = backlog.bytes() <= room_bytes || room_bytes >= limit_bytes / 3;
        let grant = if received_bytes == 0 && has_oversize_turn(depot, height) {
            SizeClass::within(MAX_CHUNK_BYTES)
        } else if received_bytes == 0 || inbox.signed.is_some() {
            // The next chunk may have a signature, and replaces any that the leader has.
            SizeClass::covering(limit_bytes + Signature::BYTES).min(SizeClass::within(MAX_CHUNK_BYTES))
        } else {
            SizeClass::within(room_bytes)
        };
        Some(backlog.min(grant)).filter(|grant| is_worthwhile && grant.bytes() >= MIN_GRANT_BYTES)
    }

    /// Chooses each depot's batch. An unsigned one is cheaper to verify and may be longer, but needs the depot's vote.
    fn choose_batch(
        &self,
        depot: NodeIndex,
        limit_bytes: usize,
        signed_limit_bytes: usize,
        context: &Context,
        roster: &Roster,
    ) -> Option<(Batch, Option<Signature>)> {
        let inbox = self.depots.get(&depot);
        let mut entries = inbox.map(DepotInbox::get_prefix).unwrap_or_default();
        let min_count = usize::from(has_oversize_turn(depot, context.get_height()));
        entries.truncate(take_fitting(&entries, limit_bytes).len().max(min_count));
        let verifier = Verifier::new(context.ledger, context.scheme);
        let received = inbox.and_then(|inbox| inbox.signed.as_ref()).into_iter().chain(&self.open_batches);
        let is_fair =
            |entries: &[EncodedEntry]| entries.len() <= min_count || count_entry_bytes(entries) <= signed_limit_bytes;
        let valid = received.filter(|signed| {
            signed.batch.depot == depot && is_fair(&signed.batch.entries) && verifier.verify_batch(signed)
        });
        let signed = valid.chain(context.appeals.get(depot)).max_by_key(|signed| signed.batch.entries.len());
        match signed.filter(|signed| {
            signed.batch.entries.len() >= entries.len() || roster.was_lately_excluded(depot, context.get_height())
        }) {
            Some(signed) => Some((signed.batch.clone(), Some(signed.signature))),
            None => (!entries.is_empty()).then_some((Batch { depot, entries }, None)),
        }
    }

    pub fn build_body(
        &self,
        context: &Context,
        roster: &Roster,
        share_bytes: usize,
        announced_share_bytes: usize,
    ) -> Body {
        let committee = context.ledger.committee();

        let choose = |depot| {
            let weight = usize::from(committee.get_weight(depot));
            self.choose_batch(
                depot,
                share_bytes * weight,
                share_bytes.max(announced_share_bytes) * weight,
                context,
                roster,
            )
        };
        let mut batches: Vec<_> = committee.members().iter().filter_map(choose).collect();
        batches.sort_by_key(|(batch, _)| count_entry_bytes(&batch.entries));
        let mut total_bytes = 0;
        batches.retain(|(batch, _)| {
            total_bytes += count_entry_bytes(&batch.entries);
            total_bytes <= MAX_BODY_ENTRY_BYTES
        });
        batches.sort_by_key(|(batch, _)| batch.depot);
        let signers =
            batches.iter().filter(|(_, signature)| signature.is_some()).map(|(batch, _)| batch.depot).collect();
        let signature = context.scheme.add(batches.iter().filter_map(|(_, signature)| signature.as_ref()));
        Body {
            signatures: signature.map(|signature| BatchSignatures(Aggregate { signers, signature })),
            batches: Batches::new(batches.into_iter().map(|(batch, _)| batch).collect()),
        }
    }
}
