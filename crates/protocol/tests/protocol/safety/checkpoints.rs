//! A node installs only a certified state, and afterwards repeats no vote and no entry (rules S5 to S8).

use slotledger_crypto::NodeSet;
use slotledger_ledger::{Batch, Beneficiary, Block, Certificate, CommitProof, Entry, Header, Line};
use slotledger_protocol::CHECKPOINT_INTERVAL_BLOCKS;
use slotledger_protocol::position::{PAGE_BYTES, Position, get_checkpoint_tag};
use slotledger_protocol::wire::{Batches, Body, CheckpointOffer, Served, Step};

use super::{boot_node, boot_recovered_node};
use crate::harness::fixture::{create_body, create_entry};
use crate::harness::script::{LEADER, NODE, Script};

const SEGMENT_BYTES: usize = 20 * PAGE_BYTES;

/// A state that the peers have reached without the node.
struct PeerCheckpoint {
    proof: CommitProof,
    stream: Vec<u8>,
}

impl Script {
    /// Commits issues that make a stream of several units, and then empty blocks up to `height`, at the peers only.
    fn advance_peers(&mut self, height: u64, signers: NodeSet) -> PeerCheckpoint {
        let create_issue = |card: u64| {
            let lines = vec![Line { item: 0, quantity: 1, lot: None }];
            Entry::Issue { beneficiary: Beneficiary::Household(card.pow(3) % 199_999), lines }.encode().unwrap()
        };
        let batches = vec![Batch { depot: LEADER, entries: (0..1500).map(create_issue).collect() }];
        self.ledger.apply(self.execute_body(&Body { batches: Batches::new(batches), signatures: None }));
        while self.ledger.height() < height - 1 {
            self.ledger
                .apply(self.ledger.execute(&Block { height: self.ledger.height() + 1, batches: Vec::new() }).unwrap());
        }
        let (parent, block) = (*self.ledger.header(), self.create_served_block(&Body::default(), signers));
        self.ledger.apply(self.execute_body(&Body::default()));
        let certificate = Certificate { round: block.round, child_hash: None, aggregate: block.aggregate };
        let mut stream = Vec::new();
        self.ledger.write_state_stream(&mut stream).unwrap();
        PeerCheckpoint { proof: CommitProof { parent, header: *self.ledger.header(), certificate }, stream }
    }

    fn serve_offer(&mut self, position: Position, proof: CommitProof, stream_bytes: usize) {
        let stream_sizes = vec![(proof.header.height, stream_bytes)];
        let offer = CheckpointOffer { blocks: Vec::new(), committee_changes: Vec::new(), proof, stream_sizes };
        self.serve_object(position.to_integer() + 1, &Served::CheckpointOffer(Box::new(offer)));
    }

    fn offer_checkpoint(&mut self, checkpoint: &PeerCheckpoint) {
        self.serve_offer(Position::Offer(self.host.node.ledger().height()), checkpoint.proof, checkpoint.stream.len());
    }

    /// Serves `bytes` as the stream at `height`, from the page that holds `offset`.
    fn serve_stream(&mut self, height: u64, bytes: &[u8], offset: usize) {
        let first_index = offset / PAGE_BYTES;
        for (number, pages) in bytes[first_index * PAGE_BYTES..].chunks(SEGMENT_BYTES).enumerate() {
            let index = first_index + number * SEGMENT_BYTES / PAGE_BYTES;
            let position = Position::Page { tag: get_checkpoint_tag(height), index };
            self.serve_object(position.to_integer() + 1, &Served::Pages(pages.to_vec()));
        }
    }

    /// Offers and serves all of `checkpoint`, and returns whether the node installs it.
    fn transfer_checkpoint(&mut self, checkpoint: &PeerCheckpoint) -> bool {
        self.offer_checkpoint(checkpoint);
        self.serve_stream(checkpoint.proof.header.height, &checkpoint.stream, 0);
        self.host.node.ledger().height() == checkpoint.proof.header.height
    }

    fn get_download(&self) -> Option<(u64, usize)> {
        self.host.node.get_status(self.now_us).download.map(|download| (download.height, download.received_bytes))
    }
}

#[test]
fn checkpoint_needs_a_quorum_on_its_exact_header_at_a_checkpoint_height() {
    let quorum = boot_node().get_quorum();
    let mut script = boot_node();
    let minority = script.get_peers(quorum.len() - 1);
    let checkpoint = script.advance_peers(CHECKPOINT_INTERVAL_BLOCKS, minority);
    assert!(!script.transfer_checkpoint(&checkpoint));
    let checkpoint = script.advance_peers(CHECKPOINT_INTERVAL_BLOCKS + 5, quorum);
    assert!(!script.transfer_checkpoint(&checkpoint));

    // An earlier state under the certificate of a later one.
    let genuine = script.advance_peers(2 * CHECKPOINT_INTERVAL_BLOCKS, quorum);
    let header = Header { state_root: checkpoint.proof.header.state_root, ..genuine.proof.header };
    assert!(
        !script.transfer_checkpoint(&PeerCheckpoint { proof: CommitProof { header, ..genuine.proof }, ..checkpoint })
    );
    // An origin answers a request for blocks with an offer.
    script.serve_offer(Position::Blocks(0), genuine.proof, genuine.stream.len());
    assert_eq!(script.get_download(), None);

    assert!(script.transfer_checkpoint(&genuine));
    assert_eq!(script.host.node.ledger().to_snapshot(), script.ledger.to_snapshot());
}

#[test]
fn download_survives_a_restart_and_a_forged_length() {
    let mut script = boot_node();
    let checkpoint = script.advance_peers(CHECKPOINT_INTERVAL_BLOCKS, script.get_quorum());
    let stream = &checkpoint.stream;
    script.offer_checkpoint(&checkpoint);
    script.serve_stream(CHECKPOINT_INTERVAL_BLOCKS, &stream[..stream.len() - 1], 0);
    script.restart_node();
    let (_, offset) = script.get_download().unwrap();
    assert!(offset > stream.len() / 2 && offset < stream.len() - 1, "offset {offset} of {}", stream.len());

    let forged_stream = [&stream[..offset], &[0, 0, 1], &stream[offset + 3..]].concat();
    script.serve_stream(CHECKPOINT_INTERVAL_BLOCKS, &forged_stream, offset);
    assert_eq!(script.get_download(), Some((CHECKPOINT_INTERVAL_BLOCKS, stream.len())));
    script.offer_checkpoint(&checkpoint);
    script.serve_stream(CHECKPOINT_INTERVAL_BLOCKS, stream, offset);
    script.restart_node();
    assert_eq!((script.host.node.ledger().block_hash(), script.get_download()), (script.ledger.block_hash(), None));
}

#[test]
fn offer_replaces_a_download_only_after_five_minutes_without_progress() {
    let mut script = boot_node();
    let first = script.advance_peers(CHECKPOINT_INTERVAL_BLOCKS, script.get_quorum());
    script.offer_checkpoint(&first);
    let second = script.advance_peers(2 * CHECKPOINT_INTERVAL_BLOCKS, script.get_quorum());
    assert!(!script.transfer_checkpoint(&second));
    assert_eq!(script.get_download(), Some((CHECKPOINT_INTERVAL_BLOCKS, 0)));
    for _ in 0..100 {
        script.run_step(Step::Idle { slot_count: 30 }, |_| None);
    }
    assert!(script.transfer_checkpoint(&second));
}

#[test]
fn only_pending_entries_that_cannot_be_in_the_skipped_blocks_are_sent() {
    let cases: [(bool, bool, &[u64]); 4] =
        [(false, false, &[7, 8]), (false, true, &[7, 8]), (true, false, &[8]), (true, true, &[])];
    for (is_first_committed, is_restarted, expected_quantities) in cases {
        let mut script = boot_recovered_node();
        [7, 8].into_iter().for_each(|quantity| script.host.node.submit(quantity, create_entry(quantity)).unwrap());
        script.host.drain_outputs();
        if is_first_committed {
            script.ledger.apply(script.execute_body(&create_body(NODE, &[create_entry(7)])));
        }
        let checkpoint = script.advance_peers(CHECKPOINT_INTERVAL_BLOCKS, script.get_quorum());
        if is_restarted {
            script.restart_node();
        }
        assert!(script.transfer_checkpoint(&checkpoint));
        if is_restarted {
            script.recover_node();
        }
        let expected_entries = Vec::from_iter(expected_quantities.iter().copied().map(create_entry));
        assert_eq!(script.collect_chunk().entries, expected_entries);
        script.restart_node();
        script.recover_node();
        assert_eq!(script.collect_chunk().entries, expected_entries);
    }
}

#[test]
fn wiped_node_does_not_vote_after_a_checkpoint_until_its_boot_entry_commits() {
    let mut script = boot_recovered_node();
    let checkpoint = script.advance_peers(CHECKPOINT_INTERVAL_BLOCKS, script.get_quorum());
    script.wipe_node();
    assert!(script.transfer_checkpoint(&checkpoint));
    script.stall_ledger();
    assert!(!script.host.node.is_recovered() && !script.request_notarize_vote(&script.create_signed_body(1), 1));
    script.recover_node();
    assert!(script.request_notarize_vote(&script.create_signed_body(1), 1));
}
