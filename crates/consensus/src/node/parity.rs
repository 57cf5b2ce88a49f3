//! Completes a plan's chunks from parity: as leader for the block, and as voter for the proposal (rules D9 and D10).

use slotledger_crypto::NodeSet;
use slotledger_link::GridTime;

use super::jobs::Computed;
use super::state::Node;
use crate::dissemination::coded_round::{CodedRound, Decoded};
use crate::dissemination::erasure::{Encoder, get_repair_index};
use crate::dissemination::parity::ChunkCode;
use crate::schedule::{Duty, Schedule};
use crate::timing::SLOT_US;
use crate::wire::{Frame, InlineProposal, ObjectId, ObjectKind, Parity, Plan, Proposal, Votes, decode, encode};

/// A recovered chunk is tried with up to this many zeros at its end, and with its window's size.
const MAX_ZERO_COUNT: usize = 2;
/// A laggard's chunk may be invalid by itself, but wrong parity spoils more chunks than this.
const MAX_INVALID_DEPOT_COUNT: usize = 2;
/// Owners send parity for this long after the start of the proposal's plan, which is about its own transfer.
const OWNER_PARITY_US: i64 = 3 * SLOT_US;

/// Returns the proposal in `inline`, if its identifier is `id` with one of `certificates` and with the chunks of `code`.
fn expand_proposal(
    id: ObjectId,
    inline: &InlineProposal,
    certificates: [Option<Votes>; 2],
    code: Option<&ChunkCode>,
) -> Option<Encoder> {
    let mut restored_rows = None;
    certificates.into_iter().find_map(|votes| {
        let mut object = inline.expand(votes)?;
        if let Some(parity) = &inline.parity {
            let mut proposal = decode::<Proposal>(&object).ok()?;
            let rows = proposal.motion.get_rows_mut()?;
            *rows = restored_rows.get_or_insert_with(|| code?.restore_batches(rows, parity)).clone()?;
            object = encode(&proposal);
        }
        Encoder::new(ObjectKind::Proposal, &object, inline.symbol_bytes.into()).filter(|object| object.id() == id)
    })
}

impl Node {
    /// Starts or ends a round with parity, when `schedule` with the identifier `id` replaces `previous`.
    pub(super) fn update_coded_round(&mut self, schedule: &Schedule, id: ObjectId, previous: Option<&Plan>) {
        let plan = &schedule.plan;
        if plan.has_parity() {
            let last_chunk = schedule.windows.iter().rfind(|window| matches!(window.duty, Duty::Chunk(_)));
            let code = ChunkCode::new(id[0], &schedule.chunks, plan.count_contention_windows());
            self.grid.coded_round = code.zip(last_chunk).map(|(code, window)| CodedRound {
                code,
                plan_start: schedule.start,
                chunks_end: window.start,
                proposal: None,
                decoded_count: None,
                is_decoding: false,
                has_failed: false,
            });
        } else if previous.is_none_or(|previous| previous.has_proposal() || previous.leader != plan.leader) {
            self.grid.coded_round = None;
        }
    }

    /// Returns the current round, if the current plan has its chunks.
    fn find_collecting_round(&mut self) -> Option<&mut CodedRound> {
        let start = self.schedule()?.start;
        self.grid.coded_round.as_mut().filter(|round| round.plan_start == start)
    }

    /// Returns the code over the current plan's chunks.
    pub(super) fn find_collecting_code(&self) -> Option<&ChunkCode> {
        let start = self.schedule()?.start;
        self.grid.coded_round.as_ref().filter(|round| round.plan_start == start).map(|round| &round.code)
    }

    /// Keeps the chunk with `index` in the current plan, as its depot has sent it.
    pub(super) fn record_coded_chunk(&mut self, index: u16, data: &[u8]) {
        self.find_collecting_round().into_iter().for_each(|round| round.code.add_chunk(index, data));
    }

    /// Handles `parity` from a window that starts at `start`.
    pub(super) fn handle_parity(&mut self, parity: Parity, start: GridTime) {
        self.grid
            .coded_round
            .iter_mut()
            .for_each(|round| round.code.add_parity(get_repair_index(start), parity.clone()));
        self.request_decoding();
    }

    /// Returns parity of `body_bytes` for a window that starts at `start`.
    pub(super) fn build_parity(&self, start: GridTime, body_bytes: usize) -> Option<Frame> {
        self.grid.coded_round.as_ref()?.code.create_parity(get_repair_index(start), body_bytes).map(Frame::Parity)
    }

    /// Returns parity for the owner window at `start`, until the chunks' proposal has been sent. For a small block it
    /// follows the last chunk.
    pub(super) fn build_owner_parity(&self, start: GridTime) -> Option<Frame> {
        let (round, plan) = self.grid.coded_round.as_ref().zip(self.grid.plan.as_ref())?;
        let end = match plan.schedule().plan.has_proposal() {
            true => plan.schedule().start + OWNER_PARITY_US,
            false => plan.schedule().end + OWNER_PARITY_US,
        };
        let is_due = plan.is_obeyed() && (round.chunks_end < start || !round.code.is_small()) && start < end;
        is_due.then(|| self.build_parity(start, self.timing.get_owner_body_bytes()))?
    }

    /// Records a failure if this leader's plan ends and its parity has not completed a large block, as under silent relays.
    pub(super) fn review_large_parity(&mut self) {
        let round = self.find_collecting_round();
        if let Some(round) = round.filter(|round| !round.code.is_small() && round.code.lacks_covered_chunk()) {
            round.has_failed = true;
            let start = round.plan_start;
            self.grid.peers.record_parity_shortfall(start);
        }
    }

    /// Returns whether a decoding is running.
    pub(super) fn is_decoding(&self) -> bool {
        self.grid.coded_round.as_ref().is_some_and(|round| round.is_decoding)
    }

    /// Returns the certificates that an inline proposal may leave out. A node that has missed the last plan may have
    /// its certificate from an owner.
    fn list_known_certificates(&self) -> [Option<Votes>; 2] {
        [self.grid.published_votes, self.proposals.get_latest_certificate().map(|(_, votes)| Votes(votes))]
    }

    /// Handles the `inline` proposal with `id`. A laggard keeps it even if it does not follow the plan.
    pub(super) fn handle_inline_proposal(&mut self, id: ObjectId, inline: InlineProposal) {
        let is_planned = self.get_planned_proposal() == Some(id);
        if inline.parity.is_none() {
            self.add_expanded_proposal(expand_proposal(id, &inline, self.list_known_certificates(), None));
        } else if let Some(round) = self.grid.coded_round.as_mut().filter(|_| is_planned) {
            (round.proposal, round.decoded_count) = (Some((id, inline)), None);
            self.request_decoding();
        }
    }

    fn add_expanded_proposal(&mut self, object: Option<Encoder>) {
        if let Some(object) = object.map(|object| self.dissemination.insert_object(object)) {
            self.handle_proposal(&object);
        }
    }

    /// Starts to decode, if this node needs the chunks and has received parity since the last attempt.
    fn request_decoding(&mut self) {
        let (time, is_leader) = (self.get_grid_time(), self.grid.own_term.is_some());
        let is_collecting = self.find_collecting_round().is_some_and(|round| match round.code.is_small() {
            true => is_leader,
            false => time > round.chunks_end && !round.has_failed && round.code.may_be_solvable(),
        });
        let certificates = self.list_known_certificates();
        let Some(round) = self.grid.coded_round.as_mut().filter(|round| !round.is_decoding) else { return };
        let parity_count = Some(round.code.count_parities());
        if round.decoded_count == parity_count || !is_collecting && round.proposal.is_none() {
            return;
        }
        (round.decoded_count, round.is_decoding) = (parity_count, true);
        let (code, start, proposal) = (round.code.clone(), round.plan_start, round.proposal.clone());
        self.outbox.request_job(self.now, move || {
            Computed::Decoded(match proposal {
                Some((id, inline)) => Decoded::Proposal(start, expand_proposal(id, &inline, certificates, Some(&code))),
                None => Decoded::Chunks(start, code.recover_chunks()),
            })
        });
    }

    pub(super) fn apply_decoded(&mut self, decoded: Decoded) {
        let (Decoded::Chunks(start, _) | Decoded::Proposal(start, _)) = decoded;
        let Some(round) = self.grid.coded_round.as_mut().filter(|round| round.plan_start == start) else { return };
        round.is_decoding = false;
        match decoded {
            Decoded::Proposal(_, object) => {
                round.proposal.take_if(|_| object.is_some());
                self.add_expanded_proposal(object);
            }
            Decoded::Chunks(_, None) => {
                round.has_failed = true;
                self.grid.peers.record_parity_failure(start);
            }
            Decoded::Chunks(_, Some(chunks)) if self.find_collecting_round().is_some() => {
                self.collect_recovered_chunks(chunks)
            }
            Decoded::Chunks(..) => {}
        }
        self.request_decoding();
    }

    /// Passes `chunks` to this node's collector and to its overheard chunks, and records a failure of the parity if their MACs are wrong.
    fn collect_recovered_chunks(&mut self, chunks: Vec<(u16, Vec<u8>)>) {
        for (index, data) in &chunks {
            self.record_coded_chunk(*index, data);
            let window_bytes =
                self.schedule().and_then(|schedule| Some(schedule.chunks.get(usize::from(*index))?.range.len()));
            // The overheard chunks keep the first copy, and ignore its bytes after the batch.
            for byte_count in window_bytes.into_iter().chain(data.len()..=data.len() + MAX_ZERO_COUNT) {
                let mut data = data.clone();
                data.resize(byte_count, 0);
                self.collect_chunk(*index, &data, false);
            }
        }
        let Some((term, plan)) = self.grid.own_term.as_ref().zip(self.grid.plan.as_ref()) else { return };
        let (schedule, indexes) = (plan.schedule(), chunks.iter().map(|(index, _)| usize::from(*index)));
        let invalid_indexes = indexes.filter(|&index| term.leader().is_missing(schedule, index));
        let depots: NodeSet = invalid_indexes.filter_map(|index| Some(schedule.chunks.get(index)?.depot)).collect();
        if depots.len() > MAX_INVALID_DEPOT_COUNT {
            tracing::debug!(?depots, "recovered invalid chunks from parity");
            self.grid.peers.record_parity_failure(schedule.start);
        }
    }
}
