//! The holder of a token.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use utoipa::ToSchema;

/// A level of permissions. Each role includes those before it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Role {
    /// Reads everything and submits nothing.
    Auditor,
    /// Also submits the entries of ordinary stock movements.
    Clerk,
    /// Also submits corrections and administrative operations.
    Supervisor,
}

/// The holder of a request's token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Session {
    /// The holder's name in the node's configuration.
    pub name: String,
    /// The holder's permissions.
    pub role: Role,
    /// The depot at which the holder submits entries.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The depot's name.
    pub depot_name: String,
}

/// Someone who has a token, or is to get one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenHolder {
    /// The name, which the ledger records with each of the holder's entries.
    pub name: String,
    /// The holder's permissions.
    pub role: Role,
}

/// The reply to `GET /v1/tokens`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenHolders {
    /// One for each token.
    pub tokens: Vec<TokenHolder>,
}

/// The reply to `POST /v1/tokens`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// The holder's name.
    pub name: String,
    /// The holder's permissions.
    pub role: Role,
    /// The secret.
    pub token: String,
}
