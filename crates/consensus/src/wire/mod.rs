//! The radio wire format above the link layer.
//!
//! A frame is one transmission. An object is a plan, a proposal or a segment, and travels as erasure-coded symbols.
//! Structures are [postcard](https://postcard.jamesmunns.com/wire-format) values, with the field encodings of `fields` and `packed`.
//! No decoder panics, and none allocates more than a small multiple of its input. Each refuses a height, a slot or
//! a node index outside the ranges of `bounds`.

mod bounds;
mod challenge;
mod codec;
mod continuation;
pub(crate) mod fields;
mod frame;
mod inline;
mod link_row;
mod neighbor_list;
pub(crate) mod packed;
mod plan;
mod proposal;
mod report;
mod survey_part;
mod symbols;

pub use bounds::{MAX_HEIGHT, MAX_SEGMENT_INDEX, MAX_SLOT, Slot};
pub use challenge::{Challenge, ChallengeId, ChallengeReport, Nonce};
pub use codec::{WireError, decode, encode};
pub use continuation::Continuation;
pub use fields::Votes;
pub use frame::*;
pub use inline::InlineProposal;
pub use link_row::{LinkClass, LinkRow};
pub use neighbor_list::{NeighborList, SignedNeighborList};
pub use plan::*;
pub use proposal::*;
pub use report::*;
pub use survey_part::{LinkLevel, SurveyPart};
pub use symbols::*;
