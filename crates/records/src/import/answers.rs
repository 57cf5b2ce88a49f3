//! The facts about a file that only its user knows. Each field answers one question.

use chrono::{NaiveTime, Timelike};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use slotledger_ledger::{Answer, Question};

use super::read::date::TimeOfDay;

/// The user's answers. The `fields` of a question's answer have these names, and null for an option without a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Answers to questions")]
#[serde(deny_unknown_fields)]
pub struct Answers {
    /// The source of this file: an earlier one, of which it is a version, or an unused name for a new sheet
    #[arg(long, value_name = "NAME")]
    pub source: Option<String>,
    /// What tells the sources of all files with these columns apart; the node remembers it
    #[arg(long, value_name = "RULE")]
    pub source_by: Option<SourceRule>,
    /// What the rows are that may be booked already, at the counter or from another file
    #[arg(long)]
    pub matching_rows: Option<MatchingRows>,
    /// What to do about rows that were changed or removed since their import
    #[arg(long)]
    pub changed_rows: Option<ChangedRows>,
    /// The rows on these lines are new events, whatever they resemble
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub new_lines: Vec<u64>,
    /// The row on LINE is booked as the entry with this number, whatever else it resembles
    #[arg(long, value_name = "LINE=NUMBER,...", value_delimiter = ',', value_parser = parse_pair)]
    pub booked_as: Vec<(u64, u64)>,
    /// What to do about entries without a row or a recorded source that may be removed or corrected rows
    #[arg(long)]
    pub unmatched_entries: Option<UnmatchedEntries>,
    /// What to do if the ledger would reject some rows
    #[arg(long)]
    pub rejected_rows: Option<RejectedRows>,
    /// Submit the rows again that the ledger rejected in an earlier import
    #[arg(long)]
    pub retry_rejected: bool,
    /// The rows that this machine has sent to another depot are separate events of this one
    #[arg(long)]
    pub separate_events: bool,
    /// When on its day the stock was counted. After a time, start or end decides for the entries that have none
    #[arg(long, value_name = "start|end|HH:MM", value_delimiter = ',', value_parser = |text: &str| CountedAt::try_from(text.to_owned()))]
    pub counted_at: Vec<CountedAt>,
    /// The goods of these entries moved before the file's counts, whatever --counted-at says
    #[arg(long, value_name = "NUMBER,...", value_delimiter = ',')]
    pub counted_entries: Vec<u64>,
    /// Whether the file's counts are newer than the booked ones of their date
    #[arg(long, value_name = "true|false")]
    pub is_newer_count: Option<bool>,
    /// Whether goods moved before the count whose documents are not booked yet
    #[arg(long, value_name = "true|false")]
    pub has_unbooked_documents: Option<bool>,
    /// Whether the goods of the rows in question moved before the last count
    #[arg(long, value_name = "true|false")]
    pub is_counted: Option<bool>,
    /// The goods on these lines moved before the last count, whatever --is-counted says
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub counted_lines: Vec<u64>,
    /// The count with this number included its goods of the entry on LINE, whatever --is-counted says
    #[arg(long, value_name = "LINE=NUMBER,...", value_delimiter = ',', value_parser = parse_pair)]
    pub counted_by: Vec<(u64, u64)>,
    /// Whether the receiver's count included a load that is returned or reversed
    #[arg(long, value_name = "true|false")]
    pub is_counted_by_receiver: Option<bool>,
    /// How many of the splits and merges in question preceded the handover on LINE, as the question prints it
    #[arg(long, value_name = "LINE=NUMBER,...", value_delimiter = ',', value_parser = parse_pair)]
    pub earlier_move_counts: Vec<(u64, u64)>,
    /// Whether the deliveries in question were here when offline handovers exceeded the booked stock
    #[arg(long, value_name = "true|false")]
    pub precedes_shortage: Option<bool>,
    /// The deliveries on these lines were here by then, whatever --precedes-shortage says
    #[arg(long, value_name = "LINE,...", value_delimiter = ',')]
    pub shortage_lines: Vec<u64>,
    /// The answer to the question for today's date, as that question prints it
    #[arg(long, value_name = "TEXT")]
    pub current_date: Option<String>,
    /// Whether no column that is not read changes or cancels a row.
    #[arg(skip)]
    pub ignore_other_columns: bool,
    /// Whether no text outside the table gives the rows a date, a unit, a lot or a depot.
    #[arg(skip)]
    pub ignore_text: bool,
    /// Whether a row that equals the sum of others is an entry.
    #[arg(skip)]
    #[serde(rename = "sections")]
    pub has_sections: bool,
}

fn parse_pair(text: &str) -> Result<(u64, u64), &'static str> {
    let pair = text.split_once('=').and_then(|(line, sequence)| line.parse().ok().zip(sequence.parse().ok()));
    pair.ok_or("expected a line, = and the number of an entry, such as 4=812")
}

impl Answers {
    /// Sets the answers that `fields` names. Fails if a field is none of them.
    pub fn merge_fields(&mut self, fields: &Map<String, Value>) -> Result<(), serde_json::Error> {
        let mut answers = serde_json::to_value(&*self)?;
        for (name, value) in fields {
            answers[name] = if value.is_null() { true.into() } else { value.clone() };
        }
        *self = serde_json::from_value(answers)?;
        Ok(())
    }
}

/// What the versions of one sheet have in common, among the files with the same columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum SourceRule {
    /// Files that share no id are different sheets
    Id,
    /// Files that share a date are versions of one sheet
    Date,
    /// Files with the same name are versions of one sheet
    Name,
    /// All files with these columns are versions of one log
    Columns,
    /// Ask for each file
    Question,
}

/// What the rows are that resemble entries from elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum MatchingRows {
    /// They are the same events: do not book them again
    Skip,
    /// They are new events: book them too
    Book,
}

/// What to do about rows that were changed or removed since their import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum ChangedRows {
    /// The file is right: reverse the entries, and book the changed rows
    Reverse,
    /// The ledger is right: keep the entries, and ignore the changed rows
    Skip,
    /// Both are right: keep the entries, and book the changed rows as new events
    Book,
}

/// What to do about entries without a recorded source, or whose rows an earlier version omitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum UnmatchedEntries {
    /// None is a removed or corrected row of the file
    Keep,
    /// No file will correct any of them: do not ask again
    Final,
}

/// What to do if the ledger would reject some rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum RejectedRows {
    /// Book the other rows, and record these as rejected
    Submit,
}

/// The time of a count on its day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum CountedAt {
    /// Before every booked entry of the day.
    Start,
    /// At this many minutes after midnight.
    Time(TimeOfDay),
    /// After every booked entry of the day.
    End,
}

impl TryFrom<String> for CountedAt {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match (text.as_str(), NaiveTime::parse_from_str(&text, "%H:%M")) {
            ("start", _) => Ok(Self::Start),
            ("end", _) => Ok(Self::End),
            (_, Ok(time)) => Ok(Self::Time((time.num_seconds_from_midnight() / 60) as TimeOfDay)),
            _ => Err("expected start, end or a time such as 14:30"),
        }
    }
}

impl From<CountedAt> for String {
    fn from(counted_at: CountedAt) -> Self {
        match counted_at {
            CountedAt::Start => "start".to_owned(),
            CountedAt::Time(time) => format!("{:02}:{:02}", time / 60, time % 60),
            CountedAt::End => "end".to_owned(),
        }
    }
}

/// Returns the question whose answers, each a label and a value, set the option `code`. An empty value cancels the import.
pub(crate) fn create_question(code: &str, text: String, answers: &[(&str, &str)]) -> Question {
    let create_fields = |value: &str| if value.is_empty() { json!({}) } else { json!({code: value}) };
    Question::new(code, text, answers.iter().map(|&(label, value)| Answer::new(label, create_fields(value))))
}

/// Returns one question with each combination of the answers to `first` and `second`. An answer without fields stays alone.
pub(crate) fn join_questions(first: Question, second: Question) -> Question {
    let (refusals, answers): (Vec<_>, Vec<_>) = first.answers.into_iter().partition(|it| it.fields.is_empty());
    let answers = answers.iter().flat_map(|left| {
        second.answers.iter().map(|right| Answer {
            label: format!("{}. {}", left.label, right.label),
            fields: left.fields.clone().into_iter().chain(right.fields.clone()).collect(),
        })
    });
    Question::new(&first.code, format!("{}\n{}", first.text, second.text), answers.chain(refusals))
}
