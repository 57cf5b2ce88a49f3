//! The outcomes that a series of entries would have.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::entries::Verdict;
use crate::problem::ProblemDocument;

/// The greatest number of entries in one series.
pub const MAX_SERIES_LENGTH: usize = 20_000;
/// The largest body of `POST /v1/predictions/series`.
pub const MAX_SERIES_BYTES: usize = 4 << 20;

/// The reply to `POST /v1/predictions/series`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Predictions {
    /// One for each entry, in their order.
    pub predictions: Vec<Prediction>,
}

/// What the submission of one entry of a series would yield.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Prediction {
    /// The number that the entry would have at this depot; null if it would be refused.
    pub sequence: Option<u64>,
    /// The entry's effect. Its fields are null if it would be refused.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The refusal, which may have a question. The later entries are predicted without this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<ProblemDocument>,
}
