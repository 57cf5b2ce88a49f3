//! Why the quorum of 150 nodes is 100 and not 2f + 1 = 99, shown with BLS signatures on real blocks.
//!
//! The 49 faulty nodes sign two blocks, and show each to a different part of the 101 honest nodes.

use slotledger_crypto::{Aggregate, Digest, NodeIndex, NodeSet, Scheme, SecretKey};
use slotledger_ledger::{
    Batch, Block, Catalog, Certificate, CertifiedBlock, EncodedEntry, Genesis, GenesisParameters, Ledger,
    get_finalize_message,
};
use slotledger_voting::{Vote, Voter};

use crate::create_committee;

const NODE_COUNT: u8 = 150;
const FAULTY_COUNT: NodeIndex = 49;
const HONEST_COUNT: NodeIndex = 101;

struct Attack {
    ledger: Ledger,
    scheme: Scheme,
    secret_keys: Vec<SecretKey>,
}

impl Attack {
    fn new() -> Self {
        let (committee, secret_keys) = create_committee(NODE_COUNT);
        let parameters = GenesisParameters {
            catalog: Catalog::create_sample(),
            ..GenesisParameters::new(Vec::new(), committee.public_keys().to_vec())
        };
        Self { ledger: Ledger::new(&Genesis::from_parameters(parameters).unwrap()), scheme: Scheme::bls(), secret_keys }
    }

    /// Returns the verified sum of the signatures of `honest_signers` and the faulty nodes, if they reach `quorum`.
    fn collect_quorum(&self, honest_signers: NodeSet, message: &[u8], quorum: usize) -> Option<Aggregate> {
        let signers = honest_signers.union(&(HONEST_COUNT..HONEST_COUNT + FAULTY_COUNT).collect());
        if signers.len() < quorum {
            return None;
        }
        let signatures: Vec<_> =
            signers.iter().map(|signer| self.scheme.sign(&self.secret_keys[usize::from(signer)], message)).collect();
        let aggregate = Aggregate { signers, signature: self.scheme.add(&signatures).unwrap() };
        assert!(self.scheme.verify_aggregate(self.ledger.committee().public_keys(), message, &aggregate));
        Some(aggregate)
    }

    /// Runs both phases of `round` among the first `voter_count` honest nodes, on a block that `boot_id` makes unique.
    fn run_round(
        &self,
        voters: &mut [Voter<Digest>],
        (round, boot_id): (u64, u64),
        voter_count: usize,
        quorum: usize,
    ) -> Option<CertifiedBlock> {
        let batch = Batch { depot: HONEST_COUNT, entries: vec![EncodedEntry::boot(boot_id)] };
        let block = Block { height: 1, batches: vec![batch] };
        let execution = self.ledger.execute(&block).unwrap();
        let (block_hash, state_root) = (execution.block_hash, execution.state_root);
        let vote = Vote { round, value: block_hash };
        let mut poll_voters = |cast_vote: &dyn Fn(&mut Voter<Digest>) -> bool| -> NodeSet {
            (0..)
                .zip(&mut voters[..voter_count])
                .filter_map(|(index, voter)| cast_vote(voter).then_some(index))
                .collect()
        };
        let notarize_message = [&round.to_le_bytes()[..], &block_hash].concat();
        self.collect_quorum(poll_voters(&|voter| voter.notarize(vote, None).is_ok()), &notarize_message, quorum)?;
        let finalize_message = get_finalize_message(&self.ledger.chain_id(), 1, round, &block_hash, &state_root);
        let aggregate =
            self.collect_quorum(poll_voters(&|voter| voter.finalize(vote).is_ok()), &finalize_message, quorum)?;
        Some(CertifiedBlock {
            block,
            block_hash,
            state_root,
            certificate: Certificate { round, child_hash: None, aggregate },
        })
    }

    /// Shows one block to `first_count` honest nodes in round 1, then another to all of them in `second_round`.
    /// Returns the blocks that commit.
    fn run(&self, first_count: usize, second_round: u64, quorum: usize) -> Vec<CertifiedBlock> {
        let mut voters = vec![Voter::default(); HONEST_COUNT.into()];
        let first_block = self.run_round(&mut voters, (1, 1), first_count, quorum);
        let second_block = self.run_round(&mut voters, (second_round, 2), HONEST_COUNT.into(), quorum);
        first_block.into_iter().chain(second_block).collect()
    }
}

#[test]
fn quorum_99_commits_two_conflicting_blocks() {
    let attack = Attack::new();
    for second_round in [1, 2] {
        let [first, second] = &attack.run(50, second_round, 99)[..] else { panic!("expected two commits") };
        assert_eq!(first.block.height, second.block.height);
        assert_ne!(first.block_hash, second.block_hash);

        let (chain_id, committee) = (attack.ledger.chain_id(), attack.ledger.committee());
        assert_eq!(first.certificate.aggregate.signers.len(), 99);
        assert!(first.verify_certificate(&attack.scheme, committee, &chain_id).is_err(), "99 signers were accepted");
    }
}

#[test]
fn the_same_attack_commits_one_block_with_the_committee_quorum() {
    let attack = Attack::new();
    let (chain_id, committee) = (attack.ledger.chain_id(), attack.ledger.committee());
    // With fewer than 50 nodes on one side, that side is further from a quorum.
    for (first_count, second_round) in [(50, 1), (50, 2), (51, 1), (51, 2)] {
        let blocks = attack.run(first_count, second_round, committee.quorum());
        assert_eq!(blocks.len(), 1, "first_count {first_count}, second_round {second_round}");
        blocks[0].verify_certificate(&attack.scheme, committee, &chain_id).unwrap();
    }
    assert_eq!((committee.max_faulty(), committee.quorum()), (FAULTY_COUNT.into(), 100));
}
