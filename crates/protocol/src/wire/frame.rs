//! Frames: header, encryption and the small bodies.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Aggregate, LinkKey, MAX_NODE_COUNT, NodeIndex, NodeSet, Signature};
use slotledger_ledger::EncodedEntry;
use slotledger_voting::Round;

use super::fields::{CompactAggregate, entries, node_set, signature};
use super::{Chunk, SignedDirective, WireError, decode, encode};

/// The version in each frame's header.
pub const WIRE_VERSION: u16 = 1;
const HEADER_BYTES: usize = 2;
const TAG_BYTES: usize = 4;
/// Signatures authenticate votes and, in the end, a chunk's entries. So the tag of these frames, which are by far the
/// most frequent, only has to filter noise.
const SHORT_TAG_BYTES: usize = 2;
/// The bytes that a frame other than a vote or a chunk adds to its body.
pub const FRAME_OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// The payload size of a chunk without offset, signature or entries.
pub const CHUNK_OVERHEAD_BYTES: usize = HEADER_BYTES + Chunk::HEADER_BYTES + SHORT_TAG_BYTES;
/// The payload size of a vote.
pub const VOTE_PAYLOAD_BYTES: usize = HEADER_BYTES + 1 + Signature::BYTES + SHORT_TAG_BYTES;

/// The sender's committed height modulo 2^24, from which a node learns that it lags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortHeight([u8; 3]);

impl ShortHeight {
    /// Truncates `height`.
    pub fn new(height: u64) -> Self {
        let [low, middle, high, ..] = height.to_le_bytes();
        Self([low, middle, high])
    }

    /// Returns whether the sender's height exceeds `height`, assuming that they differ by less than 2^23.
    pub fn is_above(self, height: u64) -> bool {
        let [low, middle, high] = self.0;
        u32::from_le_bytes([0, low, middle, high]).wrapping_sub((height as u32) << 8) as i32 > 0
    }
}

/// A signed statement of the time. It is the only frame that decrypts without knowing the slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconFrame {
    /// The slot with which the frame starts.
    pub slot: u32,
    /// Whether blocks commit on the sender's grid.
    pub is_established: bool,
    /// The sender's height.
    pub height: ShortHeight,
    /// See [`get_beacon_message`](crate::statement::get_beacon_message).
    #[serde(with = "signature")]
    pub signature: Signature,
}

/// The running sum of the votes on one statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// See [`get_statement_tag`](crate::statement::get_statement_tag).
    pub statement_tag: u8,
    /// The sender's height.
    pub height: ShortHeight,
    /// The votes.
    #[serde(with = "CompactAggregate")]
    pub aggregate: Aggregate,
}

/// A node's bid for leadership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The node.
    pub candidate: NodeIndex,
    /// The slot of the bid. Of two terms, the one with the later slot prevails.
    #[serde(with = "postcard::fixint::le")]
    pub slot: u32,
}

/// A claim that a majority endorsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The claim.
    pub claim: Claim,
    /// The endorsements.
    #[serde(with = "CompactAggregate")]
    pub aggregate: Aggregate,
}

/// A signed batch that a leader has left out, sent in an owner's window, which no leader controls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appeal {
    /// The batch's depot.
    pub depot: NodeIndex,
    /// The low byte of the first entry's sequence number.
    pub sequence_byte: u8,
    /// The entries.
    #[serde(with = "entries")]
    pub entries: Vec<EncodedEntry>,
    /// The depot's signature.
    #[serde(with = "signature")]
    pub signature: Signature,
}

/// A depot's word that the leader admits too few of its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    /// The depot.
    pub depot: NodeIndex,
    /// The height after whose commit the leader is replaced.
    pub height: u64,
    /// See [`get_complaint_message`](crate::statement::get_complaint_message).
    #[serde(with = "signature")]
    pub signature: Signature,
}

/// One node's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteFrame {
    /// See [`get_statement_tag`](crate::statement::get_statement_tag).
    pub statement_tag: u8,
    /// The signature.
    #[serde(with = "signature")]
    pub signature: Signature,
}

/// What a node sends in its vote window when it cannot vote. The leader treats it as an unproven hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Abstention {
    /// The node has not decoded the body, or its vote is not synced yet.
    NotReady,
    /// The node will not vote in this round: the proposal is invalid, its own batch is wrong, or it is recovering.
    Declined,
    /// The node's committed height is too low.
    Behind(u64),
    /// The node has voted in this round or a later one.
    StaleRound(Round),
    /// The node has committed this height, or is locked on another block, and can serve that in this many bytes.
    HasNewer(u16),
}

/// The numbers of the chunk windows that the leader has not received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedWindows(#[serde(with = "node_set")] pub NodeSet);

/// A linear combination of an object's source symbols.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symbol(pub Vec<u8>);

macro_rules! define_frames {
    ($($(#[$doc:meta])* $kind:ident($body:ty) = $number:literal,)*) => {
        /// A decrypted frame's body.
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Frame {
            $($(#[$doc])* $kind($body),)*
        }

        /// The kind of a frame, which is readable without the link key.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum FrameKind {
            $($(#[$doc])* $kind = $number,)*
        }

        impl FrameKind {
            fn from_number(number: u16) -> Option<Self> {
                match number {
                    $($number => Some(Self::$kind),)*
                    _ => None,
                }
            }
        }

        impl Frame {
            /// Returns the frame's kind.
            pub fn kind(&self) -> FrameKind {
                match self {
                    $(Self::$kind(_) => FrameKind::$kind,)*
                }
            }
        }
    };
}

define_frames! {
    /// The time, in an owner's window.
    Beacon(BeaconFrame) = 0,
    /// An aggregate, in an owner's or a lent window.
    Token(Token) = 1,
    /// The proof of who leads, in an owner's or a lent window.
    Term(Term) = 2,
    /// An omitted batch, in an owner's window.
    Appeal(Appeal) = 3,
    /// The leader's plan.
    Directive(Box<SignedDirective>) = 4,
    /// A depot's entries.
    Chunk(Chunk) = 5,
    /// For each missed window in order, the bytes of its chunk, or none if the relay lacks them or has no room.
    Forward(Vec<Vec<u8>>) = 6,
    /// Part of an object.
    Symbol(Symbol) = 7,
    /// A vote.
    Vote(VoteFrame) = 8,
    /// The reason for not voting.
    Abstention(Abstention) = 9,
    /// The leader's request to forward chunks.
    Missed(MissedWindows) = 10,
 /// A depot's complaint of the leader, in an owner's window.
 Complaint(Complaint) = 11,
}

impl FrameKind {
    /// Returns the kind in the header of `payload`, if the header is valid.
    pub fn of(payload: &[u8]) -> Option<Self> {
        parse_header(payload).map(|(kind, _)| kind)
    }

    fn get_tag_bytes(self) -> usize {
        if matches!(self, Self::Vote | Self::Chunk) { SHORT_TAG_BYTES } else { TAG_BYTES }
    }

    fn get_context(self, header: &[u8], slot: u32) -> Vec<u8> {
        [header, &if self == Self::Beacon { 0 } else { slot }.to_le_bytes()].concat()
    }
}

/// The header is a big-endian 16-bit word: 3 bits of version, 4 of kind and 9 of sender.
fn parse_header(payload: &[u8]) -> Option<(FrameKind, NodeIndex)> {
    let word = u16::from_be_bytes(*payload.first_chunk()?);
    let (kind, sender) = (FrameKind::from_number(word >> 9 & 15)?, word & 511);
    (word >> 13 == WIRE_VERSION && usize::from(sender) < MAX_NODE_COUNT).then_some((kind, sender))
}

impl Frame {
    /// Returns the plaintext body.
    pub fn encode_body(&self) -> Vec<u8> {
        match self {
            Self::Beacon(body) => encode(body),
            Self::Token(body) => encode(body),
            Self::Term(body) => encode(body),
            Self::Appeal(body) => encode(body),
            Self::Directive(body) => encode(body),
            Self::Chunk(chunk) => chunk.to_bytes(),
            Self::Forward(body) => encode(body),
            Self::Symbol(symbol) => symbol.0.clone(),
            Self::Vote(body) => encode(body),
            Self::Abstention(body) => encode(body),
            Self::Missed(body) => encode(body),
            Self::Complaint(body) => encode(body),
        }
    }

    /// Parses the plaintext body of a frame of `kind`.
    pub fn decode_body(kind: FrameKind, body: &[u8]) -> Result<Self, WireError> {
        Ok(match kind {
            FrameKind::Beacon => Self::Beacon(decode(body)?),
            FrameKind::Token => Self::Token(decode(body)?),
            FrameKind::Term => Self::Term(decode(body)?),
            FrameKind::Appeal => Self::Appeal(decode(body)?),
            FrameKind::Directive => Self::Directive(decode(body)?),
            FrameKind::Chunk => Self::Chunk(Chunk::from_bytes(body)?),
            FrameKind::Forward => Self::Forward(decode(body)?),
            FrameKind::Symbol => Self::Symbol(Symbol(body.to_vec())),
            FrameKind::Vote => Self::Vote(decode(body)?),
            FrameKind::Abstention => Self::Abstention(decode(body)?),
            FrameKind::Missed => Self::Missed(decode(body)?),
            FrameKind::Complaint => Self::Complaint(decode(body)?),
        })
    }

    /// Returns the radio payload with which `sender` transmits this frame in `slot`.
    pub fn seal(&self, link_key: &LinkKey, sender: NodeIndex, slot: u32) -> Vec<u8> {
        let kind = self.kind();
        let header = (WIRE_VERSION << 13 | (kind as u16) << 9 | sender).to_be_bytes();
        let sealed = link_key.seal(&kind.get_context(&header, slot), &self.encode_body(), kind.get_tag_bytes());
        [&header[..], &sealed].concat()
    }

    /// Returns the claimed sender and the frame of a `payload` that was received in `slot`.
    pub fn open(link_key: &LinkKey, slot: u32, payload: &[u8]) -> Result<(NodeIndex, Self), WireError> {
        let (kind, sender) = parse_header(payload).ok_or(WireError::Header)?;
        let (header, sealed) = payload.split_at(HEADER_BYTES);
        let body = link_key.open(&kind.get_context(header, slot), sealed, kind.get_tag_bytes());
        Ok((sender, Self::decode_body(kind, &body.ok_or(WireError::Authentication)?)?))
    }
}
