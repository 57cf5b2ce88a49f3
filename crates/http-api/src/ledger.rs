//! Reads of the current state.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, PublicKey};
use slotledger_ledger::{
    AfterSequence, Balance, DecidedProposal, DepotView, EmptyLotHold, FlagView, LotCode, LotView, MessageView,
    PendingProposal, ProvisionalView, RegisterRow, StockRequestView, TransferView, WaybillView,
};
use utoipa::ToSchema;

/// A part of the state, with the height that it reflects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AtHeight<Content> {
    /// The last block that the reply reflects.
    pub height: u64,
    /// Whether the node has not caught up since it started, is cut off, knows that it lags, or no longer follows the
    /// ledger. Even if it is false, the node learns of a commit some seconds late.
    pub stale: bool,
    /// Why the reply is stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale_reason: Option<String>,
    /// The part of the state.
    #[serde(flatten)]
    pub content: Content,
}

/// The reply to `GET /v1/balances`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    /// One row for each depot and item.
    pub balances: Vec<Balance>,
    /// The last entry of this node's depot, committed or pending: the cut-off of a count that starts now. It
    /// is null before the depot's first entry, and while the node's disk is blocked.
    pub after_sequence: Option<AfterSequence>,
}

/// The reply to `GET /v1/transfers`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Transfers {
    /// One row for each item of an open waybill.
    pub transfers: Vec<TransferView>,
}

/// The reply to `GET /v1/waybills`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Waybills {
    /// The open and the recently closed waybills.
    pub waybills: Vec<WaybillView>,
}

/// The reply to `GET /v1/flags`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Flags {
    /// The flags that no supervisor has resolved.
    pub flags: Vec<FlagView>,
}

/// The reply to `GET /v1/register`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Households {
    /// The registered households.
    pub households: Vec<RegisterRow>,
}

/// The reply to `GET /v1/register/provisional`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalChanges {
    /// The changes that officers have neither confirmed nor revoked, oldest first.
    pub changes: Vec<ProvisionalView>,
}

/// The reply to `GET /v1/depots`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Depots {
    /// Every depot that ever was a member, by index.
    pub depots: Vec<DepotView>,
}

/// The reply to `GET /v1/lots`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lots {
    /// The lots by depot, item and expiry date.
    pub lots: Vec<LotView>,
    /// If the request names a depot, its holds on lots that have run out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub empty_lot_holds: Vec<EmptyLotHold>,
}

/// The reply to `GET /v1/recalls/{item}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecalledLots {
    /// The item's lots that officers have recalled and not released.
    pub lots: Vec<LotCode>,
}

/// The reply to `GET /v1/committee`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Signers {
    /// The number of signers that a commit needs.
    pub quorum: usize,
    /// Every depot that ever was a member, by index.
    pub nodes: Vec<Signer>,
}

/// A depot's node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Signer {
    /// The depot.
    #[schema(value_type = u16)]
    pub index: NodeIndex,
    /// A compressed G2 point of the ledger's curve, in hexadecimal.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// False for a joining, suspended or removed depot.
    pub is_member: bool,
    /// Whether the depot waits for its wave to enter. The committee's hash then has the weight 65,535.
    #[serde(default)]
    pub is_joining: bool,
    /// The depot's share of spare airtime.
    pub weight: u16,
}

/// The reply of `POST /v1/admin/predictions`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProposalPrediction {
    /// Why the ledger would reject the proposal, or drop it when it is due; null if it would apply.
    pub error: Option<String>,
}

/// The reply of `GET /v1/admin/proposals`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingProposals {
    /// The number of approvals that a proposal needs.
    pub threshold: usize,
    /// The pending proposals, by publisher and age.
    pub proposals: Vec<PendingProposal>,
    /// The `from_publisher` of the next page, or null after the last.
    #[schema(value_type = Option<u16>)]
    pub next_publisher: Option<NodeIndex>,
    /// On the first page, the published proposals among the last 256 operations.
    pub decided: Vec<DecidedProposal>,
}

/// The reply to `GET /v1/requests`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StockRequests {
    /// The requests by depot and age.
    pub requests: Vec<StockRequestView>,
}

/// The reply to `GET /v1/messages`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Messages {
    /// The messages, newest first.
    pub messages: Vec<MessageView>,
}
