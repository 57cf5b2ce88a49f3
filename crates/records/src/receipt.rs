//! A self-contained proof that one entry was committed, and whether it was applied.

use std::io::{Read, Seek};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use slotledger_crypto::{Digest, NodeIndex, Scheme};
use slotledger_ledger::{
    Block, BlockSalt, Card, CardProof, Certificate, CertificateError, Committee, EntryProof, EntryRequest, Genesis,
    Header,
};

use crate::archive::{Archive, ArchiveError, ArchivedBlock, Segment};

/// The format that holds a whole block, which is all that a block of rule version 1 allows.
const BLOCK_FORMAT_VERSION: u32 = 1;
/// The format that holds one entry.
const ENTRY_FORMAT_VERSION: u32 = 2;
/// The format that holds one entry, and the text of its card.
const CARD_FORMAT_VERSION: u32 = 3;

/// An entry, its link to a header, and the certificates that link that header to the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    version: u32,
    #[serde(with = "hex")]
    chain_id: Digest,
    /// The claim. Verification derives it again from the other fields.
    claim: Claim,
    #[serde(skip_serializing_if = "Option::is_none")]
    entry_proof: Option<EntryProof>,
    #[serde(skip_serializing_if = "Option::is_none")]
    card_proof: Option<CardProof>,
    #[serde(skip_serializing_if = "Option::is_none")]
    block: Option<Block>,
    #[serde(skip_serializing_if = "Option::is_none")]
    applied_flags: Option<Vec<bool>>,
    certified_header: CertifiedHeader,
    committee_changes: Vec<CommitteeChange>,
}

/// A committed block, from which receipts are made.
#[derive(Clone, Debug)]
pub struct ReceiptSource {
    /// The entries.
    pub block: Block,
    /// For each entry, whether it was applied.
    pub applied_flags: Vec<bool>,
    /// The salt of the header's hashes.
    pub salt: Option<BlockSalt>,
    /// For each entry, its card as printed. It may be empty unless the salt [has cards](BlockSalt::has_cards).
    pub cards: Vec<Option<Card>>,
    /// The block's header and certificate.
    pub certified_header: CertifiedHeader,
    /// All changes below the block's height, in ascending order.
    pub committee_changes: Vec<CommitteeChange>,
}

/// The most that a receipt may disclose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disclosure {
    /// The entry that it proves.
    SingleEntry,
    /// Every entry of its block, if the block has no salt.
    WholeBlock,
}

/// What a valid receipt proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    /// The height of the entry's block.
    pub height: u64,
    /// The entry's index in the block.
    pub index: usize,
    /// The depot that submitted the entry.
    pub depot: NodeIndex,
    /// Whether the entry took effect. Otherwise it was rejected.
    pub is_applied: bool,
    /// The entry. An item or recipient that is not in the genesis appears as `#index`.
    pub entry: EntryRequest,
}

/// A header with the proof of its commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Header,
    /// The signatures on its hash.
    pub certificate: Certificate,
}

/// A block after which other depots or keys sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitteeChange {
    /// The block, which the previous committee signed.
    pub certified_header: CertifiedHeader,
    /// The signers of the following heights.
    pub committee: Committee,
}

/// A receipt proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is documented by its message")]
pub enum ReceiptError {
    #[error("receipt version {0} is not supported; expected {BLOCK_FORMAT_VERSION} to {CARD_FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the receipt belongs to chain {}, not to the genesis file's", hex::encode(.0))]
    WrongChain(Digest),
    #[error("the block at height {height} has no entry with index {index}")]
    MissingEntry { height: u64, index: usize },
    #[error(
        "block {height} has rule version 1, so its receipt would also disclose its {other_entry_count} other entries, \
         with their cards and quantities"
    )]
    DisclosesBlock { height: u64, other_entry_count: usize },
    #[error("first bad height is {0}: {1}")]
    InvalidCertificate(u64, CertificateError),
    #[error("first bad height is {0}: {1}")]
    Mismatch(u64, &'static str),
}

impl Receipt {
    /// Assembles and verifies the receipt of the entry at `index` of the block in `source`.
    pub fn new(
        genesis: &Genesis,
        source: ReceiptSource,
        index: usize,
        disclosure: Disclosure,
    ) -> Result<Self, ReceiptError> {
        let ReceiptSource { block, applied_flags, salt, cards, certified_header, committee_changes } = source;
        let mut claim = derive_claim(&block, &applied_flags, index, genesis)?;
        let entry_proof = salt.and_then(|salt| salt.prove_entry(&block, &applied_flags, index));
        let genesis_card_count = genesis.parameters().households.len();
        let card_proof =
            salt.and_then(|salt| salt.prove_card(&block, &applied_flags, &cards, genesis_card_count, index));
        let other_entry_count = block.count_entries() - 1;
        let (version, block, applied_flags) = if let Some(card_proof) = &card_proof {
            claim.entry.household = Some(card_proof.card);
            (CARD_FORMAT_VERSION, None, None)
        } else if entry_proof.is_some() {
            (ENTRY_FORMAT_VERSION, None, None)
        } else if disclosure == Disclosure::WholeBlock || other_entry_count == 0 {
            (BLOCK_FORMAT_VERSION, Some(block), Some(applied_flags))
        } else {
            return Err(ReceiptError::DisclosesBlock { height: block.height, other_entry_count });
        };
        let chain_id = genesis.chain_id();
        let receipt = Self {
            version,
            chain_id,
            claim,
            entry_proof,
            card_proof,
            block,
            applied_flags,
            certified_header,
            committee_changes,
        };
        receipt.verify(genesis)?;
        Ok(receipt)
    }

    /// Parses `text`. It refuses a field that verification would ignore, since a reader could take it for proven.
    pub fn from_json(text: &str) -> serde_json::Result<Self> {
        let receipt: Self = serde_json::from_str(text)?;
        match find_extra_field(&serde_json::from_str(text)?, &serde_json::to_value(&receipt)?) {
            Some(path) => Err(serde::de::Error::custom(format!("the field {path} is no part of a receipt"))),
            None => Ok(receipt),
        }
    }

    /// Follows the committee from the trusted `genesis` to the receipt's block, and returns what the receipt proves.
    pub fn verify(&self, genesis: &Genesis) -> Result<&Claim, ReceiptError> {
        if !(BLOCK_FORMAT_VERSION..=CARD_FORMAT_VERSION).contains(&self.version) {
            return Err(ReceiptError::UnsupportedVersion(self.version));
        }
        if self.chain_id != genesis.chain_id() {
            return Err(ReceiptError::WrongChain(self.chain_id));
        }
        let (mut committee, mut previous_height) = (genesis.committee(), 0);
        for change in &self.committee_changes {
            let header = change.certified_header.verify(committee, &self.chain_id, previous_height)?;
            if change.committee.hash() != header.next_committee_hash {
                return Err(ReceiptError::Mismatch(header.height, "the new committee does not match the header"));
            }
            (committee, previous_height) = (&change.committee, header.height);
        }
        let header = self.certified_header.verify(committee, &self.chain_id, previous_height)?;
        if self.prove_claim(header, genesis)? != self.claim {
            return Err(ReceiptError::Mismatch(header.height, "the claim does not match the block"));
        }
        Ok(&self.claim)
    }

    /// Returns the claim that the receipt's entry or block proves under the committed `header`.
    fn prove_claim(&self, header: &Header, genesis: &Genesis) -> Result<Claim, ReceiptError> {
        let &Header { height, entries_hash, outcomes_hash, .. } = header;
        match (self.version, &self.card_proof, &self.entry_proof, &self.block, &self.applied_flags) {
            (ENTRY_FORMAT_VERSION, card_proof @ None, Some(proof), None, None)
            | (CARD_FORMAT_VERSION, card_proof @ Some(_), Some(proof), None, None)
                if proof.compute_root() == entries_hash
                    && card_proof.iter().all(|card_proof| card_proof.compute_root(proof) == entries_hash) =>
            {
                let mut entry = genesis.describe_entry(&proof.entry, genesis.catalog());
                entry.household = card_proof.as_ref().map(|card_proof| card_proof.card).or(entry.household);
                Ok(Claim { height, index: proof.index, depot: proof.depot, is_applied: proof.is_applied, entry })
            }
            (BLOCK_FORMAT_VERSION, None, None, Some(block), Some(applied_flags))
                if block.height == height
                    && block.hash_entries_and_outcomes(applied_flags, None) == (entries_hash, outcomes_hash) =>
            {
                derive_claim(block, applied_flags, self.claim.index, genesis)
            }
            _ => Err(ReceiptError::Mismatch(height, "the entries or outcomes do not match the header")),
        }
    }
}

impl CertifiedHeader {
    fn verify(&self, committee: &Committee, chain_id: &Digest, previous_height: u64) -> Result<&Header, ReceiptError> {
        let Self { header, certificate } = self;
        if header.height <= previous_height {
            return Err(ReceiptError::Mismatch(header.height, "the heights are not ascending"));
        }
        let block_hash = header.compute_block_hash(chain_id);
        let result =
            certificate.verify(&Scheme::bls(), committee, chain_id, header.height, &block_hash, &header.state_root);
        result.map(|()| header).map_err(|error| ReceiptError::InvalidCertificate(header.height, error))
    }
}

/// Returns the path of a field that `input` has and `parsed` lacks. `null` stands for an absent field.
fn find_extra_field(input: &Value, parsed: &Value) -> Option<String> {
    match input {
        Value::Object(fields) => fields.iter().find_map(|(name, value)| {
            let is_extra = parsed[name].is_null() && !value.is_null();
            let rest = if is_extra { String::new() } else { find_extra_field(value, &parsed[name])? };
            Some(format!("/{name}{rest}"))
        }),
        Value::Array(items) => (items.iter().enumerate())
            .find_map(|(index, item)| Some(format!("/{index}{}", find_extra_field(item, &parsed[index])?))),
        _ => None,
    }
}

fn derive_claim(block: &Block, applied_flags: &[bool], index: usize, genesis: &Genesis) -> Result<Claim, ReceiptError> {
    let height = block.height;
    let entry = block.iter_entries().zip(applied_flags).nth(index);
    let ((depot, entry), &is_applied) = entry.ok_or(ReceiptError::MissingEntry { height, index })?;
    Ok(Claim { height, index, depot, is_applied, entry: genesis.describe_entry(entry, genesis.catalog()) })
}

/// Reads the block at `height`, and the committee changes before it, from `archive`.
pub fn read_receipt_source(archive: &Archive<impl Read + Seek>, height: u64) -> Result<ReceiptSource, ArchiveError> {
    let (mut committee, mut committee_changes) = (archive.genesis().committee(), Vec::new());
    for segment in archive.segments() {
        if (segment.first_height..=segment.get_last_height()).contains(&height) {
            let (certified_header, block) = read_certified_header(archive, segment, height, committee)?;
            let ArchivedBlock { certified, applied_flags, salt, .. } = block;
            let mut cards = Vec::new();
            if salt.is_some_and(|salt| salt.has_cards()) {
                let ledger = archive.read_closing_state()?;
                cards.extend(certified.block.iter_entries().map(|(_, entry)| ledger.describe_entry(entry).household));
            }
            return Ok(ReceiptSource {
                cards,
                block: certified.block,
                applied_flags,
                salt,
                certified_header,
                committee_changes,
            });
        }
        if let Some(new_committee) = &segment.summary.new_committee {
            let (certified_header, _) = read_certified_header(archive, segment, segment.get_last_height(), committee)?;
            committee_changes.push(CommitteeChange { certified_header, committee: new_committee.clone() });
            committee = new_committee;
        }
    }
    Err(ArchiveError::NotFound(format!("height {height}; it ends at height {}", archive.get_height())))
}

fn read_certified_header(
    archive: &Archive<impl Read + Seek>,
    segment: &Segment,
    height: u64,
    committee: &Committee,
) -> Result<(CertifiedHeader, ArchivedBlock), ArchiveError> {
    let mut blocks = archive.read_blocks(segment)?;
    blocks.retain(|block| block.height() <= height);
    let block = blocks.pop().expect("height is within the segment");
    let parent_hash = blocks.last().map_or(segment.parent_hash, |parent| parent.certified.block_hash);
    let header = block.build_header(parent_hash, &segment.summary, height == segment.get_last_height(), committee);
    Ok((CertifiedHeader { header, certificate: block.certified.certificate }, block))
}
