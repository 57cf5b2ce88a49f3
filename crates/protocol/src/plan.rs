//! The windows that a directive assigns in the lent part of the slots (rule G3).
//!
//! Every node that holds the directive computes the same windows. A node without it stays silent, so a lost directive
//! wastes airtime but causes no collision.

use slotledger_crypto::{Digest, MAX_NODE_COUNT, NodeIndex, NodeSet, Signature};

use crate::ring::{
    GUARD_US, LEAD_US, MAX_PAYLOAD_BYTES, Ring, SLOT_US, WINDOW_TOLERANCE_US, get_airtime_us, get_owner_payload_bytes,
    get_owner_window_us, get_slot,
};
use crate::wire::{
    CHUNK_OVERHEAD_BYTES, Chunk, Collect, FRAME_OVERHEAD_BYTES, Frame, MAX_CHUNK_BYTES, Poll, SignedDirective, Step,
    Transfer, VOTE_PAYLOAD_BYTES, encode,
};

/// The longest plan that nodes accept.
const MAX_PLAN_US: i64 = 12_000_000;
/// The bytes of entries and signature that an open chunk window holds.
pub const OPEN_CHUNK_BYTES: usize = 52 + Signature::BYTES;
/// The time that the first voter of a short pass gets to execute the block and sync its vote.
const VOTE_PREPARATION_US: i64 = LEAD_US + 14_000;
/// In a longer pass, the few voters that are late cost less than a wait for all.
const SHORT_PASS_VOTERS: usize = 24;

/// The leader repeats its list of missed windows during the time that relays need to react to the first copies.
const MISSED_COPY_COUNT: u8 = 4;

const EARLY_RELAY_SYMBOLS: u8 = 4;

/// What a window is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A copy of the directive.
    Directive,
    /// The sender's latest aggregate.
    Token,
    /// A vote or an abstention.
    Vote,
    /// A depot's chunk.
    Chunk {
        /// The window's number among the collection's chunk windows. Repeats share their number.
        number: u16,
    },
    /// The leader's list of missed chunk windows.
    Missed,
    /// The chunks of those windows.
    Forward,
    /// The source symbol with this index.
    SourceSymbol(u8),
    /// A coded symbol.
    CodedSymbol,
}

/// A time at which one frame may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    /// The start on the grid.
    pub start_us: i64,
    /// The node that may transmit, or `None` for an open window.
    pub sender: Option<NodeIndex>,
    /// The content.
    pub purpose: Purpose,
    /// The largest payload.
    pub payload_bytes: usize,
}

/// A directive with its windows.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The directive.
    pub signed: SignedDirective,
    /// The start on the grid.
    pub start_us: i64,
    /// The end on the grid.
    pub end_us: i64,
    /// The windows in time order.
    pub windows: Vec<Window>,
}

impl Plan {
    /// Lays out the windows of `signed` from `start_us`. Returns `None` if the plan is too long or a frame too large.
    pub fn new(chain_id: &Digest, signed: SignedDirective, start_us: i64) -> Option<Self> {
        let directive = &signed.directive;
        let node_count = usize::from(directive.node_count);
        if !(1..=MAX_NODE_COUNT).contains(&node_count) {
            return None;
        }
        let mut layout = Layout {
            leader: directive.leader,
            relays: &directive.relays,
            helpers: directive.helpers,
            relay_turn: 0,
            ring: Ring::new(*chain_id),

            node_count,
            cursor_us: start_us,
            limit_us: start_us + MAX_PLAN_US,
            windows: Vec::new(),
        };
        layout.add_preamble(&signed)?;
        match &directive.step {
            Step::Elect { poll, .. } => layout.add_poll(poll)?,
            Step::Collect(collect) => layout.add_collect(collect)?,
            Step::Vote { transfer, poll, .. } => {
                layout.add_transfer(directive.leader, transfer)?;
                layout.add_poll(poll)?;
            }
            Step::Serve { origin, transfer, .. } => layout.add_transfer(*origin, transfer)?,
            Step::Idle { slot_count } => layout.cursor_us += i64::from(*slot_count) * SLOT_US,
        }
        let Layout { cursor_us: end_us, limit_us, mut windows, .. } = layout;
        windows.sort_by_key(|window| window.start_us);
        (end_us <= limit_us).then_some(Self { signed, start_us, end_us, windows })
    }

    /// Returns the window in which `sender` may start a frame at `grid_us`.
    pub fn find_window(&self, sender: NodeIndex, grid_us: i64) -> Option<Window> {
        let index = self.windows.partition_point(|window| window.start_us < grid_us - WINDOW_TOLERANCE_US);
        let window = *self.windows.get(index)?;
        let is_match =
            window.start_us <= grid_us + WINDOW_TOLERANCE_US && window.sender.is_none_or(|owner| owner == sender);
        is_match.then_some(window)
    }

    /// Returns the directive's step.
    pub fn step(&self) -> &Step {
        &self.signed.directive.step
    }
}

impl Window {
    /// Returns whether `frame` is of a kind that belongs in this window.
    pub fn accepts(&self, frame: &Frame) -> bool {
        matches!(
            (self.purpose, frame),
            (Purpose::Directive, Frame::Directive(_))
                | (Purpose::Token, Frame::Token(_) | Frame::Term(_))
                | (Purpose::Vote, Frame::Vote(_) | Frame::Abstention(_))
                | (Purpose::Chunk { .. }, Frame::Chunk(_))
                | (Purpose::Missed, Frame::Missed(_))
                | (Purpose::Forward, Frame::Forward(_))
                | (Purpose::SourceSymbol(_) | Purpose::CodedSymbol, Frame::Symbol(_))
        )
    }
}

struct Layout<'a> {
    leader: NodeIndex,
    relays: &'a [NodeIndex],
    helpers: NodeSet,
    relay_turn: usize,
    ring: Ring,
    node_count: usize,
    cursor_us: i64,
    limit_us: i64,
    windows: Vec<Window>,
}

impl Layout<'_> {
    /// Adds a window at the first time from the cursor on at which it fits in the lent part of a slot.
    fn add_window(&mut self, sender: Option<NodeIndex>, purpose: Purpose, payload_bytes: usize) -> Option<()> {
        let duration_us = get_airtime_us(payload_bytes) + GUARD_US;
        let owner_window_us = get_owner_window_us(self.node_count);
        let slot_start_us = self.cursor_us - self.cursor_us.rem_euclid(SLOT_US);
        let mut start_us = self.cursor_us.max(slot_start_us + owner_window_us);
        if start_us + duration_us > slot_start_us + SLOT_US {
            start_us = slot_start_us + SLOT_US + owner_window_us;
        }
        self.windows.push(Window { start_us, sender, purpose, payload_bytes });
        self.cursor_us = start_us + duration_us;
        (payload_bytes <= MAX_PAYLOAD_BYTES && self.cursor_us <= self.limit_us).then_some(())
    }

    fn add_windows(
        &mut self,
        count: u8,
        sender: Option<NodeIndex>,
        purpose: Purpose,
        payload_bytes: usize,
    ) -> Option<()> {
        (0..count).try_for_each(|_| self.add_window(sender, purpose, payload_bytes))
    }

    fn add_relay_windows(&mut self, count: u8, purpose: Purpose, payload_bytes: usize) -> Option<()> {
        (0..count).try_for_each(|_| {
            let relay = self.relays.get(self.relay_turn % self.relays.len().max(1)).copied();
            self.relay_turn += 1;
            self.add_window(Some(relay.unwrap_or(self.leader)), purpose, payload_bytes)
        })
    }

    fn add_helper_windows(&mut self, count: u8, purpose: Purpose, payload_bytes: usize) -> Option<()> {
        self.helpers.iter().try_for_each(|helper| self.add_windows(count, Some(helper), purpose, payload_bytes))
    }

    /// Moves the cursor to the first time at which a node can react to the frame that ends at `frame_end_us`.
    fn wait_for_reaction(&mut self, frame_end_us: i64) {
        self.cursor_us = self.cursor_us.max(frame_end_us + LEAD_US + 1_000);
    }

    fn add_preamble(&mut self, signed: &SignedDirective) -> Option<()> {
        let (directive, leader) = (&signed.directive, Some(self.leader));
        let directive_bytes = FRAME_OVERHEAD_BYTES + encode(signed).len();
        let token_bytes = get_owner_payload_bytes(self.node_count);
        self.add_window(leader, Purpose::Directive, directive_bytes)?;
        let first_copy_end_us = self.cursor_us;
        self.add_windows(directive.copy_count.saturating_sub(1), leader, Purpose::Directive, directive_bytes)?;
        let leader_token_count = directive.announce_count.min(directive.copy_count.saturating_sub(1).max(1));
        self.add_windows(leader_token_count, leader, Purpose::Token, token_bytes)?;
        self.wait_for_reaction(first_copy_end_us);
        self.add_relay_windows(directive.echo_count, Purpose::Directive, directive_bytes)?;
        self.add_helper_windows(1, Purpose::Directive, directive_bytes)?;
        self.add_relay_windows(directive.announce_count.saturating_sub(1), Purpose::Token, token_bytes)?;
        self.add_helper_windows(directive.announce_count.min(1), Purpose::Token, token_bytes)
    }

    fn add_transfer(&mut self, origin: NodeIndex, transfer: &Transfer) -> Option<()> {
        let payload_bytes = FRAME_OVERHEAD_BYTES + transfer.get_coded_symbol_bytes();
        if origin != self.leader {
            self.wait_for_reaction(self.cursor_us);
        }
        if transfer.has_sources {
            (0..transfer.symbol_count)
                .try_for_each(|index| self.add_window(Some(origin), Purpose::SourceSymbol(index), payload_bytes))?;
        }
        if transfer.has_sources && transfer.relay_count > 0 && transfer.symbol_count <= 2 {
            self.wait_for_reaction(self.cursor_us);
        }
        // A few relays go first, so that their bitmaps tell the origin which sources reached none of them. The origin's
        // symbols then let more relays decode, after which their combinations lack nothing.
        let early_count = if transfer.has_sources { transfer.relay_count.min(EARLY_RELAY_SYMBOLS) } else { 0 };
        self.add_relay_windows(early_count, Purpose::CodedSymbol, payload_bytes)?;
        self.add_windows(transfer.origin_count, Some(origin), Purpose::CodedSymbol, payload_bytes)?;
        self.add_relay_windows(transfer.relay_count - early_count, Purpose::CodedSymbol, payload_bytes)?;
        let helper_count = if transfer.has_sources {
            transfer.symbol_count - transfer.symbol_count / 3
        } else {
            transfer.relay_count / 3
        };
        self.add_helper_windows(helper_count, Purpose::CodedSymbol, payload_bytes)
    }

    /// Moves each of `frames`, a sender with its purpose and size, to its sender's own window if that is in the next
    /// `slot_count` slots (rule G4). Returns the end of the last of those windows.
    fn add_owner_windows(&mut self, slot_count: u8, frames: &mut Vec<(NodeIndex, Purpose, usize)>) -> i64 {
        let first_slot = (self.cursor_us + VOTE_PREPARATION_US + SLOT_US - 1).div_euclid(SLOT_US);
        let (max_bytes, mut end_us) = (get_owner_payload_bytes(self.node_count), self.cursor_us);
        for start_us in (first_slot..).take(slot_count.into()).map(|slot| slot * SLOT_US) {
            let owner = self.ring.get_owner(get_slot(start_us), self.node_count);

            if let Some(index) =
                frames.iter().position(|frame| frame.0 == owner).filter(|&index| frames[index].2 <= max_bytes)
            {
                let (_, purpose, payload_bytes) = frames.remove(index);
                self.windows.push(Window { start_us, sender: Some(owner), purpose, payload_bytes });
                end_us = start_us + get_owner_window_us(self.node_count);
            }
        }
        end_us
    }

    /// Adds windows for `frames`, the first `owner_slot_count` slots' owners in their own windows and the rest `repeat_count` times.
    /// Returns the rest.
    fn add_turns(
        &mut self,
        mut frames: Vec<(NodeIndex, Purpose, usize)>,
        owner_slot_count: u8,
        repeat_count: u8,
    ) -> Option<Vec<(NodeIndex, Purpose, usize)>> {
        let owners_end_us = self.add_owner_windows(owner_slot_count, &mut frames);
        for _ in 0..repeat_count {
            frames.iter().try_for_each(|&(sender, purpose, payload_bytes)| {
                self.add_window(Some(sender), purpose, payload_bytes)
            })?;
        }
        self.cursor_us = self.cursor_us.max(owners_end_us);
        Some(frames)
    }

    /// Each closing token needs time to react to the one before. That time is spent on repeating the last votes, which
    /// the fewest tokens have had a chance to pick up.
    fn add_poll(&mut self, poll: &Poll) -> Option<()> {
        if poll.voters.len() < SHORT_PASS_VOTERS {
            self.cursor_us += VOTE_PREPARATION_US;
        }
        let votes = poll.voters.iter().map(|voter| (voter, Purpose::Vote, VOTE_PAYLOAD_BYTES)).collect();
        let lent_votes = self.add_turns(votes, poll.owner_slot_count, poll.repeat_count)?;
        self.add_windows(poll.open_count, None, Purpose::Vote, VOTE_PAYLOAD_BYTES)?;
        let mut last_voters = lent_votes.iter().rev().cycle();
        for _ in 0..poll.token_count {
            let previous_end_us = self.cursor_us;
            for &(voter, ..) in last_voters.by_ref().take(2) {
                self.add_window(Some(voter), Purpose::Vote, VOTE_PAYLOAD_BYTES)?;
            }
            self.wait_for_reaction(previous_end_us);
            self.add_relay_windows(1, Purpose::Token, get_owner_payload_bytes(self.node_count))?;
        }
        Some(())
    }

    fn add_collect(&mut self, collect: &Collect) -> Option<()> {
        let mut grants: Vec<_> = collect.get_grants().collect();
        grants.sort_by_key(|&(_, grant)| grant);
        if collect.is_largest_first {
            grants.reverse();
        }
        let mut chunk_windows = Vec::new();
        for (depot, grant) in grants {
            for part in 0..grant.bytes().div_ceil(MAX_CHUNK_BYTES).max(1) {
                let offset_bytes = if collect.first_window_number == 0 && part == 0 { 0 } else { Chunk::OFFSET_BYTES };
                chunk_windows.push((depot, CHUNK_OVERHEAD_BYTES + offset_bytes + grant.bytes().min(MAX_CHUNK_BYTES)));
            }
        }

        let first_open_number = collect.first_window_number.checked_add(chunk_windows.len() as u16)?;
        let numbered = (collect.first_window_number..first_open_number).zip(chunk_windows);
        let chunks = numbered.map(|(number, (depot, payload_bytes))| (depot, Purpose::Chunk { number }, payload_bytes));
        self.add_turns(chunks.collect(), collect.owner_slot_count, collect.repeat_count)?;
        for number in first_open_number..first_open_number.checked_add(collect.open_count.into())? {
            self.add_window(None, Purpose::Chunk { number }, CHUNK_OVERHEAD_BYTES + OPEN_CHUNK_BYTES)?;
        }
        let missed_bytes = FRAME_OVERHEAD_BYTES + 1 + usize::from(first_open_number).min(MAX_NODE_COUNT).div_ceil(8);
        for forwarding in &collect.forwardings {
            self.wait_for_reaction(self.cursor_us);
            self.add_window(Some(self.leader), Purpose::Missed, missed_bytes)?;
            let first_copy_end_us = self.cursor_us;
            self.add_windows(MISSED_COPY_COUNT - 1, Some(self.leader), Purpose::Missed, missed_bytes)?;
            self.wait_for_reaction(first_copy_end_us + (self.cursor_us - first_copy_end_us) / 3);
            self.add_relay_windows(forwarding.frame_count, Purpose::Forward, usize::from(forwarding.payload_bytes))?;
        }
        Some(())
    }
}
