//! Completes a plan's chunks from parity: as leader for the block, and as voter for the proposal (rules D9 and D10).

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_link::GridTime;

use super::jobs::Computed;
use super::state::Node;
use crate::dissemination::coded_round::{CodedRound, Decoded};
use crate::dissemination::erasure::{Encoder, get_repair_index};
use crate::dissemination::parity::{ChunkCode, RestoreError};
use crate::schedule::{Duty, Schedule};
use crate::timing::{LEAD_US, SLOT_US};
use crate::wire::{
    Frame, InlineProposal, ObjectId, ObjectKind, Parity, Plan, Progress, Proposal, Votes, decode, encode,
};

/// A recovered chunk is tried with up to this many zeros at its end, and with its window's size.
const MAX_ZERO_COUNT: usize = 2;
/// A laggard's chunk may be invalid by itself, but wrong parity spoils more chunks than this.
const MAX_INVALID_DEPOT_COUNT: usize = 2;
/// Owners send parity for this long after the start of the proposal's plan, which is about its own transfer.
pub(super) const OWNER_PARITY_US: i64 = 3 * SLOT_US;

/// Returns the proposal in `inline`, if its identifier is `id` with one of `certificates` and with the chunks of `code`.
fn expand_proposal(
    id: ObjectId,
    inline: &InlineProposal,
    certificates: [Option<Votes>; 2],
    code: Option<&ChunkCode>,
) -> Result<Encoder, RestoreError> {
    let mut restored_rows = None;
    let object = certificates.into_iter().find_map(|votes| {
        let mut object = inline.expand(votes)?;
        if let Some((parity, code)) = inline.parity.as_ref().zip(code) {
            let mut proposal = decode::<Proposal>(&object).ok()?;
            let rows = proposal.motion.get_rows_mut()?;
            *rows = restored_rows.get_or_insert_with(|| code.restore_batches(rows, parity)).clone().ok()?;
            object = encode(&proposal);
        }
        Encoder::new(ObjectKind::Proposal, &object, inline.symbol_bytes.into()).filter(|object| object.id() == id)
    });
    object.ok_or(restored_rows.and_then(Result::err).unwrap_or(RestoreError::Unsolvable))
}

/// Returns whether the nodes keep the latest coded round for a plan of `leader` that follows `previous`.
fn is_round_open(previous: &Plan, leader: NodeIndex) -> bool {
    !previous.has_proposal() && previous.leader == leader
}

impl Node {
    /// Starts or ends a round with parity, when `schedule` with the identifier `id` replaces `previous`.
    pub(super) fn update_coded_round(&mut self, schedule: &Schedule, id: ObjectId, previous: Option<&Plan>) {
        let (plan, rounds) = (&schedule.plan, &mut self.grid.coded_rounds);
        let parity = plan.find_inline_proposal().and_then(|inline| inline.parity.as_ref());
        if plan.has_parity() && !schedule.chunks.is_empty() {
            let last_chunk = schedule.windows.iter().rfind(|window| matches!(window.duty, Duty::Chunk(_)));
            let signers = plan.find_grants().map(|grants| grants.signers).unwrap_or_default();
            let code = ChunkCode::new(id[0], &schedule.chunks, signers, plan.count_contention_windows());
            let round = code
                .zip(last_chunk)
                .map(|(code, window)| CodedRound::new(code, schedule.chunks.clone(), schedule.start, window.start));
            rounds.replace_latest(round);
        } else if !previous.is_some_and(|previous| is_round_open(previous, plan.leader)) {
            rounds.replace_latest(None);
        } else if let Some((round, parity)) = rounds.latest.as_mut().zip(parity) {
            round.naming = plan.proposal.map(|id| (id, parity.codes.clone()));
        } else if let Some(round) = rounds.latest.as_mut().filter(|_| plan.has_parity()) {
            round.extension_start = Some(schedule.start);
        }
        rounds.polled.take_if(|round| round.naming.as_ref().map(|&(id, _)| id) != plan.proposal);
    }

    /// Returns the code of the chunks that this node's next plan may name.
    pub(super) fn find_next_chunk_code(&self) -> Option<&ChunkCode> {
        let is_open = self.schedule().is_some_and(|schedule| is_round_open(&schedule.plan, self.signer.index));
        self.grid.coded_rounds.latest.as_ref().filter(|round| is_open && !round.has_failed).map(|round| &round.code)
    }

    /// Returns the current round, if the current plan has its chunks or extends their parity.
    fn find_collecting_round(&mut self) -> Option<&mut CodedRound> {
        let start = self.schedule()?.start;
        self.grid.coded_rounds.latest.as_mut().filter(|round| round.is_collected_in(start))
    }

    /// Returns the code over the current plan's chunks.
    pub(super) fn find_collecting_code(&self) -> Option<&ChunkCode> {
        let start = self.schedule()?.start;
        self.grid.coded_rounds.latest.as_ref().filter(|round| round.is_collected_in(start)).map(|round| &round.code)
    }

    /// Keeps the chunk with `index` in the current plan, as its depot has sent it.
    pub(super) fn record_coded_chunk(&mut self, index: u16, data: &[u8]) {
        self.find_collecting_round().into_iter().for_each(|round| round.code.add_chunk(index, data, false));
    }

    /// Handles `parity` from a window that starts at `start`.
    pub(super) fn handle_parity(&mut self, parity: Parity, start: GridTime) {
        if let Some(round) = self.grid.coded_rounds.latest.as_mut().filter(|round| !round.has_failed) {
            round.code.add_parity(get_repair_index(start), parity);
            self.request_decoding();
        }
    }

    /// Handles the leader's `parity` over the chunks of the polled block, from a window that starts at `start`.
    pub(super) fn handle_parity_repair(&mut self, parity: Parity, start: GridTime) {
        if let Some(round) = self.grid.coded_rounds.polled.as_mut().filter(|round| round.proposal.is_some())
            && let Some((_, codes)) = round.naming.clone()
        {
            round.code.add_parity(get_repair_index(start), Parity { codes, ..parity });
            self.request_decoding();
        }
    }

    /// Returns parity of `body_bytes` for a window that starts at `start`.
    pub(super) fn build_parity(&self, start: GridTime, body_bytes: usize) -> Option<Frame> {
        let round = self.grid.coded_rounds.latest.as_ref()?;
        let windows =
            self.schedule().filter(|_| start < round.chunks_end).map_or(&[][..], |schedule| &schedule.windows);
        let next_indexes = windows.iter().filter_map(|window| match window.duty {
            Duty::Chunk(index) if window.start + LEAD_US > start => Some(index),
            _ => None,
        });
        round.code.create_parity(get_repair_index(start), body_bytes, next_indexes.min()).map(Frame::Parity)
    }

    /// Returns parity over the chunks of the polled block, for a window that starts at `start`.
    pub(super) fn build_parity_repair(&self, start: GridTime) -> Option<Frame> {
        let round = self.grid.coded_rounds.polled.as_ref()?;
        round.code.create_repair(get_repair_index(start), &round.naming.as_ref()?.1).map(Frame::Parity)
    }

    /// Returns what this node lacks of the proposal with `id`, if parity can restore it.
    pub(super) fn find_parity_progress(&self, id: &ObjectId) -> Option<Progress> {
        self.grid.coded_rounds.iter().find_map(|round| round.find_progress(id))
    }

    /// Returns parity for the owner window at `start`, until the chunks' proposal has been sent. For a small block it
    /// follows the last chunk.
    pub(super) fn build_owner_parity(&self, start: GridTime) -> Option<Frame> {
        let (round, plan) = self.grid.coded_rounds.latest.as_ref().zip(self.grid.plan.as_ref())?;
        let end = match plan.schedule().plan.has_proposal() {
            true => plan.schedule().start + OWNER_PARITY_US,
            false => plan.schedule().end + OWNER_PARITY_US,
        };
        let is_due = plan.is_obeyed() && (round.chunks_end < start || !round.code.is_small()) && start < end;
        is_due.then(|| self.build_parity(start, self.timing.get_owner_body_bytes()))?
    }

    /// Returns whether this leader lacks chunks of a small block at `time`, and owners still send parity over them. That
    /// is quicker than a second pass, and also brings the batches of the contention windows.
    pub(super) fn awaits_owner_parity(&self, time: GridTime) -> bool {
        self.find_collecting_code().is_some_and(|code| code.is_small() && code.lacks_covered_chunk())
            && self.schedule().is_some_and(|schedule| time < schedule.end + OWNER_PARITY_US)
    }

    /// Returns whether the current plan has the chunks of a large block, so that the next may add parity over them.
    pub(super) fn may_extend_parity(&self) -> bool {
        let (round, schedule) = (self.grid.coded_rounds.latest.as_ref(), self.schedule());
        round
            .zip(schedule)
            .is_some_and(|(round, schedule)| round.plan_start == schedule.start && !round.code.is_small())
    }

    /// Records a failure if this leader's plan ends and even further parity has not completed a large block.
    pub(super) fn review_large_parity(&mut self) {
        let round = self.find_collecting_round().filter(|round| round.extension_start.is_some());
        if let Some(round) = round.filter(|round| round.code.lacks_covered_chunk()) {
            round.has_failed = true;
            let start = round.plan_start;
            self.grid.peers.record_parity_shortfall(start);
        }
    }

    /// Returns whether a decoding is running.
    pub(super) fn is_decoding(&self) -> bool {
        self.grid.coded_rounds.latest.as_ref().is_some_and(|round| round.is_decoding)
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
            self.add_expanded_proposal(expand_proposal(id, &inline, self.list_known_certificates(), None).ok());
        } else if let Some(round) = self.grid.coded_rounds.latest.as_mut().filter(|_| is_planned) {
            (round.proposal, round.needed_count) = (Some((id, inline)), 0);
            self.request_decoding();
        }
    }

    fn add_expanded_proposal(&mut self, object: Option<Encoder>) {
        // The symbols for another node may have completed it.
        let object = object.filter(|object| self.dissemination.find_object(&object.id()).is_none());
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
        for round in self.grid.coded_rounds.iter_mut().filter(|round| !round.is_decoding) {
            let symbol_count = round.code.count_parity_symbols();
            if symbol_count < round.needed_count
                || round.proposal.is_none() && (!is_collecting || round.naming.is_some())
            {
                continue;
            }
            (round.needed_count, round.is_decoding) = (symbol_count + 1, true);
            let (code, start, proposal) = (round.code.clone(), round.plan_start, round.proposal.clone());
            self.outbox.request_job(self.now, move || {
                Computed::Decoded(match proposal {
                    Some((id, inline)) => {
                        Decoded::Proposal(start, expand_proposal(id, &inline, certificates, Some(&code)), symbol_count)
                    }
                    None => Decoded::Chunks(start, code.recover_chunks()),
                })
            });
        }
    }

    pub(super) fn apply_decoded(&mut self, decoded: Decoded) {
        let (Decoded::Chunks(start, _) | Decoded::Proposal(start, ..)) = decoded;
        let Some(round) = self.grid.coded_rounds.iter_mut().find(|round| round.plan_start == start) else { return };
        round.is_decoding = false;
        match decoded {
            Decoded::Proposal(_, Ok(object), _) => {
                round.proposal = None;
                self.add_expanded_proposal(Some(object));
            }
            Decoded::Proposal(_, Err(error), symbol_count) => round.record_error(error, symbol_count),
            Decoded::Chunks(_, None) => {
                round.discard_parity();
                self.grid.peers.record_parity_failure(start);
            }
            Decoded::Chunks(_, Some(chunks)) => self.collect_recovered_chunks(start, chunks),
        }
        self.request_decoding();
    }

    /// Passes the `chunks` of the plan at `start` to this node's collector and to its overheard chunks, and records a failure of the parity if their MACs are wrong.
    fn collect_recovered_chunks(&mut self, start: GridTime, chunks: Vec<(u16, Vec<u8>)>) {
        let Some(round) = self.find_collecting_round().filter(|round| round.plan_start == start) else { return };
        chunks.iter().for_each(|(index, data)| round.code.add_chunk(*index, data, true));
        let specs = round.chunks.clone();
        let find_spec = |index: u16| specs.get(usize::from(index));
        for (index, data) in &chunks {
            let spec = find_spec(*index);
            // The overheard chunks keep the first copy, and ignore its bytes after the batch.
            for byte_count in
                spec.map(|spec| spec.range.len()).into_iter().chain(data.len()..=data.len() + MAX_ZERO_COUNT)
            {
                let mut data = data.clone();
                data.resize(byte_count, 0);
                match spec {
                    Some(spec) => self.collect_granted_chunk(spec, &data, false),
                    None => self.collect_chunk(*index, &data, false),
                }
            }
        }
        let Some(term) = &self.grid.own_term else { return };
        let specs = chunks.iter().filter_map(|(index, _)| find_spec(*index));
        let depots: NodeSet =
            specs.filter(|spec| term.leader().is_chunk_missing(spec)).map(|spec| spec.depot).collect();
        if depots.len() > MAX_INVALID_DEPOT_COUNT {
            tracing::debug!(?depots, "recovered invalid chunks from parity");
            self.grid.peers.record_parity_failure(start);
        }
    }
}
