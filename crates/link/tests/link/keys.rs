//! Rotations of the link key, with restarts, wipes and absences (rules K1 to K6).

use rand::Rng;
use rand::seq::IndexedRandom;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_link::{AbsentNodes, Demand, ForeignCause};
use slotledger_medium::Topology;

use crate::list_seeds;
use crate::network::{Attack, Conditions, History, Network, SECOND_US, create_secret_key, get_link_key};

fn start_network(node_count: usize, seed: u64) -> Network {
    Network::start(Conditions { node_count, ..Conditions::DEFAULT }, seed)
}

/// Asserts that every running member gets the whole history within `timeout_s`.
#[track_caller]
fn wait_until_caught_up(network: &mut Network, timeout_s: i64) {
    let list_heights = |network: &Network| {
        Vec::from_iter(network.list_honest_nodes().into_iter().map(|index| network.get_node(index).height))
    };
    let is_caught_up = |network: &Network| {
        network.is_converged() && list_heights(network).iter().all(|height| *height == network.history.height())
    };
    let time_s = network.measure_time_s(timeout_s, is_caught_up);
    assert!(time_s.is_finite(), "heights {:?}, {}", list_heights(network), network.describe_grids());
}

#[track_caller]
fn complete_rotation(network: &mut Network) {
    network.broadcast_history();
    wait_until_caught_up(network, 120);
    network.run_for(SECOND_US);
}

fn restart_node(network: &mut Network, index: NodeIndex) {
    let height = network.stop_node(index);
    network.start_node(index, height, 0);
}

fn list_foreign_senders(network: &Network) -> Vec<(NodeIndex, ForeignCause)> {
    network.get_node(0).link.list_foreign_senders(network.get_local_time(0))
}

#[test]
fn restart_during_a_second_rotation_keeps_the_quorum() {
    for seed in list_seeds(10) {
        let mut network = start_network(4, seed);
        network.history.rotate_key();
        complete_rotation(&mut network);
        network.history.rotate_key();
        network.broadcast_history();
        (2..4).for_each(|index| restart_node(&mut network, index));
        wait_until_caught_up(&mut network, 40);
        network.history.rotate_key();
        complete_rotation(&mut network);
    }
}

#[test]
fn members_hear_each_other_after_a_rotation_with_false_envelopes() {
    for (false_count, seed) in [1, 3, 4, 7].into_iter().zip(list_seeds(4)) {
        let mut network = start_network(7, seed);
        network.history.rotate_key_falsely(false_count);
        complete_rotation(&mut network);
        network.run_for(20 * SECOND_US);
        (0..7).for_each(|index| restart_node(&mut network, index));
        network.history.rotate_key();
        network.commit_history(0);
        wait_until_caught_up(&mut network, 120);
    }
}

#[test]
fn rotation_that_only_one_node_committed_before_a_power_cut_completes() {
    for (node_count, seed) in list_seeds(10).map(|seed| (4, seed)).chain(list_seeds(2).map(|seed| (31, seed))) {
        let mut network = start_network(node_count, seed);
        // The others lack a quorum without node 0, so they cannot commit the rotation again.
        (1..=(node_count as NodeIndex - 1) / 3).for_each(|index| _ = network.stop_node(index));
        network.history.rotate_key();
        complete_rotation(&mut network);
        network.history.add_depot();
        network.commit_history(0);
        network.list_honest_nodes().into_iter().for_each(|index| restart_node(&mut network, index));
        wait_until_caught_up(&mut network, 300);
    }
}

#[test]
fn evicted_node_reads_nothing_after_a_power_cut_and_is_named() {
    for seed in list_seeds(10) {
        let mut network = start_network(5, seed);
        network.history.remove_depot(4);
        complete_rotation(&mut network);
        let opened_count = network.get_node(4).opened_count;
        assert!(opened_count > 0);
        network.history.rotate_key();
        network.broadcast_history();
        (0..4).for_each(|index| restart_node(&mut network, index));
        wait_until_caught_up(&mut network, 60);
        network.run_for(20 * SECOND_US);
        assert_eq!(network.get_node(4).opened_count, opened_count, "seed {seed}");
        assert_eq!(list_foreign_senders(&network), [(4, ForeignCause::NotMember)], "seed {seed}");
    }
}

#[test]
fn wiped_member_does_not_grant_its_installed_key_to_a_replaced_node() {
    for seed in list_seeds(5) {
        let mut network = start_network(7, seed);
        network.history.replace_key(6, &create_secret_key(500));
        complete_rotation(&mut network);
        let opened_count = network.get_node(6).opened_count;
        network.channel.set_partitions(&[vec![5, 6]]);
        network.start_node(5, 0, 1);
        network.run_for(60 * SECOND_US);
        network.channel.set_partitions(&[]);
        wait_until_caught_up(&mut network, 60);
        network.run_for(20 * SECOND_US);
        assert_eq!(network.get_node(6).opened_count, opened_count, "seed {seed}");
        assert_eq!(list_foreign_senders(&network), [(6, ForeignCause::UnknownSigningKey)], "seed {seed}");
    }
}

#[test]
fn new_member_is_heard_at_once_with_or_without_the_ledger() {
    for seed in list_seeds(10) {
        let mut network = start_network(4, seed);
        network.stop_node(3);
        let index = network.history.add_depot();
        complete_rotation(&mut network);
        network.start_node(index, seed as usize % 2, 1);
        wait_until_caught_up(&mut network, 30);
        network.history.rotate_key();
        network.commit_history(index);
        wait_until_caught_up(&mut network, 5);
    }
}

#[test]
fn a_third_of_the_valley_rejoins_after_missing_rotations_and_a_new_depot() {
    for seed in list_seeds(1) {
        let mut network = Network::start(Conditions { topology: Topology::Valley, ..Conditions::DEFAULT }, seed);
        (1..50).for_each(|index| _ = network.stop_node(index));
        network.history.rotate_key();
        complete_rotation(&mut network);
        network.history.add_depot();
        network.history.rotate_key();
        complete_rotation(&mut network);
        (1..50).for_each(|index| network.start_node(index, 0, usize::from(index % 4)));
        wait_until_caught_up(&mut network, 90);
        network.run_for(SECOND_US);
        assert!((0..150).all(|index| network.get_node(index).link.ring_size() == 151));
    }
}

/// A request would need the member's own slot, which comes once in 15 s.
#[test]
fn silent_members_get_the_key_of_a_rotation_without_a_request() {
    let returning_nodes = NodeSet::from_iter(0..16);
    let [unrequested_s, requested_s] = [returning_nodes, NodeSet::new()].map(|silent| {
        let mut network = start_network(150, 1);
        returning_nodes.iter().for_each(|index| network.get_node_mut(index).is_paused = true);
        network.history.rotate_key();
        for index in 16..150 {
            network.commit_history(index);
            network.get_node_mut(index).link.set_absent_nodes(AbsentNodes { silent, ..AbsentNodes::default() });
        }
        network.run_for(30 * SECOND_US);
        returning_nodes.iter().for_each(|index| network.get_node_mut(index).is_paused = false);
        // A node commits the rotation as soon as it can read an owner that has it.
        let wait_for_commit = |index| network.measure_time_s(90, |network| network.get_node(index).height == 1);
        returning_nodes.iter().map(wait_for_commit).sum::<f64>()
    });
    assert!(unrequested_s < 0.7 * requested_s, "{unrequested_s} s against {requested_s} s");
}

#[test]
fn frames_under_the_next_key_do_not_split_the_nodes() {
    for seed in list_seeds(3) {
        let mut network = start_network(16, seed);
        network.history.rotate_key();
        network.start_node(15, 1, 0);
        network.channel.set_partitions(&[(9..16).collect()]);
        network.broadcast_history();
        network.run_for(8 * SECOND_US);
        network.channel.set_partitions(&[]);
        wait_until_caught_up(&mut network, 5);
        network.history.rotate_key();
        network.commit_history(0);
        wait_until_caught_up(&mut network, 20);
    }
}

#[test]
fn liars_that_attest_a_revoked_key_do_not_bring_it_back() {
    for seed in list_seeds(5) {
        let mut network =
            Network::start(Conditions { node_count: 17, attack: Attack::Conform, ..Conditions::DEFAULT }, seed);
        network.history.remove_depot(1);
        complete_rotation(&mut network);
        let mut false_history = History { ledgers: network.history.ledgers.clone() };
        false_history.rotate_to_key(&get_link_key(0));
        for liar in network.liars.iter() {
            let now = network.get_local_time(liar);
            network.get_node_mut(liar).link.follow_ledger(&false_history.ledgers[2], now);
        }
        let opened_count = network.get_node(1).opened_count;
        assert!(network.measure_max_spread_us(120) < 200, "seed {seed}");
        assert_eq!(network.get_node(1).opened_count, opened_count, "seed {seed}");
    }
}

#[test]
fn random_rotations_restarts_wipes_and_partitions_end_under_the_last_key() {
    for seed in list_seeds(40) {
        let demand = [Demand::Idle, Demand::Normal, Demand::Urgent][seed as usize % 3];
        let mut network =
            Network::start(Conditions { node_count: 5 + seed as usize % 7, demand, ..Conditions::DEFAULT }, seed);
        let mut stopped = Vec::new();
        for step in 0..14 {
            let running = network.list_honest_nodes();
            let index = *running.choose(&mut network.rng).unwrap();
            let height = network.history.height();
            let current_count = running.iter().filter(|index| network.get_node(**index).height == height).count();
            match network.rng.random_range(0..7) {
                _ if step == 0 => network.history.remove_depot(1),
                0 | 1 if current_count < network.history.committee().quorum() => {}
                0 if step % 7 == 3 => _ = network.history.add_depot(),
                0 | 1 => network.history.rotate_key(),
                2 if running.len() > 2 => stopped.push((index, network.stop_node(index))),
                3 if current_count > 2 => {
                    let [disk_height, installed_height] = [(); 2].map(|()| network.rng.random_range(0..=height));
                    network.start_node(index, disk_height, installed_height);
                }
                4 => running.iter().for_each(|index| restart_node(&mut network, *index)),
                5 => network.channel.set_partitions(&[running
                    .iter()
                    .copied()
                    .filter(|_| network.rng.random())
                    .collect()]),
                _ => network.channel.set_partitions(&[]),
            }
            if network.history.height() > height {
                network.commit_history(index);
            }
            let duration_s = network.rng.random_range(0..12);
            network.run_for(duration_s * SECOND_US);
        }
        network.channel.set_partitions(&[]);
        stopped.into_iter().for_each(|(index, height)| network.start_node(index, height, 0));
        wait_until_caught_up(&mut network, 180);
        network.run_for(SECOND_US);
        let opened_count = network.get_node(1).opened_count;
        network.run_for(20 * SECOND_US);
        assert_eq!(network.get_node(1).opened_count, opened_count, "seed {seed}: the evicted node read a frame");
    }
}

#[test]
fn node_that_is_cut_off_just_after_a_new_depot_returns_to_the_new_ring() {
    for seed in list_seeds(5) {
        let mut network = start_network(4, seed);
        network.run_for(20 * SECOND_US);
        let index = network.history.add_depot();
        network.channel.set_partitions(&[vec![0]]);
        (0..4).for_each(|index| network.commit_history(index));
        network.run_for(20 * SECOND_US);
        network.channel.set_partitions(&[]);
        network.start_node(index, 1, 1);
        network.run_for(30 * SECOND_US);
        assert_eq!(network.get_node(0).link.ring_size(), 5, "seed {seed}");
    }
}

/// No member can act on a rotation of which no frame has reached it; see `journal/bug-link-transitions.md`.
#[test]
#[should_panic(expected = "known bug: a removed node reads a member that missed the rotation")]
fn removed_node_reads_no_member_that_is_cut_off_with_it() {
    let mut network = start_network(5, 0);
    network.channel.set_partitions(&[[3, 4].into_iter().collect()]);
    network.history.remove_depot(4);
    (0..3).for_each(|index| network.commit_history(index));
    network.run_for(10 * SECOND_US);
    let opened_count = network.get_node(4).opened_count;
    network.run_for(10 * SECOND_US);
    assert_eq!(
        network.get_node(4).opened_count,
        opened_count,
        "known bug: a removed node reads a member that missed the rotation"
    );
}

#[test]
fn quick_rotations_do_not_prolong_the_use_of_a_revoked_key() {
    let mut network = start_network(5, 0);
    network.history.remove_depot(4);
    let opened_counts = Vec::from_iter((0..8).map(|_| {
        (0..4).for_each(|index| network.commit_history(index));
        network.run_for(3 * SECOND_US);
        network.history.rotate_key();
        network.get_node(4).opened_count
    }));
    assert_eq!(opened_counts[1], opened_counts[7], "{opened_counts:?}");
}
