macro_rules! define_config {
    ($($name:ident: $kind:ty = $default:expr),* $(,)?) => {
        #[derive(Clone, Debug)]
        pub struct Config { $(pub $name: $kind),* }
        impl Config {
            pub fn new() -> Self { Self { $($name: $default),* } }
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
    // Scenario. With onset=true the fault starts mid-run. With conforming=false faulty senders ignore admission.
    loss: f64 = 0.3, common_loss: f64 = 0.0, bursty: bool = false, fault: String = "none".into(), onset: bool = false, conforming: bool = true, victim_count: usize = 10,
    zipf: bool = false, rate: f64 = 40.0, entry_target: usize = 25_000, seed: u64 = 1, warmup_slots: usize = 900, measured_slots: usize = 1500, drain_slots: usize = 600,
    // Layout. In shared_count slots of each cycle, all but shared_slot_votes vote windows merge into one shared window.
    owner_bytes: usize = 180, batch_windows: usize = 1, batch_window_bytes: usize = 129, vote_windows: usize = 4, cycle_slots: usize = 24, shared_count: usize = 12, shared_slot_votes: usize = 0, grant_limit: usize = 3,
    // Votes. aggregate_span is in vote windows; the other values are in slots.
    aggregate_interval: usize = 6, aggregate_span: usize = 90, silence_limit: usize = 300, voter_set_delay: usize = 200,
    // Terms. Timeouts are in slots.
    leader_timeout: usize = 50, commit_timeout: usize = 450, omission_timeout: usize = 160,
    // Block repair. Shares are percentages.
    header_share: usize = 175, header_reply_share: usize = 120, leader_header_share: usize = 50, reply_symbols: usize = 30, needed_share: usize = 50, need_age: usize = 12, request_timeout: usize = 32, trial_limit: f64 = 200.0,
    // Batch relay, in slots.
    hole_span: usize = 240, hole_interval: usize = 4, relay_timeout: usize = 8, resend_age: usize = 50,
    // Admission. Rates are in entries/s, delays in seconds, usage_span in slots.
    guaranteed_rate: f64 = 0.55, maximum_rate: f64 = 12.0, target_rate: f64 = 62.0, block_rate: f64 = 76.0, headroom: f64 = 1.4, usage_span: usize = 300,
    admission_delay: f64 = 24.0, omission_backlog: f64 = 18.0, protected_delay: f64 = 28.0, spare_entries: usize = 28, proof_limit: usize = 2,
    // Ablation switches. request_threshold=0 disables the request bit.
    skip_voters: bool = true, committed_voters: bool = false, substitute: bool = true, static_frame_votes: bool = true, skip_successors: bool = true, ban: bool = true, blacklist: bool = true,
    weighted: bool = true, backlog_field: bool = true, request_threshold: usize = 1, granted_batch_windows: bool = false,
}
/// 11 B PHY, 48 B signature, 3 B statement header and 1 ms guard.
pub const VOTE_WINDOW_MS: f64 = 62.0 * 0.16 + 1.0;
/// Window duration for `byte_count` payload bytes, 11 B PHY, 4 B MIC and 1 ms guard.
pub fn compute_window_ms(byte_count: usize) -> f64 {
    (byte_count + 15) as f64 * 0.16 + 1.0
}
impl Config {
    pub fn compute_slot_ms(&self) -> f64 {
        compute_window_ms(self.owner_bytes)
            + self.batch_windows as f64 * compute_window_ms(self.batch_window_bytes)
            + self.vote_windows as f64 * VOTE_WINDOW_MS
    }
    pub fn compute_shared_bytes(&self) -> usize {
        ((((self.vote_windows - self.shared_slot_votes) as f64 * VOTE_WINDOW_MS - 1.0) / 0.16 + 1e-6) as usize - 15)
            .min(251)
    }
    pub fn has_shared_window(&self, slot: usize) -> bool {
        slot % self.cycle_slots * self.shared_count % self.cycle_slots < self.shared_count
    }
    /// Size of a bitmap with one bit per window that can hold a batch in `slot_count` slots.
    pub fn compute_bitmap_bytes(&self, slot_count: usize) -> usize {
        (slot_count * (1 + self.batch_windows) + slot_count * self.grant_limit / self.cycle_slots).div_ceil(8)
    }
}
