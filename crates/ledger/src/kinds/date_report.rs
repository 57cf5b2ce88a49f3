//! `calendar`: a node reports what it knows of the date. `execution/date_reports.rs` counts a block's reports at its start.

use super::{
    Class, Kind, Properties,
    tags::{TAG_CALENDAR, TAG_CORRECTED_CALENDAR, write_tag},
};
use crate::{
    Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, Rejection,
    fields::{FieldReader, FieldWriter},
    rules::Executor,
};

// The forms follow the 16-bit value, in the bits that were padding before rule version 4.
const FORM_BITS: u32 = 3;
const FORM_DATE: u64 = 0;
const FORM_ABSTENTION: u64 = 1;
const FORM_ELAPSED_DAY: u64 = 2;

/// What a depot knows of the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateReport {
    /// The depot reports the date on its own calendar.
    Calendar {
        /// That date.
        date: Date,
    },
    /// The depot reports that it has no source of the date.
    DateAbstention,
    /// The depot reports that 24 hours have passed since the ledger's date was last changed.
    ElapsedDay {
        /// The number of changes up to that one, modulo 2^16.
        change_count: u16,
    },
    /// Under rule version 3, a [`Self::Calendar`] of a date that the depot has reached by a correction of its clock.
    CorrectedCalendar {
        /// That date.
        date: Date,
    },
}

impl DateReport {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        match (reader.read_date()?, reader.read_fixed(FORM_BITS)?) {
            (date, FORM_DATE) => Ok(Self::Calendar { date }),
            (_, FORM_ABSTENTION) => Ok(Self::DateAbstention),
            (value, FORM_ELAPSED_DAY) => Ok(Self::ElapsedDay { change_count: value.to_epoch_days() }),
            _ => Err(DecodeError::OutOfRange("kind")),
        }
    }
}

impl Kind for DateReport {
    fn get_properties(&self) -> Properties<'_> {
        let rule_version = match self {
            Self::Calendar { .. } => 1,
            Self::CorrectedCalendar { .. } => 3,
            Self::DateAbstention | Self::ElapsedDay { .. } => 4,
        };
        Properties { rule_version, class: Class::System, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        let (value, form) = match *self {
            Self::Calendar { date } => (date.to_epoch_days(), FORM_DATE),
            Self::DateAbstention => (0, FORM_ABSTENTION),
            Self::ElapsedDay { change_count } => (change_count, FORM_ELAPSED_DAY),
            Self::CorrectedCalendar { date } => {
                write_tag(writer, TAG_CORRECTED_CALENDAR);
                return writer.write_date(date);
            }
        };
        write_tag(writer, TAG_CALENDAR);
        writer.write_fixed(u16::BITS, value.into());
        writer.write_fixed(FORM_BITS, form);
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        let date = match self {
            Self::Calendar { date } | Self::CorrectedCalendar { date } => Some(date),
            Self::DateAbstention | Self::ElapsedDay { .. } => None,
        };
        EntryRequest { date, ..EntryRequest::new(EntryKind::Calendar) }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        if let Self::Calendar { date } = self
            && executor.has_legacy_rules()
        {
            executor.record_legacy_date_report(executor.depot, date);
        }
        Ok(())
    }
}
