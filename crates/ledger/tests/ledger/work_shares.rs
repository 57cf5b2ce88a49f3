//! Each depot's share of the work of a block.

use std::collections::VecDeque;

use serde_json::json;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::{
    Batch, Block, BlockError, Category, EncodedEntry, Entry, Execution, Fragment, GenesisParameters, Item,
};

use crate::fixture::*;

const LOT_COUNT: u64 = 32;

/// Gives `depot` as many lots as it may hold.
fn receive_lots(fixture: &mut Fixture, depot: NodeIndex) {
    let create_request =
        |index| serde_json::from_value(create_lot_receive(&format!("LOT-{index:016}"), Some("2030-01-01"))).unwrap();
    fixture.commit_requests(depot, &Vec::from_iter((0..LOT_COUNT).map(create_request)));
}

/// Returns transfers of all lots of `depot`, each followed by its reversal.
fn create_costly_entries(fixture: &Fixture, depot: NodeIndex, pair_count: u64) -> VecDeque<EncodedEntry> {
    let transfer = json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10 * LOT_COUNT, "counterparty": 0});
    let sequences = (fixture.ledger.get_next_sequence(depot)..).step_by(2).take(pair_count as usize);
    sequences.flat_map(|it| [transfer.clone(), create_reverse(it)]).map(|it| fixture.resolve_request(it)).collect()
}

/// Commits what a leader can of `queues`, which are by depot, and removes that from them.
fn commit_queues(fixture: &mut Fixture, queues: &mut [VecDeque<EncodedEntry>]) -> Execution {
    let depots: NodeSet = (0..).zip(&*queues).filter(|(_, queue)| !queue.is_empty()).map(|(depot, _)| depot).collect();
    let depots = depots.difference(&fixture.ledger.select_deferred_depots(depots));
    let create_batch = |depot| Batch { depot, entries: queues[usize::from(depot)].clone().into() };
    let mut block = Block { height: fixture.ledger.height() + 1, batches: depots.iter().map(create_batch).collect() };
    let execution = fixture.ledger.execute_within_shares(&mut block).unwrap();
    // A node that catches up or restarts meets only the block that was cut.
    assert_eq!(fixture.ledger.execute_within_shares(&mut block.clone()).unwrap().block_hash, execution.block_hash);
    assert_eq!(fixture.commit_block(&block).block_hash, execution.block_hash);
    block.batches.iter().for_each(|batch| _ = queues[usize::from(batch.depot)].drain(..batch.entries.len()));
    execution
}

#[test]
fn costly_entries_of_49_depots_store_under_2_gb_a_day_and_delay_no_ordinary_entry() {
    // The votes of 150 depots take over a second for each block.
    const MAX_DAILY_BLOCK_COUNT: usize = 86_400;
    let mut fixture = Fixture::with_depot_count(50);
    (1..50).for_each(|depot| receive_lots(&mut fixture, depot));
    let mut queues = Vec::from_iter((0..50).map(|depot| create_costly_entries(&fixture, depot, 40)));
    let mut byte_counts = Vec::new();
    for round in 0..60 {
        queues[0] = (0..100).map(|index| fixture.resolve_request(create_issue(100 * round + index, 1))).collect();
        let execution = commit_queues(&mut fixture, &mut queues);
        assert!(queues[0].is_empty() && execution.outcomes.iter().all(|outcome| outcome.is_applied()));
        byte_counts.push(postcard::to_stdvec(&execution.movements).unwrap().len());
    }
    assert!(byte_counts[0] < 300_000, "{byte_counts:?}");
    assert!(byte_counts[10..].iter().sum::<usize>() / 50 * MAX_DAILY_BLOCK_COUNT < 2_000_000_000, "{byte_counts:?}");
    let entry_counts = Vec::from_iter(queues[1..].iter().map(|queue| 80 - queue.len()));
    let (min_count, max_count) = (entry_counts.iter().min().unwrap(), entry_counts.iter().max().unwrap());
    assert!(*min_count >= 10 && *max_count <= 2 * min_count, "the shares are uneven: {entry_counts:?}");
}

#[test]
fn rejected_entries_are_charged() {
    let mut fixture = Fixture::new();
    receive_lots(&mut fixture, 1);
    let excess = json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10 * LOT_COUNT + 1, "counterparty": 0});
    let mut queues = [VecDeque::new(), vec![fixture.resolve_request(excess); 10_000].into()];
    let execution = commit_queues(&mut fixture, &mut queues);
    assert!(count_applied(&execution) == 0 && (1..1_000).contains(&execution.outcomes.len()));
}

#[test]
fn block_with_a_deferred_depot_is_invalid_and_one_debtor_always_advances() {
    let mut fixture = Fixture::with_depot_count(10);
    let forged_message = Entry::from(Fragment { index: 0, last_index: 0, data: vec![0x7f; 60] }).encode().unwrap();
    let create_block = |fixture: &Fixture| Block {
        height: fixture.ledger.height() + 1,
        batches: Vec::from_iter((1..10).map(|depot| Batch { depot, entries: vec![forged_message.clone()] })),
    };
    let error = (0..20).find_map(|_| {
        let result = fixture.ledger.execute_within_shares(&mut create_block(&fixture));
        result.map(|execution| fixture.ledger.apply(execution)).err()
    });
    assert!(matches!(error, Some(BlockError::DeferredBatch(_))), "{error:?}");
    for depot in 1..10 {
        assert!(fixture.ledger.select_deferred_depots([depot].into_iter().collect()).is_empty());
    }
}

#[test]
fn costly_backlog_waits_and_ends_as_if_it_had_been_in_one_block() {
    let mut fixture = Fixture::new();
    receive_lots(&mut fixture, 1);
    let (lots, mut queues) = (fixture.list_lots(1), [VecDeque::new(), create_costly_entries(&fixture, 1, 100)]);
    let first_height = fixture.ledger.height();
    while !queues[1].is_empty() {
        let execution = commit_queues(&mut fixture, &mut queues);
        assert!(!execution.outcomes.is_empty() && execution.outcomes.iter().all(|outcome| outcome.is_applied()));
    }
    assert!((2..40).contains(&(fixture.ledger.height() - first_height)));
    assert_eq!(fixture.list_lots(1), lots);
}

#[test]
fn ordinary_entries_leave_no_debt() {
    let mut fixture = Fixture::new();
    let requests = (0..10_000).map(|index| create_issue(index % 2_000, 4_000));
    let mut queues = [requests.map(|request| fixture.resolve_request(request)).collect()];
    commit_queues(&mut fixture, &mut queues);
    assert!(queues[0].is_empty() && !fixture.ledger.has_work_debt(0));
}

#[test]
fn block_of_rule_version_4_stays_whole() {
    let mut fixture = Fixture::with_rule_version(4);
    receive_lots(&mut fixture, 1);
    let mut queues = [VecDeque::new(), create_costly_entries(&fixture, 1, 50)];
    assert_eq!(count_applied(&commit_queues(&mut fixture, &mut queues)), 100);
}

#[test]
fn counts_of_ever_new_lots_stop_growing_the_state() {
    let create_item =
        |index| Item { is_lot_tracked: true, ..Item::new(&format!("drug{index}"), Category::Medicine, "dose", 0) };
    let mut parameters: GenesisParameters = create_parameters();
    parameters.catalog.items.extend((0..60).map(create_item));
    let mut fixture = Fixture::from_parameters(parameters);
    let state_sizes = Vec::from_iter((0..60).map(|item| {
        let create_count = |lot| {
            json!({"kind": "count", "item": format!("drug{item}"), "quantity": 0, "lot": format!("LOT-{lot:016}")})
        };
        let requests = Vec::from_iter((0..96).map(|lot| serde_json::from_value(create_count(lot)).unwrap()));
        assert_eq!(count_applied(&fixture.commit_requests(1, &requests)), 96);
        fixture.ledger.to_snapshot().len() as i64
    }));
    assert!(state_sizes[59] - state_sizes[49] < (state_sizes[39] - state_sizes[29]) / 3, "{state_sizes:?}");
}
