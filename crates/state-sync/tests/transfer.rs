//! Transfers of a checkpoint between a store in memory and a downloader.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::LazyLock;

use slotledger_core_api::{BlockStore, Checkpoint, Options, Write};
use slotledger_crypto::{Aggregate, NodeIndex, Scheme, SecretKey, Signature};
use slotledger_ledger::{Issue, *};
use slotledger_state_sync::*;

const CHECKPOINT_HEIGHT: u64 = 64;
/// More than fit in one offer.
const CHANGE_COUNT: usize = 9;
const SECOND_US: i64 = 1_000_000;
const OFFICER: NodeIndex = 99;

#[derive(Clone)]
struct Store {
    genesis: Ledger,
    checkpoint: Checkpoint,
    stream: Vec<u8>,
    changes: Vec<CommitteeChange>,
}

impl BlockStore for Store {
    fn get_block(&self, _: u64) -> Option<CertifiedBlock> {
        None
    }

    fn get_checkpoints(&self) -> Vec<Checkpoint> {
        vec![self.checkpoint]
    }

    fn read_state_stream(&self, _: u64, range: Range<usize>) -> Option<Vec<u8>> {
        self.stream.get(range).map(Vec::from)
    }

    fn get_committee_change(&self, height: u64) -> Option<CommitteeChange> {
        self.changes.iter().find(|change| change.proof.header.height > height).cloned()
    }
}

fn create_key(index: NodeIndex) -> SecretKey {
    SecretKey::from_seed(&[index as u8; 32])
}

/// The first blocks change a weight between 2 and 4, so the committee returns to the checkpoint's, and the others issue to 100 households each.
fn create_entries(ledger: &Ledger) -> Vec<EncodedEntry> {
    let (height, view, chain_id) = (ledger.height() + 1, ledger.get_admin_view(), ledger.chain_id());
    if height > CHANGE_COUNT as u64 {
        let create_issue = |index: u64| {
            Entry::Issue(Issue {
                beneficiary: Beneficiary::Household((height * 100 + index).pow(3) % 199_999_991),
                lines: vec![Line { item: 0, quantity: 1 + index, lot: None }],
            })
        };
        return (0..100).map(|index| create_issue(index).encode().unwrap()).collect();
    }
    let operation = Operation::SetWeight { depot: 1, weight: 2 + height as u16 % 3 };
    let proposal = Proposal { nonce: view.next_nonce, effective_height: 0, operation };
    let officer_key = create_key(OFFICER);
    let signature = (officer_key.public_key(), Scheme::bls().sign(&officer_key, &proposal.get_message(&chain_id)));
    let requests = proposal.attach_signatures(&chain_id, &view.officers, &[signature]).unwrap().to_requests().unwrap();
    requests.iter().map(|request| request.resolve(ledger.catalog()).unwrap()).collect()
}

fn create_store(checkpoint_height: u64) -> Store {
    create_store_with_rules(checkpoint_height, RULE_VERSION)
}

fn create_store_with_rules(checkpoint_height: u64, rule_version: u32) -> Store {
    let (keys, scheme) = (Vec::from_iter((0..4).map(create_key)), Scheme::stand_in());
    let mut catalog = Catalog::create_sample();
    catalog.items[0].opening_stock = 1_000_000_000;
    let officers = Officers { threshold: 1, public_keys: vec![create_key(OFFICER).public_key()] };
    let parameters = GenesisParameters {
        catalog,
        officers,
        rule_version,
        ..GenesisParameters::new(Vec::new(), keys.iter().map(SecretKey::public_key))
    };
    let genesis = Ledger::new(&Genesis::from_parameters(parameters).unwrap());
    let (mut ledger, mut changes, mut stream) = (genesis.clone(), Vec::new(), Vec::new());
    loop {
        let parent = ledger.clone();
        let block =
            Block { height: ledger.height() + 1, batches: vec![Batch { depot: 0, entries: create_entries(&ledger) }] };
        ledger.apply(ledger.execute(&block).unwrap());
        let aggregate =
            Aggregate { signers: parent.committee().members(), signature: Signature([0; Signature::BYTES]) };
        let mut certificate = Certificate { round: 0, child_hash: Some([0; 32]), aggregate };
        let message =
            certificate.get_message(&ledger.chain_id(), block.height, &ledger.block_hash(), &ledger.state_root());
        certificate.aggregate.signature =
            scheme.add(&Vec::from_iter(keys.iter().map(|key| scheme.sign(key, &message)))).unwrap();
        let proof = CommitProof { parent: *parent.header(), header: *ledger.header(), certificate };
        if parent.committee() != ledger.committee() {
            changes.push(CommitteeChange::new(proof, parent.committee(), ledger.committee()));
        }
        if block.height == checkpoint_height {
            ledger.write_state_stream(&mut stream).unwrap();
            return Store { genesis, checkpoint: Checkpoint::new(proof, stream.len(), |_| None), stream, changes };
        }
    }
}

static STORE: LazyLock<Store> = LazyLock::new(|| create_store(CHECKPOINT_HEIGHT));

struct Laggard {
    downloader: Downloader,
    disk: Vec<u8>,
    now_us: i64,
    finished: Option<Box<DownloadedState>>,
}

impl Laggard {
    fn boot(disk: Vec<u8>) -> Self {
        let options = Options { checkpoint_interval_blocks: NonZeroU64::new(CHECKPOINT_HEIGHT), ..Options::default() };
        let downloader = Downloader::resume(&disk, &STORE.genesis, Scheme::stand_in(), options, 0);
        Self { downloader, disk, now_us: 0, finished: None }
    }

    /// Returns a laggard that has verified the offers.
    fn start_download() -> Self {
        let mut laggard = Self::boot(Vec::new());
        while laggard.downloader.get_status().is_none() {
            assert_eq!(laggard.fetch_segment(&STORE), None);
        }
        laggard
    }

    fn handle_segment(&mut self, id: SegmentId, bytes: &[u8]) -> Option<SegmentError> {
        let outcome = self.downloader.handle_segment(id, bytes, &STORE.genesis, self.now_us);
        match outcome.write {
            Some(Write::StartDownload(bytes)) => self.disk = bytes,
            Some(Write::ExtendDownload(bytes)) => self.disk.extend(bytes),
            write => assert!(write.is_none()),
        }
        self.finished = self.finished.take().or(outcome.finished);
        outcome.error
    }

    fn fetch_segment(&mut self, store: &Store) -> Option<SegmentError> {
        let id = self.downloader.get_request(self.now_us).or(choose_checkpoint(store, 0)).unwrap();
        self.handle_segment(id, &get_segment(store, id)?)
    }

    /// Returns the number of segments that were needed.
    fn finish_download(&mut self, store: &Store) -> usize {
        let mut segment_count = 0;
        while self.finished.is_none() && segment_count < 1000 {
            self.fetch_segment(store);
            segment_count += 1;
        }
        let finished = self.finished.as_ref().expect("the download did not finish");
        assert_eq!(finished.state.ledger.state_root(), store.checkpoint.proof.header.state_root);
        assert_eq!((finished.committee_changes.len(), finished.has_all_changes), (CHANGE_COUNT, true));
        segment_count
    }
}

fn count_segments() -> usize {
    STORE.stream.len() / SEGMENT_BYTES + 1
}

#[test]
fn download_needs_each_segment_once() {
    assert!(count_segments() > 8);
    assert_eq!(Laggard::start_download().finish_download(&STORE), count_segments());
}

#[test]
fn repeated_segments_in_reverse_order_complete_the_download() {
    let mut laggard = Laggard::start_download();
    for index in (1..=count_segments() as u32).rev().flat_map(|index| [index; 2]) {
        let id = SegmentId { height: CHECKPOINT_HEIGHT, index };
        assert_eq!(laggard.handle_segment(id, &get_segment(&*STORE, id).unwrap()), None);
    }
    assert_eq!(laggard.finish_download(&STORE), 0);
}

#[test]
fn stored_download_resumes_unless_it_is_damaged() {
    let mut laggard = Laggard::start_download();
    (0..6).for_each(|_| assert_eq!(laggard.fetch_segment(&STORE), None));
    assert!(Laggard::boot(laggard.disk.clone()).finish_download(&STORE) <= count_segments() - 3);
    let state_root = STORE.checkpoint.proof.header.state_root;
    let root_offset = laggard.disk.windows(32).position(|bytes| bytes == state_root).unwrap();
    for offset in [0, root_offset, laggard.disk.len() - 100] {
        let mut damaged = laggard.disk.clone();
        damaged[offset] ^= 1;
        for disk in [damaged, laggard.disk[..offset].to_vec()] {
            let mut restarted = Laggard::boot(disk);
            assert!(restarted.downloader.get_status().is_none(), "offset {offset}");
            restarted.finish_download(&STORE);
        }
    }
}

#[test]
fn forged_segments_are_never_stored_and_do_not_block_the_genuine_ones() {
    let mut genuine = Laggard::start_download();
    genuine.finish_download(&STORE);
    // The first three bytes are a unit's length.
    for offset in [0, 1, 2, 500, STORE.stream.len() / 2, STORE.stream.len() - 20] {
        let mut forged_store = STORE.clone();
        forged_store.stream[offset] ^= 1;
        let mut laggard = Laggard::start_download();
        (0..2 * count_segments()).for_each(|_| _ = laggard.fetch_segment(&forged_store));
        assert!(laggard.finished.is_none() && genuine.disk.starts_with(&laggard.disk), "offset {offset}");
        laggard.finish_download(&STORE);
    }
}

#[test]
fn offer_without_a_valid_proof_starts_no_download() {
    let mut without_changes = STORE.clone();
    without_changes.changes.clear();
    let mut laggard = Laggard::boot(Vec::new());
    assert_eq!(
        laggard.fetch_segment(&without_changes),
        Some(CheckpointError::UnknownSigners(CHECKPOINT_HEIGHT).into())
    );
    assert_eq!(laggard.fetch_segment(&create_store(1)), Some(SegmentError::NotCheckpointHeight(1)));
    let error = laggard.handle_segment(SegmentId { height: 0, index: 0 }, &[255; 9]);
    assert!(matches!(error, Some(SegmentError::MalformedOffer(_))));
    assert_eq!(laggard.downloader.get_request(0), None);
}

#[test]
fn state_is_refused_if_its_offer_omitted_changes_that_cancel_each_other() {
    let mut hostile_store = STORE.clone();
    hostile_store.changes.drain(3..6);
    let mut laggard = Laggard::boot(Vec::new());
    let error = (0..1000).find_map(|_| laggard.fetch_segment(&hostile_store));
    assert_eq!(error, Some(CheckpointError::MissingChanges { count: 6, expected_count: 9 }.into()));
    assert!(laggard.finished.is_none() && laggard.disk.is_empty());
    laggard.finish_download(&STORE);
}

/// No offer says whether it lacks changes, and rule version 2 does not count them.
#[test]
fn changes_under_rule_version_2_are_complete_from_an_honest_server_and_never_proven() {
    for omitted_count in [0, 3] {
        let mut store = create_store_with_rules(CHECKPOINT_HEIGHT, 2);
        store.changes.drain(3..3 + omitted_count);
        let mut downloader = Laggard::boot(Vec::new()).downloader;
        let fetch_segment = |_| {
            let id = downloader.get_request(0).or(choose_checkpoint(&store, 0)).unwrap();
            downloader.handle_segment(id, &get_segment(&store, id).unwrap(), &store.genesis, 0).finished
        };
        let finished = (0..1000).find_map(fetch_segment).unwrap();
        assert_eq!((finished.committee_changes.len(), finished.has_all_changes), (CHANGE_COUNT - omitted_count, false));
    }
}

#[test]
fn expired_checkpoint_is_replaced_only_after_five_minutes() {
    let (mut laggard, later_store) = (Laggard::start_download(), create_store(2 * CHECKPOINT_HEIGHT));
    for time_s in (0..=300).step_by(30) {
        assert_eq!(laggard.downloader.get_status().unwrap().height, CHECKPOINT_HEIGHT);
        laggard.now_us = time_s * SECOND_US;
        laggard.fetch_segment(&later_store);
    }
    laggard.finish_download(&later_store);
}

#[test]
fn blocks_that_overtake_the_download_discard_it() {
    let mut downloader = Laggard::start_download().downloader;
    assert!(downloader.discard_up_to(CHECKPOINT_HEIGHT - 1).is_none());
    assert!(
        matches!(downloader.discard_up_to(CHECKPOINT_HEIGHT), Some(Write::StartDownload(bytes)) if bytes.is_empty())
    );
    assert_eq!(downloader.get_request(0), None);
}

#[test]
fn requests_beyond_the_store_get_no_segment() {
    let ids = [
        (CHECKPOINT_HEIGHT, 0),
        (CHECKPOINT_HEIGHT, count_segments() as u32 + 1),
        (CHECKPOINT_HEIGHT, u32::MAX),
        (u64::MAX, 1),
    ];
    assert!(ids.iter().all(|&(height, index)| get_segment(&*STORE, SegmentId { height, index }).is_none()));
    assert_eq!(choose_checkpoint(&*STORE, CHECKPOINT_HEIGHT), None);
}
