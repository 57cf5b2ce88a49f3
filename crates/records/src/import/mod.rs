//! Reads entries, counts, tally sheets and household registers from CSV and .xlsx files.
//!
//! Each stage depends only on the ones before it: `read` makes rows of the bytes, `map` makes entries of the rows, `plan`
//! compares those with the depot's, and `submit` relates the new ones to counts. No stage guesses what only the user knows:
//! it returns a question, whose answer is a field of [`Answers`].

mod answers;
mod map;
mod messages;
mod plan;
mod read;
mod submit;

pub use self::{
    answers::{Answers, ChangedRows, CountedAt, MatchingRows, RejectedRows, SourceRule, UnmatchedEntries},
    map::{
        columns::Column,
        file::{Content, ParsedFile, parse_file},
        identity::{FileIdentity, ImportedEntry},
        options::{DepotState, ImportOptions},
        unread::UnreadPart,
    },
    messages::{ImportError, LineMessage, MAX_FILE_BYTES, Messages, format_list},
    plan::{
        note::ImportNote,
        planner::{Differences, KeptRow, Plan, PlanInput, plan_import},
        source::{RowSource, parse_source_name},
        steps::Step,
        submission::{Submission, SubmissionState},
        unread::check_unread_parts,
    },
    read::{
        date::DateOrder,
        number::{DecimalMark, GroupedCards},
        words::parse_kind,
    },
    submit::{
        order::StatedRequest,
        series::{Prediction, Series, prepare_series},
    },
};
