//! The record checker fails for each kind of wrong record.

mod common;

use common::{create_fault, create_scenario, play_checked};
use slotledger_scenario::*;

type Mutation = fn(&mut Scenario, &mut RunRecord);

fn add_fault(scenario: &mut Scenario, record: &mut RunRecord, kind: FaultKind) {
    scenario.faults.push(create_fault(kind, &[0, 1, 2], 30, 100));
    record.metadata.fault_nodes.push(vec![0, 1, 2]);
}

#[test]
fn each_mutation_of_a_valid_record_is_reported() {
    let scenario = create_scenario(Vec::new());
    let record = play_checked(&scenario).record;
    let mutations: [(&str, Mutation); 15] = [
        ("quorum 4 is below 5", |_, record| record.metadata.quorum = 4),
        ("forked", |_, record| record.commits[20].state_root[0] ^= 1),
        ("after height", |_, record| record.commits.push(record.commits[0])),
        ("node 3 ended at height", |_, record| record.commits.retain(|it| it.node != 3 || it.height < 3)),
        ("should be Applied", |_, record| record.ledger[0].outcome = Outcome::Rejected),
        ("the balance of", |_, record| record.balances[5].stock += 1),
        ("never committed", |_, record| record.entries[9].commit_us = None),
        ("is not at ledger position", |_, record| drop(record.ledger.remove(9))),
        ("duplicates or forges", |_, record| {
            record.ledger.push(LedgerRow { height: 9999, ..record.ledger[0].clone() })
        }),
        ("answered before", |_, record| record.entries[9].commit_us = record.entries[9].accepted_us),
        ("overlaps another frame", |_, record| record.frames.extend(record.frames.clone())),
        ("too high for loss", |scenario, _| scenario.medium.loss = 0.4),
        ("a quorum being heard", |_, record| record.frames.retain(|frame| frame.sender < 4)),
        ("transmitted while it was down", |scenario, record| add_fault(scenario, record, FaultKind::Crash)),
        ("committed on a side of", |scenario, record| add_fault(scenario, record, FaultKind::Partition)),
    ];
    for (expected, mutate) in mutations {
        let (mut scenario, mut record) = (scenario.clone(), record.clone());
        mutate(&mut scenario, &mut record);
        let failures = check_record(&scenario, &record);
        assert!(failures.iter().any(|failure| failure.contains(expected)), "{expected:?} is not in {failures:?}");
    }
}

#[test]
fn limits_apply_from_their_level_on() {
    let scenario = create_scenario(Vec::new());
    let record = play_checked(&scenario).record;
    let limits = Limits {
        promise: [(Figure::CommittedPerS, 6.0), (Figure::MaxS, 100.0)].into(),
        speed: [(Figure::P50S, 0.01), (Figure::CommittedPerS, 1.0)].into(),
        ..Limits::default()
    };
    let count_failures = |level| limits.check(&scenario, &record, level).1.len();
    assert_eq!([Level::Safety, Level::Promise, Level::Speed].map(count_failures), [0, 1, 2]);
}

#[test]
fn late_entry_next_to_a_fault_of_its_depot_misses_the_promise() {
    let scenario = create_scenario(vec![create_fault(FaultKind::Pause, &[0], 80, 85)]);
    let record = play_checked(&scenario).record;
    let list_failures = |from_s: i64, wait_s: i64| {
        let mut record = record.clone();
        let mut rows = scenario.workload.iter().zip(&mut record.entries);
        let (_, entry) = rows.find(|(row, _)| row.depot == 0 && row.time_us > from_s * SECOND_US).unwrap();
        entry.commit_us = Some(entry.accepted_us.unwrap() + wait_s * SECOND_US);
        Limits::default().check(&scenario, &record, Level::Promise).1
    };
    assert_eq!(list_failures(90, 46), ["AcceptedMaxS is 46.0 and misses the promised deadline 45"]);
    assert_eq!(list_failures(90, 45), [""; 0]);
    // The pause starts before this row's deadline.
    assert_eq!(list_failures(60, 46), [""; 0]);
}
