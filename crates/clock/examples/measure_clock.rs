//! Prints the tables of `docs/clock.md`. The argument selects one: `attacks`, `sizes`, `merge`, `step`, `day` or `cpu`.

#[path = "../tests/network/mod.rs"]
mod network;

use std::thread;
use std::time::Instant;

use network::{Attack, Network, SECOND_US};
use slotledger_clock::{GridClock, SLOT_US};
use slotledger_medium::{ChannelConfig, LossModel, NodeIndex, Topology};

const SEED_COUNT: u64 = 8;
const ATTACKS: [Attack; 18] = [
    Attack::None,
    Attack::Silent,
    Attack::Shift(400),
    Attack::Shift(-400),
    Attack::Shift(3_000),
    Attack::Oscillate(300),
    Attack::Split(300),
    Attack::FalseGrid,
    Attack::FalseGridPerGroup,
    Attack::EscalatingGrid,
    Attack::Replay,
    Attack::Echo(2),
    Attack::Echo(5),
    Attack::Echo(101),
    Attack::Staged { group_count: 2, batch_size: 25 },
    Attack::Staged { group_count: 3, batch_size: 12 },
    Attack::Lure(10),
    Attack::Lure(50),
];

/// Runs `measure` for each seed, and prints the median and the maximum of each column.
fn print_row(label: String, measure: impl Fn(u64) -> Vec<f64> + Sync) {
    let measure = &measure;
    let rows: Vec<Vec<f64>> = thread::scope(|scope| {
        let threads: Vec<_> = (1..=SEED_COUNT).map(|seed| scope.spawn(move || measure(seed))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    print!("| {label} |");
    for column in 0..rows[0].len() {
        let mut values: Vec<f64> = rows.iter().map(|row| row[column]).collect();
        values.sort_by(f64::total_cmp);
        let format_value = |value: f64| if value < 1e6 { value.to_string() } else { "lost".into() };
        print!(" {} / {} |", format_value(values[values.len() / 2]), format_value(values[values.len() - 1]));
    }
    println!();
}

/// Columns: cold start (s), largest spread in 20 min (us), magnitude of the rate (ppm), reboot (s), 10 min pause (s).
fn print_case(node_count: usize, config: ChannelConfig, attack: Attack) {
    let ChannelConfig { topology, loss, loss_model, .. } = config;
    print_row(format!("{node_count} | {topology:?} | {loss} {loss_model:?} | {attack:?}"), |seed| {
        let mut network = Network::new(node_count, config, attack, seed);
        let cold_start_s = network.measure_convergence_s(300);
        let (spread_us, rate_ppm) = network.measure_tracking(1_200);
        network.reboot_node(0);
        let reboot_s = network.measure_convergence_s(120);
        network.set_paused(1, true);
        network.run_for(600 * SECOND_US);
        network.set_paused(1, false);
        vec![cold_start_s, spread_us as f64, rate_ppm.abs() as f64, reboot_s, network.measure_convergence_s(120)]
    });
}

/// Columns: time to merge after the partition heals (s).
fn print_merge(config: ChannelConfig, side_count: NodeIndex, duration_s: i64) {
    print_row(format!("{:?} | {side_count} | {duration_s}", config.topology), |seed| {
        let mut network = Network::new(150, config, Attack::None, seed);
        network.run_for(150 * SECOND_US);
        network.channel.set_partitions(&[(0..side_count).collect()]);
        network.can_commit = side_count <= 50;
        network.run_for(duration_s * SECOND_US);
        network.channel.set_partitions(&[]);
        network.can_commit = true;
        vec![network.measure_convergence_s(200)]
    });
}

/// Columns: time until the spread is within 200 us after a step of one local clock, without and with a cut-off of 30 s (s).
fn print_step(config: ChannelConfig, attack: Attack, step_us: i64) {
    print_row(format!("{:?} | {attack:?} | {step_us}", config.topology), |seed| {
        let mut network = Network::new(150, config, attack, seed);
        network.run_for(150 * SECOND_US);
        [0, 30].map(|cut_off_s| network.measure_step_recovery_s(step_us, cut_off_s)).to_vec()
    });
}

/// Columns: largest spread in 24 h (us), magnitude of the rate in the last hour (ppm).
fn print_day(config: ChannelConfig, attack: Attack) {
    print_row(format!("{:?} | {attack:?}", config.topology), |seed| {
        let mut network = Network::new(150, config, attack, seed);
        network.run_for(120 * SECOND_US);
        let (early_spread_us, _) = network.measure_tracking(23 * 3_600);
        let (late_spread_us, rate_ppm) = network.measure_tracking(3_600);
        vec![early_spread_us.max(late_spread_us) as f64, rate_ppm.abs() as f64]
    });
}

fn print_cpu_time() {
    const SAMPLE_COUNT: u32 = 1_000_000;
    let mut clock = GridClock::new(0, 0, 150, 1);
    let start_instant = Instant::now();
    for slot in 0..SAMPLE_COUNT {
        let hash = slot.wrapping_mul(2_654_435_761) >> 16;
        let start_us = i64::from(slot) * SLOT_US + i64::from(hash % 41);
        clock.handle_sample(1 + (hash % 149) as NodeIndex, slot, start_us);
        clock.poll(start_us);
    }
    assert!(clock.is_synchronized());
    println!("{:?} per sample and poll", start_instant.elapsed() / SAMPLE_COUNT);
}

fn main() {
    let full = ChannelConfig::default();
    let valley = ChannelConfig { topology: Topology::Valley, ..full };
    match std::env::args().nth(1).as_deref() {
        Some("attacks") => {
            for config in [full, valley] {
                ATTACKS.into_iter().for_each(|attack| print_case(150, config, attack));
            }
        }
        Some("sizes") => {
            for attack in [Attack::None, Attack::Shift(400), Attack::FalseGrid] {
                [4, 7, 16, 300].into_iter().for_each(|node_count| print_case(node_count, full, attack));
                for loss_model in [LossModel::Burst, LossModel::Common] {
                    print_case(150, ChannelConfig { loss_model, ..full }, attack);
                }
                for (node_count, loss) in [(150, 0.6), (150, 0.9), (4, 0.9)] {
                    print_case(node_count, ChannelConfig { loss, ..full }, attack);
                }
            }
        }
        Some("merge") => {
            for config in [full, valley] {
                for (side_count, duration_s) in [(75, 60), (75, 3_600), (50, 3_600), (1, 3_600)] {
                    print_merge(config, side_count, duration_s);
                }
            }
        }
        Some("step") => {
            for (config, attack) in [(full, Attack::None), (valley, Attack::Shift(400)), (valley, Attack::FalseGrid)] {
                for step_us in [300, -800, 2_000, -10_000, 100_000, -2_345_678] {
                    print_step(config, attack, step_us);
                }
            }
        }
        Some("day") => {
            [Attack::Shift(400), Attack::Split(300)].into_iter().for_each(|attack| print_day(valley, attack))
        }
        Some("cpu") => print_cpu_time(),
        argument => eprintln!("the argument is {argument:?}, expected attacks, sizes, merge, step, day or cpu"),
    }
}
