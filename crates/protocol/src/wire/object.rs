//! Objects that span several frames.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Aggregate, NodeSet, Signature};
use slotledger_ledger::{Batch, Block, Certificate, CertifiedBlock, CommitProof, CommitteeChange, EncodedEntry};
use slotledger_voting::Round;

use super::Notarization;
use super::fields::{CompactAggregate, batch_entries, node_set};

/// A block's batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batches {
    /// The depots that have a batch.
    #[serde(with = "node_set")]
    pub depots: NodeSet,
    /// The entries of each of `depots`.
    #[serde(with = "batch_entries")]
    pub entries: Vec<Entries>,
}

/// One depot's consecutive entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entries(pub Vec<EncodedEntry>);

impl Batches {
    /// Returns the wire form of `batches`, which must be in ascending order of depot.
    pub fn new(batches: Vec<Batch>) -> Self {
        let (depots, entries): (Vec<_>, _) =
            batches.into_iter().map(|batch| (batch.depot, Entries(batch.entries))).unzip();
        Self { depots: depots.into_iter().collect(), entries }
    }

    /// Returns the block at `height` that has these batches, except those of `excluded_depots`.
    pub fn to_block(&self, height: u64, excluded_depots: &NodeSet) -> Block {
        let pairs = self.depots.iter().zip(&self.entries).filter(|(depot, _)| !excluded_depots.contains(*depot));
        Block { height, batches: pairs.map(|(depot, entries)| Batch { depot, entries: entries.0.clone() }).collect() }
    }
}

/// A sum of signatures, each on its signer's own batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSignatures(#[serde(with = "CompactAggregate")] pub Aggregate);

/// The content of a proposal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    /// The batches.
    pub batches: Batches,
    /// The signatures of those batches that have one.
    pub signatures: Option<BatchSignatures>,
}

impl Body {
    /// Returns the depots whose batches only their notarize votes can authenticate.
    pub fn get_unsigned_depots(&self) -> NodeSet {
        self.batches.depots.difference(&self.signatures.map_or_else(NodeSet::new, |signatures| signatures.0.signers))
    }
}

/// A batch with its depot's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedBatch {
    /// The batch, which starts at the depot's next sequence number.
    pub batch: Batch,
    /// The signature.
    pub signature: Signature,
}

/// A notarized block, as a node keeps it for later leaders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotarizedBody {
    /// The body.
    pub body: Body,
    /// The votes.
    pub notarization: Notarization,
}

/// A committed block, without the height and the hashes that its receiver computes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedBlock {
    /// The batches.
    pub batches: Batches,
    /// The round of the finalize votes.
    pub round: Round,
    /// The finalize votes.
    #[serde(with = "CompactAggregate")]
    pub aggregate: Aggregate,
}

impl From<CertifiedBlock> for ServedBlock {
    fn from(certified: CertifiedBlock) -> Self {
        let Certificate { round, aggregate, .. } = certified.certificate;
        Self { batches: Batches::new(certified.block.batches), round, aggregate }
    }
}

/// The start of a checkpoint's transfer, for the nodes at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointOffer {
    /// The next few blocks. They resolve the entries that a node had on air when it fell behind.
    pub blocks: Vec<ServedBlock>,
    /// The next changes of the committee below the checkpoint. A further offer has those that do not fit.
    ///
    /// Decoding reserves room for as many as the length claims, so each is boxed to keep that small.
    pub committee_changes: Vec<Box<CommitteeChange>>,
    /// The proof of the origin's latest checkpoint.
    pub proof: CommitProof,
    /// The height and the stream's size of each checkpoint that the origin serves.
    pub stream_sizes: Vec<(u64, usize)>,
}

/// The object of a [`Step::Serve`](super::Step::Serve).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Served {
    /// Consecutive blocks from the step's `first_height` on.
    Blocks(Vec<ServedBlock>),
    /// The origin's latest notarized block at `first_height`.
    Notarized(Box<NotarizedBody>),
    /// The answer to a [`Position::Offer`](crate::position::Position::Offer).
    CheckpointOffer(Box<CheckpointOffer>),
    /// Consecutive pages of a state stream: the answer to a [`Position::Page`](crate::position::Position::Page).
    Pages(Vec<u8>),
}
