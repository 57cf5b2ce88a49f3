//! What has physically happened, and the promises about it. This file uses nothing of the ledger.

use std::collections::{BTreeMap, BTreeSet};

/// One person's ration in one period. Every size of a household divides it, so no split rounds.
pub const SHARE: u64 = 5040;
pub const PERIOD_DAYS: u16 = 10;

/// Goods that a household has carried away.
#[derive(Clone, Debug)]
pub struct Handover {
    pub depot: u16,
    pub card: u64,
    pub day: u16,
    pub quantity: u64,
    /// Whether the offline counter gave it while the last policy that its depot knew was `any_depot`.
    pub may_overdraw: bool,
    /// Whether a disk and the device that held it were both lost before it committed.
    pub is_lost: bool,
    /// Whether the ledger has marked it as unchecked, because its period began over 31 days before its commit.
    pub is_too_late: bool,
    /// Whether the ledger has marked it as beyond the allowance.
    pub is_marked: bool,
}

#[derive(Default)]
pub struct Truth {
    /// By card, the first card of its family: the households among which persons have ever moved.
    families: BTreeMap<u64, u64>,
    /// By family, the number of its persons.
    person_counts: BTreeMap<u64, u64>,
    /// The families in which officers have lowered a size.
    reduced_families: BTreeSet<u64>,
    /// By the id of its entry.
    pub handovers: BTreeMap<String, Handover>,
}

/// What the promises have permitted in one run.
#[derive(Default)]
pub struct Excess {
    pub overdrawn_count: usize,
    pub lost_count: usize,
}

impl Truth {
    pub fn add_household(&mut self, card: u64, size: u64) {
        self.families.insert(card, card);
        self.person_counts.insert(card, size);
    }

    pub fn record_move(&mut self, source: u64, target: u64) {
        let family = self.families[&source];
        let Some(other) = self.families.insert(target, family).filter(|&other| other != family) else { return };
        self.families.values_mut().filter(|it| **it == other).for_each(|it| *it = family);
        *self.person_counts.get_mut(&family).unwrap() += self.person_counts.remove(&other).unwrap();
        if self.reduced_families.remove(&other) {
            self.reduced_families.insert(family);
        }
    }

    pub fn record_reduction(&mut self, card: u64) {
        self.reduced_families.insert(self.families[&card]);
    }

    pub fn sum_quantities(&self, is_selected: impl Fn(&Handover) -> bool) -> u64 {
        self.handovers.values().filter(|handover| is_selected(handover)).map(|handover| handover.quantity).sum()
    }

    /// Checks each family in each period. In `last_period` every household has collected all that it could.
    pub fn check_rations(&self, last_period: u16) -> Excess {
        let mut excess = Excess::default();
        for (&family, &person_count) in &self.person_counts {
            let handovers = Vec::from_iter(self.handovers.values().filter(|it| self.families[&it.card] == family));
            let is_exact = handovers.iter().all(|it| !it.may_overdraw && !it.is_lost);
            let is_reduced = self.reduced_families.contains(&family);
            for period in 0..=last_period {
                let handovers = Vec::from_iter(handovers.iter().filter(|it| it.day / PERIOD_DAYS == period));
                let sum =
                    |is_lost| handovers.iter().filter(|it| it.is_lost == is_lost).map(|it| it.quantity).sum::<u64>();
                let (limit, is_marked) = (person_count * SHARE, handovers.iter().any(|it| it.is_marked));
                let context = format!("family {family} of {person_count} persons in period {period}: {handovers:#?}");
                // A lost handover costs at most its own quantity.
                if sum(false) > limit {
                    assert!(handovers.iter().any(|it| it.may_overdraw), "second ration under home_depot: {context}");
                    let is_too_late = handovers.iter().any(|it| it.is_too_late);
                    assert!(is_marked || is_too_late, "unreported overdraw: {context}");
                    excess.overdrawn_count += 1;
                }
                excess.lost_count += usize::from(sum(false) <= limit && sum(false) + sum(true) > limit);
                assert!(!is_exact || is_reduced || !is_marked, "false report of an overdraw: {context}");
                assert!(
                    !is_exact || is_reduced || period < last_period || sum(false) == limit,
                    "lost share: {context}"
                );
            }
        }
        excess
    }
}
