//! How the goods at one depot meet its needs, day by day.

use std::collections::BTreeMap;

use slotledger_ledger::{Date, LotCode};

use super::sum_quantities;

/// Usable goods, in stock or in transit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Parcel {
    /// The last date of issue; [`NEVER`] for goods without a lot.
    pub expires_on: Date,
    pub is_in_transit: bool,
    pub lot: Option<LotCode>,
    pub quantity: u64,
}

pub(super) const NEVER: Date = Date::from_epoch_days(u16::MAX);

/// What is asked of one item from today to the horizon.
#[derive(Clone, Debug, Default)]
pub(super) struct Demand {
    /// It is due today.
    pub uncollected: u64,
    /// By the number of days after today on which they are due.
    pub next_entitlements: BTreeMap<u16, u64>,
    /// It is due on each day after today.
    pub daily_other_use: f64,
}

/// Which parcels meet which needs.
pub(super) struct Projection {
    /// By ascending date.
    pub unmet_needs: Vec<(Date, u64)>,
    /// The date, the index in `parcels` and the quantity of each part of a need that is met.
    pub met_needs: Vec<(Date, usize, u64)>,
    /// In order of expiry, each with the quantity that no need takes.
    pub parcels: Vec<Parcel>,
}

impl Demand {
    pub fn sum_next_entitlements(&self) -> u64 {
        sum_quantities(self.next_entitlements.values().copied())
    }

    pub fn sum_other_use(&self, day_count: u16) -> u64 {
        (self.daily_other_use * f64::from(day_count)).round() as u64
    }

    pub fn add_demand(&mut self, other: &Self) {
        self.uncollected = self.uncollected.saturating_add(other.uncollected);
        self.daily_other_use += other.daily_other_use;
        for (&day, &quantity) in &other.next_entitlements {
            let sum = self.next_entitlements.entry(day).or_default();
            *sum = sum.saturating_add(quantity);
        }
    }

    fn get_need(&self, day: u16) -> u64 {
        let Some(previous_day) = day.checked_sub(1) else { return self.uncollected };
        let other_use = self.sum_other_use(day) - self.sum_other_use(previous_day);
        other_use.saturating_add(self.next_entitlements.get(&day).copied().unwrap_or(0))
    }
}

impl Projection {
    /// Meets the need of `first_date` and of `day_count` further days from the parcels that expire first. Among those the
    /// transit precedes the stock, so that what is left over can be sent at once.
    pub fn compute(mut parcels: Vec<Parcel>, demand: &Demand, first_date: Date, day_count: u16) -> Self {
        parcels.sort_by_key(|parcel| (parcel.expires_on, !parcel.is_in_transit));
        let (mut unmet_needs, mut met_needs, mut index) = (Vec::new(), Vec::new(), 0);
        for day in 0..=day_count {
            let (date, mut need) = (first_date.add_days(day), demand.get_need(day));
            while need > 0
                && let Some(parcel) = parcels.get_mut(index)
            {
                let quantity = if parcel.expires_on < date { 0 } else { need.min(parcel.quantity) };
                (parcel.quantity, need) = (parcel.quantity - quantity, need - quantity);
                met_needs.extend((quantity > 0).then_some((date, index, quantity)));
                index += usize::from(need > 0);
            }
            unmet_needs.extend((need > 0).then_some((date, need)));
        }
        Self { unmet_needs, met_needs, parcels }
    }

    pub fn sum_unmet_needs(&self) -> u64 {
        sum_quantities(self.unmet_needs.iter().map(|&(_, quantity)| quantity))
    }

    pub fn sum_spare_stock(&self) -> u64 {
        sum_quantities(self.parcels.iter().filter(|parcel| !parcel.is_in_transit).map(|parcel| parcel.quantity))
    }
}
