//! The date that a node reports to the ledger, from its own clock, its peers' and those of signed-in devices.
//!
//! A host without a clock chip loses the time during which it is off. So nodes tell each other only dates that they
//! have *witnessed*, on a clock that kept running, and never pass on a date that they were told.

use std::collections::BTreeMap;
use std::fmt;

use slotledger_core_api::PeerStatus;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Committee, Date, DepotCalendar};

/// A device's or a peer's date counts for this long after it was last heard.
const WITNESS_TIMEOUT_US: i64 = 600_000_000;
/// The time for which a node listens for a contradiction before it believes fewer than `f + 1` witnesses.
const LISTENING_US: i64 = 120_000_000;
/// A clock that is a day off raises the alarm only after this long, since no two clocks pass midnight together.
const ALARM_DELAY_US: i64 = 1_800_000_000;

/// A reading of the host's clocks.
#[derive(Clone, Copy, Debug)]
pub struct HostClock {
    /// The wall clock, or 0 if it is before 1970.
    pub unix_ms: u64,
    /// A clock that never jumps while the process runs.
    pub monotonic_us: i64,
    /// Whether the wall clock has run for the past day: the host has a clock chip, or has not been off.
    pub is_continuous: bool,
}

/// The clocks that contradict the ledger's date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DateAlarm {
    /// The ledger's date.
    pub ledger_date: Date,
    /// The differing date of this node or of a signed-in device.
    pub local_date: Option<Date>,
    /// The depots that witness each differing date.
    pub peer_dates: BTreeMap<Date, Vec<NodeIndex>>,
}

impl fmt::Display for DateAlarm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let local = self.local_date.map(|date| format!("{date} on this node or a device signed in to it"));
        let peers = self.peer_dates.iter().map(|(date, depots)| format!("{date} at depots {depots:?}"));
        let dates = Vec::from_iter(local.into_iter().chain(peers)).join(", and ");
        write!(formatter, "The ledger's date is {} (UTC), but it is {dates}. ", self.ledger_date)?;
        write!(formatter, "Set the wrong clocks, or have the officers set the ledger's date.")
    }
}

pub(crate) struct Dates {
    /// The date to report to the ledger.
    pub own: Date,
    /// The date to tell the peers.
    pub witnessed: Option<Date>,
}

pub(crate) struct Calendar {
    host_calendar: DepotCalendar,
    /// The ledger's date on the disk at the boot.
    boot_date: Date,
    first_estimate_us: Option<i64>,
    /// Each token holder's last device time, and the monotonic time at which it arrived.
    device_times: BTreeMap<String, (u64, i64)>,
    disagreement_start_us: Option<i64>,
    alarm: Option<DateAlarm>,
}

impl Calendar {
    pub fn new(boot_date: Date) -> Self {
        Self {
            host_calendar: DepotCalendar::default(),
            boot_date,
            first_estimate_us: None,
            device_times: BTreeMap::new(),
            disagreement_start_us: None,
            alarm: None,
        }
    }

    pub fn record_device_time(&mut self, holder: &str, unix_ms: u64, monotonic_us: i64) {
        self.device_times.insert(holder.to_owned(), (unix_ms, monotonic_us));
    }

    pub fn alarm(&self) -> Option<&DateAlarm> {
        self.alarm.as_ref()
    }

    pub fn estimate_dates(
        &mut self,
        ledger_date: Date,
        committee: &Committee,
        peers: &[PeerStatus],
        clock: HostClock,
    ) -> Dates {
        let (now_us, unix_seconds) = (clock.monotonic_us, (clock.unix_ms / 1000) as i64);
        let clock_date = self.host_calendar.estimate_date(ledger_date, unix_seconds, now_us);
        let is_credible =
            |date: &Date| *date >= clock_date.max(ledger_date) && DepotCalendar::is_plausible(*date, ledger_date);
        let device_dates = self.list_device_dates(now_us);
        let members = peers
            .iter()
            .filter(|peer| committee.members().contains(peer.depot) && peer.heard_age_us < Some(WITNESS_TIMEOUT_US));
        let peer_dates = Vec::from_iter(members.filter_map(|peer| Some((peer.depot, peer.date?))));
        let mut witness_dates = Vec::from_iter(peer_dates.iter().map(|(_, date)| *date).filter(is_credible));
        witness_dates.sort_unstable();

        let wall_date = clock.is_continuous.then_some(Date::from_unix_seconds(unix_seconds));
        let witnessed = device_dates.iter().copied().filter(is_credible).min().or(wall_date.filter(is_credible));
        let has_listened = now_us - *self.first_estimate_us.get_or_insert(now_us) >= LISTENING_US;
        let learned_date = match witnessed {
            // One wrong device must not expire this depot's lots.
            Some(date) => witness_dates.contains(&date).then_some(date),
            None => {
                // Fewer witnesses may all be hostile, so they are believed only for one night per boot.
                let unanimous_date =
                    witness_dates.first().filter(|&&date| has_listened && date <= self.boot_date.add_days(1));
                witness_dates.iter().nth_back(committee.max_faulty()).or(unanimous_date).copied()
            }
        };
        let own = learned_date.unwrap_or(clock_date);
        let local_dates = device_dates.into_iter().chain(wall_date.filter(|&date| date > ledger_date));
        self.update_alarm(ledger_date, local_dates.chain([own.max(ledger_date)]), &peer_dates, now_us);
        Dates { own, witnessed }
    }

    fn list_device_dates(&mut self, now_us: i64) -> Vec<Date> {
        self.device_times.retain(|_, (_, arrival_us)| now_us - *arrival_us < WITNESS_TIMEOUT_US);
        let to_seconds =
            |&(unix_ms, arrival_us): &(u64, i64)| (unix_ms / 1000) as i64 + (now_us - arrival_us) / 1_000_000;
        self.device_times.values().map(to_seconds).map(Date::from_unix_seconds).collect()
    }

    fn update_alarm(
        &mut self,
        ledger_date: Date,
        mut local_dates: impl Iterator<Item = Date>,
        peer_dates: &[(NodeIndex, Date)],
        now_us: i64,
    ) {
        let local_date = local_dates.find(|&date| date != ledger_date);
        let mut alarm = DateAlarm { ledger_date, local_date, peer_dates: BTreeMap::new() };
        for &(depot, date) in peer_dates.iter().filter(|(_, date)| *date != ledger_date) {
            alarm.peer_dates.entry(date).or_default().push(depot);
        }
        let dates = alarm.peer_dates.keys().chain(&local_date);
        let Some(distance_days) = dates.map(|date| date.to_epoch_days().abs_diff(ledger_date.to_epoch_days())).max()
        else {
            (self.disagreement_start_us, self.alarm) = (None, None);
            return;
        };
        let is_due = now_us - *self.disagreement_start_us.get_or_insert(now_us) >= ALARM_DELAY_US || distance_days > 1;
        if is_due && self.alarm.is_none() {
            tracing::warn!(%alarm, "dates differ");
        }
        self.alarm = is_due.then_some(alarm);
    }
}

#[cfg(test)]
mod tests;
