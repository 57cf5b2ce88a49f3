//! The lottery that fills a vacancy (rule L4).
//!
//! Nodes with low tickets bid in the first slots. In the last slots, other nodes repeat the lowest bid that they have
//! heard. So a winner knows that it was heard, and competing plans, whose collisions nobody can sense, are rare.

use slotledger_crypto::{NodeIndex, NodeSet, Signature};
use slotledger_link::GridTime;

use crate::timing::{Slot, Timing};
use crate::wire::{BID_BYTES, Bid, Draw};

/// The slots in which candidates bid.
pub const BID_SLOTS: Slot = 4;
/// The length of a lottery. Its winner starts in the next slot.
pub const LOTTERY_SLOTS: Slot = BID_SLOTS + 2;
/// The time from one lottery to the next, in which the winner's first plan arrives.
pub const PERIOD_SLOTS: Slot = 2 * LOTTERY_SLOTS;
/// The expected number of bidders. With fewer there is often none, and more would collide.
const BIDDER_COUNT: u64 = 6;

/// One lottery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lottery {
    /// What the tickets sign.
    pub draw: Draw,
    /// The first slot.
    pub start: Slot,
}

pub(crate) fn hash_to_number(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Returns the one of `members` that `number` selects. Most of a ring may be suspended.
pub(crate) fn select_member(members: &NodeSet, number: usize) -> NodeIndex {
    members.iter().nth(number % members.len().max(1)).unwrap_or_default()
}

/// Returns the value of `ticket`. The lowest wins.
pub fn rank_ticket(ticket: &Signature) -> u32 {
    hash_to_number(&ticket.0)
}

/// Returns whether `ticket` is low enough for a bid among `member_count` nodes.
pub fn is_ticket_low(ticket: &Signature, member_count: usize) -> bool {
    u64::from(rank_ticket(ticket)) * (member_count as u64) < BIDDER_COUNT << u32::BITS
}

/// Returns the windows of a lottery in `slot`, each with the number that selects the member that repeats the lowest
/// bid there in the last slots.
pub fn list_bid_windows(timing: &Timing, slot: Slot) -> impl Iterator<Item = (GridTime, NodeIndex)> {
    let first_start = GridTime::of_slot(slot) + timing.get_owner_window_us();
    (0..timing.count_lent_windows(BID_BYTES) as i64).map(move |index| {
        let start = first_start + index * timing.get_window_us(BID_BYTES);
        (start, (hash_to_number(&start.0.to_le_bytes()) as usize % timing.node_count()) as NodeIndex)
    })
}

/// The lowest verified bids of the latest draws, each with the number of owner frames in which it was heard.
#[derive(Clone, Debug, Default)]
pub struct Bids(Vec<(Bid, u8)>);

impl Bids {
    const MAX_DRAW_COUNT: usize = 4;

    /// Returns the lowest bid of `draw`.
    pub fn find_lowest(&self, draw: Draw) -> Option<&Bid> {
        self.0.iter().map(|(bid, _)| bid).find(|bid| bid.draw == draw)
    }

    /// Returns in how many owner frames the lowest bid of `draw` was heard (rule L12).
    pub fn count_advance_frames(&self, draw: Draw) -> u8 {
        self.0.iter().find(|(bid, _)| bid.draw == draw).map_or(0, |&(_, count)| count)
    }

    /// Counts an owner frame with `bid`, if that is the lowest of its draw.
    pub fn record_advance_frame(&mut self, bid: &Bid) {
        self.0.iter_mut().filter(|(known, _)| known == bid).for_each(|(_, count)| *count = count.saturating_add(1));
    }

    /// Returns whether `bid` is lower than all others of its draw.
    pub fn is_lowest(&self, bid: &Bid) -> bool {
        self.find_lowest(bid.draw).is_none_or(|known| rank_ticket(&bid.ticket) < rank_ticket(&known.ticket))
    }

    /// Keeps `bid` if it is the lowest of its draw.
    pub fn add_bid(&mut self, bid: Bid) {
        if self.is_lowest(&bid) {
            self.0.retain(|(known, _)| known.draw != bid.draw);
            self.0.truncate(Self::MAX_DRAW_COUNT - 1);
            self.0.insert(0, (bid, 0));
        }
    }
}
