//! Simulation parameters. Every field can be overridden with `key=value`.
macro_rules! define_config {
    ($($name:ident: $kind:ty = $default:expr,)*) => {
        #[derive(Clone)]
        pub struct Config { $(pub $name: $kind,)* }
        impl Config {
            pub fn new() -> Self { Config { $($name: $default,)* } }
            pub fn apply_overrides(&mut self, overrides: &str) {
                for pair in overrides.split_whitespace() {
                    let (key, value) = pair.split_once('=').expect("override must have the form key=value");
                    match key {
                        $(stringify!($name) => self.$name = value.parse().unwrap_or_else(|_| panic!("invalid value {value} for {key}")),)*
                        _ => panic!("unknown parameter {key}"),
                    }
                }
            }
        }
    };
}
define_config! {
    // Windows after the owner frame, per slot: W round-robin, G granted by the owner, P proposer.
    pattern: String = "WGW,WWWW,WGW,WWPW".into(),
    slot_ms: f64 = 100.0,
    window_entries: usize = 3,
    grant_entries: usize = 9,
    history_slots: usize = 28,
    expiry_slots: usize = 24,
    echo_slots: usize = 20,
    leader_timeout_slots: usize = 16,
    progress_timeout_slots: usize = 50,
    term_timeout_slots: usize = 40,
    skip_dead_successors: bool = true,
    // Second versions are added to the token as equivocation proofs.
    conflict_records: bool = true,
    conflict_expiry_slots: usize = 450,
    // Maximum number of wrong local copies that the leave-out search finds.
    search_depth: usize = 2,
    // Tags are sent for alarm_slots after an inconsistency; 0 sends them always.
    alarm_slots: usize = 60,
    unsealed_symbols: usize = 80,
    // Grants carry reduced_grant_entries while the chain grew by more than grant_budget symbols per slot.
    grant_budget: f64 = 100.0,
    queue_base: usize = 6,
    // Grants also carry reduced_grant_entries while this many nodes report a full backlog.
    saturation_threshold: usize = 28,
    queue_grants: f64 = 30.0,
    reduced_grant_entries: usize = 3,
    schedule_history_slots: usize = 300,
    // Slots between activations of groups of sleeper_count attackers; 0 activates all at once.
    sleeper_slots: usize = 0,
    sleeper_count: usize = 1,
    // Share of receivers that get version 1 of an equivocated record.
    version_share: f64 = 0.5,
    // Every attacker that sends no token of its own also fills its owner frame with invalid parity.
    pollute_owner_frames: bool = false,
    dead_successor_count: usize = 1,
    // A repeated proposal carries the chain aggregate in place of the bare signature, so any holder of the block's records can adopt it as a token.
    proposal_aggregate: bool = true,
    // While the oldest unnotarized block is older than congestion_slots, only records of one symbol are sent and added.
    congestion_slots: usize = 100000,
    // Records above window_entries symbols are added last, ordered by sender usage; otherwise oldest first.
    small_records_first: bool = true,
    // A leader whose block is not echoed within this many slots sends token frames for it in the grant windows.
    leader_parity_slots: usize = 12,
    // Each token frame repeats the tagged descriptor of one of this many blocks older than its history; 0 disables.
    repeat_blocks: usize = 0,
    schedule_delay_slots: usize = 150,
    resync_slots: usize = 150,
    pool_size: usize = 64,
    candidate_count: usize = 4,
    tag_bits: usize = 4,
    tag_slots: usize = 0,
    minimum_parity: usize = 4,
    proposal_positions: usize = 128,
    shuffle_owners: bool = true,
    verbose: bool = false,
    backlog_cap: usize = 8,
    grant_age_cap: usize = 1000,
    coverage_slots: usize = 150,
    exclusion_limit: usize = 6,
    addition_symbols: usize = 20,
    attack_entries: usize = 1000,
    vote_lag_blocks: usize = 60,
    repeat: bool = true,
    ban: bool = true,
    skip_silent: bool = true,
    fault: String = "none".into(),
    // Faulty nodes behave as honest nodes without load until 450 to 600 slots into the measurement interval.
    late_attack: bool = false,
    contiguous_faults: bool = false,
    loss: f64 = 0.3,
    common_loss: f64 = 0.0,
    bursty: bool = false,
    zipf: bool = false,
    share_cap: f64 = 0.061,
    rate: f64 = 40.0,
    seed: u64 = 1,
    entry_target: usize = 24000,
    warmup_slots: usize = 450,
    measured_slots: usize = 1500,
    onset_slots: usize = 450,
    drain_slots: usize = 700,
}
impl Config {
    /// Header 4 B, signature 48 B, position bitmap with offset, grant list 3 B.
    pub fn get_proposal_bytes(&self) -> usize {
        52 + 2 + self.proposal_positions / 8 + 3
    }
}
