//! Grid clocks on the medium model, at 100 ppm and with clocks hours apart. `docs/clock.md` numbers the rules.

mod network;

use network::{Attack, Network, SECOND_US};
use slotledger_medium::{ChannelConfig, Topology};

/// Twice the tolerance of 100 us.
const MAX_SPREAD_US: i64 = 200;

fn get_valley() -> ChannelConfig {
    ChannelConfig { topology: Topology::Valley, ..ChannelConfig::default() }
}

fn create_established_network(node_count: usize, config: ChannelConfig, attack: Attack) -> Network {
    let mut network = Network::new(node_count, config, attack, 1);
    network.run_for(150 * SECOND_US);
    network
}

#[track_caller]
fn assert_at_most<Value: PartialOrd + std::fmt::Debug>(actual: Value, limit: Value, case: impl std::fmt::Debug) {
    assert!(actual <= limit, "{actual:?} exceeds {limit:?} in case {case:?}");
}

#[test]
fn cold_start_converges_at_every_size() {
    for node_count in [4, 7, 16, 150, 300] {
        for seed in 1..=3 {
            let mut network = Network::new(node_count, ChannelConfig::default(), Attack::None, seed);
            assert_at_most(network.measure_convergence_s(30), 10.0, (node_count, seed));
        }
    }
}

#[test]
fn honest_nodes_agree_under_every_attack() {
    let shifts = [Attack::Shift(400), Attack::Shift(-100), Attack::Oscillate(300), Attack::Split(300)];
    let false_beacons = [Attack::FalseGrid, Attack::FalseGridPerGroup, Attack::EscalatingGrid, Attack::Replay];
    for attack in shifts.into_iter().chain(false_beacons).chain([Attack::Silent]) {
        for node_count in [4, 150] {
            let mut network = Network::new(node_count, get_valley(), attack, 1);
            assert_at_most(network.measure_convergence_s(300), 40.0, (node_count, attack));
            assert_at_most(network.measure_tracking(300).0, MAX_SPREAD_US, (node_count, attack));
        }
    }
}

#[test]
fn cold_start_converges_although_liars_split_the_nodes() {
    let cases = [
        (Attack::FalseGridPerGroup, 45.0),
        (Attack::Echo(2), 40.0),
        (Attack::Echo(5), 40.0),
        (Attack::Lure(50), 40.0),
        (Attack::Staged { group_count: 2, batch_size: 25 }, 60.0),
    ];
    for (attack, limit_s) in cases {
        for seed in 1..=3 {
            let mut network = Network::new(150, ChannelConfig::default(), attack, seed);
            assert_at_most(network.measure_convergence_s(120), limit_s, (attack, seed));
        }
    }
}

#[test]
fn rate_stays_bounded_under_a_constant_bias() {
    let mut network = create_established_network(150, get_valley(), Attack::Shift(400));
    assert_at_most(network.measure_tracking(3_600).0, MAX_SPREAD_US, "spread");
    assert_at_most(network.measure_tracking(600).1.abs(), 400, "rate");
}

#[test]
fn nodes_agree_at_90_percent_loss() {
    let config = ChannelConfig { loss: 0.9, ..ChannelConfig::default() };
    let mut network = Network::new(150, config, Attack::None, 1);
    assert_at_most(network.measure_convergence_s(400), 300.0, "cold start");
    assert_at_most(network.measure_tracking(300).0, MAX_SPREAD_US, "spread");
}

#[test]
fn rebooted_node_rejoins_even_if_liars_announce_a_grid() {
    for (attack, limit_s) in [(Attack::None, 6.0), (Attack::FalseGrid, 30.0), (Attack::Shift(3_000), 30.0)] {
        let mut network = create_established_network(150, ChannelConfig::default(), attack);
        for node in 0..4 {
            network.reboot_node(node);
            assert_at_most(network.measure_convergence_s(40), limit_s, (attack, node));
        }
    }
}

#[test]
fn paused_node_rejoins() {
    let mut network = create_established_network(150, get_valley(), Attack::None);
    network.set_paused(0, true);
    network.run_for(600 * SECOND_US);
    network.set_paused(0, false);
    assert_at_most(network.measure_convergence_s(60), 30.0, "pause");
}

#[test]
fn grids_merge_after_a_partition_of_an_hour() {
    for side_count in [75, 50] {
        let mut network = create_established_network(150, get_valley(), Attack::None);
        network.channel.set_partitions(&[(0..side_count).collect()]);
        network.can_commit = side_count <= 50;
        network.run_for(3_600 * SECOND_US);
        assert!(network.get_spread_us() > 1_000, "the grids did not diverge");
        network.channel.set_partitions(&[]);
        assert_at_most(network.measure_convergence_s(120), 35.0, side_count);
    }
}

#[test]
fn established_node_rejoins_after_a_step_of_its_local_clock() {
    let mut network = create_established_network(150, ChannelConfig::default(), Attack::None);
    for cut_off_s in [0, 30] {
        for step_us in [300, -500, 800, -2_000, 10_000, -100_000, 2_345_678] {
            assert_at_most(network.measure_step_recovery_s(step_us, cut_off_s), 14.0, (cut_off_s, step_us));
        }
    }
}
