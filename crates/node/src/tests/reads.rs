//! Searches, reversals and rates of issue after lost ids, gaps, damage and corrected dates.

use axum::extract::Query;
use rusqlite::Connection;
use serde_json::{Value, json};
use slotledger_core_api::{
    Commit, Installation, LocalFault, PeerProblem, PeerStatus, PendingQueue, State, Status, Write,
};
use slotledger_crypto::{LinkKey, NodeIndex};
use slotledger_http_api::{AtHeight, Entries};
use slotledger_ledger::{
    Committee, DateReport, EncodedEntry, LateIssuePolicy, LinkKeyRotation, Operation, ProvenKey, Registration,
};
use slotledger_replica::{Replica, StaleReason, Store, View, WriteBatch};

use super::activity::search_ids;
use super::checkpoints::replay_state;
use super::fixture::{Depot, RunningNode, copy_directory, create_config, create_issue, create_key};
use super::restore::store_pending_submission;
use super::storage::{create_depot_with_history, open_storage};
use crate::http::search_entries;
use crate::storage::Reader;

impl Depot {
    /// Appends a block with `requests` at depot `index`, and returns the sequence number of the first.
    pub fn append_requests(&mut self, index: NodeIndex, requests: &[Value]) -> u64 {
        let sequence = self.ledger.get_next_sequence(index);
        let entries = requests.iter().map(|request| self.encode_entry(request.clone())).collect();
        self.append_block(vec![(index, entries)]);
        sequence
    }

    pub fn append_operation(&mut self, operation: Operation) {
        self.append_block(vec![(3, self.encode_operation(operation))]);
    }

    pub fn set_day(&mut self, day: u16) {
        let date = self.genesis.parameters().start_date.add_days(day);
        if date < self.ledger.date() {
            let report = slotledger_ledger::Entry::DateReport(DateReport::Calendar { date }).encode().unwrap();
            self.append_block(
                self.ledger.committee().members().iter().map(|depot| (depot, vec![report.clone()])).collect(),
            );
        }
        self.append_operation(Operation::SetDate(date));
    }

    /// Stores the blocks that the data directory lacks, as its node would.
    pub fn store_blocks(&self) {
        let mut storage = open_storage(self).unwrap();
        let reader = Reader::open(&self.config.data_dir).unwrap();
        let pending_entries = slotledger_replica::BootState::load(&reader).unwrap().pending_entries;
        let mut queue = PendingQueue::new(self.config.index, &storage.ledger, pending_entries, true);
        let mut batch = WriteBatch::default();
        for block in &self.blocks[storage.ledger.height() as usize..] {
            let execution = storage.ledger.execute(&block.block).unwrap();
            let resolution = queue.resolve_block(&block.block, None, 0);
            let commit = Commit::new(block.clone(), *storage.ledger.header(), &execution, resolution);
            batch.push_write(1, Write::Commit(commit.into()));
            storage.ledger.apply(execution);
        }
        storage.writer.write_batch(&batch).unwrap();
    }

    /// Skips the blocks that the data directory lacks.
    pub fn install_checkpoint(&self) {
        let (mut storage, state) = (open_storage(self).unwrap(), replay_state(self, self.blocks.len()));
        storage.checkpoints.write_state(&state).unwrap();
        let first_height = storage.ledger.height() + 1;
        let (committee_changes, unknown_tickets) = (Vec::new(), Vec::new());
        let installation = Installation {
            state,
            first_height,
            committee_changes,
            has_all_changes: false,
            has_own_entries: true,
            is_last_sender: false,
            unknown_tickets,
        };
        let mut batch = WriteBatch::default();
        batch.push_write(1, Write::Install(installation.into()));
        storage.writer.write_batch(&batch).unwrap();
    }

    /// Starts the node, which has no radio, for one read.
    pub fn read_path(&self, path_and_query: &str) -> Value {
        let node = RunningNode::start(&self.config);
        let reply = node.send_get(&format!("{path_and_query}&allow_stale=true"));
        node.stop_node();
        assert_eq!(reply.status, 200, "{}", reply.json);
        reply.json
    }

    pub fn load_recovered_view(&self, reader: &Reader) -> View {
        let public_key = self.ledger.committee().public_keys()[usize::from(self.config.index)];
        let mut view = View::load(reader, self.ledger.clone(), self.config.index, public_key).unwrap();
        view.is_recovered = true;
        view
    }

    /// Returns what the node would answer to `GET /v1/entries` once it has caught up.
    fn search_when_recovered(&self, query: &str) -> AtHeight<Entries> {
        let reader = Reader::open(&self.config.data_dir).unwrap();
        let Query(parameters) = Query::try_from_uri(&format!("/?{query}").parse().unwrap()).unwrap();
        search_entries(parameters, self.config.index, &self.load_recovered_view(&reader), &reader).unwrap()
    }

    /// Returns the observed days and the diesel that depot 2 issued in them.
    fn get_issued_diesel(&self) -> (u64, f64) {
        let overview = self.read_path("/v1/overview?");
        let cover = overview["depots"][2]["items"].as_array().unwrap().iter().find(|cover| cover["item"] == "diesel");
        let day_count = overview["observed_days"].as_u64().unwrap();
        (day_count, (cover.unwrap()["daily_issue"].as_f64().unwrap() * day_count as f64).round())
    }
}

fn create_diesel_issue(quantity: u64) -> Value {
    json!({"kind": "issue", "item": "diesel", "quantity": quantity, "recipient": "generator-1"})
}

fn create_reversal(target_sequence: u64) -> Value {
    json!({"kind": "reverse", "target_sequence": target_sequence})
}

fn list_kinds(reply: &Value) -> Vec<&str> {
    reply["entries"].as_array().unwrap().iter().map(|entry| entry["entry"]["kind"].as_str().unwrap()).collect()
}

#[test]
fn search_finds_pending_and_unmatched_reversals_and_flags_of_an_unmatched_entry() {
    let mut depot = Depot::new();
    let sequence = depot.append_requests(1, &[create_issue(5)]);
    depot.append_requests(1, &[json!({"kind": "flag", "target_sequence": sequence})]);
    depot.store_blocks();
    store_pending_submission(&depot, 1, "a\0b", &depot.encode_entry(create_reversal(sequence)));
    for query in ["card=17", "item=rice"] {
        assert_eq!(list_kinds(&depot.read_path(&format!("/v1/entries?{query}"))), ["reverse"]);
        assert_eq!(list_kinds(&depot.read_path(&format!("/v1/entries?without_id=true&{query}"))), ["flag", "issue"]);
    }
    assert_eq!(list_kinds(&depot.read_path(&format!("/v1/entries?without_id=true&sequence={sequence}"))), ["issue"]);
    assert_eq!(search_ids(&RunningNode::start(&depot.config), "id_prefix=a%00"), ["a\0b"]);
}

#[test]
fn damaged_search_index_or_effects_row_stops_the_node_without_an_answer() {
    for (damage, query) in [
        ("UPDATE search_keys SET ticket = 2 WHERE key = 17", "card=17"),
        ("UPDATE effects SET ticket = 3 - ticket", "sequence=0"),
        ("DELETE FROM effects", "card=17"),
    ] {
        let mut depot = Depot::new();
        let requests = [create_issue(5), create_diesel_issue(5)];
        for (ticket, request) in (1..).zip(&requests) {
            store_pending_submission(&depot, ticket, &ticket.to_string(), &depot.encode_entry(request.clone()));
        }
        depot.append_requests(1, &requests);
        depot.store_blocks();
        assert_eq!(depot.read_path(&format!("/v1/entries?{query}"))["entries"][0]["id"], "1");
        Connection::open(depot.config.data_dir.join("ledger.db")).unwrap().execute_batch(damage).unwrap();
        let node = RunningNode::start(&depot.config);
        let request = ureq::get(format!("http://{}/v1/entries?allow_stale=true&{query}", node.address));
        let request =
            request.config().proxy(None).build().header("Authorization", format!("Bearer {}", super::fixture::AUDITOR));
        assert!(request.call().is_err(), "{damage}");
        assert!(node.wait_for_failure().to_string().contains("corrupt"), "{damage}");
    }
}

#[test]
fn undone_card_replacement_stays_undone_when_it_is_made_again() {
    for second_depot in [1, 2] {
        let mut depot = Depot::new();
        let registration = Registration { card: 17.into(), size: 1, home_depot: None };
        depot.append_operation(Operation::RegisterHouseholds(vec![registration]));
        let replacement = [json!({"kind": "replace_card", "household": 17, "new_card": 18})];
        depot.append_requests(1, &replacement);
        depot.append_operation(Operation::RestoreCard { card: 17.into() });
        depot.append_requests(second_depot, &replacement);
        depot.store_blocks();
        let reply = depot.read_path("/v1/entries?without_id=true");
        let entries = reply["entries"].as_array().unwrap().iter().rev();
        let are_standing = Vec::from_iter(entries.map(|entry| entry["reversed_by"].is_null()));
        assert_eq!(are_standing, [false, true][..usize::from(3 - second_depot)]);
    }
}

#[test]
fn daily_issue_includes_the_first_date_of_a_new_database() {
    let mut depot = Depot::new();
    depot.append_requests(2, &[create_diesel_issue(10)]);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (1, 10.0));
}

#[test]
fn daily_issue_uses_the_date_of_each_handover() {
    let mut depot = Depot::new();
    depot.append_operation(Operation::SetLateIssues(Some(LateIssuePolicy::default())));
    let sequence = depot.append_requests(2, &[create_diesel_issue(10_000)]);
    depot.set_day(5);
    depot.append_requests(2, &[create_reversal(sequence), create_diesel_issue(3000)]);
    depot.set_day(30);
    let mut late_issue = create_diesel_issue(500);
    (late_issue["kind"], late_issue["issued_on"]) = ("late_issue".into(), json!(depot.genesis.parameters().start_date));
    let sequence = depot.append_requests(2, &[late_issue.clone(), create_diesel_issue(7), late_issue]);
    assert_eq!(depot.ledger.get_stock(2, depot.ledger.catalog().find_item("diesel").unwrap()), 20_000 - 4007);
    depot.append_requests(2, &[create_reversal(sequence)]);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (30, 3007.0));

    depot.set_day(395);
    let sequence = depot.append_requests(2, &[create_diesel_issue(60), create_diesel_issue(600)]);
    depot.set_day(30);
    depot.set_day(31);
    depot.append_requests(2, &[create_reversal(sequence)]);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (30, 3607.0));
}

#[test]
fn late_issue_from_before_the_first_issue_adds_no_observed_day() {
    let mut depot = Depot::new();
    depot.append_operation(Operation::SetLateIssues(Some(LateIssuePolicy::default())));
    depot.set_day(20);
    let mut late_issue = create_diesel_issue(1);
    (late_issue["kind"], late_issue["issued_on"]) = ("late_issue".into(), json!(depot.genesis.parameters().start_date));
    depot.append_requests(2, &[create_diesel_issue(4000), late_issue]);
    assert_eq!(depot.ledger.get_stock(2, depot.ledger.catalog().find_item("diesel").unwrap()), 20_000 - 4001);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (1, 4000.0));
}

#[test]
fn daily_issue_is_unchanged_by_a_mistyped_set_back() {
    for has_gap in [false, true] {
        let mut depot = Depot::new();
        depot.append_requests(2, &[create_diesel_issue(10)]);
        depot.set_day(60);
        depot.append_requests(2, &[create_diesel_issue(200)]);
        if has_gap {
            depot.install_checkpoint()
        } else {
            depot.store_blocks()
        }
        depot.append_block(Vec::new());
        depot.set_day(70);
        let sequence = depot.append_requests(2, &[create_diesel_issue(3000), create_diesel_issue(4)]);
        depot.append_operation(Operation::SetDate(depot.ledger.start_date().add_days(1)));
        depot.set_day(70);
        depot.append_requests(2, &[create_reversal(sequence + 1)]);
        depot.store_blocks();
        assert_eq!(depot.get_issued_diesel(), if has_gap { (10, 3000.0) } else { (30, 3200.0) });
    }
}

#[test]
fn daily_issue_omits_the_date_that_a_gap_has_in_part() {
    let mut depot = Depot::new();
    let sequence = depot.append_requests(2, &[create_diesel_issue(15_000)]);
    depot.install_checkpoint();
    depot.append_requests(2, &[create_diesel_issue(10)]);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (0, 0.0));
    depot.set_day(1);
    depot.append_requests(2, &[create_diesel_issue(20), create_reversal(sequence)]);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (1, 20.0));
}

#[test]
fn entry_that_a_gap_may_have_reversed_never_reads_as_standing() {
    let mut depot = Depot::new();
    let sequence = depot.append_requests(1, &[create_issue(5), create_issue(6)]);
    depot.store_blocks();
    depot.append_requests(1, &[create_reversal(sequence)]);
    depot.install_checkpoint();
    let describe_issues = |depot: &Depot| {
        let reply = depot.search_when_recovered("without_id=true&card=17");
        Vec::from_iter(reply.content.entries.iter().rev().map(|entry| (entry.reversed_by.is_some(), entry.stale)))
    };
    assert_eq!(describe_issues(&depot), [(true, false), (false, false)]);
    let queries = ["without_id=true", "reversed_after=1", "reversed_after=2", "card=17"];
    assert_eq!(queries.map(|query| depot.search_when_recovered(query).stale), [true, true, false, false]);
    for _ in 0..10 {
        depot.append_requests(1, &vec![create_diesel_issue(1); 1000]);
    }
    depot.store_blocks();
    assert_eq!(describe_issues(&depot), [(false, true), (false, true)]);
}

#[test]
fn missing_link_key_makes_a_recovered_view_stale() {
    let depot = create_depot_with_history();
    let mut view = depot.load_recovered_view(&Reader::open(&depot.config.data_dir).unwrap());
    view.is_link_key_missing = true;
    assert_eq!(view.get_stale_reason(), Some(StaleReason::LinkKeyMissing));
}

#[test]
fn gap_with_entries_of_another_process_leaves_no_pending_entry_to_confirm() {
    let mut depot = Depot::new();
    let (first_ledger, entry) = (depot.ledger.clone(), depot.encode_entry(create_issue(1)));
    depot.append_requests(1, &[create_issue(1), create_issue(1)]);
    let empty_block = slotledger_ledger::Block { height: 2, batches: Vec::new() };
    for (pending_count, is_sole_sender, expected) in
        [(3, true, (2, true)), (1, true, (1, false)), (3, false, (3, false))]
    {
        let mut queue =
            PendingQueue::new(1, &first_ledger, (1..=pending_count).map(|ticket| (ticket, entry.clone())), true);
        let unknown_count = queue.resolve_gap(&depot.ledger, is_sole_sender).len();
        assert_eq!((unknown_count, queue.resolve_block(&empty_block, None, 0).is_last_sender), expected);
    }
}

/// Returns the reply for an entry that was pending at depot 1 when the operation from `create_operation` committed.
fn read_entry_after_eviction(create_operation: impl FnOnce(&Committee) -> Operation) -> Value {
    let mut depot = Depot::new();
    depot.append_requests(1, &[create_issue(2)]);
    store_pending_submission(&depot, 1, "a", &depot.encode_entry(create_issue(1)));
    depot.append_operation(Operation::AddDepot {
        key: ProvenKey::new(&create_key(4)),
        rotation: seal_link_key(&depot.ledger.committee().add_depot(create_key(4).public_key()).unwrap()),
    });
    depot.append_operation(create_operation(depot.ledger.committee()));
    assert!(depot.ledger.get_admin_view().results.len() == 2 && depot.ledger.committee().node_count() == 5);
    depot.store_blocks();
    let reply = depot.read_path("/v1/entries/a?");
    assert_eq!(list_kinds(&depot.read_path("/v1/entries?status=pending")).is_empty(), reply["status"] != "pending");
    reply
}

fn seal_link_key(committee: &Committee) -> LinkKeyRotation {
    LinkKeyRotation::seal(&LinkKey([7; 16]), committee, slotledger_ledger::RULE_VERSION)
}

#[test]
fn pending_entry_gets_a_final_status_at_a_removed_depot_and_waits_at_a_suspended_one() {
    let reply = read_entry_after_eviction(|committee| Operation::RemoveDepot {
        depot: 1,
        rotation: seal_link_key(&committee.remove_depot(1).unwrap()),
    });
    assert_eq!(reply["status"], "unknown");
    assert!(reply["reason"].as_str().unwrap().contains("not in the ledger") && reply["is_provisional"].is_null());
    let reply = read_entry_after_eviction(|committee| Operation::SuspendDepots {
        depots: vec![1],
        rotation: seal_link_key(&committee.suspend_depots(&[1]).unwrap()),
    });
    assert_eq!(reply["status"], "pending");
}

#[test]
fn pending_entry_gets_a_final_status_at_a_node_whose_key_was_replaced() {
    let key = ProvenKey::new(&create_key(60));
    let reply = read_entry_after_eviction(|committee| Operation::ReplaceKey {
        depot: 1,
        key,
        rotation: seal_link_key(&committee.replace_key(1, key.public_key).unwrap()),
    });
    assert_eq!(reply["status"], "unknown");
    assert_eq!(reply["is_provisional"], true);
    assert!(reply["reason"].as_str().unwrap().contains("same id at the node with the depot's new key"));
}

#[test]
fn pending_entry_waits_at_a_node_whose_new_key_has_not_committed_yet() {
    let mut depot = Depot::new();
    depot.append_requests(1, &[create_issue(2)]);
    depot.store_blocks();
    store_pending_submission(&depot, 1, "a", &depot.encode_entry(create_issue(1)));
    let new_directory = depot.directory.path().join("new-key");
    let medium_address = depot.config.medium_address.as_ref().unwrap().parse().unwrap();
    depot.config.secret_key_file = create_config(&new_directory, &depot.genesis, 60, medium_address).secret_key_file;
    assert_eq!(depot.read_path("/v1/entries/a?")["status"], "pending");
}

#[test]
fn node_in_a_stall_lags_only_if_the_depots_that_it_does_not_hear_at_its_height_are_a_quorum() {
    let depot = create_depot_with_history();
    drop(open_storage(&depot).unwrap());
    let view = depot.load_recovered_view(&Reader::open(&depot.config.data_dir).unwrap());
    for (state, peer_leads, local_fault, expected) in [
        (State::NoQuorum, &[][..], None, Some(StaleReason::CutOff)),
        (State::NoQuorum, &[0], None, None),
        (State::Electing, &[1, 1], None, Some(StaleReason::CutOff)),
        (State::Stalled, &[0, 1], None, None),
        (State::Stalled, &[1, 1], Some(LocalFault::LeftOut), None),
        (State::NoQuorum, &[-1], None, None),
        (State::NoQuorum, &[-3], None, Some(StaleReason::CutOff)),
        (State::Ready, &[1, 1], None, None),
        (State::CatchingUp, &[0, 9], None, Some(StaleReason::Lagging)),
    ] {
        let peers = Vec::from_iter((2..).zip(peer_leads).map(|(depot, lead)| PeerStatus {
            depot,
            height: view.ledger.height().checked_add_signed(*lead),
            ..PeerStatus::default()
        }));
        let heard_nodes = peers.iter().map(|peer| peer.depot).chain([depot.config.index]).collect();
        let status = Status { state, local_fault, heard_nodes, peers, ..Status::default() };
        assert_eq!(
            Replica::new(depot.genesis.catalog()).find_lag_reason(&view, &status, 0),
            expected,
            "{state:?} {peer_leads:?}"
        );
    }
}

#[test]
fn lag_in_a_stall_ends_only_with_later_heartbeats_at_the_height_of_the_node() {
    let mut depot = create_depot_with_history();
    drop(open_storage(&depot).unwrap());
    let mut view = depot.load_recovered_view(&Reader::open(&depot.config.data_dir).unwrap());
    let (mut replica, first_height) = (Replica::new(depot.genesis.catalog()), view.ledger.height());
    // The peer's replies always suggest the node's own height. `heartbeat` has its lead over `first_height` and its time.
    for (time_s, is_heard, has_new_block, heartbeat, is_lagging) in [
        (10, false, false, (0, 0), true),
        (20, true, false, (0, 0), true),
        (30, true, false, (0, 29), false),
        (40, true, false, (0, 29), false),
        (50, true, true, (0, 29), true),
        (60, true, false, (0, 29), true),
        (70, true, false, (1, 62), false),
    ] {
        if has_new_block {
            depot.append_block(vec![(1, vec![depot.encode_entry(create_issue(1))])]);
            view.ledger = depot.ledger.clone().into();
        }
        let heartbeat = Some((first_height + heartbeat.0, (time_s - heartbeat.1) * 1_000_000));
        let peer = PeerStatus { depot: 2, height: Some(view.ledger.height()), heartbeat, ..PeerStatus::default() };
        let heard_nodes = [1].into_iter().chain(is_heard.then_some(2)).collect();
        let status = Status { state: State::NoQuorum, heard_nodes, peers: vec![peer], ..Status::default() };
        assert_eq!(replica.find_lag_reason(&view, &status, time_s * 1_000_000).is_some(), is_lagging, "at {time_s} s");
    }
}

#[test]
fn lag_outlasts_a_pause_the_first_frames_of_a_returning_link_and_a_neighbour_that_lost_its_disk() {
    let depot = create_depot_with_history();
    drop(open_storage(&depot).unwrap());
    let view = depot.load_recovered_view(&Reader::open(&depot.config.data_dir).unwrap());
    let mut replica = Replica::new(depot.genesis.catalog());
    for (time_s, state, is_resuming, problem, is_lagging) in [
        (0, State::NoQuorum, false, Some(PeerProblem::DiskLost), true),
        (1, State::NoQuorum, false, None, true),
        (2, State::Ready, false, None, false),
        (7, State::NoQuorum, false, None, false),
        (60, State::Ready, true, None, true),
    ] {
        let (height, heartbeat) = (Some(view.ledger.height()), Some((view.ledger.height(), 0)));
        let peers = vec![PeerStatus { depot: 2, height, heartbeat, problem, ..PeerStatus::default() }];
        let status =
            Status { state, is_resuming, heard_nodes: [1, 2].into_iter().collect(), peers, ..Status::default() };
        assert_eq!(replica.find_lag_reason(&view, &status, time_s * 1_000_000).is_some(), is_lagging, "at {time_s} s");
    }
}

#[test]
fn daily_issue_omits_the_date_of_the_upgrade_from_release_0_1_0() {
    let mut depot = Depot::new();
    let source = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata/release-0.1.0");
    depot.genesis = serde_json::from_slice(&std::fs::read(source.join("genesis.json")).unwrap()).unwrap();
    depot.config = create_config(
        depot.directory.path(),
        &depot.genesis,
        0,
        depot.config.medium_address.as_ref().unwrap().parse().unwrap(),
    );
    copy_directory(&source.join("data"), &depot.config.data_dir);
    depot.ledger = open_storage(&depot).unwrap().ledger;
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    depot.blocks = (1..=depot.ledger.height()).map(|height| reader.get_existing_block(height).unwrap().block).collect();
    depot.append_requests(2, &[create_diesel_issue(10)]);
    depot.store_blocks();
    assert_eq!(depot.get_issued_diesel(), (0, 0.0));
}

#[test]
fn history_passes_a_restart_and_stops_at_a_gap() {
    let mut depot = Depot::new();
    let commit_issue = |depot: &mut Depot, ticket: u64| {
        let entry = depot.encode_entry(create_diesel_issue(1));
        store_pending_submission(depot, ticket, &ticket.to_string(), &entry);
        depot.append_block(vec![(1, vec![entry])]);
        depot.store_blocks();
    };
    commit_issue(&mut depot, 1);
    depot.append_requests(1, &[create_issue(5)]);
    depot.install_checkpoint();
    commit_issue(&mut depot, 2);
    depot.append_block(vec![(1, vec![EncodedEntry::boot(5)])]);
    depot.store_blocks();
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    let mut sequences = Vec::new();
    let is_complete = reader.visit_entries(depot.ledger.get_next_sequence(1), &mut |entry| {
        sequences.push((entry.sequence, entry.entry.is_some(), entry.movements.len()));
        std::ops::ControlFlow::Continue(())
    });
    assert_eq!((sequences, is_complete.unwrap()), (vec![(2, true, 1)], false));
}

#[test]
fn page_of_entries_with_many_lots_is_serialized_while_it_is_sent() {
    let mut depot = Depot::new();
    let create_receipt = |lot| json!({"kind": "receive", "item": "amoxicillin", "quantity": 1, "lot": format!("L{lot}"), "expires_on": "2099-01-31"});
    let first_sequence = depot.append_requests(1, &Vec::from_iter((0..32).map(create_receipt))) + 32;
    let issue = json!({"kind": "issue", "item": "amoxicillin", "quantity": 32, "recipient": "clinic-1"});
    let requests = (0..500).flat_map(|index| [issue.clone(), create_reversal(first_sequence + 2 * index)]);
    depot.append_requests(1, &Vec::from_iter(requests));
    depot.store_blocks();
    let reply = RunningNode::start(&depot.config).send_get("/v1/entries?without_id=true&limit=1000&allow_stale=true");
    let entries = reply.json["entries"].as_array().unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry["movements"].as_array().unwrap().len())), [32; 1000]);
    assert_eq!(reply.headers["transfer-encoding"], "chunked");
}

#[test]
fn committee_changes_name_a_gap_whose_changes_are_unproven() {
    let mut depot = Depot::new();
    depot.append_block(Vec::new());
    depot.store_blocks();
    assert_eq!(depot.read_path("/v1/committee/changes?")["unproven_gaps"], json!([]));
    (0..2).for_each(|_| depot.append_block(Vec::new()));
    depot.install_checkpoint();
    let expected_gaps = json!([{"first_height": 2, "last_height": 3}]);
    assert_eq!(depot.read_path("/v1/committee/changes?")["unproven_gaps"], expected_gaps);
}

#[test]
fn basket_names_its_expired_lot() {
    let mut depot = Depot::new();
    let expires_on = depot.ledger.date().add_days(5);
    let receipt =
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 5, "lot": "A", "expires_on": expires_on});
    let lines = json!([{"item": "rice", "quantity": 1}, {"item": "amoxicillin", "quantity": 1}]);
    let sequence = depot.append_requests(1, &[receipt, json!({"kind": "basket", "household": 17, "lines": lines})]) + 1;
    let lots = [0, 1].map(|days| depot.ledger.find_expired_lot(1, sequence, expires_on.add_days(days)));
    assert_eq!(lots, [None, Some("A".parse().unwrap())]);
}
