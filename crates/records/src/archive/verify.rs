//! Offline verification by the hash chain and checkpoint certificates.
//!
//! A block hash covers the parent's hash, the entries, their outcomes and effects, and the next committee. One
//! certificate on a segment's last block therefore proves every block before it, without executing any. The other
//! certificates matter to a node that serves those blocks, and to their receipts.

use std::io::{Read, Seek};

use rayon::prelude::*;
use serde::Serialize;
use slotledger_crypto::{Digest, Scheme};
use slotledger_ledger::{Block, CertifiedBlock, Committee, Date, Genesis};

use super::{
    error::ArchiveError,
    reader::{Archive, Segment},
    segment::{ArchivedBlock, Summary},
};

/// The certificates whose signatures are verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateCheck {
    /// The last of each segment. Only checksums protect the others.
    Checkpoints,
    /// The last of each segment, and every one above this height.
    Above(u64),
    /// Every one. Each takes two pairings, hundreds of times the cost of its block's hashes.
    All,
}

impl CertificateCheck {
    /// Returns whether the certificate at `height` is verified, even if it does not end a segment.
    fn includes_height(self, height: u64) -> bool {
        match self {
            Self::Checkpoints => false,
            Self::Above(verified_height) => height > verified_height,
            Self::All => true,
        }
    }
}

/// What a valid archive proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VerifiedArchive {
    /// The last height. Compare it with a node's: an old archive is valid too.
    pub height: u64,
    /// The hash of the last block.
    #[serde(with = "hex")]
    pub block_hash: Digest,
    /// The state root after the last block.
    #[serde(with = "hex")]
    pub state_root: Digest,
    /// The ledger's date after the last block.
    pub date: Date,
    /// The number of entries.
    pub entry_count: u64,
    /// The heights of the blocks that changed the committee.
    pub committee_change_heights: Vec<u64>,
}

/// Verifies every byte of the archive in `input` against the trusted `genesis`. After each segment, it calls
/// `report_progress` with the verified height and the archive's last height.
pub fn verify_archive(
    input: impl Read + Seek,
    genesis: &Genesis,
    certificate_check: CertificateCheck,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<VerifiedArchive, ArchiveError> {
    let (archive, index_result) = Archive::open_valid_prefix(input, false)?;
    if archive.genesis().chain_id() != genesis.chain_id() {
        let [archive_chain, trusted_chain] =
            [archive.genesis(), genesis].map(|genesis| hex::encode(genesis.chain_id()));
        let cause = format!("it belongs to chain {archive_chain}, and the genesis file to chain {trusted_chain}");
        return Err(ArchiveError::InvalidHeader(cause));
    }
    let mut verifier =
        SegmentVerifier { chain_id: genesis.chain_id(), committee: genesis.committee(), scheme: Scheme::bls() };
    let (mut entry_count, mut committee_change_heights) = (0, Vec::new());
    for indexed_segment in archive.segments() {
        let segment = &archive.read_whole_segment(indexed_segment)?;
        let frame = archive.read_blocks_frame(segment)?;
        if frame.integrity.is_err() || verifier.verify_segment(segment, &frame.payload, certificate_check).is_err() {
            // Only the certificates can locate an altered certificate, or an altered block with recomputed hashes.
            verifier.verify_segment(segment, &frame.payload, CertificateCheck::All)?;
            frame.integrity.map_err(|error| ArchiveError::at_height(segment.first_height, error))?;
        }
        entry_count += segment.summary.totals.entry_counts.values().sum::<u64>();
        if let Some(committee) = &indexed_segment.summary.new_committee {
            verifier.committee = committee;
            committee_change_heights.push(segment.get_last_height());
        }
        report_progress(segment.get_last_height(), archive.get_height());
    }
    index_result?;
    let ledger = archive.read_closing_state()?;
    Ok(VerifiedArchive {
        height: ledger.height(),
        block_hash: ledger.block_hash(),
        state_root: ledger.state_root(),
        date: ledger.date(),
        entry_count,
        committee_change_heights,
    })
}

struct SegmentVerifier<'a> {
    chain_id: Digest,
    committee: &'a Committee,
    scheme: Scheme,
}

impl SegmentVerifier<'_> {
    fn verify_segment(
        &self,
        segment: &Segment,
        bytes: &[u8],
        certificate_check: CertificateCheck,
    ) -> Result<(), ArchiveError> {
        let mut blocks = Vec::new();
        let hash_result = self.verify_hashes(segment, bytes, |block| {
            let height = block.block.height;
            if height == segment.get_last_height() || certificate_check.includes_height(height) {
                // The entries of a whole segment would take several times its size.
                blocks.push(CertifiedBlock { block: Block { height, batches: Vec::new() }, ..block });
            }
        });
        let find_error = |block: &CertifiedBlock| {
            let error = block.verify_certificate(&self.scheme, self.committee, &self.chain_id).err()?;
            Some(ArchiveError::at_height(block.block.height, error))
        };
        blocks.par_iter().find_map_first(find_error).map_or(hash_result, Err)
    }

    /// Checks all but the certificates, and passes each block that matches its hash to `visit`.
    fn verify_hashes(
        &self,
        segment: &Segment,
        mut bytes: &[u8],
        mut visit: impl FnMut(CertifiedBlock),
    ) -> Result<(), ArchiveError> {
        let Segment { first_height, parent_hash, summary, .. } = segment;
        let mut recomputed = Summary { last_block_hash: *parent_hash, ..Summary::default() };
        for height in *first_height..=segment.get_last_height() {
            let block =
                ArchivedBlock::take_from(&mut bytes, height).map_err(|cause| ArchiveError::at_height(height, cause))?;
            let is_last = height == segment.get_last_height();
            let header = block.build_header(recomputed.last_block_hash, summary, is_last, self.committee);
            if header.compute_block_hash(&self.chain_id) != block.certified.block_hash {
                return Err(ArchiveError::at_height(height, "the block does not match its hash"));
            }
            recomputed.add_block(&block);
            visit(block.certified);
        }
        if !bytes.is_empty()
            || (recomputed.last_block_hash, &recomputed.totals) != (summary.last_block_hash, &summary.totals)
        {
            let cause =
                format!("the summary of the heights up to {} does not match their blocks", segment.get_last_height());
            return Err(ArchiveError::at_height(*first_height, cause));
        }
        Ok(())
    }
}
