//! How the goods at one depot meet its needs, day by day.

use slotledger_ledger::{Date, LotCode};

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
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    /// It is due today.
    pub uncollected: u64,
    /// It is due on the first day of each further period.
    pub period_limit: u64,
    /// It is due on each day after today.
    pub daily_other_use: f64,
}

/// The dates of a projection.
pub(super) struct Horizon {
    pub date: Date,
    pub day_count: u16,
    /// The starts of the item's periods after `date`, up to `day_count` days later.
    pub period_starts: Vec<Date>,
}

/// The needs that no parcel meets, and the parcels that no need takes.
pub(super) struct Projection {
    /// By ascending date.
    pub unmet_needs: Vec<(Date, u64)>,
    /// In order of expiry.
    pub spare_parcels: Vec<Parcel>,
}

impl Demand {
    pub fn sum_next_entitlements(&self, horizon: &Horizon) -> u64 {
        self.period_limit.saturating_mul(horizon.period_starts.len() as u64)
    }

    pub fn sum_other_use(&self, day_count: u16) -> u64 {
        (self.daily_other_use * f64::from(day_count)).round() as u64
    }

    fn get_need(&self, horizon: &Horizon, day: u16) -> u64 {
        let Some(previous_day) = day.checked_sub(1) else { return self.uncollected };
        let is_period_start = horizon.period_starts.contains(&horizon.date.add_days(day));
        let other_use = self.sum_other_use(day) - self.sum_other_use(previous_day);
        other_use.saturating_add(if is_period_start { self.period_limit } else { 0 })
    }
}

impl Projection {
    /// Meets each day's need from the parcels that expire first, and among those from the stock before the transit.
    pub fn compute(mut parcels: Vec<Parcel>, demand: &Demand, horizon: &Horizon) -> Self {
        parcels.sort_by_key(|parcel| (parcel.expires_on, parcel.is_in_transit));
        let (mut unmet_needs, mut index) = (Vec::new(), 0);
        for day in 0..=horizon.day_count {
            let (date, mut need) = (horizon.date.add_days(day), demand.get_need(horizon, day));
            while need > 0
                && let Some(parcel) = parcels.get_mut(index)
            {
                let quantity = if parcel.expires_on < date { 0 } else { need.min(parcel.quantity) };
                (parcel.quantity, need) = (parcel.quantity - quantity, need - quantity);
                index += usize::from(need > 0);
            }
            unmet_needs.extend((need > 0).then_some((date, need)));
        }
        parcels.retain(|parcel| parcel.quantity > 0 && !parcel.is_in_transit);
        Self { unmet_needs, spare_parcels: parcels }
    }

    /// A depot that requests goods states that it lacks them, whatever its issues suggest. It then has nothing to spare, and
    /// the part of `requested` that no unmet need explains is due on `date`.
    pub fn apply_request(mut self, requested: u64, date: Date) -> Self {
        let remainder = self.unmet_needs.iter().fold(requested, |rest, &(_, need)| rest.saturating_sub(need));
        self.unmet_needs.splice(..0, (remainder > 0).then_some((date, remainder)));
        self.spare_parcels.retain(|_| requested == 0);
        self
    }
}
