//! Chooses the standby, which takes over after a failure or a complaint without a lottery (rule L4).
//!
//! A lottery's winner names it in its lease. Nodes may have seen the previous term differently, so a voter refuses only a
//! choice that contradicts what it knows for certain.

use crate::wire::{Lease, Standby};

/// A standby may be hostile itself, so after this many recalls the next leader that serves well replaces it.
const MAX_RECALL_COUNT: u8 = 16;
/// An honest standby fails now and then. Each failure counts as this many recalls, and the second removes it.
const RECALLS_PER_FAILURE: u8 = MAX_RECALL_COUNT / 2;

/// How a term ended, as one node saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// The leader ignored some depots.
    Starvation,
    /// It held on to the channel until its time ran out.
    Overrun,
    /// It fell silent, or released the channel after slow rounds.
    Unproven,
    /// It released the channel while depots waited.
    Adequate,
    /// It released the channel after serving every depot, in rounds as slow as liars can make an honest leader's.
    Slow,
    /// It released the channel after rounds at full pace.
    Good,
    /// It released the channel after a long term without a complaint.
    Proven,
}

/// Returns whether the holder of `lease` replaces the standby after `ending`.
pub fn is_promotion_due(lease: &Lease, ending: Ending) -> bool {
    let is_vacant =
        lease.standby.is_none_or(|standby| standby.recall_count >= MAX_RECALL_COUNT && standby.node != lease.leader);
    ending == Ending::Proven || ending >= Ending::Good && is_vacant
}

/// Returns the standby after the term of `lease`.
pub fn select_standby(lease: &Lease, ending: Ending) -> Option<Standby> {
    if is_promotion_due(lease, ending) {
        return Some(Standby { node: lease.leader, recall_count: 0 });
    }
    if ending == Ending::Slow && is_promotion_due(lease, Ending::Good) {
        // Without a standby, one hostile term in three is followed by another. The next leader that serves replaces it.
        return Some(Standby { node: lease.leader, recall_count: MAX_RECALL_COUNT });
    }
    let standby = lease.standby?;
    if standby.node != lease.leader || ending >= Ending::Adequate {
        return Some(standby);
    }
    let recall_count = standby.recall_count.saturating_add(RECALLS_PER_FAILURE);
    (ending > Ending::Starvation && recall_count < MAX_RECALL_COUNT).then_some(Standby { recall_count, ..standby })
}

/// Returns whether an honest node may have chosen `standby` for `trial`, which follows the term of `lease`.
/// `is_long` tells whether that term was long enough to be proven.
pub fn is_choice_plausible(
    lease: &Lease,
    ending: Ending,
    is_long: bool,
    trial: &Lease,
    standby: Option<Standby>,
) -> bool {
    let Some(standby) = standby else {
        let may_have_failed = |known: Standby| {
            known.node == lease.leader && ending < Ending::Good || trial.term > lease.term.saturating_add(1)
        };
        return lease.standby.is_none_or(may_have_failed);
    };
    let is_kept = lease.standby.is_some_and(|known| {
        known.node == standby.node
            && standby.recall_count >= known.recall_count.saturating_add((standby.node == trial.leader).into())
    });
    match standby.node == lease.leader {
        true if ending == Ending::Overrun => {
            is_kept && select_standby(lease, ending).is_some_and(|own| standby.recall_count >= own.recall_count)
        }
        true => is_kept || is_long || is_promotion_due(lease, Ending::Good),
        false => is_kept,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STANDBY: Standby = Standby { node: 9, recall_count: 2 };
    const LEASE: Lease = Lease { term: 7, leader: 1, start: 100, end: 200, pace: 24, standby: Some(STANDBY) };
    const TRIAL: Lease = Lease { term: 8, leader: 2, start: 200, ..LEASE };

    #[test]
    fn contested_leader_becomes_the_standby_only_if_there_is_none() {
        let (promoted, lease) = (Some(Standby { node: 1, recall_count: 0 }), Lease { standby: None, ..LEASE });
        assert_eq!(select_standby(&LEASE, Ending::Good), Some(STANDBY));
        assert_eq!(select_standby(&LEASE, Ending::Proven), promoted);
        assert_eq!(select_standby(&lease, Ending::Good), promoted);
        assert_eq!(select_standby(&lease, Ending::Adequate), None);
        assert!(!is_choice_plausible(&LEASE, Ending::Good, false, &TRIAL, promoted));
        assert!(!is_choice_plausible(&lease, Ending::Overrun, false, &TRIAL, promoted));
    }

    #[test]
    fn slow_leader_is_the_standby_only_until_another_has_served() {
        let standby = select_standby(&Lease { standby: None, ..LEASE }, Ending::Slow);
        assert_eq!(standby.map(|standby| standby.node), Some(LEASE.leader));
        assert!(is_choice_plausible(&Lease { standby: None, ..LEASE }, Ending::Adequate, false, &TRIAL, standby));
        let select_node = |ending| select_standby(&Lease { standby, ..TRIAL }, ending).map(|standby| standby.node);
        assert_eq!([Ending::Overrun, Ending::Slow].map(select_node), [Some(LEASE.leader), Some(TRIAL.leader)]);
        assert_eq!(select_standby(&LEASE, Ending::Slow), Some(STANDBY));
    }

    #[test]
    fn standby_is_dropped_after_its_second_failure_or_starvation() {
        let lease = Lease { leader: STANDBY.node, ..LEASE };
        let standby = select_standby(&lease, Ending::Overrun);
        assert_eq!(standby, Some(Standby { recall_count: 10, ..STANDBY }));
        assert_eq!(select_standby(&Lease { standby, ..lease }, Ending::Unproven), None);
        assert_eq!(select_standby(&lease, Ending::Starvation), None);
        assert!(is_choice_plausible(&lease, Ending::Adequate, false, &TRIAL, None));
        assert!(!is_choice_plausible(&lease, Ending::Overrun, false, &TRIAL, Some(STANDBY)));
        assert!(!is_choice_plausible(&lease, Ending::Good, false, &TRIAL, None));
        assert!(!is_choice_plausible(&LEASE, Ending::Overrun, false, &TRIAL, None));
    }
}
