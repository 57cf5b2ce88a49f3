//! The evidence of progress that a node has seen.

use slotledger_crypto::NodeIndex;
use slotledger_ledger::Committee;
use slotledger_link::LocalTime;

use crate::timing::{SLOT_US, Slot, Timing};

/// A depot is left out if its entries wait for this long while the others commit: the deadline of three rotations.
const SERVICE_TIMEOUT_US: i64 = 45_000_000;
/// A node is unheard if leaders list it as such for this long, and for [`UNHEARD_ROTATION_COUNT`] rotations.
const UNHEARD_TIMEOUT_US: i64 = 60_000_000;
/// At 30% loss, all owner frames of this many rotations are lost with a probability below 10^-7.
const UNHEARD_ROTATION_COUNT: i64 = 14;
/// A certificate counts from at most this long after the start of the last valid frame. Only a paused process is slower.
const MAX_FRAME_DELAY_US: i64 = 2_000_000;
/// The disk is blocked if it completes no write for this long.
const SYNC_TIMEOUT_US: i64 = 20_000_000;
/// This many invalid frames within [`JAMMING_PERIOD_US`] suggest a jammer.
const JAMMING_FRAME_COUNT: i64 = 10;
const JAMMING_PERIOD_US: i64 = 10_000_000;

pub struct Health {
    leader: Option<NodeIndex>,
    /// The times of the last four commits, or of the boot, the newest first.
    commit_times: [LocalTime; 4],
    quorum_time: LocalTime,
    certificate_time: LocalTime,
    reception_time: LocalTime,
    /// The time at which the last valid frame went on air.
    valid_frame_start: LocalTime,
    /// A leaky bucket of invalid frames, as the time at which it is empty.
    invalid_frames_end: LocalTime,
    /// The last time at which an own entry committed, none waited, or the ledger stalled.
    service_time: LocalTime,
    /// The last time at which a write completed or none waited.
    sync_time: LocalTime,
    unheard_slots: Option<(Slot, Slot)>,
    /// Until when the node refuses entries, because its process was paused.
    refusal_end: LocalTime,
    is_resuming: bool,
    /// The time of the first report without a lag since the node's last absence, if there was one.
    return_time: Option<LocalTime>,
}

impl Health {
    pub fn new(now: LocalTime) -> Self {
        Self {
            leader: None,
            commit_times: [now; 4],
            quorum_time: now,
            certificate_time: now,
            reception_time: now,
            valid_frame_start: now,
            invalid_frames_end: now,
            service_time: now,
            sync_time: now,
            unheard_slots: None,
            refusal_end: now,
            is_resuming: false,
            return_time: None,
        }
    }

    /// Returns the last leader that the node obeyed.
    pub fn leader(&self) -> Option<NodeIndex> {
        self.leader
    }

    /// Returns the time of the last commit, or of the boot.
    pub fn commit_time(&self) -> LocalTime {
        self.commit_times[0]
    }

    /// Returns the time of the commit that `later_count` commits, at most three, have followed.
    pub fn get_earlier_commit_time(&self, later_count: usize) -> LocalTime {
        self.commit_times[later_count]
    }

    /// Returns the time of the last current certificate plus its lease's idle extension, or at which the node joined its grid.
    pub fn quorum_time(&self) -> LocalTime {
        self.quorum_time
    }

    /// Returns the same without the times at which the node joined a grid, and without the delay of frames that a pause buffered.
    pub fn certificate_time(&self) -> LocalTime {
        self.certificate_time
    }

    /// Returns the time of the last frame, valid or not.
    pub fn reception_time(&self) -> LocalTime {
        self.reception_time
    }

    /// Returns the first and the last poll whose leader listed this node as not heard, since the last evidence to the contrary.
    pub fn unheard_slots(&self) -> Option<(Slot, Slot)> {
        self.unheard_slots
    }

    /// Returns whether the process was paused, and the node has not been seen to be current since. A certificate from
    /// before the pause would hide the lag for a whole lease.
    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    /// Returns since when a leader could have taken this node's entries, after its boot or its last absence (rule C2).
    pub fn return_time(&self) -> Option<LocalTime> {
        self.return_time
    }

    pub fn is_sync_overdue(&self, now: LocalTime) -> bool {
        now - self.sync_time > SYNC_TIMEOUT_US
    }

    pub fn is_left_out(&self, now: LocalTime) -> bool {
        now - self.service_time > SERVICE_TIMEOUT_US
    }

    pub fn is_unheard(&self, timing: &Timing) -> bool {
        let timeout_us = UNHEARD_TIMEOUT_US.max(UNHEARD_ROTATION_COUNT * timing.node_count() as i64 * SLOT_US);
        self.unheard_slots.is_some_and(|(first, last)| (i64::from(last) - i64::from(first)) * SLOT_US > timeout_us)
    }

    pub fn has_many_invalid_frames(&self, now: LocalTime) -> bool {
        self.invalid_frames_end - now > JAMMING_PERIOD_US
    }

    /// Returns the previous leader.
    pub fn replace_leader(&mut self, leader: NodeIndex) -> Option<NodeIndex> {
        self.leader.replace(leader)
    }

    pub fn set_unheard_slots(&mut self, unheard_slots: Option<(Slot, Slot)>) {
        self.unheard_slots = unheard_slots;
    }

    pub fn record_new_grid(&mut self, now: LocalTime) {
        (self.quorum_time, self.unheard_slots) = (now, None);
    }

    pub fn record_commit(&mut self, now: LocalTime) {
        self.commit_times.rotate_right(1);
        self.commit_times[0] = now;
    }

    /// Records a certificate of `committee`, after which the next one is due `extension_us` later than usual.
    pub fn record_quorum(&mut self, committee: &Committee, extension_us: i64, now: LocalTime) {
        let max_time = if committee.quorum() > 1 { self.valid_frame_start + MAX_FRAME_DELAY_US } else { now };
        (self.quorum_time, self.certificate_time) = (now + extension_us, now.min(max_time) + extension_us);
    }

    pub fn record_reception(&mut self, now: LocalTime) {
        self.reception_time = now;
    }

    pub fn record_valid_frame(&mut self, frame_start: LocalTime) {
        self.valid_frame_start = self.valid_frame_start.max(frame_start);
    }

    pub fn record_invalid_frame(&mut self, now: LocalTime) {
        let end = self.invalid_frames_end.max(now) + JAMMING_PERIOD_US / JAMMING_FRAME_COUNT;
        self.invalid_frames_end = end.min(now + 2 * JAMMING_PERIOD_US);
    }

    /// Restarts the timeout of the own entries.
    pub fn record_service(&mut self, now: LocalTime) {
        self.service_time = now;
    }

    /// Records that no leader could have taken this node's entries so far.
    pub fn record_absence(&mut self) {
        self.return_time = None;
    }

    /// Records a report without a lag. Only the first after an absence counts, since a hostile leader can cause later lags.
    pub fn record_current_report(&mut self, now: LocalTime) {
        self.return_time.get_or_insert(now);
    }

    /// Restarts the timeout of the disk.
    pub fn record_sync(&mut self, now: LocalTime) {
        self.sync_time = now;
    }

    /// Refuses entries if the process `has_paused`, until a plan can have shown a lag, and the node `is_current` (rule R8).
    /// A lease's length without a frame is an absence too.
    pub fn update_pause(&mut self, has_paused: bool, is_current: bool, timing: &Timing, now: LocalTime) {
        if has_paused {
            self.refusal_end = now + i64::from(timing.get_entry_timeout_slots()) * SLOT_US;
        }
        if has_paused || (now - self.valid_frame_start) / SLOT_US > timing.get_max_lease_slots().into() {
            self.record_absence();
        }
        self.is_resuming = now < self.refusal_end || self.is_resuming && !is_current;
    }
}
