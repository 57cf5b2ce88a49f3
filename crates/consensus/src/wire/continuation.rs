//! The unsigned plan that follows a poll, in a single frame (rule G4).

use serde::{Deserialize, Serialize};

use super::codec::encode;
use super::plan::{Plan, Section, ShortTime, Transfer};
use super::symbols::SYMBOL_HEADER_BYTES;

/// What a plan adds to the signed plan of the poll before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuation {
    /// The number of copies, from 1 to 15. It shares its byte with the frame's kind.
    pub copy_count: u8,
    /// The start of the first copy.
    pub start: ShortTime,
    /// The windows after the copies.
    pub sections: Vec<Section>,
}

impl Continuation {
    /// Returns the size of the continuation's frame.
    pub fn count_body_bytes(&self) -> usize {
        encode(self).len()
    }

    /// Returns the plan, which takes its other fields from `previous`. Returns `None` if a section needs a signature:
    /// a continuation only collects batches and completes the poll.
    pub fn to_plan(&self, previous: &Plan) -> Option<Plan> {
        let is_allowed = |section: &Section| {
            matches!(
                section,
                Section::Pause(_)
                    | Section::Batches(_)
                    | Section::Contention(_)
                    | Section::Reserved(_)
                    | Section::Parity { .. }
                    | Section::Nack(_)
                    | Section::Forward { .. }
                    | Section::Repair(_)
                    | Section::ParityRepair(_)
                    | Section::Votes { uses_owner_windows: false, .. }
                    | Section::Reports { .. }
            )
        };
        // The windows of a transfer have room for a symbol's header.
        let symbol_bytes = u8::try_from(self.count_body_bytes() - SYMBOL_HEADER_BYTES).ok()?;
        self.sections.iter().all(is_allowed).then(|| Plan {
            leader: previous.leader,
            node_count: previous.node_count,
            start: self.start,
            height: previous.height,
            proposal: previous.proposal,
            fair_share: previous.fair_share,
            relays: previous.relays.clone(),
            transfer: Transfer { symbol_bytes, leader_count: self.copy_count.into(), relay_count: 0 },
            sections: self.sections.clone(),
            is_continuation: true,
            ..Plan::default()
        })
    }
}
