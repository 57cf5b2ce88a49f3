//! Tells people about clocks and reports that contradict the ledger's date.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, DateStatus, Ledger};

use super::sources::{DateSources, HostClock};

/// A clock that is a day off raises the alarm only after this long, since no two clocks pass midnight together.
const ALARM_DELAY_US: i64 = 1_800_000_000;

/// Returns each date that differs from the ledger's, with the words for where it is shown.
pub(super) fn list_differing_dates(
    ledger: &Ledger,
    status: &DateStatus,
    sources: &DateSources,
    clock: HostClock,
) -> Vec<(Date, String)> {
    // A clock that has stopped is never ahead, so a later date counts whether or not it is continuous.
    let host_date =
        Some(DateSources::get_host_date(ledger, clock)).filter(|&it| clock.is_continuous || it > ledger.date());
    let mut local_dates = sources.iter_device_dates(ledger, clock.monotonic_us).chain(host_date);
    let local_date = local_dates.find(|&date| date != ledger.date());
    let mut depots_by_date = BTreeMap::<Date, Vec<NodeIndex>>::new();
    for (&depot, report) in &status.reports {
        if let Some(date) = report.filter(|&date| date != ledger.date()) {
            depots_by_date.entry(date).or_default().push(depot);
        }
    }
    let reported_dates = depots_by_date.into_iter().map(|(date, depots)| (date, format!("at depots {depots:?}")));
    let local_date = local_date.map(|date| (date, "on this node or a device signed in to it".to_owned()));
    local_date.into_iter().chain(reported_dates).collect()
}

#[derive(Default)]
pub(super) struct DateAlarm {
    /// The monotonic time since which some date has differed.
    start_us: Option<i64>,
    text: Option<String>,
}

impl DateAlarm {
    pub fn text(&self) -> Option<&str> {
        self.text.as_deref()
    }

    /// Follows a review, which has found `differing_dates`, and `lasting_doubt` if the depot refuses entries.
    pub fn update_text(
        &mut self,
        ledger_date: Date,
        lasting_doubt: Option<String>,
        differing_dates: Vec<(Date, String)>,
        now_us: i64,
    ) {
        self.start_us = (!differing_dates.is_empty()).then(|| self.start_us.unwrap_or(now_us));
        let is_due = self.start_us.is_some_and(|start_us| now_us - start_us >= ALARM_DELAY_US)
            || differing_dates.iter().any(|(date, _)| date.to_epoch_days().abs_diff(ledger_date.to_epoch_days()) > 1);
        let dates =
            Vec::from_iter(differing_dates.iter().map(|(date, origin)| format!("{date} {origin}"))).join(", and ");
        let text = match lasting_doubt {
            Some(doubt) if dates.is_empty() => Some(doubt),
            Some(doubt) => Some(format!("{doubt} It is {dates}.")),
            None => is_due.then(|| {
                format!(
                    "The ledger's date is {ledger_date}, but it is {dates}. Set the wrong clocks, or have the officers \
                     set the ledger's date."
                )
            }),
        };
        if let (Some(alarm), None) = (&text, &self.text) {
            tracing::warn!(alarm, "dates differ");
        }
        self.text = text;
    }
}
