//! A self-contained proof that one entry was committed, and whether it was applied.

use std::io::{Read, Seek};

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, Scheme};
use slotledger_ledger::{
    Block, Catalog, Certificate, CertificateError, Committee, EntryRequest, Genesis, Header, hash_outcomes,
};

use crate::archive::{Archive, ArchiveError, ArchivedBlock, Segment};

const FORMAT_VERSION: u32 = 1;

/// An entry with its block, and the certificates that link that block to the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    version: u32,
    #[serde(with = "hex")]
    chain_id: Digest,
    /// The claim. Verification derives it again from the other fields.
    claim: Claim,
    block: Block,
    applied_flags: Vec<bool>,
    certified_header: CertifiedHeader,
    committee_changes: Vec<CommitteeChange>,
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
    #[error("receipt version {0} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the receipt belongs to chain {}, not to the genesis file's", hex::encode(.0))]
    WrongChain(Digest),
    #[error("the block at height {height} has no entry with index {index}")]
    MissingEntry { height: u64, index: usize },
    #[error("first bad height is {0}: {1}")]
    InvalidCertificate(u64, CertificateError),
    #[error("first bad height is {0}: {1}")]
    Mismatch(u64, &'static str),
}

impl Receipt {
    /// Assembles and verifies the receipt of the entry at `index` of `block`. `committee_changes` lists all changes
    /// below the block's height in ascending order.
    pub fn new(
        genesis: &Genesis,
        block: Block,
        applied_flags: Vec<bool>,
        index: usize,
        certified_header: CertifiedHeader,
        committee_changes: Vec<CommitteeChange>,
    ) -> Result<Self, ReceiptError> {
        let claim = derive_claim(&block, &applied_flags, index, genesis.catalog())?;
        let (version, chain_id) = (FORMAT_VERSION, genesis.chain_id());
        let receipt = Self { version, chain_id, claim, block, applied_flags, certified_header, committee_changes };
        receipt.verify(genesis)?;
        Ok(receipt)
    }

    /// Follows the committee from the trusted `genesis` to the receipt's block, and returns what the receipt proves.
    pub fn verify(&self, genesis: &Genesis) -> Result<&Claim, ReceiptError> {
        if self.version != FORMAT_VERSION {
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
        let outcomes_hash = hash_outcomes(self.applied_flags.iter().copied());
        if (self.block.height, self.block.hash_entries(), outcomes_hash)
            != (header.height, header.entries_hash, header.outcomes_hash)
        {
            return Err(ReceiptError::Mismatch(header.height, "the entries or outcomes do not match the header"));
        }
        if derive_claim(&self.block, &self.applied_flags, self.claim.index, genesis.catalog())? != self.claim {
            return Err(ReceiptError::Mismatch(header.height, "the claim does not match the block"));
        }
        Ok(&self.claim)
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

fn derive_claim(block: &Block, applied_flags: &[bool], index: usize, catalog: &Catalog) -> Result<Claim, ReceiptError> {
    let height = block.height;
    let entry = block.iter_entries().zip(applied_flags).nth(index);
    let ((depot, entry), &is_applied) = entry.ok_or(ReceiptError::MissingEntry { height, index })?;
    Ok(Claim { height, index, depot, is_applied, entry: EntryRequest::from_entry(entry, catalog) })
}

/// Returns the receipt of the entry at `height` and `index` in `archive`.
pub fn extract_receipt(
    archive: &Archive<impl Read + Seek>,
    height: u64,
    index: usize,
) -> Result<Receipt, ArchiveError> {
    let (mut committee, mut committee_changes) = (archive.genesis().committee(), Vec::new());
    for segment in archive.segments() {
        if (segment.first_height..=segment.get_last_height()).contains(&height) {
            let (certified_header, block) = read_certified_header(archive, segment, height, committee)?;
            let ArchivedBlock { certified, applied_flags, .. } = block;
            let genesis = archive.genesis();
            return Ok(Receipt::new(
                genesis,
                certified.block,
                applied_flags,
                index,
                certified_header,
                committee_changes,
            )?);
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
