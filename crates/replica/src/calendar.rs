//! The date that a node reports to the ledger, from its own clock, its peers' and those of signed-in devices.
//!
//! A host without a clock chip loses the time during which it is off. So nodes tell each other only dates that they
//! have *witnessed*, on a clock that kept running or is far ahead, and never pass on a date that they were told.
//!
//! Those dates arrive in bulletins, which any member can forge. So they only confirm or contradict a date that rests on
//! this depot's own clocks or on committed reports.

use std::collections::BTreeMap;
use std::fmt;

use slotledger_core_api::PeerStatus;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, DepotCalendar, EncodedEntry, Ledger};

use crate::date_gate::get_wall_date;

/// A device's or a peer's date counts for this long after it was last heard.
const WITNESS_TIMEOUT_US: i64 = 600_000_000;
/// The time for which a node listens for a contradiction before it follows other depots to the next day.
const LISTENING_US: i64 = 120_000_000;
/// After a change of the ledger's date, a node follows no other depots for this long, so that their steps do not add up.
const MIN_STEP_INTERVAL_US: i64 = 12 * 3_600_000_000;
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
    /// The ledger's date at the last estimate, or on the disk at the boot.
    ledger_date: Date,
    /// The monotonic time from which this node may follow other depots to the next day.
    step_time_us: Option<i64>,
    /// Each token holder's last device time, and the monotonic time at which it arrived.
    device_times: BTreeMap<String, (u64, i64)>,
    /// Whether the ledger may have been off before this boot, and no witness has shown its date since.
    may_lag: bool,
    claimed_date: Option<Date>,
    distant_date: Option<Date>,
    /// The last reading at which the wall clock had the date of a ledger that did not lag, and that ledger's height.
    agreement: Option<(HostClock, u64)>,
    /// The depot's date at the last estimate, and the monotonic time of that.
    last_estimate: Option<(Date, i64)>,
    /// The depot's date, if it has advanced to that by a step of the wall clock or by a device, and not at a midnight.
    corrected_date: Option<Date>,
    disagreement_start_us: Option<i64>,
    alarm: Option<DateAlarm>,
}

impl Calendar {
    pub fn new(boot_ledger: &Ledger) -> Self {
        Self {
            host_calendar: DepotCalendar::default(),
            ledger_date: boot_ledger.date(),
            step_time_us: None,
            device_times: BTreeMap::new(),
            may_lag: boot_ledger.height() > 0,
            claimed_date: None,
            distant_date: None,
            agreement: None,
            last_estimate: None,
            corrected_date: None,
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

    /// Returns a later date than the ledger's that this node or more than `f` others witness, while the ledger's date may be
    /// that of stopped clocks. The node cannot tell which is right.
    pub fn claimed_date(&self) -> Option<Date> {
        self.claimed_date
    }

    /// Returns this depot's date, if it and half of the members are too far ahead to move the ledger's, and no clock is known
    /// to show that. The node cannot tell an old `start_date` or a very long outage from clocks that were reset.
    pub fn distant_date(&self) -> Option<Date> {
        self.distant_date
    }

    /// Returns the true date at `clock`, if the other depots have moved the `ledger`'s two or more days past it while this
    /// process ran, and neither the wall clock nor a device has followed.
    pub fn find_overtaken_date(&mut self, ledger: &Ledger, clock: HostClock) -> Option<Date> {
        let (agreed_clock, height) = self.agreement?;
        let elapsed_ms = (clock.monotonic_us - agreed_clock.monotonic_us) / 1000;
        let date = get_wall_date(agreed_clock.unix_ms.saturating_add_signed(elapsed_ms));
        let is_overtaken = date.add_days(1) < ledger.date()
            && !DepotCalendar::is_plausible(get_wall_date(clock.unix_ms), ledger.date())
            && !is_jump_confirmed(&self.list_device_dates(clock.monotonic_us), date, ledger.date())
            && !ledger.is_date_set_after(height);
        is_overtaken.then_some(date)
    }

    /// Returns the later of the wall clock's date and the devices', if it is plausible, for a `ledger` that may be old.
    pub fn estimate_local_date(&mut self, ledger: &Ledger, clock: HostClock) -> Option<Date> {
        let is_plausible = |date: &Date| DepotCalendar::is_plausible(*date, ledger.date());
        let device_date = self.list_device_dates(clock.monotonic_us).into_iter().filter(is_plausible).min();
        device_date.max(Some(get_wall_date(clock.unix_ms)).filter(is_plausible))
    }

    pub fn estimate_dates(&mut self, ledger: &Ledger, peers: &[PeerStatus], clock: HostClock) -> Dates {
        let (ledger_date, committee) = (ledger.date(), ledger.committee());
        let (now_us, unix_seconds) = (clock.monotonic_us, (clock.unix_ms / 1000) as i64);
        let clock_date = self.host_calendar.estimate_date(ledger_date, unix_seconds, now_us);
        let is_credible =
            |date: &Date| *date >= clock_date.max(ledger_date) && DepotCalendar::is_plausible(*date, ledger_date);
        let device_dates = self.list_device_dates(now_us);
        let members = peers
            .iter()
            .filter(|peer| committee.members().contains(peer.depot) && peer.heard_age_us < Some(WITNESS_TIMEOUT_US));
        let peer_dates = Vec::from_iter(members.filter_map(|peer| Some((peer.depot, peer.date?))));
        let is_witnessed = |date: &Date| peer_dates.iter().any(|(_, peer_date)| peer_date == date);

        let wall_date = clock.is_continuous.then_some(Date::from_unix_seconds(unix_seconds));
        let witnessed = device_dates.iter().copied().filter(is_credible).min().or(wall_date.filter(is_credible));
        self.may_lag &= witnessed != Some(ledger_date) && !is_witnessed(&ledger_date);
        self.claimed_date = witnessed.or_else(|| find_reported_date(ledger, &peer_dates)).filter(|_| self.may_lag);
        if !self.may_lag && Date::from_unix_seconds(unix_seconds) == ledger_date {
            self.agreement = Some((clock, ledger.height()));
        }
        // A confirmation of a jump must outlast the device's session, and the ledger's list of operations.
        let is_plausible = |date: &Date| DepotCalendar::is_plausible(*date, ledger_date);
        self.agreement.take_if(|&mut (agreed_clock, height)| {
            let agreed_date = get_wall_date(agreed_clock.unix_ms);
            ledger.is_date_set_after(height)
                || !is_plausible(&agreed_date) && is_jump_confirmed(&device_dates, agreed_date, ledger_date)
        });
        let is_distant = |date: &Date| *date > ledger_date && !is_plausible(date);
        let local_dates = device_dates.iter().copied().chain([Date::from_unix_seconds(unix_seconds)]);
        let distant_date = local_dates.filter(is_distant).min().filter(|_| witnessed.is_none());
        let distant_count = 1 + peer_dates.iter().filter(|(_, date)| is_distant(date)).count();
        self.distant_date = distant_date.filter(|_| {
            2 * distant_count >= committee.members().len() && self.agreement.is_none() && !is_witnessed(&ledger_date)
        });
        if std::mem::replace(&mut self.ledger_date, ledger_date) != ledger_date {
            self.step_time_us = Some(now_us + MIN_STEP_INTERVAL_US);
        }
        let may_step = now_us >= *self.step_time_us.get_or_insert(now_us + LISTENING_US);
        let learned_date = match witnessed {
            // One wrong device must not expire this depot's lots.
            Some(date) => Some(date).filter(is_witnessed),
            None => find_reported_next_day(ledger, &peer_dates)
                .filter(|date| may_step && is_credible(date) && !is_witnessed(&ledger_date)),
        };
        let own = learned_date.unwrap_or(clock_date);
        self.update_corrected_date(own, clock);
        // A clock that has stopped is never ahead, so a later date counts whether or not it is continuous.
        let later_date = Some(Date::from_unix_seconds(unix_seconds)).filter(|&date| date > ledger_date);
        let local_dates = device_dates.into_iter().chain(later_date);
        self.update_alarm(ledger_date, local_dates.chain([own.max(ledger_date)]), &peer_dates, now_us);
        Dates { own, witnessed: witnessed.or(distant_date) }
    }

    /// Returns the calendar entry that `depot` must submit for `own_date`, the result of the last estimate.
    pub fn create_report(&self, ledger: &Ledger, depot: NodeIndex, own_date: Date) -> Option<EncodedEntry> {
        match self.corrected_date == Some(own_date) {
            true => ledger.create_corrected_date_report(depot, own_date),
            false => ledger.create_date_report(depot, own_date),
        }
    }

    /// An advance to `own_date` is a correction if, by the clock that shows it, that day began before the last estimate.
    fn update_corrected_date(&mut self, own_date: Date, clock: HostClock) {
        let now_us = clock.monotonic_us;
        let Some((last_date, last_us)) = self.last_estimate.replace((own_date, now_us)) else { return };
        let has_shown_date = |(unix_ms, reading_us): (u64, i64)| {
            let get_date = |time_us: i64| get_wall_date(unix_ms.saturating_add_signed((time_us - reading_us) / 1000));
            [last_us - ALARM_DELAY_US, now_us].map(get_date) == [own_date; 2]
        };
        if own_date != last_date {
            let mut readings = self.device_times.values().copied().chain([(clock.unix_ms, now_us)]);
            self.corrected_date = (own_date > last_date && readings.any(has_shown_date)).then_some(own_date);
        }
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

/// Returns whether one of `device_dates` is within a day of `ledger_date`, and none is still that near `own_date`.
fn is_jump_confirmed(device_dates: &[Date], own_date: Date, ledger_date: Date) -> bool {
    let is_shown = |date: Date| device_dates.iter().any(|it| it.to_epoch_days().abs_diff(date.to_epoch_days()) <= 1);
    is_shown(ledger_date) && !is_shown(own_date)
}

/// Returns the day after the ledger's date, if more than `f` of the witnesses with `peer_dates` have committed a report of
/// it. A later date moves the ledger only if half of the depots have it on their own clocks or devices.
fn find_reported_next_day(ledger: &Ledger, peer_dates: &[(NodeIndex, Date)]) -> Option<Date> {
    let next_day = ledger.date().add_days(1);
    let reporter_count = list_reported_dates(ledger, peer_dates).iter().filter(|&&date| date == next_day).count();
    (reporter_count > ledger.committee().max_faulty()).then_some(next_day)
}

/// Returns the latest date that more than `f` of the witnesses with `peer_dates` have reached in committed reports.
fn find_reported_date(ledger: &Ledger, peer_dates: &[(NodeIndex, Date)]) -> Option<Date> {
    list_reported_dates(ledger, peer_dates).into_iter().nth_back(ledger.committee().max_faulty())
}

/// Returns those of `peer_dates` that equal their depots' committed reports, in ascending order.
fn list_reported_dates(ledger: &Ledger, peer_dates: &[(NodeIndex, Date)]) -> Vec<Date> {
    let reports = peer_dates.iter().filter(|&&(depot, date)| ledger.get_date_report(depot) == Some(date));
    let mut dates = Vec::from_iter(reports.map(|&(_, date)| date));
    dates.sort_unstable();
    dates
}

#[cfg(test)]
mod tests;
