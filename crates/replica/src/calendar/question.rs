//! What a client is told while its entry depends on a doubtful date, and its answer (rule D4).

use std::collections::BTreeSet;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, de};
use serde_json::json;
use slotledger_ledger::{Answer, Date, Ledger, Question};

use super::sources::DateSources;
use super::{Calendar, HostClock};

/// An answer counts if it arrives this soon after its question. The node then asks no other request for as long.
const ANSWER_TIMEOUT_US: i64 = 600_000_000;
const OTHER_DATE: &str = "other";

/// Why an entry or a statement was not accepted. Nothing was recorded.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DateRefusal {
    /// The entry can be sent again later.
    #[error("{0}")]
    Unsettled(String),
    /// The entry needs a person's answer.
    #[error("{}", .0.text)]
    Question(Question),
    /// A stated date is impossible.
    #[error("the stated date {date} is before the ledger's start_date {start_date}")]
    BeforeStart {
        /// The stated date.
        date: Date,
        /// The first date of the ledger.
        start_date: Date,
    },
}

/// The value of a request's `current_date`: a date or `other`, followed by `@` and the time of the question.
///
/// The time keeps a request that is retried on the next day from stating an outdated date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateAnswer {
    /// `None` if today's date is none of those that the question offered.
    date: Option<Date>,
    /// The monotonic time of the question.
    asked_us: i64,
}

/// The text is no [`DateAnswer`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid current_date {0:?}: copy it from an answer to the node's question")]
pub struct DateAnswerError(String);

impl FromStr for DateAnswer {
    type Err = DateAnswerError;

    fn from_str(text: &str) -> Result<Self, DateAnswerError> {
        let parse_parts = || {
            let (date, time) = text.split_once('@')?;
            let date = if date == OTHER_DATE { None } else { Some(date.parse().ok()?) };
            Some(Self { date, asked_us: time.parse().ok()? })
        };
        parse_parts().ok_or_else(|| DateAnswerError(text.to_owned()))
    }
}

impl<'de> Deserialize<'de> for DateAnswer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

impl DateAnswer {
    fn is_current(self, now_us: i64) -> bool {
        (0..ANSWER_TIMEOUT_US).contains(&now_us.saturating_sub(self.asked_us))
    }
}

impl Calendar {
    /// Takes `answer` as a statement, unless no question has offered it, it is outdated, or a later one has been made.
    pub(super) fn record_answer(
        &mut self,
        ledger: &Ledger,
        answer: DateAnswer,
        clock: HostClock,
    ) -> Result<(), DateRefusal> {
        let is_superseded = self.sources.statement().is_some_and(|it| it.monotonic_us >= answer.asked_us);
        let is_offered = |date: &Date| self.offered_dates.get(date).is_some_and(|&last_us| answer.asked_us <= last_us);
        match answer.date.filter(|date| is_offered(date) && answer.is_current(clock.monotonic_us) && !is_superseded) {
            Some(date) => self.state_date(ledger, date, None, clock),
            None => Ok(()),
        }
    }

    /// Returns the reply to an entry that must wait for the date, and whose request has `answer`.
    pub(super) fn create_refusal(
        &mut self,
        ledger: &Ledger,
        answer: Option<DateAnswer>,
        clock: HostClock,
    ) -> DateRefusal {
        let now_us = clock.monotonic_us;
        let is_answered = answer.is_some_and(|answer| answer.is_current(now_us))
            || self.sources.statement().is_some_and(|it| now_us - it.monotonic_us < ANSWER_TIMEOUT_US);
        // While nothing commits, the ledger cannot follow a correct clock, and no answer would help.
        let awaits_commits = self.settling_start_us.is_none() && self.own_date > Some(ledger.date());
        if is_answered {
            DateRefusal::Unsettled(self.describe_doubt(ledger, clock))
        } else if self.is_doubt_lasting(now_us) && !awaits_commits {
            DateRefusal::Question(self.create_question(ledger, clock))
        } else {
            DateRefusal::Unsettled("the node waits for the depots to agree on today's date".to_owned())
        }
    }

    /// Returns why the depot does not accept the ledger's date, and what people can do.
    pub(super) fn describe_doubt(&self, ledger: &Ledger, clock: HostClock) -> String {
        let stated_date = self.sources.statement().map(|it| it.date).filter(|&date| date > ledger.date());
        let cause = match self.get_own_date(ledger, clock).map(|(date, _)| date).or(stated_date) {
            None => "this depot has no clock that can confirm it".to_owned(),
            Some(date) if date == ledger.date() => "many depots report a later one".to_owned(),
            Some(date) => format!("this depot has {date}"),
        };
        format!(
            "The ledger's date is {}, but {cause}. Entries that depend on the date must wait. A supervisor can state \
             the date and time with `slotledger date set`. If the ledger's date is wrong, correct the clocks of the \
             other depots, or have the officers run set-date.",
            ledger.date()
        )
    }

    fn create_question(&mut self, ledger: &Ledger, clock: HostClock) -> Question {
        let now_us = clock.monotonic_us;
        let mut dates =
            BTreeSet::from([ledger.date(), ledger.date().add_days(1), DateSources::get_host_date(ledger, clock)]);
        dates.extend(self.get_own_date(ledger, clock).map(|(date, _)| date));
        dates.extend(self.sources.iter_device_dates(ledger, now_us).chain(ledger.get_date_status().disputing_date));
        self.offered_dates.retain(|_, last_us| now_us - *last_us < ANSWER_TIMEOUT_US);
        self.offered_dates.extend(dates.iter().map(|&date| (date, now_us)));
        let create_answer = |label, value| Answer::new(label, json!({"current_date": format!("{value}@{now_us}")}));
        let answers =
            dates.range(ledger.start_date()..).map(|date| create_answer(date.format_in_full(), date.to_string()));
        let other_answer = create_answer("Another date".to_owned(), OTHER_DATE.to_owned());
        Question::new("current_date", "What is today's date?", Vec::from_iter(answers.chain([other_answer])))
    }
}
