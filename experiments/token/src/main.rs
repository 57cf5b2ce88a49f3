//! Frame-level Monte Carlo model of the token design. Each stdin line is `label | key=value ...`.
mod config;
mod node;
use config::Config;
use node::*;
use std::collections::VecDeque;
use std::sync::{
    atomic::{AtomicUsize, Ordering},
    Mutex,
};

const THREAD_COUNT: usize = 8;
const LEAD_MS: f64 = 15.0;

pub fn mix_hash(mut value: u64) -> u64 {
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
    fn shuffle_values(&mut self, values: &mut [usize]) {
        for index in (1..values.len()).rev() {
            values.swap(index, (self.sample_uniform() * (index + 1) as f64) as usize);
        }
    }
}
/// Airtime including 11 B PHY, 4 B MIC and the 1 ms guard.
fn compute_airtime_ms(payload_bytes: usize) -> f64 {
    (payload_bytes + 15) as f64 * 0.16 + 1.0
}
/// Upper-tail standard normal quantile (Abramowitz and Stegun 26.2.23).
fn compute_normal_quantile(tail: f64) -> f64 {
    if tail > 0.5 {
        return -compute_normal_quantile(1.0 - tail);
    }
    let root = (-2.0 * tail.ln()).sqrt();
    root - (2.515517 + 0.802853 * root + 0.010328 * root * root)
        / (1.0 + 1.432788 * root + 0.189269 * root * root + 0.001308 * root.powi(3))
}
#[derive(Default)]
struct RunResult {
    refused_count: usize,
    light_refused_count: usize,
    ban_count: usize,
    collision_count: usize,
    latencies_ms: Vec<f64>,
    resync_count: usize,
    fork_count: usize,
    block_count: usize,
    slot_count: usize,
    parity_count: usize,
    token_count: usize,
    decode_share: f64,
    duty_cycle: f64,
}

fn run_simulation(config: &Config, run_index: u64) -> RunResult {
    let mut random = Random(mix_hash(config.seed * 100_000 + run_index + 77));
    let pattern: Vec<Vec<char>> = config.pattern.split(',').map(|slot| slot.chars().collect()).collect();
    let get_window_bytes = |kind: char| match kind {
        'W' => RECORD_OVERHEAD_BYTES + 7 * config.window_entries,
        'G' => RECORD_OVERHEAD_BYTES + 7 * config.grant_entries,
        _ => config.get_proposal_bytes(),
    };
    let slot_count = config.warmup_slots + config.measured_slots + config.drain_slots;
    let position_count = slot_count * (3 + pattern.iter().map(Vec::len).max().unwrap());
    let mut store = Store::new(position_count);
    let mut nodes: Vec<Node> = (0..NODE_COUNT).map(|id| Node::new(id, position_count)).collect();
    let mut order: Vec<usize> = (0..NODE_COUNT).collect();
    let is_crash = config.fault == "crash";
    if config.contiguous_faults {
        order.rotate_left(50);
        random.shuffle_values(&mut order[49..]);
    } else if is_crash {
        random.shuffle_values(&mut order[1 + config.dead_successor_count..]);
    } else {
        random.shuffle_values(&mut order);
    }
    // An attacker as leader is case N, which this model does not cover: node 0 is honest in the mid-run attack cases.
    if config.late_attack {
        let index = order.iter().position(|&id| id == 0).unwrap();
        if index < 49 {
            order.swap(index, 49);
        }
    }
    let (faulty, honest) = order.split_at(if config.fault == "none" { 0 } else { 49 });
    let is_faulty: Vec<bool> = (0..NODE_COUNT).map(|id| faulty.contains(&id)).collect();
    let onset_slot = config.warmup_slots + config.onset_slots + (random.sample_uniform() * 150.0) as usize;
    let (mut roles, mut fault_slots) = (vec![Role::Honest; NODE_COUNT], vec![usize::MAX; NODE_COUNT]);
    for (index, &id) in faulty.iter().enumerate() {
        roles[id] = match config.fault.as_str() {
            "silent" | "crash" => Role::Silent,
            "equivocate" => Role::Equivocate,
            "collude" => Role::Collude,
            "unheard" => Role::Unheard,
            "spam" => Role::Spam,
            "pollute" => Role::Pollute,
            "nonvoting" => Role::NonVoting,
            "mixed" => [Role::Equivocate, Role::Silent, Role::Spam, Role::Pollute, Role::FalseBacklog, Role::NonVoting]
                [index % 6],
            other => panic!("unknown value {other} for fault"),
        };
        fault_slots[id] = if is_crash || config.late_attack { onset_slot } else { 0 };
        nodes[id].is_colluder = matches!(roles[id], Role::Collude | Role::Unheard);
    }
    // A sleeper that is not yet activated keeps its windows, contributes no useful vote, and relays nothing.
    let get_role = |id: usize, slot: usize| {
        if config.sleeper_slots > 0
            && slot
                < onset_slot
                    + faulty.iter().position(|&other| other == id).unwrap() / config.sleeper_count
                        * config.sleeper_slots
        {
            Role::NonVoting
        } else {
            roles[id]
        }
    };
    let mut weights: Vec<f64> = (0..honest.len())
        .map(|index| {
            if config.zipf {
                1.0 / (index + 1) as f64
            } else {
                compute_normal_quantile((index as f64 + 0.5) / honest.len() as f64).exp()
            }
        })
        .collect();
    if !config.zipf {
        for _ in 0..5 {
            let limit = config.share_cap * weights.iter().sum::<f64>();
            for weight in &mut weights {
                *weight = weight.min(limit);
            }
        }
    }
    let cumulative_weights: Vec<f64> = weights
        .iter()
        .scan(0.0, |total, weight| {
            *total += weight;
            Some(*total)
        })
        .collect();
    let mut submit_times: Vec<f64> = vec![];
    let mut next_arrival_ms = 0.0;
    let mut in_flight: VecDeque<Frame> = VecDeque::new();
    let mut link_bad: Vec<bool> = (0..NODE_COUNT * NODE_COUNT).map(|_| random.sample_uniform() < config.loss).collect();
    let (mut link_times, mut transmit_ms) = (vec![0.0; NODE_COUNT], vec![0.0; NODE_COUNT]);
    let (mut window_index, mut position) = (0, 0);
    let mut faulty_grantees = vec![None; slot_count + 100];
    let mut owners: Vec<usize> = (0..NODE_COUNT).collect();
    let mut result = RunResult::default();
    for slot in 0..slot_count {
        let is_active = |id: usize| slot < fault_slots[id];
        let is_colluder = |id: usize| matches!(roles[id], Role::Collude | Role::Unheard);
        let windows = &pattern[slot % pattern.len()];
        let owner_ms =
            config.slot_ms - windows.iter().map(|&kind| compute_airtime_ms(get_window_bytes(kind))).sum::<f64>();
        let owner_bytes = (((owner_ms - 1.0) / 0.16 + 1e-6) as usize - 15).min(251);
        let mut now_ms = slot as f64 * config.slot_ms;
        let grant_slots: Vec<usize> =
            (slot + 1..=slot + pattern.len()).filter(|slot| pattern[slot % pattern.len()].contains(&'G')).collect();
        store.slot = slot;
        if slot == config.warmup_slots {
            store.resync_count = 0;
        }
        if slot % NODE_COUNT == 0 {
            for node in &mut nodes {
                node.update_schedule(config, &store);
            }
        }
        if config.shuffle_owners && slot % NODE_COUNT == 0 {
            random.shuffle_values(&mut owners);
        }
        for kind in std::iter::once('O').chain(windows.iter().copied()) {
            while next_arrival_ms <= now_ms - LEAD_MS {
                let sample = random.sample_uniform() * cumulative_weights.last().unwrap();
                let index = cumulative_weights.partition_point(|&weight| weight < sample);
                if nodes[honest[index]].is_accepting(config) {
                    nodes[honest[index]].queue.push_back(submit_times.len());
                    submit_times.push(next_arrival_ms);
                    store.commit_times.push(f64::INFINITY);
                } else if (config.warmup_slots..config.warmup_slots + config.measured_slots).contains(&slot) {
                    result.refused_count += 1;
                    result.light_refused_count +=
                        (config.rate * weights[index] / cumulative_weights.last().unwrap() <= 0.5) as usize;
                }
                next_arrival_ms -= (1.0 - random.sample_uniform()).ln() * 1000.0 / config.rate;
            }
            while in_flight.front().is_some_and(|frame| frame.end_ms <= now_ms - LEAD_MS) {
                let frame = in_flight.pop_front().unwrap();
                if random.sample_uniform() < config.common_loss {
                    continue;
                }
                for &(grantee, grant_slot) in &frame.grants {
                    if !is_active(grantee) {
                        faulty_grantees[grant_slot] = Some(grantee);
                    }
                }
                // Gilbert-Elliott per directed link: total loss in the bad state, mean duration 1000 ms.
                let correlation = (-(frame.end_ms - link_times[frame.sender]) / 1000.0 / (1.0 - config.loss)).exp();
                link_times[frame.sender] = frame.end_ms;
                for receiver in (0..NODE_COUNT).filter(|&id| id != frame.sender && (is_active(id) || is_colluder(id))) {
                    let is_bad = &mut link_bad[frame.sender * NODE_COUNT + receiver];
                    let probability = if config.bursty {
                        config.loss + (*is_bad as u8 as f64 - config.loss) * correlation
                    } else {
                        config.loss
                    };
                    *is_bad = random.sample_uniform() < probability;
                    if !*is_bad {
                        nodes[receiver].receive_frame(config, &mut store, &frame);
                    }
                }
            }
            store.now_ms = now_ms;
            let capacity = if kind == 'O' { owner_bytes } else { get_window_bytes(kind) };
            let entry_limit = if kind == 'G' { store.grant_limits[slot] } else { config.window_entries };
            let senders: Vec<usize> = match kind {
                'O' => vec![owners[slot % NODE_COUNT]],
                // Each node follows its own schedule; attackers follow that of one honest node.
                'W' => {
                    window_index += 1;
                    (0..NODE_COUNT)
                        .filter(|&id| {
                            let schedule = &nodes[if is_active(id) { id } else { honest[0] }].schedule;
                            schedule[window_index % schedule.len()] == id
                        })
                        .collect()
                }
                'G' => faulty_grantees[slot]
                    .or((0..NODE_COUNT).find(|&id| nodes[id].grants.contains(&(id, slot))))
                    .into_iter()
                    .collect(),
                _ => (0..NODE_COUNT).filter(|&id| is_active(id) && nodes[id].is_proposer()).collect(),
            };
            let mut frames = vec![];
            if senders.is_empty() {
                position += 1;
            }
            for id in senders {
                if kind == 'P' {
                    frames.push(nodes[id].build_proposal_frame(config, &mut store, position, &grant_slots));
                } else if kind == 'O' && (is_active(id) || is_colluder(id)) {
                    frames.push(nodes[id].build_owner_frame(config, &mut store, position, capacity));
                } else if let Some(frame) = (kind == 'G' && is_active(id))
                    .then(|| nodes[id].build_leader_parity_frame(config, &store, capacity))
                    .flatten()
                {
                    frames.push(frame);
                } else if is_active(id) {
                    frames.push(nodes[id].build_record_frame(config, &mut store, position, entry_limit, kind == 'G'));
                } else if get_role(id, slot) == Role::Unheard {
                    build_faulty_frame(config, &mut store, Role::Unheard, id, kind, position, entry_limit);
                    for &colluder in faulty {
                        nodes[colluder].inject_record(config, &store, 2 * position);
                    }
                } else {
                    frames.extend(build_faulty_frame(
                        config,
                        &mut store,
                        get_role(id, slot),
                        id,
                        kind,
                        position,
                        entry_limit,
                    ));
                }
                // Each colliding sender gets its own record id.
                position += 1;
            }
            if frames.len() > 1 {
                result.collision_count += 1;
            }
            if frames.len() == 1 {
                let mut frame = frames.pop().unwrap();
                assert!(frame.byte_count <= capacity, "byte_count {} exceeds capacity {capacity}", frame.byte_count);
                frame.end_ms = now_ms + compute_airtime_ms(frame.byte_count) - 1.0;
                if !is_faulty[frame.sender] {
                    transmit_ms[frame.sender] += frame.end_ms - now_ms;
                }
                if let Some(token) = frame.token.as_ref().filter(|token| !token.is_polluted) {
                    result.parity_count += token.parity_count;
                    result.token_count += 1;
                }
                if config.verbose && slot % 25 == 0 && kind == 'O' {
                    for &id in honest
                        .iter()
                        .filter(|&&id| nodes[id].get_height(&store) + 6 < nodes[0].get_height(&store))
                        .take(3)
                    {
                        println!("{slot}   {}", nodes[id].format_lag(config, &store));
                    }
                    let lagging_count = honest.iter().filter(|&&id| nodes[id].last_decode_slot + 12 < slot).count();
                    println!(
                        "{slot} lagging={lagging_count} queued={} {} parity={:?}",
                        nodes.iter().map(|node| node.queue.len()).sum::<usize>(),
                        nodes[0].format_state(&store),
                        frame.token.as_ref().map(|token| token.parity_count)
                    );
                }
                in_flight.push_back(frame);
            }
            now_ms += if kind == 'O' { owner_ms } else { compute_airtime_ms(capacity) };
        }
    }
    let range = config.warmup_slots as f64 * config.slot_ms
        ..(config.warmup_slots + config.measured_slots) as f64 * config.slot_ms;
    result.latencies_ms = submit_times
        .iter()
        .zip(&store.commit_times)
        .filter(|pair| range.contains(pair.0))
        .map(|(submit, commit)| commit - submit)
        .collect();
    result.block_count = store.blocks.iter().map(|block| block.height).max().unwrap();
    result.fork_count = store.blocks.len() - 1 - result.block_count;
    result.resync_count = store.resync_count;
    result.ban_count = nodes[honest[0]].count_bans(&store);
    result.decode_share = store.decode_count as f64 / store.token_reception_count as f64;
    result.duty_cycle =
        transmit_ms.iter().fold(0.0, |maximum: f64, &value| maximum.max(value)) / (slot_count as f64 * config.slot_ms);
    result.slot_count = slot_count;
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
        let entries_per_run = config.rate * config.measured_slots as f64 * config.slot_ms / 1000.0;
        for run_index in 0..(config.entry_target as f64 / entries_per_run).ceil() as u64 {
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
        let mut latencies: Vec<f64> = runs.iter().flat_map(|run| run.latencies_ms.iter().copied()).collect();
        latencies.sort_by(f64::total_cmp);
        let sum_field = |field: &dyn Fn(&RunResult) -> usize| runs.iter().map(field).sum::<usize>() as f64;
        let get_quantile = |quantile: f64| latencies[((latencies.len() - 1) as f64 * quantile) as usize];
        let compute_share = |limit_ms: f64| {
            100.0 * latencies.iter().filter(|&&value| value > limit_ms).count() as f64 / latencies.len() as f64
        };
        println!("{label} n={:6} {:5.1}/{:5.1}/{:5.1}s max_slots={:4.0} late={:6.3}% uncommitted={:.2}% refused={:.2}% light_refused={} bans={:.0} collisions={} interval={:.1} parity={:.1} decoded={:.2} resyncs={} forks={} duty={:.1}%",
            latencies.len(), get_quantile(0.5) / 1e3, get_quantile(0.99) / 1e3, get_quantile(1.0) / 1e3, get_quantile(1.0) / config.slot_ms, compute_share(450.0 * config.slot_ms), compute_share(1e15),
            100.0 * sum_field(&|run| run.refused_count) / (sum_field(&|run| run.refused_count) + latencies.len() as f64), sum_field(&|run| run.light_refused_count), sum_field(&|run| run.ban_count) / runs.len() as f64, sum_field(&|run| run.collision_count),
            sum_field(&|run| run.slot_count) / sum_field(&|run| run.block_count), sum_field(&|run| run.parity_count) / sum_field(&|run| run.token_count),
            runs.iter().map(|run| run.decode_share).sum::<f64>() / runs.len() as f64, sum_field(&|run| run.resync_count), sum_field(&|run| run.fork_count),
            100.0 * runs.iter().map(|run| run.duty_cycle).fold(0.0, f64::max));
    }
}
