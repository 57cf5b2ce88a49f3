//! Frame-level Monte Carlo model of the design with separate batches and votes. Each stdin line is `label | key=value ...`.
mod config;
mod node;
use config::{compute_window_ms, Config, VOTE_WINDOW_MS};
use node::*;
use std::collections::VecDeque;
use std::sync::{
    atomic::{AtomicUsize, Ordering},
    Mutex,
};

const THREAD_COUNT: usize = 8;
const LEAD_MS: f64 = 15.0;

fn mix_hash(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d049bb133111eb);
    value ^ (value >> 31)
}
pub struct Random(u64);
impl Random {
    pub fn sample_uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        (mix_hash(self.0) >> 11) as f64 / (1u64 << 53) as f64
    }
    fn shuffle(&mut self, values: &mut [usize]) {
        for index in (1..values.len()).rev() {
            values.swap(index, (self.sample_uniform() * (index + 1) as f64) as usize);
        }
    }
}
/// Descending load shares. Log-normal shares are sigma=1 quantiles (Tukey approximation) with the busiest fixed at 6%.
fn compute_load_shares(depot_count: usize, zipf: bool) -> Vec<f64> {
    let mut weights: Vec<f64> = (0..depot_count)
        .map(|index| {
            let quantile = 1.0 - (index as f64 + 0.5) / depot_count as f64;
            if zipf {
                1.0 / (index + 1) as f64
            } else {
                (4.91 * (quantile.powf(0.14) - (1.0 - quantile).powf(0.14))).exp()
            }
        })
        .collect();
    if !zipf {
        weights[0] = weights[1..].iter().sum::<f64>() * 0.06 / 0.94;
    }
    let total: f64 = weights.iter().sum();
    weights.iter().map(|weight| weight / total).collect()
}
#[derive(Default)]
struct RunResult {
    section_bytes: [usize; 5],
    latencies_ms: Vec<f64>,
    refused_count: usize,
    guaranteed_refused_count: usize,
    slot_count: usize,
    collision_count: usize,
    term_change_count: usize,
    duty: f64,
    fair_rate: f64,
    decode_ages: Vec<usize>,
    inclusion_ages: Vec<usize>,
}

/// Returns the role of the node at `index` in the shuffled order, before or after the fault starts.
fn select_role(config: &Config, index: usize, has_started: bool) -> Role {
    let fault = config.fault.as_str();
    if fault == "swap" {
        return match (index / 49, has_started) {
            (0, false) => Role::Suspended,
            (1, true) => Role::Silent,
            _ => Role::Honest,
        };
    }
    if index >= 49 || fault == "none" {
        return Role::Honest;
    }
    if matches!(fault, "censor" | "withhold") && index > 0 {
        return Role::Silent;
    }
    if !has_started {
        return Role::Honest;
    }
    match fault {
        "silent" | "crash" => Role::Silent,
        "spam" => Role::Spam,
        "pollute" => Role::Pollute,
        "equivocate" => Role::Equivocate,
        "false_request" => Role::FalseRequest,
        "censor" => Role::Censor,
        "withhold" => Role::Withhold,
        "mixed" | "mixed_crash" => {
            [Role::Silent, Role::Equivocate, Role::Spam, Role::Pollute, Role::FalseRequest, Role::NonVoting][index % 6]
        }
        _ => panic!("unknown fault {fault}"),
    }
}

fn run_simulation(config: &Config, run_index: u64) -> RunResult {
    let mut random = Random(mix_hash(config.seed * 100_000 + run_index + 77));
    let slot_ms = config.compute_slot_ms();
    assert!(slot_ms <= 100.0, "slot_ms {slot_ms} exceeds 100");
    let slot_count = config.warmup_slots + config.measured_slots + config.drain_slots;
    let mut order: Vec<usize> = (0..NODE_COUNT).collect();
    random.shuffle(&mut order);
    let honest = &order[match config.fault.as_str() {
        "none" => 0,
        "swap" => 98,
        _ => 49,
    }..];
    let mut leaders: Vec<usize> = (0..NODE_COUNT).collect();
    random.shuffle(&mut leaders);
    let first_leaders = match config.fault.as_str() {
        "crash" => &order[..2],
        "censor" | "withhold" | "mixed_crash" => &order[..1],
        _ => &order[NODE_COUNT - 1..],
    };
    for (term, id) in first_leaders.iter().enumerate() {
        let index = leaders.iter().position(|leader| leader == id).unwrap();
        leaders.swap(term, index);
    }
    let mut store = Store {
        blocks: vec![Block {
            fair_rate: config.maximum_rate,
            accounts: vec![Account::default(); NODE_COUNT],
            ..Default::default()
        }],
        voter_sets: vec![VoterSet { members: (0..NODE_COUNT).collect(), slot: 0, previous: 0 }],
        leaders,
        ..Default::default()
    };
    let mut victims = honest.to_vec();
    random.shuffle(&mut victims);
    for &id in &victims[..config.victim_count] {
        store.victims.insert(id);
    }
    let shares = compute_load_shares(honest.len(), config.zipf);
    let mut nodes: Vec<Node> = (0..NODE_COUNT)
        .map(|id| Node::new(config, id, mix_hash(random.0.wrapping_add(id as u64)), slot_count))
        .collect();
    // A mid-run fault starts 300 to 450 slots after measurement starts.
    let fault_slot =
        if config.onset { config.warmup_slots + 300 + (random.sample_uniform() * 150.0) as usize } else { 0 };
    let cumulative_shares: Vec<f64> = shares
        .iter()
        .scan(0.0, |sum, share| {
            *sum += share;
            Some(*sum)
        })
        .collect();
    let mut submissions: Vec<(f64, usize, bool)> = vec![];
    let mut next_arrival_ms = 0.0;
    let mut in_flight: VecDeque<Frame> = VecDeque::new();
    let mut link_bad: Vec<bool> = (0..NODE_COUNT * NODE_COUNT).map(|_| random.sample_uniform() < config.loss).collect();
    let mut link_times = vec![0.0; NODE_COUNT];
    let mut airtimes = vec![0.0; NODE_COUNT];
    let mut result = RunResult { slot_count, ..Default::default() };
    for slot in 0..slot_count {
        store.slot = slot;
        if slot == 0 || slot == fault_slot {
            for (index, &id) in order.iter().enumerate() {
                nodes[id].role = select_role(config, index, slot >= fault_slot);
            }
        }
        let has_shared_window = config.has_shared_window(slot);
        let mut now_ms = slot as f64 * slot_ms;
        for window_index in 0..=config.batch_windows
            + if has_shared_window { 1 + config.shared_slot_votes } else { config.vote_windows }
        {
            while next_arrival_ms <= now_ms - LEAD_MS {
                let sample = random.sample_uniform();
                let index = cumulative_shares.partition_point(|&share| share < sample).min(honest.len() - 1);
                let is_accepted = nodes[honest[index]].submit_entry(config, &store, submissions.len());
                submissions.push((next_arrival_ms, index, is_accepted));
                store.commit_times.push(f64::INFINITY);
                next_arrival_ms -= (1.0 - random.sample_uniform()).ln() * 1000.0 / config.rate;
            }
            while in_flight.front().is_some_and(|frame| frame.end_ms <= now_ms - LEAD_MS) {
                let frame = in_flight.pop_front().unwrap();
                if random.sample_uniform() < config.common_loss {
                    continue;
                }
                store.now_ms = frame.end_ms;
                // Gilbert-Elliott per directed link: total loss in the bad state, mean duration 1000 ms.
                let correlation = (-(frame.end_ms - link_times[frame.sender]) / 1000.0 / (1.0 - config.loss)).exp();
                link_times[frame.sender] = frame.end_ms;
                for node in nodes.iter_mut().filter(|node| node.id != frame.sender && node.role != Role::Silent) {
                    let is_bad = &mut link_bad[frame.sender * NODE_COUNT + node.id];
                    let probability = if config.bursty {
                        config.loss + (*is_bad as u8 as f64 - config.loss) * correlation
                    } else {
                        config.loss
                    };
                    *is_bad = random.sample_uniform() < probability;
                    if !*is_bad || !node.role.runs_protocol() {
                        node.receive_frame(config, &mut store, &frame);
                    }
                }
            }
            let is_vote_window = window_index > config.batch_windows
                && !(has_shared_window && window_index > config.batch_windows + config.shared_slot_votes);
            let capacity = if window_index == 0 {
                config.owner_bytes
            } else if window_index <= config.batch_windows {
                config.batch_window_bytes
            } else if is_vote_window {
                47
            } else {
                config.compute_shared_bytes()
            };
            let frames: Vec<Frame> = if is_vote_window {
                store.vote_window += 1;
                nodes.iter_mut().filter_map(|node| node.build_vote_frame(config, &store)).collect()
            } else if window_index == 0 || (window_index <= config.batch_windows && !config.granted_batch_windows) {
                let holder = (slot + window_index * NODE_COUNT / (config.batch_windows + 1)) % NODE_COUNT;
                if window_index == 0 {
                    nodes[holder].build_data_frame(config, &mut store, capacity, true).into_iter().collect()
                } else {
                    nodes
                        .iter_mut()
                        .filter_map(|node| node.build_batch_window_frame(config, &mut store, holder))
                        .collect()
                }
            } else {
                nodes
                    .iter_mut()
                    .filter_map(|node| node.build_granted_frame(config, &mut store, window_index, capacity))
                    .collect()
            };
            let is_collision = frames.len() > 1;
            result.collision_count += is_collision as usize;
            for mut frame in frames {
                assert!(frame.byte_count <= capacity, "byte_count {} exceeds capacity {capacity}", frame.byte_count);
                let airtime_ms = (frame.byte_count + 15) as f64 * 0.16;
                frame.end_ms = now_ms + airtime_ms;
                airtimes[frame.sender] += airtime_ms;
                for (total, byte_count) in result.section_bytes.iter_mut().zip(frame.list_section_bytes(&store)) {
                    *total += byte_count;
                }
                store.now_ms = frame.end_ms;
                nodes[frame.sender].receive_frame(config, &mut store, &frame);
                if !is_collision {
                    in_flight.push_back(frame);
                }
            }
            now_ms += if is_vote_window { VOTE_WINDOW_MS } else { compute_window_ms(capacity) };
        }
    }
    let range = config.warmup_slots as f64 * slot_ms..(config.warmup_slots + config.measured_slots) as f64 * slot_ms;
    for (&(submit_ms, index, is_accepted), commit_ms) in
        submissions.iter().zip(&store.commit_times).filter(|pair| range.contains(&pair.0 .0))
    {
        if is_accepted {
            result.latencies_ms.push(commit_ms - submit_ms);
            continue;
        }
        result.refused_count += 1;
        result.guaranteed_refused_count += (shares[index] * config.rate <= 0.5) as usize;
    }
    result.term_change_count = store.blocks.windows(2).filter(|pair| pair[1].term > pair[0].term).count();
    result.fair_rate = store.blocks.last().unwrap().fair_rate;
    result.decode_ages = store.decode_ages;
    result.inclusion_ages = store.inclusion_ages;
    result.duty = airtimes.iter().copied().fold(0.0, f64::max) / (slot_count as f64 * slot_ms);
    result
}

fn main() {
    let cases: Vec<(String, Config)> = std::io::stdin()
        .lines()
        .map(|line| {
            let line = line.unwrap();
            let (label, overrides) = line.split_once('|').expect("line must have the form `label | overrides`");
            let mut config = Config::new();
            config.apply_overrides(overrides);
            (label.to_string(), config)
        })
        .collect();
    let mut jobs = vec![];
    for (index, (_, config)) in cases.iter().enumerate() {
        let entries_per_run = config.rate * config.measured_slots as f64 * config.compute_slot_ms() / 1000.0;
        for run_index in 0..(config.entry_target as f64 * 1.02 / entries_per_run).ceil() as u64 {
            jobs.push((index, run_index));
        }
    }
    let results: Vec<Mutex<Vec<RunResult>>> = cases.iter().map(|_| Mutex::new(vec![])).collect();
    let next_job = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                while let Some(&(index, run_index)) = jobs.get(next_job.fetch_add(1, Ordering::Relaxed)) {
                    let result = run_simulation(&cases[index].1, run_index);
                    results[index].lock().unwrap().push(result);
                }
            });
        }
    });
    for ((label, config), runs) in cases.iter().zip(results) {
        let runs = runs.into_inner().unwrap();
        let slot_ms = config.compute_slot_ms();
        let mut latencies: Vec<f64> = runs.iter().flat_map(|run| run.latencies_ms.iter().copied()).collect();
        latencies.sort_by(f64::total_cmp);
        let sum_field = |field: &dyn Fn(&RunResult) -> usize| runs.iter().map(field).sum::<usize>() as f64;
        let get_quantile = |quantile: f64| latencies[((latencies.len() - 1) as f64 * quantile) as usize];
        let compute_share = |limit_ms: f64| {
            100.0 * latencies.iter().filter(|&&value| value > limit_ms).count() as f64 / latencies.len() as f64
        };
        let format_ages = |field: &dyn Fn(&RunResult) -> &Vec<usize>| {
            let mut ages: Vec<usize> = runs.iter().flat_map(|run| field(run).iter().copied()).chain([0]).collect();
            ages.sort_unstable();
            format!("{}/{}/{}", ages[ages.len() / 2], ages[ages.len() * 99 / 100], ages[ages.len() - 1])
        };
        let section_bytes: Vec<usize> = (0..5)
            .map(|index| (sum_field(&|run| run.section_bytes[index]) / sum_field(&|run| run.slot_count)) as usize)
            .collect();
        let run_count = runs.len() as f64;
        println!("{label} T={slot_ms:.1} n={} {:.1}/{:.1}/{:.1}s p999={:.0} max={:.0} late={:.3}% refused={:.2}% guaranteed_refused={} runs={run_count} terms={:.2} collisions={:.2}% duty={:.1}% rate={:.1} include={} decode={} bytes={section_bytes:?}",
            latencies.len(), get_quantile(0.5) / 1000.0, get_quantile(0.99) / 1000.0, get_quantile(1.0) / 1000.0, get_quantile(0.999) / slot_ms, get_quantile(1.0) / slot_ms, compute_share(450.0 * slot_ms),
            100.0 * sum_field(&|run| run.refused_count) / sum_field(&|run| run.refused_count + run.latencies_ms.len()), sum_field(&|run| run.guaranteed_refused_count),
            sum_field(&|run| run.term_change_count) / run_count, 100.0 * sum_field(&|run| run.collision_count) / sum_field(&|run| run.slot_count),
            100.0 * runs.iter().map(|run| run.duty).fold(0.0, f64::max), runs.iter().map(|run| run.fair_rate).sum::<f64>() / run_count, format_ages(&|run| &run.inclusion_ages), format_ages(&|run| &run.decode_ages));
    }
}
