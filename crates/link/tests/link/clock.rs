//! Synchronization without commits, under liars, partitions and power cuts (rules T1 to T12).

use slotledger_link::{Demand, SLOT_US, get_guard_us, get_tolerance_us};
use slotledger_medium::{ChannelConfig, MeasuredLink, Topology};
use slotledger_radio::RadioParameters;

use crate::list_seeds;
use crate::network::{Attack, Conditions, Network, SECOND_US};

const VALLEY: Conditions = Conditions { topology: Topology::Valley, demand: Demand::Idle, ..Conditions::DEFAULT };
const RIDGE: Conditions = Conditions { topology: Topology::Ridge, ..Conditions::DEFAULT };
const MAX_PROPAGATION_US: i64 = 104;

#[track_caller]
fn assert_frames_cannot_overlap(network: &mut Network, duration_s: i64) {
    let spread_us = network.measure_max_spread_us(duration_s);
    assert!(
        spread_us <= get_guard_us(&network.radio) - MAX_PROPAGATION_US,
        "spread {spread_us} us, {}",
        network.describe_grids()
    );
}

#[test]
fn cold_start_of_150_nodes_takes_under_12_s() {
    for seed in list_seeds(4) {
        for conditions in [Conditions::DEFAULT, VALLEY] {
            let mut network = Network::new(conditions, seed);
            network.can_form_quorum = false;
            network.wait_until_converged(12);
        }
    }
}

#[test]
fn side_valley_joins_and_keeps_the_grid() {
    for seed in list_seeds(4) {
        let mut network = Network::new(RIDGE, seed);
        network.run_for(120 * SECOND_US);
        assert_frames_cannot_overlap(&mut network, 180);
    }
}

/// One gateway yields a sample per rotation at best. Its side valley must not follow itself in between.
#[test]
fn side_valley_keeps_the_grid_of_its_only_gateway() {
    for seed in list_seeds(2) {
        let mut network = Network::new(RIDGE, seed);
        let pairs = (0..150).flat_map(|second| (0..second).map(move |first| (first, second)));
        let create_link = |(first_depot, second_depot)| {
            let delivery_percent = match (first_depot, second_depot) {
                (0, 135..) => 5.0 * f64::from(second_depot - 135),
                (..135, 135..) => 0.0,
                _ => 80.0,
            };
            MeasuredLink { first_depot, second_depot, delivery_percent }
        };
        network.channel.set_measured_links(&ChannelConfig::default(), &Vec::from_iter(pairs.map(create_link)));
        network.run_for(180 * SECOND_US);
        let spread_us = network.measure_max_spread_us(420);
        assert!(spread_us <= get_tolerance_us(&network.radio), "seed {seed}: the spread is {spread_us} us");
    }
}

/// Returns the greatest spread while one of three hilltop nodes follows `attack`.
fn measure_spread_under_hilltop_liar(attack: Attack, can_form_quorum: bool, seed: u64) -> i64 {
    let mut network = Network::new(Conditions { hilltop_count: 3, attack: Attack::Conform, ..RIDGE }, seed);
    network.liars = [0].into_iter().collect();
    network.run_for(120 * SECOND_US);
    (network.attack, network.can_form_quorum) = (attack, can_form_quorum);
    network.false_grid_phase_us =
        (network.now_us + SLOT_US / 2 - network.get_grid_time(1, network.now_us).unwrap().0).rem_euclid(SLOT_US);
    network.measure_max_spread_us(150)
}

/// Such a grid has more senders than a depot hears on the true one.
#[test]
fn hilltop_cannot_attract_depots_to_a_replayed_or_forged_grid() {
    for seed in list_seeds(2) {
        for attack in [Attack::Replay, Attack::ForgedGrid] {
            let spread_us = measure_spread_under_hilltop_liar(attack, true, seed);
            assert!(spread_us <= get_guard_us(&RadioParameters::DEFAULT), "{attack:?}, seed {seed}: {spread_us} us");
        }
    }
}

#[test]
fn hilltop_cannot_split_the_grid_during_a_stall() {
    for seed in list_seeds(2) {
        for attack in [Attack::Replay, Attack::ForgedGrid] {
            let spread_us = measure_spread_under_hilltop_liar(attack, false, seed);
            assert!(spread_us <= get_guard_us(&RadioParameters::DEFAULT), "{attack:?}, seed {seed}: {spread_us} us");
        }
    }
}

#[test]
fn hilltop_that_shifts_its_frames_does_not_pull_the_side_valley() {
    for (seed, attack) in [(0, Attack::Shift(400)), (0, Attack::Oscillate(300)), (7, Attack::Split(300))] {
        let spread_us = measure_spread_under_hilltop_liar(attack, true, seed);
        let max_spread_us = get_guard_us(&RadioParameters::DEFAULT) - MAX_PROPAGATION_US;
        assert!(spread_us <= max_spread_us, "{attack:?}: {spread_us} us");
    }
}

/// The new grid is earlier than the survivors' grid, as a recording would be.
#[test]
fn survivors_on_a_ridge_move_back_to_the_grid_of_wiped_nodes() {
    for seed in list_seeds(2) {
        let mut network = Network::new(Conditions { hilltop_count: 3, ..RIDGE }, seed);
        network.run_for(120 * SECOND_US);
        network.channel.set_partitions(&[(0..110).collect()]);
        (0..110).for_each(|index| network.start_node(index, 0, 0));
        network.run_for(60 * SECOND_US);
        let get_time = |index| network.get_grid_time(index, network.now_us).unwrap();
        assert!(get_time(0) + 60 * SECOND_US < get_time(120), "{}", network.describe_grids());
        network.channel.set_partitions(&[]);
        network.wait_until_converged(150);
    }
}

#[test]
fn grid_holds_under_49_liars() {
    let attacks = [
        Attack::Shift(400),
        Attack::Oscillate(300),
        Attack::Split(300),
        Attack::FalseGrids(2),
        Attack::EscalatingGrid,
        Attack::Replay,
        Attack::Lure,
        Attack::ForgedGrid,
        Attack::Silent,
    ];
    for seed in list_seeds(attacks.len() as u64) {
        let mut network = Network::start(Conditions { attack: Attack::Conform, ..VALLEY }, seed);
        network.run_for(90 * SECOND_US);
        network.attack = attacks[seed as usize % attacks.len()];
        if network.attack == Attack::ForgedGrid {
            // A frame in every slot of the true grid's phase would jam all owner windows.
            network.false_grid_phase_us = (network.now_us + SLOT_US / 2
                - network.get_grid_time(0, network.now_us).unwrap().0)
                .rem_euclid(SLOT_US);
        }
        assert_frames_cannot_overlap(&mut network, 40);
        network.can_form_quorum = false;
        assert_frames_cannot_overlap(&mut network, 75);
    }
}

#[test]
fn guard_covers_the_spread_with_300_us_of_jitter() {
    for seed in list_seeds(1) {
        let mut network = Network::start(Conditions { jitter_us: 300, ..VALLEY }, seed);
        network.run_for(30 * SECOND_US);
        assert_frames_cannot_overlap(&mut network, 120);
    }
}

#[test]
fn grid_forms_and_holds_with_crystals_of_200_ppm() {
    for (node_count, seed) in [7, 150].into_iter().flat_map(|count| list_seeds(3).map(move |seed| (count, seed))) {
        let mut network = Network::start(Conditions { node_count, drift_ppm: 200.0, ..VALLEY }, seed);
        assert_frames_cannot_overlap(&mut network, 120);
    }
}

#[test]
fn cold_start_ends_although_liars_support_every_side() {
    for seed in list_seeds(1) {
        Network::new(Conditions { attack: Attack::Echo(2), ..VALLEY }, seed).wait_until_converged(120);
    }
    for seed in list_seeds(5) {
        let mut network =
            Network::new(Conditions { node_count: 7, attack: Attack::Echo(2), ..Conditions::DEFAULT }, seed);
        network.can_form_quorum = false;
        network.wait_until_converged(120);
    }
}

/// Without a quorum, f liars look like f honest nodes; see `journal/bug-clock-liars.md`.
#[test]
#[should_panic(expected = "known bug: clock liars delay a cold start")]
fn cold_start_under_49_liars_takes_under_a_minute() {
    let measure_start = |seed| {
        Network::new(Conditions { attack: Attack::Echo(2), ..VALLEY }, seed).measure_time_s(200, Network::is_converged)
    };
    let slow_start_s = (0..5).map(measure_start).find(|duration_s| *duration_s >= 60.0);
    assert_eq!(slow_start_s, None, "known bug: clock liars delay a cold start");
}

#[test]
fn rebooted_and_unpaused_nodes_return_in_3_s_on_average() {
    let mut network = Network::start(Conditions { demand: Demand::Normal, ..VALLEY }, 0);
    network.run_for(30 * SECOND_US);
    let measure_reboot = |index| {
        network.start_node(index, 0, 0);
        network.measure_time_s(10, Network::is_converged)
    };
    let total_s: f64 = (0..8).map(measure_reboot).sum();
    assert!(total_s / 8.0 <= 3.0, "8 reboots took {total_s} s");
    network.get_node_mut(9).is_paused = true;
    network.run_for(60 * SECOND_US);
    network.get_node_mut(9).is_paused = false;
    network.wait_until_converged(3);
}

#[test]
fn halves_that_started_apart_merge() {
    for (node_count, seed) in
        list_seeds(8).map(|seed| (4 + seed as usize % 8, seed)).chain(list_seeds(1).map(|seed| (150, seed)))
    {
        let mut network = Network::new(Conditions { node_count, demand: Demand::Idle, ..Conditions::DEFAULT }, seed);
        network.channel.set_partitions(&[(0..node_count as u16 / 2).collect()]);
        network.run_for(90 * SECOND_US);
        assert!(!network.is_converged());
        network.channel.set_partitions(&[]);
        network.wait_until_converged(60);
    }
}

#[test]
fn halves_merge_although_liars_led_each_to_its_own_grid() {
    for seed in list_seeds(2) {
        let mut network = Network::new(Conditions { node_count: 40, attack: Attack::FalseGrids(2), ..VALLEY }, seed);
        network.channel.set_partitions(&[(0..40).step_by(2).collect()]);
        network.run_for(200 * SECOND_US);
        assert!(!network.is_converged());
        network.channel.set_partitions(&[]);
        network.wait_until_converged(120);
    }
}

/// Returns how often grid time jumps back in four waves of power cuts.
fn count_backward_jumps(seed: u64) -> usize {
    let mut network = Network::start(VALLEY, seed);
    let get_time = |network: &Network| network.get_grid_time(0, network.now_us).unwrap();
    let cut_power = |wave: &std::ops::Range<u16>| {
        let (time, true_us) = (get_time(&network), network.now_us);
        wave.clone().for_each(|index| _ = network.stop_node(index));
        network.run_for(20 * SECOND_US);
        for index in wave.clone() {
            network.start_node(index, 0, 0);
            network.get_node_mut(index).link.raise_time_floor(time);
        }
        network.wait_until_converged(40);
        get_time(&network) - time < network.now_us - true_us - SECOND_US
    };
    [0..100, 50..150, 3..150, 0..140].into_iter().filter(cut_power).count()
}

#[test]
fn grid_time_never_jumps_back_in_waves_of_power_cuts() {
    for seed in list_seeds(2) {
        assert_eq!(count_backward_jumps(seed), 0, "seed {seed}");
    }
}

#[test]
fn grid_founded_after_a_total_power_cut_starts_after_the_time_floor() {
    let mut network = Network::start(Conditions { node_count: 7, ..Conditions::DEFAULT }, 0);
    for _ in 0..5 {
        let floor = network.get_grid_time(0, network.now_us).unwrap();
        for index in 0..7 {
            network.start_node(index, 0, 0);
            network.get_node_mut(index).link.raise_time_floor(floor);
        }
        network.wait_until_converged(20);
        assert!(network.get_grid_time(0, network.now_us).unwrap() > floor);
    }
}

#[test]
fn steady_state_takes_a_tenth_of_the_owner_windows_and_few_jobs() {
    let mut network = Network::start(Conditions { node_count: 16, ..Conditions::DEFAULT }, 0);
    network.run_for(60 * SECOND_US);
    let sum_counts = |network: &Network| {
        let nodes = (0..16).map(|index| network.get_node(index));
        nodes.fold([0; 3], |sums, node| {
            [sums[0] + node.owner_window_count, sums[1] + node.link_frame_count, sums[2] + node.job_count]
        })
    };
    let before = sum_counts(&network);
    network.run_for(200 * SECOND_US);
    let [window_count, link_frame_count, job_count] =
        [0, 1, 2].map(|index| sum_counts(&network)[index] - before[index]);
    assert!(window_count >= 1_990 && link_frame_count <= window_count / 10 + 1, "{link_frame_count} of {window_count}");
    assert!(job_count < 16 * 200 / 3, "{job_count} jobs");
}
