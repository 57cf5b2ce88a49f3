//! Every honest entry commits in time under each hostile strategy.
//!
//! `tests/planted_bugs.py` removes one defence at a time, and requires the test of a strategy to fail without it.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_adversary::NodeSelection;
use slotledger_consensus::timing::Timing;
use slotledger_scenario::*;
use slotledger_sim::{Simulation, select_hostile_nodes, simulate};

const NODE_COUNT: usize = 31;
const FAULTY_COUNT: usize = 10;
const FROM_S: i64 = 60;
const DURATION_S: i64 = 540;
/// The longest that an honest depot's entry may take under any attack.
const MAX_LATENCY_S: f64 = 180.0;
/// The same, under a strategy that cannot hold the channel without committing.
const MILD_MAX_LATENCY_S: f64 = 45.0;
/// The same under spam, which the fair share must keep from filling the blocks.
const SPAM_MAX_LATENCY_S: f64 = 25.0;
/// The same under a leader that stretches each round to its lease.
const DELAYED_MAX_LATENCY_S: f64 = 70.0;
/// The same while bids are jammed, so that the grid's time must name an honest leader, and in the median of ten such runs.
const JAMMED_BIDS_MAX_LATENCY_S: f64 = 110.0;
const JAMMED_BIDS_MEDIAN_LATENCY_S: f64 = 85.0;
/// An expected failure that exceeds this has become worse, and fails the test.
const KNOWN_BUG_MAX_LATENCY_S: f64 = 240.0;
const STARVING_STRATEGIES: [Strategy; 2] = [Strategy::Starve, Strategy::StageAndStarve];

/// Returns a scenario with counter traffic in which `faults` last to the end.
fn create_attacked_scenario(faults: Vec<Fault>) -> Scenario {
    let faults = faults.into_iter().map(|fault| Fault { until_us: None, ..fault }).collect();
    let mut scenario =
        Scenario { node_count: NODE_COUNT, duration_us: DURATION_S * SECOND_US, ..create_scenario(faults) };
    let load = LoadPhase { from_s: 40, until_s: 360, rate_per_s: 8.0 };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    scenario
}

/// Returns the faults by which the leader and others, at most f in all, follow `strategy`.
fn create_strategy_faults(strategy: Strategy) -> Vec<Fault> {
    let nodes: Vec<_> = (0..).step_by(3).take(FAULTY_COUNT - 1).collect();
    let fault = create_fault(FaultKind::Byzantine(strategy), &nodes, FROM_S, DURATION_S);
    vec![Fault { nodes: FaultNodes::Proposer, ..fault.clone() }, fault]
}

/// Asserts the promised deadline under `strategy`, for each seed until one misses it.
fn check_deadline(strategy: Strategy) {
    for seed in 1..=40 {
        let Attack { scenario, record } = Attack::play(create_strategy_faults(strategy), KNOWN_BUG_MAX_LATENCY_S, seed);
        let max_s = Figures::compute(&scenario, &record, &Selection::default()).latency_s.max;
        assert!(max_s <= MILD_MAX_LATENCY_S, "known bug: late entries under attack: seed {seed} takes {max_s} s");
    }
}

struct Attack {
    scenario: Scenario,
    record: RunRecord,
}

impl Attack {
    /// Plays `faults` under counter traffic, and asserts that the record is valid and that no entry takes too long.
    fn play(faults: Vec<Fault>, max_latency_s: f64, seed: u64) -> Self {
        let scenario = create_attacked_scenario(faults);
        let run = simulate(&scenario, &create_settings(seed)).unwrap();
        assert_eq!(run.violation, None);
        let figures = Figures::compute(&scenario, &run.record, &Selection::default());
        assert_eq!(check_record(&scenario, &run.record).first(), None);
        assert!(figures.latency_s.max <= max_latency_s, "seed {seed}: {figures:?}");
        Self { scenario, record: run.record }
    }

    fn play_strategy(strategy: Strategy) {
        let max_latency_s = match strategy {
            Strategy::Spam => SPAM_MAX_LATENCY_S,
            Strategy::Withhold => DELAYED_MAX_LATENCY_S,
            Strategy::Silent | Strategy::TimeLie | Strategy::Repudiate | Strategy::Impersonate => MILD_MAX_LATENCY_S,
            Strategy::FillContention | Strategy::FalseInline | Strategy::FalseParity | Strategy::ForgeContinuations => {
                MILD_MAX_LATENCY_S
            }
            Strategy::FalseChunks | Strategy::SplitBids => MILD_MAX_LATENCY_S,
            Strategy::ForgeOffences | Strategy::BlameDepots => MILD_MAX_LATENCY_S,
            Strategy::Replay | Strategy::Usurp | Strategy::FalseHeight | Strategy::FalseActivity => MILD_MAX_LATENCY_S,
            Strategy::Throttle | Strategy::ImpossibleHeight | Strategy::FalseHops => MILD_MAX_LATENCY_S,
            Strategy::FalseLinks | Strategy::FalseGateways | Strategy::FalseBackbone => MILD_MAX_LATENCY_S,
            Strategy::FalseNeighbors | Strategy::FalseSurvey => MILD_MAX_LATENCY_S,
            Strategy::ChainTrials | Strategy::DenseBursts => MILD_MAX_LATENCY_S,
            Strategy::FalseLagSummaries | Strategy::NearGrid => MILD_MAX_LATENCY_S,
            Strategy::LargeSpam | Strategy::DiluteWeight => MILD_MAX_LATENCY_S,
            _ => MAX_LATENCY_S,
        };
        let faults = create_strategy_faults(strategy);
        // The harm of these depends on who wins the first lotteries.
        let seed_count = match strategy {
            Strategy::JamBids => 10,
            Strategy::ForgeConfirmations => 6,
            Strategy::FalseActivity | Strategy::Usurp | Strategy::ChainTrials | Strategy::DenseBursts => 4,
            Strategy::Withhold => 8,
            Strategy::Split => 3,
            _ => 1,
        };
        let measure_latency_s = |seed| {
            let Self { scenario, record } = Self::play(faults.clone(), max_latency_s, seed);
            Figures::compute(&scenario, &record, &Selection::default()).latency_s.max
        };
        let mut latencies_s = Vec::from_iter((1..=seed_count).map(measure_latency_s));
        latencies_s.sort_by(f64::total_cmp);
        if strategy == Strategy::JamBids {
            let is_bounded =
                latencies_s[5] <= JAMMED_BIDS_MEDIAN_LATENCY_S && latencies_s[9] <= JAMMED_BIDS_MAX_LATENCY_S;
            assert!(is_bounded, "{latencies_s:?}");
        }
    }

    fn play_babble(airtime_share: f64, victims: &[NodeIndex], period_us: Option<i64>) -> Self {
        let kind = FaultKind::Babble { airtime_share, victims: victims.to_vec(), period_us };
        Self::play(vec![create_fault(kind, &[0], FROM_S, DURATION_S)], MAX_LATENCY_S, 1)
    }

    /// Returns the start and the end of each frame of `sender` during the attack.
    fn list_frames(&self, sender: NodeIndex) -> Vec<(i64, i64)> {
        let frames = self
            .record
            .frames
            .iter()
            .filter(|frame| frame.sender == sender && frame.start_us > (FROM_S + 1) * SECOND_US);
        frames.map(|frame| (frame.start_us, frame.start_us + frame.get_airtime_us(&self.scenario.radio))).collect()
    }
}

macro_rules! define_tests {
    ($($(#[$attribute:meta])* $name:ident: $strategy:ident,)*) => {
        const STRATEGIES: &[Strategy] = &[$(Strategy::$strategy),*];
        $(
            #[test]
            $(#[$attribute])*
            fn $name() {
                Attack::play_strategy(Strategy::$strategy);
            }
        )*
    };
}

define_tests! {
    survives_silent: Silent,
    survives_equivocate: Equivocate,
    survives_censor: Censor,
    survives_spam: Spam,
    survives_garbage: Garbage,
    survives_withhold: Withhold,
    survives_time_lie: TimeLie,
    survives_replay: Replay,
    survives_eclipse: Eclipse,
    survives_covert: Covert,
    survives_flood: Flood,
    survives_conceal: Conceal,
    survives_split: Split,
    survives_fill_contention: FillContention,
    survives_false_inline: FalseInline,
    survives_false_parity: FalseParity,
    survives_forge_continuations: ForgeContinuations,
    survives_false_chunks: FalseChunks,
    survives_repudiate: Repudiate,
    survives_never_finalize: NeverFinalize,
    survives_usurp: Usurp,
    survives_impersonate: Impersonate,
    survives_false_height: FalseHeight,
    survives_impossible_height: ImpossibleHeight,
    survives_false_activity: FalseActivity,
    survives_succeed_self: SucceedSelf,
    survives_split_release: SplitRelease,
    survives_skip_turn: SkipTurn,
    survives_serve_last: ServeLast,
    survives_jam_bids: JamBids,
    survives_false_appeals: FalseAppeals,
    survives_stage_neglect: StageNeglect,
    survives_forge_offences: ForgeOffences,
    survives_forge_confirmations: ForgeConfirmations,
    survives_blame_depots: BlameDepots,
    survives_false_laggards: FalseLaggards,
    survives_forge_heights: ForgeHeights,
    survives_chain_trials: ChainTrials,
    survives_dense_bursts: DenseBursts,
    survives_suppress_bids: SuppressBids,
    survives_throttle: Throttle,
    survives_drop_batches: DropBatches,
    survives_graded_spam: GradedSpam,
    survives_evict_proposals: EvictProposals,
    survives_raise_era: RaiseEra,
    survives_solicit_answers: SolicitAnswers,
    survives_exhaust_airtime: ExhaustAirtime,
    survives_false_hops: FalseHops,
    survives_false_links: FalseLinks,
    survives_false_gateways: FalseGateways,
    survives_false_neighbors: FalseNeighbors,
    survives_false_survey: FalseSurvey,
    survives_false_backbone: FalseBackbone,
    survives_long_pace: LongPace,
    survives_collude: Collude,
    survives_eclipse_coordinators: EclipseCoordinators,
    survives_forge_height_proofs: ForgeHeightProofs,
    survives_false_readiness: FalseReadiness,
    survives_stage_censorship: StageCensorship,
    survives_serve_unscheduled: ServeUnscheduled,
    survives_false_challenges: FalseChallenges,
    survives_split_bids: SplitBids,
    survives_offline_spam: OfflineSpam,
    survives_finite_spam: FiniteSpam,
    survives_false_share: FalseShare,
    survives_loaded_stall: LoadedStall,
    survives_loaded_delay: LoadedDelay,
    survives_false_deficits: FalseDeficits,
    survives_trailing_lag: TrailingLag,
    survives_collide_macs: CollideMacs,
    survives_false_lag_summaries: FalseLagSummaries,
    survives_censor_restarted: CensorRestarted,
    survives_large_spam: LargeSpam,
    survives_dilute_weight: DiluteWeight,
    survives_near_grid: NearGrid,
}

macro_rules! define_deadline_tests {
    ($($name:ident: $strategy:ident,)*) => {$(
        #[test]
        #[should_panic(expected = "known bug: late entries under attack")]
        fn $name() {
            check_deadline(Strategy::$strategy);
        }
    )*};
}

define_deadline_tests! {
    meets_deadline_under_eclipse: Eclipse,
    meets_deadline_under_covert: Covert,
    meets_deadline_under_flood: Flood,
    meets_deadline_under_split: Split,
    meets_deadline_under_jam_bids: JamBids,
    meets_deadline_under_false_appeals: FalseAppeals,
    meets_deadline_under_suppress_bids: SuppressBids,
    meets_deadline_under_drop_batches: DropBatches,
    meets_deadline_under_solicit_answers: SolicitAnswers,
    meets_deadline_under_loaded_stall: LoadedStall,
    meets_deadline_under_loaded_delay: LoadedDelay,
    meets_deadline_under_false_share: FalseShare,
    meets_deadline_under_censor_restarted: CensorRestarted,
}

/// Long waits are rare, so this plays many seeds. The README lists those of a larger ledger as a known issue.
#[test]
fn flood_delays_entries_by_at_most_three_minutes() {
    for seed in 52..92 {
        let Attack { scenario, record } = Attack::play(create_strategy_faults(Strategy::Flood), 283.0, seed);
        let max_s = Figures::compute(&scenario, &record, &Selection::default()).latency_s.max;
        assert!(max_s <= MAX_LATENCY_S, "seed {seed}: {max_s} s");
    }
}

/// The victims complain within 19 s and an owner rotation, and the term then ends at an age of 43 s (rules C2 and C3).
#[test]
fn complaints_end_the_term_of_a_leader_that_eclipses_depots() {
    for strategy in [Strategy::Eclipse, Strategy::FalseAppeals] {
        let scenario = create_attacked_scenario(create_strategy_faults(strategy));
        let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
        let [first_start, last_start] = [FROM_S, FROM_S + 50].map(|time_s| {
            simulation.run_until(time_s * SECOND_US);
            let tenures = (0..NODE_COUNT as NodeIndex).filter_map(|node| simulation.get_leadership(node)?.tenure());
            tenures.map(|tenure| tenure.start).max().unwrap()
        });
        let is_replaced = |node: &NodeIndex| {
            simulation.get_leadership(*node).unwrap().tenure().is_some_and(|tenure| tenure.start > first_start)
        };
        let replaced_count = (0..NODE_COUNT as NodeIndex).filter(is_replaced).count();
        assert!(
            2 * replaced_count > NODE_COUNT,
            "{strategy:?}: {replaced_count} nodes follow a term up to {last_start}"
        );
    }
}

/// Complaints alone end a term after about 40 s (rule C3). A trial that fails is shorter than 10 s.
#[test]
#[should_panic(expected = "known bug: staged neglect")]
fn liars_that_abstain_do_not_shorten_an_honest_term() {
    let hostile_nodes = Vec::from_iter((1..).take(FAULTY_COUNT));
    let fault = create_fault(FaultKind::Byzantine(Strategy::StageNeglect), &hostile_nodes, FROM_S, DURATION_S);
    let scenario = create_attacked_scenario(vec![fault]);
    for seed in 1..=10 {
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        let leaders = Vec::from_iter((FROM_S..360).filter_map(|time_s| {
            simulation.run_until(time_s * SECOND_US);
            simulation.get_status(0).unwrap().0.leader
        }));
        let terms = Vec::from_iter(leaders.chunk_by(|left, right| left == right).map(|term| (term[0], term.len())));
        // The first and the last term are cut off.
        let is_short = terms
            .iter()
            .skip(1)
            .rev()
            .skip(1)
            .any(|(leader, duration_s)| !hostile_nodes.contains(leader) && (10..30).contains(duration_s));
        assert!(!is_short, "known bug: staged neglect: seed {seed} has these leaders and seconds: {terms:?}");
    }
}

/// No rule removes such a leader, so its victims wait for as long as it leads. Agreement must hold on every seed.
#[test]
#[should_panic(expected = "known bug: starved depots")]
fn survives_starvation() {
    let mut max_s: f64 = 0.0;
    for strategy in STARVING_STRATEGIES {
        let scenario = create_attacked_scenario(create_strategy_faults(strategy));
        for seed in 1..=6 {
            let run = simulate(&scenario, &create_settings(seed)).unwrap();
            assert_eq!(run.violation, None, "{strategy:?} with seed {seed}");
            let is_delay =
                |failure: &String| failure.ends_with("never committed") || failure.contains("ended at height");
            let failure = check_record(&scenario, &run.record).into_iter().find(|failure| !is_delay(failure));
            assert_eq!(failure, None, "{strategy:?} with seed {seed}");
            max_s = max_s.max(Figures::compute(&scenario, &run.record, &Selection::default()).latency_s.max);
        }
    }
    assert!(max_s <= MILD_MAX_LATENCY_S, "known bug: starved depots: an entry takes {max_s} s");
}

/// Each hostile leader asks for a longer pace with every lease, and the liars claim that all of their links are dead.
#[test]
fn hostile_leaders_get_no_long_pace_on_even_terrain() {
    let scenario = create_attacked_scenario(create_strategy_faults(Strategy::LongPace));
    let max_pace = Timing::new(scenario.radio, NODE_COUNT).get_ordinary_pace_slots();
    let mut paces = Vec::new();
    for seed in 1..=4 {
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        for time_s in FROM_S..360 {
            simulation.run_until(time_s * SECOND_US);
            paces.extend([1, 2].map(|node| simulation.get_leadership(node).unwrap().get_pace(0).to_slots()));
        }
    }
    let pace = paces.into_iter().max().unwrap();
    // The last step before the limit is too large, so the attack ends just below it.
    assert!((max_pace - 8..=max_pace).contains(&pace), "the greatest pace is {pace}, and the limit {max_pace}");
}

/// Returns the figures of a run in which two nodes are off until `restart_s`, and seven others follow `strategy`. The
/// leader joins those 5 s before the restart if `has_hostile_leader`.
fn measure_restart(strategy: Strategy, restart_s: i64, has_hostile_leader: bool, seed: u64) -> Figures {
    let nodes = Vec::from_iter((0..).step_by(3).take(FAULTY_COUNT - 3));
    let fault = create_fault(FaultKind::Byzantine(strategy), &nodes, FROM_S, DURATION_S);
    let leader_fault = Fault { nodes: FaultNodes::Proposer, at_us: (restart_s - 5) * SECOND_US, ..fault.clone() };
    let mut scenario =
        create_attacked_scenario([fault].into_iter().chain(has_hostile_leader.then_some(leader_fault)).collect());
    scenario.faults.push(create_fault(FaultKind::Crash, &[1, 4], 90, restart_s));
    measure_figures(&scenario, seed)
}

/// Plays `scenario`, and asserts that its record is valid.
fn measure_figures(scenario: &Scenario, seed: u64) -> Figures {
    let run = simulate(scenario, &create_settings(seed)).unwrap();
    assert_eq!(run.violation, None, "seed {seed}");
    let (figures, failures) = Limits::default().check(scenario, &run.record, Level::Safety);
    assert_eq!(failures.first(), None, "seed {seed}");
    figures
}

/// The nodes are off for 80 s, so half of their absence is 40 s. Beside silent nodes, they need under 20 s.
#[test]
#[should_panic(expected = "known bug: false lag summaries delay a catch-up")]
fn restarted_nodes_catch_up_in_half_of_their_absence_under_false_lag_summaries() {
    for seed in 1..=8 {
        let figures = measure_restart(Strategy::FalseLagSummaries, 170, false, seed);
        assert!(figures.accepted_max_s <= MILD_MAX_LATENCY_S && figures.max_lag_s <= 90.0, "seed {seed}: {figures:?}");
        assert!(figures.max_lag_s <= 40.0, "known bug: false lag summaries delay a catch-up: seed {seed}: {figures:?}");
    }
}

/// The timeout of a complaint starts anew after an absence (rule C2), which must not keep such a leader in office.
#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn restarted_depots_meet_the_deadline_under_a_leader_that_censors_them() {
    let measure_wait_s = |seed| measure_restart(Strategy::CensorRestarted, 130, true, seed).accepted_max_s;
    let max_s = (1..=3).map(measure_wait_s).fold(0.0, f64::max);
    assert!(max_s <= MAX_LATENCY_S, "an entry takes {max_s} s");
    assert!(max_s <= MILD_MAX_LATENCY_S, "known bug: late entries under attack: an entry takes {max_s} s");
}

/// The seeds 1 to 4 are in time, and would only lengthen the test.
#[test]
#[should_panic(expected = "known bug: spam of large entries makes accepted entries late")]
fn accepted_entries_meet_the_deadline_beside_large_spam_on_a_full_channel() {
    let nodes = Vec::from_iter((0..).step_by(3).take(FAULTY_COUNT));
    let fault = create_fault(FaultKind::Byzantine(Strategy::LargeSpam), &nodes, FROM_S, DURATION_S);
    let mut scenario = Scenario { duration_us: 300 * SECOND_US, ..create_attacked_scenario(vec![fault]) };
    let load = LoadPhase { from_s: 50, until_s: 210, rate_per_s: 600.0 };
    for seed in 5..=12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut rng);
        let wait_s = measure_figures(&scenario, seed).accepted_max_s;
        assert!(wait_s <= MAX_LATENCY_S, "seed {seed}: {wait_s} s");
        assert!(
            wait_s <= MILD_MAX_LATENCY_S,
            "known bug: spam of large entries makes accepted entries late: seed {seed}: {wait_s} s"
        );
    }
}

#[test]
fn every_strategy_has_a_test() {
    let strategies = [&Strategy::BASIC[..], &Strategy::TARGETED].concat();
    assert_eq!(STRATEGIES, Vec::from_iter(strategies.into_iter().filter(|other| !STARVING_STRATEGIES.contains(other))));
}

#[test]
fn survives_random_babble() {
    Attack::play_babble(0.05, &[], None);
}

#[test]
fn survives_periodic_babble() {
    let frames = Attack::play_babble(0.05, &[], Some(36_000)).list_frames(0);
    assert!(
        frames.windows(2).all(|pair| (pair[1].0 - pair[0].0 - 36_000).abs() < 10 && pair[0].1 - pair[0].0 == 1_760)
    );
}

#[test]
fn survives_nodes_chosen_from_the_genesis() {
    let scenario = create_attacked_scenario(Vec::new());
    for selection in NodeSelection::ALL {
        let nodes = select_hostile_nodes(&scenario, &create_settings(1), selection, FROM_S * SECOND_US).unwrap();
        assert_eq!(nodes.len(), FAULTY_COUNT, "{selection:?}");
        let fault = create_fault(FaultKind::Byzantine(Strategy::Withhold), &nodes, FROM_S, DURATION_S);
        Attack::play(vec![fault], MILD_MAX_LATENCY_S, 1);
    }
}
