//! The leader's orders. `plan` turns one into windows.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_voting::Round;

use super::fields::{CompactAggregate, node_set, signature, small_numbers};
use super::{Body, FRAME_OVERHEAD_BYTES, SizeClass};
use crate::StepKind;
use crate::ring::{BYTE_US, MAX_PAYLOAD_BYTES};

/// The largest encoded [`Directive`] that fits in a frame with its start time and signature.
pub const MAX_DIRECTIVE_BYTES: usize = MAX_PAYLOAD_BYTES - FRAME_OVERHEAD_BYTES - 2 - Signature::BYTES;

/// A directive with its start time and its leader's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedDirective {
    /// The plan's start on the grid in byte times, modulo 2^16 (about 10 s).
    #[serde(with = "postcard::fixint::le")]
    pub start_tick: u16,
    /// The content.
    pub directive: Directive,
    /// The signature, which covers the full start time.
    #[serde(with = "signature")]
    pub signature: Signature,
}

impl SignedDirective {
    /// Returns the plan's start on the grid, given that a copy of the directive started at `frame_grid_us`.
    pub fn get_start_us(&self, frame_grid_us: i64) -> i64 {
        let frame_tick = frame_grid_us.div_euclid(BYTE_US);
        (frame_tick + i64::from(self.start_tick.wrapping_sub(frame_tick as u16) as i16)) * BYTE_US
    }
}

/// One step of work and the nodes that help with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    /// The signer.
    pub leader: NodeIndex,
    /// The size of the ring at `height`.
    pub node_count: u16,
    /// The height that the leader is working on: its committed height plus one.
    pub height: u64,
    /// The nodes that take the helping windows in turn.
    pub relays: Vec<NodeIndex>,
    /// The nodes that each repeat the directive and send a share of every new object, for neighbours with poor links.
    #[serde(with = "node_set")]
    pub helpers: NodeSet,
    /// How often the leader transmits this directive.
    pub copy_count: u8,
    /// How often relays repeat it.
    pub echo_count: u8,
    /// How often the latest aggregate is transmitted before the step's own windows, by the leader and then by relays.
    pub announce_count: u8,
    /// The work.
    pub step: Step,
}

/// The work of a directive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Step {
    /// The signer asks to become leader.
    Elect {
        /// The slot in which it first asked.
        claim_slot: u32,
        /// The windows for endorsements.
        poll: Poll,
    },
    /// Depots send entries.
    Collect(Collect),
    /// Nodes vote on a proposal.
    Vote {
        /// What they vote on.
        proposal: Proposal,
        /// The proposal's body. The leader is its origin.
        transfer: Transfer,
        /// The windows for votes.
        poll: Poll,
    },
    /// `origin` sends its blocks from `first_height` on or, if it has none, its lock at that height.
    Serve {
        /// The node that has the data.
        origin: NodeIndex,
        /// The lowest height to send or, in general, the [`Position`](crate::position::Position) that is served plus one.
        first_height: u64,
        /// The data.
        transfer: Transfer,
    },
    /// Nobody transmits in lent time.
    Idle {
        /// The duration in slots.
        slot_count: u8,
    },
}

impl Serialize for Step {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(&self.clone().toggle_notarizers(), serializer)
    }
}

impl<'de> Deserialize<'de> for Step {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer).map(Self::toggle_notarizers)
    }
}

impl Step {
    /// The first finalize poll invites nearly the nodes that notarized, so its voters go on air as the difference.
    /// That lets three copies of the directive fit in a slot instead of two.
    fn toggle_notarizers(mut self) -> Self {
        if let Self::Vote { proposal, poll, .. } = &mut self
            && let Justification::Notarized(Notarization { aggregate, .. }) = &proposal.justification
            && poll.repeat_count == 1
        {
            poll.voters =
                poll.voters.union(&aggregate.signers).difference(&poll.voters.intersection(&aggregate.signers));
        }
        self
    }

    /// Returns the step's purpose.
    pub fn kind(&self) -> StepKind {
        match self {
            Self::Elect { .. } => StepKind::Elect,
            Self::Collect(_) => StepKind::Collect,
            Self::Vote { proposal, .. } if proposal.is_notarized() => StepKind::Finalize,
            Self::Vote { .. } => StepKind::Notarize,
            Self::Serve { .. } => StepKind::Serve,
            Self::Idle { .. } => StepKind::Idle,
        }
    }

    /// Returns the step's vote windows, if it has any.
    pub fn poll(&self) -> Option<&Poll> {
        match self {
            Self::Elect { poll, .. } | Self::Vote { poll, .. } => Some(poll),
            _ => None,
        }
    }
}

/// The windows of one voting pass.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// The nodes that get a window.
    #[serde(with = "node_set")]
    pub voters: NodeSet,
    /// The number of windows for each voter.
    pub repeat_count: u8,
    /// The number of windows among which each voter picks one privately at random (rule J1).
    pub open_count: u8,
    /// The number of tokens that relays send after the votes.
    pub token_count: u8,
    /// The number of slots at the start of the pass whose owners, if they are voters, vote in their own windows (rule G4).
    pub owner_slot_count: u8,
}

/// One pass of a collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collect {
    /// Increases by one with each of the leader's collections. In a new one, depots start again at their first
    /// uncommitted entry.
    pub collection_number: u8,
    /// The number of chunk windows in the collection's earlier passes.
    pub first_window_number: u16,
    /// The bytes per block that a busy depot of weight 1 can count on, as a [`SizeClass`] number.
    pub share: u8,
    /// The depots that get windows.
    #[serde(with = "node_set")]
    pub depots: NodeSet,
    /// For each of `depots`, its [`SizeClass`] number less one, modulo 16, since the empty class is rare.
    #[serde(with = "small_numbers")]
    pub grants: Vec<u16>,
    /// The depots whose batches the leader accepts only with a signature.
    #[serde(with = "node_set")]
    pub signing_depots: NodeSet,
    /// The depots that send their last chunk's entries again.
    #[serde(with = "node_set")]
    pub resending_depots: NodeSet,
    /// Whether windows are in descending order of grant, rather than ascending.
    pub is_largest_first: bool,
    /// How often the list of windows is repeated.
    pub repeat_count: u8,
    /// The number of windows among which unheard depots pick privately at random (rule J1).
    pub open_count: u8,
    /// The number of slots at the start of the pass whose owners send their chunks in their own windows (rule G4).
    pub owner_slot_count: u8,
    /// The rounds of forwarding that follow the chunks.
    pub forwardings: Vec<Forwarding>,
    /// The leader's view of the channel.
    pub hint: ChannelHint,
}

/// Estimates that take a leader several blocks to make. Its successor starts from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelHint {
    /// The share of short frames that reach nobody.
    pub common_loss_percent: u8,
    /// The coded symbols that a transfer needs beyond those for independent loss.
    pub extra_symbol_percent: u8,
    /// Whether all links lose frames alike, and each frame independently of the last.
    pub is_loss_independent: bool,
    /// Whether some links are far worse than the others. Depots then name the peers that they hear best.
    pub has_poor_links: bool,
    /// The number of leaders in a row that have resigned because they hear the others badly (rule L5).
    pub resignation_count: u8,
}

/// One round in which the leader names the chunk windows that it missed, and relays forward their chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarding {
    /// The number of forward frames.
    pub frame_count: u8,
    /// The payload size of each.
    pub payload_bytes: u8,
}

impl Collect {
    /// Sets `depots` and `grants`. The depots must be in ascending order.
    pub fn set_grants(&mut self, grants: &[(NodeIndex, SizeClass)]) {
        self.depots = grants.iter().map(|&(depot, _)| depot).collect();
        self.grants = grants.iter().map(|(_, grant)| u16::from(grant.to_nibble() + 15) % 16).collect();
    }

    /// Returns each depot with its grant.
    pub fn get_grants(&self) -> impl Iterator<Item = (NodeIndex, SizeClass)> {
        self.depots.iter().zip(self.grants.iter().map(|&number| SizeClass::from_nibble((number % 16) as u8 + 1)))
    }
}

/// The windows that carry one erasure-coded object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The number of source symbols that the object is split into.
    pub symbol_count: u8,
    /// The size of each symbol.
    pub symbol_bytes: u8,
    /// Whether the origin first sends each source symbol once.
    pub has_sources: bool,
    /// The number of coded symbols that the origin sends.
    pub origin_count: u8,
    /// The number of coded symbols that relays send.
    pub relay_count: u8,
}

/// A leader's candidate for the next block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The round.
    pub round: Round,
    /// The checksum of the encoded [`Body`](super::Body). Votes cover the block's full hash, so this need only be hard
    /// to match within seconds.
    pub body_checksum: [u8; 8],
    /// Earlier votes on the body.
    pub justification: Justification,
}

impl Proposal {
    /// Returns the depots whose batches in `body` are not part of the proposed block.
    pub fn get_excluded_depots(&self, body: &Body) -> NodeSet {
        match &self.justification {
            Justification::None => NodeSet::new(),
            Justification::Acknowledged { aggregate, .. } => body.get_unsigned_depots().difference(&aggregate.signers),
            Justification::Notarized(notarization) => notarization.excluded_depots,
        }
    }

    /// Returns whether the proposal carries its own round's notarization, and so asks for finalize votes.
    pub fn is_notarized(&self) -> bool {
        matches!(&self.justification, Justification::Notarized(notarization) if notarization.round == self.round)
    }
}

/// Earlier votes that a proposal rests on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Justification {
    /// The body is new.
    None,
    /// Notarize votes on the whole body. The block omits the unsigned batches of depots that are not among the
    /// signers (rule B3).
    Acknowledged {
        /// The round of the votes.
        round: Round,
        /// The votes.
        #[serde(with = "CompactAggregate")]
        aggregate: Aggregate,
    },
    /// A quorum notarized the block.
    Notarized(Notarization),
}

/// A quorum's notarize votes on a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notarization {
    /// The round of the votes.
    pub round: Round,
    /// See [`get_notarize_message`](crate::statement::get_notarize_message).
    pub needs_owners: bool,
    /// The depots whose batches in the body are not part of the block.
    #[serde(with = "node_set")]
    pub excluded_depots: NodeSet,
    /// The votes.
    #[serde(with = "CompactAggregate")]
    pub aggregate: Aggregate,
}
