//! Published proposals do not keep an issue from its deadline.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use std::collections::VecDeque;

use common::{create_scenario, create_settings};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, Bundle, EncodedEntry, Entry, Issue, Ledger, Line, Operation};
use slotledger_scenario::*;
use slotledger_sim::{Settings, Simulation};

const STEP_US: i64 = SECOND_US / 4;
const ISSUE_INTERVAL_US: i64 = 5 * SECOND_US;
const LOAD_US: std::ops::Range<i64> = 40 * SECOND_US..160 * SECOND_US;
const DEADLINE_US: i64 = 45 * SECOND_US;
/// As in `admin publish`.
const MAX_PENDING_FRAGMENTS: usize = 4;
/// The size of a change of members at 150 depots.
const PROPOSAL_BYTES: usize = 2500;

/// Returns the fragments of a proposal with `byte_count` random bytes.
fn create_publication(ledger: &Ledger, byte_count: usize, rng: &mut impl Rng) -> VecDeque<EncodedEntry> {
    let depots = (0..byte_count).map(|_| rng.random_range(0..128)).collect();
    let bundle = Bundle::new(0, 0, vec![Operation::SetCoordinators { depots }], ledger.catalog());
    bundle.to_publication_requests().unwrap().iter().map(|request| ledger.resolve_request(request).unwrap()).collect()
}

/// Depots 0 and 1 serve a household every 5 s, and depot 0 publishes a proposal meanwhile. The last `hostile_count`
/// depots publish as much as they can. Returns the longest wait of an issue at depots 0 and 1, and that of the proposal.
fn measure_waits_us(node_count: u16, hostile_count: u16, window: usize, seed: u64) -> [i64; 3] {
    let duration_us = LOAD_US.end + 10 * DEADLINE_US;
    let scenario =
        Scenario { node_count: node_count.into(), duration_us, workload: Vec::new(), ..create_scenario(Vec::new()) };
    let mut simulation = Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(seed) }).unwrap();
    simulation.run_until(LOAD_US.start);
    let (ledger, mut rng) = (simulation.get_ledger(0).unwrap().clone(), ChaCha8Rng::seed_from_u64(seed));
    let mut fragments = create_publication(&ledger, PROPOSAL_BYTES, &mut rng);
    let mut hostile_fragments = vec![VecDeque::new(); hostile_count.into()];
    // By depot, the sequence number of the next entry, and the issues that wait with theirs and their time.
    let mut sequences = [0, 1].map(|depot| ledger.get_next_sequence(depot));
    let (mut issues, mut waits_us, mut fragment_end) = ([VecDeque::new(), VecDeque::new()], [0; 3], 0);
    for time_us in (LOAD_US.start..duration_us).step_by(STEP_US as usize) {
        simulation.run_until(time_us);
        for (depot, queue) in (node_count - hostile_count..).zip(&mut hostile_fragments) {
            if queue.is_empty() {
                *queue = create_publication(&ledger, 4000, &mut rng);
            }
            while let Some(entry) = queue.front()
                && simulation.submit_entry(depot, format!("{time_us}-{}", queue.len()), entry.clone()).is_ok()
            {
                queue.pop_front();
            }
        }
        if simulation.get_ledger(0).unwrap().get_next_sequence(0) >= fragment_end
            && time_us > LOAD_US.start + ISSUE_INTERVAL_US
        {
            for _ in 0..window.min(fragments.len()) {
                if simulation.submit_entry(0, format!("fragment-{}", fragments.len()), fragments[0].clone()).is_ok() {
                    fragments.pop_front();
                    sequences[0] += 1;
                    fragment_end = sequences[0];
                }
            }
        }
        for (depot, queue) in (0..).zip(&mut issues) {
            let index = usize::from(depot);
            if LOAD_US.contains(&time_us) && time_us % ISSUE_INTERVAL_US == 0 {
                let (beneficiary, lines) = (
                    Beneficiary::Household(rng.random_range(0..1 << 20)),
                    vec![Line { item: 0, quantity: 1, lot: None }],
                );
                simulation
                    .submit_entry(
                        depot,
                        format!("issue-{time_us}"),
                        Entry::Issue(Issue { beneficiary, lines }).encode().unwrap(),
                    )
                    .unwrap();
                sequences[index] += 1;
                queue.push_back((sequences[index], time_us));
            }
            let next_sequence = simulation.get_ledger(depot).unwrap().get_next_sequence(depot);
            waits_us[index] = waits_us[index].max(queue.front().map_or(0, |(_, start_us)| time_us - start_us));
            queue.retain(|&(end_sequence, _)| end_sequence > next_sequence);
        }
        let is_published = !simulation.get_ledger(1).unwrap().list_pending_proposals(0, "").is_empty();
        waits_us[2] += if is_published { 0 } else { STEP_US };
        if time_us >= LOAD_US.end && is_published && issues.iter().all(VecDeque::is_empty) {
            return waits_us;
        }
    }
    panic!("the proposal or an issue has not committed; the waits are {waits_us:?} µs");
}

#[test]
fn issues_meet_the_deadline_while_their_depot_and_a_hostile_third_publish() {
    for seed in [1, 2] {
        let waits_us = measure_waits_us(31, 10, MAX_PENDING_FRAGMENTS, seed);
        assert!(waits_us[..2].iter().all(|&wait_us| wait_us <= DEADLINE_US), "{waits_us:?}");
    }
}

/// Only admission limits the pending fragments here.
#[test]
fn issues_meet_the_deadline_while_their_depot_submits_fragments_as_fast_as_it_can() {
    for (hostile_count, seed) in [(0, 1), (10, 1)] {
        let waits_us = measure_waits_us(31, hostile_count, usize::MAX, seed);
        assert!(waits_us[..2].iter().all(|&wait_us| wait_us <= DEADLINE_US), "{waits_us:?}");
    }
}
