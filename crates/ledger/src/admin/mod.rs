//! Administrative operations, which m of n officers sign.
//!
//! Someone writes a [`Bundle`] of operations, enough officers sign it, and any depot submits it as a sequence of
//! `admin` entries. Or a depot publishes it, and each officer approves the [`Publication`] at any depot. Before rule version 4, officers sign a single [`Proposal`].

mod bundle;
mod description;
mod keys;
mod labels;
mod message;
mod operation;
mod policies;
mod proposal;
mod publication;
mod rotation;
mod update;
mod update_resolution;
mod visible_text;

use serde::{Deserialize, Serialize};

pub use self::visible_text::replace_hidden_characters;
pub use self::{
    bundle::{BUNDLE_RULE_VERSION, Bundle, MAX_BUNDLE_OPERATIONS},
    keys::{Officers, ProvenKey},
    labels::{ItemLabel, Labels, LabelsHash},
    operation::{NewDepot, Operation},
    policies::{
        ChangeReference, CollectionPolicy, DepotLimits, KeptBasket, KeptCollections, Registration, RegistrationPolicy,
    },
    proposal::{Proposal, SignedProposal},
    publication::{Fingerprint, MAX_PUBLICATIONS_PER_DEPOT, PUBLICATION_LIFETIME_DAYS, Publication},
    rotation::{FalseEnvelopes, LinkKeyRotation},
    update::{ItemUpdate, UPDATE_RULE_VERSION, Update},
    update_resolution::CurrentSettings,
};
pub(crate) use self::{
    keys::{check_no_negation, validate_officer_names},
    message::{AdminMessage, Approval, KIND_OVERTAKING},
    publication::get_body_tag,
};
use crate::{CatalogError, CommitteeError, MAX_FRAGMENT_BYTES};

/// The largest encoded message.
pub const MAX_OPERATION_BYTES: usize = 256 * MAX_FRAGMENT_BYTES;

/// Why an operation is not applied. New variants are appended, because stored outcomes refer to them by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is documented by its message")]
pub enum AdminError {
    #[error("fragment {0} does not continue the depot's incomplete operation; submit all fragments again from index 0")]
    UnexpectedFragment(u8),
    #[error("the fragments do not form an operation of a supported version")]
    Malformed,
    #[error("the operation needs {0} bytes, and the limit is {MAX_OPERATION_BYTES}")]
    TooLarge(usize),
    #[error("the ledger has no officers")]
    NoOfficers,
    #[error("the operation has {signer_count} officers' signatures; the threshold is {threshold}")]
    BelowThreshold { signer_count: usize, threshold: usize },
    #[error("the officers' signatures are invalid")]
    InvalidSignature,
    #[error("the operation has nonce {actual}; expected {expected}")]
    WrongNonce { expected: u64, actual: u64 },
    #[error("an earlier operation of this depot failed in the same block; submit it again")]
    EarlierFailure,
    #[error("the operation was cancelled")]
    Cancelled,
    #[error("{0}")]
    Invalid(String),
    #[error("the operation needs rule version 2, which starts once a quorum of the depots has upgraded")]
    NewerRulesRequired,
    #[error("the proposal shows other units or names than the ledger's catalog has; propose it again")]
    OtherLabels,
    #[error("the fragments of two messages were mixed; submit all fragments again from index 0")]
    MixedFragments,
    #[error("no such proposal is pending; it was decided or withdrawn, or has expired")]
    NotPending,
}

impl From<CatalogError> for AdminError {
    fn from(error: CatalogError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<CommitteeError> for AdminError {
    fn from(error: CommitteeError) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// What became of an authorized operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OperationResult {
    /// The proposal's nonce.
    pub nonce: u64,
    /// The operation's name.
    pub operation: String,
    /// The height of the block that applied or dropped it.
    pub height: u64,
    /// Why the operation was rejected, or a scheduled one dropped.
    pub error: Option<String>,
}
