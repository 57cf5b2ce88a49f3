//! The coordinators under which this node has seen honest depots go without service (rule O4).

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::timing::{Slot, Timing};

/// Each further failed term doubles a suspicion's duration, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 4;

/// A coordinator and the first slot of one of its terms.
pub type TermId = (NodeIndex, Slot);

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    failure_count: u32,
    end_slot: Slot,
}

/// What a node has seen of the latest term.
#[derive(Clone, Copy, Debug)]
struct Observation {
    term: TermId,
    /// A node that lags at the start of a term cannot blame its leader for a wait.
    was_lagging: bool,
    is_failing: bool,
}

/// This node's record of each coordinator.
#[derive(Clone, Debug, Default)]
pub struct Suspicions {
    records: BTreeMap<NodeIndex, Record>,
    observation: Option<Observation>,
    /// The latest slot of each coordinator's last term, and the number of depots that were waiting then.
    backlogs: BTreeMap<NodeIndex, (Slot, usize)>,
}

impl Suspicions {
    /// Records whether the `term` that runs in `slot` `is_failing`. Only its state at the end counts, since an honest
    /// leader may have to work off its predecessor's backlog.
    pub fn review_term(
        &mut self,
        term: Option<TermId>,
        is_lagging: bool,
        is_failing: bool,
        slot: Slot,
        timing: &Timing,
    ) {
        let ended = self.observation.take_if(|observation| Some(observation.term) != term);
        if let Some(Observation { term: (leader, _), was_lagging: false, is_failing: true }) = ended {
            let (record, base_slots) = (self.records.entry(leader).or_default(), timing.get_max_term_slots());
            if slot > record.end_slot + (base_slots << MAX_DOUBLING_COUNT) {
                record.failure_count = 0;
            }
            record.end_slot = slot + (base_slots << record.failure_count.min(MAX_DOUBLING_COUNT));
            record.failure_count += 1;
            tracing::debug!(leader, record.failure_count, "suspects a coordinator");
        }
        let was_lagging = self.observation.map_or(is_lagging, |observation| observation.was_lagging);
        self.observation = term.map(|term| Observation { term, was_lagging, is_failing });
    }

    /// Records that `depot_count` depots wait for `coordinator` in `slot` of its term.
    pub fn record_backlog(&mut self, coordinator: NodeIndex, depot_count: usize, slot: Slot) {
        self.backlogs.insert(coordinator, (slot, depot_count));
    }

    /// Returns how many depots the last term of `coordinator` has left waiting, if it is recent and they are a tenth of
    /// all. Liars can raise that number, so it only orders the coordinators that this node suspects equally.
    pub fn count_backlog(&self, coordinator: NodeIndex, slot: Slot, timing: &Timing) -> usize {
        let (end_slot, depot_count) = self.backlogs.get(&coordinator).copied().unwrap_or_default();
        let is_relevant = slot < end_slot + timing.get_max_term_slots() && 10 * depot_count >= timing.node_count();
        if is_relevant { depot_count } else { 0 }
    }

    /// Returns the number of recent failed terms of `coordinator`, if it is suspected in `slot`, and otherwise 0.
    pub fn count_failures(&self, coordinator: NodeIndex, slot: Slot) -> u32 {
        self.records.get(&coordinator).filter(|record| slot < record.end_slot).map_or(0, |record| record.failure_count)
    }
}

#[cfg(test)]
mod tests {
    use slotledger_radio::RadioParameters;

    use super::*;

    /// Plays a term of node 3 that ends in `end_slot`. `states` are `is_lagging` and `is_failing` in successive slots.
    fn play_term(suspicions: &mut Suspicions, states: &[(bool, bool)], end_slot: Slot) {
        let timing = Timing::new(RadioParameters::DEFAULT, 150);
        for &(is_lagging, is_failing) in states {
            suspicions.review_term(Some((3, end_slot - 100)), is_lagging, is_failing, end_slot - 1, &timing);
        }
        suspicions.review_term(None, false, false, end_slot, &timing);
    }

    #[test]
    fn each_failed_term_doubles_the_duration_until_a_long_time_has_passed() {
        let mut suspicions = Suspicions::default();
        play_term(&mut suspicions, &[(false, true); 2], 100);
        assert_eq!([3_099, 3_100].map(|slot| suspicions.count_failures(3, slot)), [1, 0]);
        play_term(&mut suspicions, &[(false, false), (true, true)], 4_100);
        assert_eq!([10_099, 10_100].map(|slot| suspicions.count_failures(3, slot)), [2, 0]);
        play_term(&mut suspicions, &[(false, true)], 60_100);
        assert_eq!(suspicions.count_failures(3, 60_100), 1);
    }

    #[test]
    fn backlog_counts_only_if_it_is_large_and_recent() {
        let (mut suspicions, timing) = (Suspicions::default(), Timing::new(RadioParameters::DEFAULT, 150));
        suspicions.record_backlog(3, 15, 100);
        assert_eq!([3_099, 3_100].map(|slot| suspicions.count_backlog(3, slot, &timing)), [15, 0]);
        suspicions.record_backlog(3, 14, 101);
        assert_eq!(suspicions.count_backlog(3, 200, &timing), 0);
    }

    #[test]
    fn inherited_lag_or_backlog_is_no_failure() {
        let mut suspicions = Suspicions::default();
        play_term(&mut suspicions, &[(true, false), (false, true)], 100);
        play_term(&mut suspicions, &[(false, true), (false, false)], 200);
        assert_eq!(suspicions.count_failures(3, 200), 0);
    }
}
