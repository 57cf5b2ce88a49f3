//! The reply of `/v1/survey`.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use utoipa::ToSchema;

/// The radio links between all depots, as far as their measurements have reached this node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    /// The number of members that a commit needs.
    pub quorum: usize,
    /// The number of members in the main network: the largest group that good links join.
    pub connected_member_count: usize,
    /// A link is good if it delivers at least this share of the frames in both directions.
    pub good_link_percent: u8,
    /// Whether each depot's `reach` is known, and nine tenths of the main network have reported.
    pub is_complete: bool,
    /// The members with the best links, best first. Empty until the survey is complete.
    #[schema(value_type = Vec<u16>)]
    pub suggested_coordinators: Vec<NodeIndex>,
    /// The members and the joining depots.
    pub depots: Vec<DepotSurvey>,
}

/// One depot's links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DepotSurvey {
    /// The depot's index.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The depot's name.
    pub name: String,
    /// How it is joined to the main network.
    pub reach: Reach,
    /// With `one_gateway`, the depot that all its paths of good links pass through.
    #[schema(value_type = Option<u16>)]
    pub gateway: Option<NodeIndex>,
    /// The number of its good links.
    pub good_link_count: usize,
    /// The number of its other links that deliver at least 15% of the frames.
    pub weak_link_count: usize,
    /// The age of the depot's own measurement, if that has arrived. Otherwise only the other ends describe its links.
    pub measurement_age_s: Option<u64>,
    /// Whether other depots have passed that measurement on. Any member can falsify such a one.
    pub is_relayed: bool,
    /// By depot index, the percentage of the frames that the link delivers in its worse direction; null if unknown.
    pub delivery_percents: Vec<Option<u8>>,
}

/// How a depot is joined to the main network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Reach {
    /// It has no link that delivers 15% of the frames in both directions: it is off, or out of range. It cannot be served.
    NoLinks,
    /// No path of good links joins it, so the deadline does not cover it.
    WeakLinks,
    /// The failure of one other depot would leave it no path of good links.
    OneGateway,
    /// The answer depends on measurements that have not arrived.
    Unknown,
    /// Good links join it, whichever other depot fails.
    Connected,
}
