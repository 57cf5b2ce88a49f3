//! The reply bodies of the HTTP API. The node serializes them, the client and the commands deserialize them, and
//! `/openapi.json` is derived from them.

mod blocks;
mod date;
mod entries;
mod handover;
mod ledger;
mod movements;
mod notes;
mod offline;
mod overview;
mod predictions;
mod problem;
mod repetitions;
mod session;
mod status;
mod stocktake;
mod survey;

pub use blocks::{BlockEntry, BlockReply, CommitteeChangeReply, CommitteeChanges, decode_history};
pub use date::{DateReply, DateSource, DateStatement};
pub use entries::{
    DEPOT_HEADER, Entries, EntryMovement, EntryReply, EntryStatus, ReversedBy, Verdict, create_bound_id,
    get_bound_depot,
};
pub use handover::{
    Decision, DecisionKind, Handover, HandoverCode, HandoverQuery, Handovers, LOST_DECISION_REASON,
    MAX_HANDOVER_QUERY_LENGTH,
};
pub use ledger::{
    AtHeight, Balances, Depots, Flags, Households, Lots, Messages, PendingProposals, ProposalPrediction,
    ProvisionalChanges, RecalledLots, Signer, Signers, StockRequests, Transfers, Waybills,
};
pub use movements::{FeedMovement, MovementPage};
pub use notes::{NewNote, Note, Notes};
pub use offline::*;
pub use overview::{DepotSupply, ExpiringLot, ItemSupply, ItemTotal, OldWaybill, Overview, SuggestedTransfer};
pub use predictions::{MAX_SERIES_BYTES, MAX_SERIES_LENGTH, Prediction, Predictions};
pub use problem::ProblemDocument;
pub use repetitions::{DateJump, DistinctFrom, Downtime, RepetitionCheck};
pub use session::{NewToken, Role, Session, TokenHolder, TokenHolders};
pub use status::{
    AirtimeBudget, CoordinatorHealth, CoreStatus, DepotCondition, DepotHealth, DownloadProgress, HistoryGap,
    Membership, NodeStatus, RadioHealth,
};
pub use stocktake::{Stocktake, StocktakeRow};
pub use survey::{DepotSurvey, Reach, Survey};
