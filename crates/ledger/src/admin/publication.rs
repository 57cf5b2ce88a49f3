//! Bundles that wait in the ledger for officers' approvals.

use std::fmt;

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, Signature};

use super::{AdminError, Approval, Bundle, message::AdminMessage};
use crate::{Date, EntryRequest, binary::encode_value};

/// The number of days after its publication on which a bundle can still be approved.
pub const PUBLICATION_LIFETIME_DAYS: u16 = 14;
/// The most bundles of one depot that can wait at once.
pub const MAX_PUBLICATIONS_PER_DEPOT: usize = 8;
const APPROVAL_DOMAIN: &[u8] = b"slotledger/4/approval";

/// 128 bits of the hash of a signed message, which people compare by voice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// Returns the fingerprint of `message`.
    pub fn compute(message: &[u8]) -> Self {
        Self(*blake3::hash(message).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns whether `text`, in any letter case and with or without hyphens, is the start of the fingerprint.
    pub fn starts_with(&self, text: &str) -> bool {
        hex::encode(self.0).starts_with(&text.replace(['-', ' '], "").to_ascii_lowercase())
    }

    /// Returns whether `text` has all digits of the fingerprint.
    pub fn is_equal_to(&self, text: &str) -> bool {
        self.starts_with(text) && text.chars().filter(char::is_ascii_hexdigit).count() == 2 * self.0.len()
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.chunks(2).map(hex::encode)).join("-"))
    }
}

/// The part of a body's hash by which entries name one of a depot's publications.
pub(crate) fn get_body_tag(body_hash: &Digest) -> u64 {
    u64::from_be_bytes(*body_hash.first_chunk().expect("a hash has 32 bytes"))
}

/// One publication of a bundle. An approval signs all of it, so it is valid for no other bundle, publisher or time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Publication {
    /// The depot that published it, and that can withdraw it.
    #[schema(value_type = u16)]
    pub publisher: NodeIndex,
    /// That depot's name at the time.
    pub publisher_name: String,
    /// The height of the block that published it.
    pub published_height: u64,
    /// The ledger's date at that height.
    pub published_on: Date,
    /// The BLAKE3 hash of the bundle's postcard form, in hexadecimal.
    #[serde(with = "crate::compact")]
    #[schema(value_type = String)]
    pub body_hash: Digest,
}

impl Publication {
    /// Returns the last date on which officers can approve it.
    pub fn get_expiry_date(&self) -> Date {
        self.published_on.add_days(PUBLICATION_LIFETIME_DAYS)
    }

    /// Returns the bytes that an approval signs, always with [`slotledger_crypto::Scheme::bls`].
    pub fn get_message(&self, chain_id: &Digest) -> Vec<u8> {
        [APPROVAL_DOMAIN, chain_id, &encode_value(self)].concat()
    }

    /// Returns the identifier by which officers select it. It determines what an approval signs.
    pub fn compute_id(&self, chain_id: &Digest) -> Fingerprint {
        Fingerprint::compute(&self.get_message(chain_id))
    }

    /// Decodes `body`, if it is the published one.
    pub fn decode_bundle(&self, body: &[u8]) -> Result<Bundle, AdminError> {
        if blake3::hash(body) != self.body_hash {
            return Err(AdminError::Invalid("the body does not have the published hash".to_owned()));
        }
        Bundle::from_body(body)
    }

    /// Returns the request that adds the `signature` of the officer with index `officer`. Any depot can submit it.
    pub fn to_approval_requests(&self, officer: NodeIndex, signature: Signature) -> Vec<EntryRequest> {
        let approval = Approval { publisher: self.publisher, tag: get_body_tag(&self.body_hash), officer, signature };
        AdminMessage::Approval(approval).to_requests().expect("an approval fits in one fragment")
    }

    /// Returns the request by which the publisher withdraws it.
    pub fn to_withdrawal_requests(&self) -> Vec<EntryRequest> {
        let message = AdminMessage::Withdrawal { tag: get_body_tag(&self.body_hash) };
        message.to_requests().expect("a withdrawal fits in one fragment")
    }
}

impl Bundle {
    /// Returns the `body_hash` of the bundle's publications.
    pub fn compute_body_hash(&self) -> Digest {
        blake3::hash(&encode_value(self)).into()
    }

    /// Returns the `admin` requests that publish the bundle, to submit in this order at one depot.
    pub fn to_publication_requests(&self) -> Result<Vec<EntryRequest>, AdminError> {
        let tag = get_body_tag(&self.compute_body_hash());
        AdminMessage::Publication { tag, body: &encode_value(self) }.to_requests()
    }
}
