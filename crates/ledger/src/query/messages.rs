//! The depots' latest messages.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{Date, Ledger, kinds::MessageRecord};

/// One of the last 32 messages of a depot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct MessageView {
    /// The sending depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// That depot's name.
    pub depot_name: String,
    /// The entry's sequence number at `depot`.
    pub sequence: u64,
    /// The height of its block.
    pub height: u64,
    /// The ledger's date when it committed.
    pub date: Date,
    /// The addressee; null for all depots.
    #[schema(value_type = Option<u16>)]
    pub counterparty: Option<NodeIndex>,
    /// The addressee's name.
    pub counterparty_name: Option<String>,
    /// The text.
    pub text: String,
    /// Who wrote it, as `depot` states.
    pub submitted_by: Option<String>,
}

impl Ledger {
    /// Iterates over the messages above `after_height` that are from or for `depot`, or over all, newest first.
    pub fn iter_messages(&self, depot: Option<NodeIndex>, after_height: u64) -> impl Iterator<Item = MessageView> {
        let records = self.state.scan::<MessageRecord>((0, 0)..=(NodeIndex::MAX, u64::MAX));
        let mut keys = Vec::from_iter(records.filter_map(|(id, MessageRecord { message, height, .. })| {
            let is_listed =
                depot.is_none_or(|depot| depot == id.0 || message.counterparty.is_none_or(|it| it == depot));
            (is_listed && height > after_height).then_some((height, id))
        }));
        keys.sort_unstable();
        keys.into_iter().rev().filter_map(|(_, id @ (depot, sequence))| {
            let MessageRecord { message, height, date, submitter } = self.state.get(id)?;
            Some(MessageView {
                depot,
                depot_name: self.catalog().get_depot_name(depot),
                sequence,
                height,
                date: date.min(self.date()),
                counterparty: message.counterparty,
                counterparty_name: message.counterparty.map(|depot| self.catalog().get_depot_name(depot)),
                text: message.text,
                submitted_by: submitter,
            })
        })
    }
}
