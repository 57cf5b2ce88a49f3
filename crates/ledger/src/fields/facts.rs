//! The optional prefix of an entry that carries what its submitter has stated. It exists from rule version 4.

use std::ops::Range;

use super::{DecodeError, FieldReader, FieldWriter, OccurredOn, OfflineTag, read_line, write_line};
use crate::{Date, Line, MAX_STOCK};

/// The first five bits of the prefix, which are those of tag 14.
const PREFIX_TAG: u64 = 0b1_1110;
const PREFIX_TAG_BITS: u32 = 5;
/// The prefix without any fact, which rule version 4 never writes. The facts of rule version 5 follow it.
const EXTENSION_BYTE: u8 = 0b1111_0000;
const SELECTOR_BITS: u32 = 2;
// Orders of the exponential-Golomb codes.
const SEQUENCE_ORDER: u32 = 14;
const OFFSET_ORDER: u32 = 2;
const CHANGE_ORDER: u32 = 6;

/// The largest number of [`CutOff::counted_ranges`].
pub(crate) const MAX_COUNTED_RANGES: usize = 16;

/// What the submitter has stated about an entry, and what its node has derived from that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Facts {
    /// When the goods moved, or were counted.
    pub occurred_on: Option<OccurredOn>,
    pub answers: Answers,
    /// The receiver's counts below this sequence number lack the goods that their sender takes back.
    pub receiver_end_sequence: Option<u64>,
    /// For each parcel that such a count may include, whether it does after all. Only a departed receiver permits `true`.
    pub counted_loads: Vec<bool>,
    pub supplier: Option<String>,
    pub reference: Option<String>,
    pub count: Option<CountFacts>,
    pub offline_tag: Option<OfflineTag>,
    /// From rule version 5, the depot's date when its node accepted a move of persons or its reversal, or a late or dated
    /// issue that would then have applied, or an arrival that has supplied offline handovers with a shortage.
    pub accepted_on: Option<Date>,
    /// From rule version 5, which of the positions that its date permits a late or dated issue has, from 0.
    pub earlier_move_count: Option<u8>,
    /// From rule version 5, the goods with their expiry dates that the entry takes before other dates of their lots.
    pub chosen_parcels: Vec<(Line, Date)>,
    /// From rule version 5, for each reclassification in the order of execution, whether its goods moved after the
    /// superseded counts of their date. Only reports read it.
    pub post_count_flags: Vec<bool>,
}

/// Whether the last counts already reflect the entry, for the goods whose dates do not decide that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Answers {
    #[default]
    None,
    All(bool),
    /// One for each such item and lot, in the order of execution.
    Each(Vec<bool>),
    /// No count reflects the entry, whatever the dates are.
    IgnoreCounts,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CountFacts {
    pub has_unbooked_documents: bool,
    /// The first and last date on which the count may have been taken, if it states none.
    pub dates: Option<(Date, Date)>,
    /// The number of other depots' changes to the item that the node has taken into account.
    pub external_change_count: Option<u64>,
    /// Without it, every earlier entry precedes the count.
    pub cut_off: Option<CutOff>,
}

/// The position of a count among its depot's entries.
///
/// An entry that was pending at the count's admission may get another outcome than the predicted one. `difference`
/// does not depend on the entries that follow the count, and `later_change` not on those that precede it. A count that
/// has both is rejected unless they agree.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CutOff {
    /// The entries below this sequence number precede the count.
    pub end_sequence: u64,
    /// The number of entries from `end_sequence` on that may have been booked before the count was taken.
    pub uncertain_entry_count: u64,
    /// The later entries that also precede it, in ascending order.
    pub counted_ranges: Vec<Range<u64>>,
    /// From this sequence number on, the fields above count only the entries of clients. Those were pending, so entries
    /// that their node generates may overtake them.
    pub first_pending_sequence: Option<u64>,
    /// The change of the stock.
    pub difference: Option<i64>,
    /// The sum of the booked movements that follow the count.
    pub later_change: Option<i64>,
}

impl Answers {
    /// Returns the answer for the undecided item and lot with `index`.
    pub fn get_answer(&self, index: usize) -> Option<bool> {
        match self {
            Self::None => None,
            Self::All(is_counted) => Some(*is_counted),
            Self::Each(answers) => answers.get(index).copied(),
            Self::IgnoreCounts => Some(false),
        }
    }

    pub fn has_counted_goods(&self) -> bool {
        matches!(self, Self::All(true)) || matches!(self, Self::Each(answers) if answers.contains(&true))
    }
}

impl Facts {
    /// Returns whether any fact needs rule version 5.
    pub(crate) fn has_extension(&self) -> bool {
        self.accepted_on.is_some()
            || self.earlier_move_count.is_some()
            || !self.chosen_parcels.is_empty()
            || !self.post_count_flags.is_empty()
    }

    /// Returns the prefix, which is empty if nothing is stated.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        if self.has_extension() {
            let mut writer = FieldWriter::new();
            writer.write_option(self.accepted_on, FieldWriter::write_date);
            writer.write_option(self.earlier_move_count, |writer, count| writer.write_golomb(0, count.into()));
            writer.write_golomb(0, self.chosen_parcels.len() as u64);
            for (line, expires_on) in &self.chosen_parcels {
                write_line(&mut writer, line);
                writer.write_date(*expires_on);
            }
            let mut bytes = [vec![EXTENSION_BYTE], writer.into_bytes()].concat();
            if !self.post_count_flags.is_empty() {
                let mut writer = FieldWriter::new();
                write_flags(&mut writer, &self.post_count_flags);
                bytes.extend([EXTENSION_BYTE].into_iter().chain(writer.into_bytes()));
            }
            let (chosen_parcels, post_count_flags) = Default::default();
            let other_facts =
                Self { accepted_on: None, earlier_move_count: None, chosen_parcels, post_count_flags, ..self.clone() };
            return [bytes, other_facts.to_bytes()].concat();
        }
        if *self == Self::default() {
            return Vec::new();
        }
        let mut writer = FieldWriter::new();
        writer.write_fixed(PREFIX_TAG_BITS, PREFIX_TAG);
        match self.occurred_on {
            None => writer.write_fixed(SELECTOR_BITS, 0),
            Some(OccurredOn::Now) => writer.write_fixed(SELECTOR_BITS, 1),
            Some(OccurredOn::Unknown) => writer.write_fixed(SELECTOR_BITS, 2),
            Some(OccurredOn::Date(date)) => {
                writer.write_fixed(SELECTOR_BITS, 3);
                writer.write_date(date);
            }
        }
        let details = Self { occurred_on: None, offline_tag: None, ..self.clone() };
        if let Some(tag) = self.offline_tag {
            // Empty details announce the tag, so that no other entry needs a bit for it.
            writer.write_option(Some(&Self::default()), write_details);
            tag.write_fields(&mut writer);
            writer.write_option(Some(&details).filter(|&it| *it != create_offline_details()), write_details);
        } else {
            writer.write_option(Some(&details).filter(|&it| *it != Self::default()), write_details);
        }
        writer.into_bytes()
    }

    /// Splits the prefix, if `bytes` start with one, from the bytes after it. Accepts non-canonical encodings.
    pub(crate) fn split_first(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let Some(bytes) = bytes.strip_prefix(&[EXTENSION_BYTE]) else { return Self::split_unextended(bytes) };
        let mut reader = FieldReader::new(bytes);
        let accepted_on = reader.read_option(FieldReader::read_date)?;
        let earlier_move_count = reader.read_option(|reader| reader.read_golomb(0, "earlier_move_count"))?;
        let parcel_count: u8 = reader.read_golomb(0, "chosen_parcels")?;
        let read_parcel = |_| Ok((read_line(&mut reader)?, reader.read_date()?));
        let chosen_parcels = (0..parcel_count).map(read_parcel).collect::<Result<_, DecodeError>>()?;
        let (mut bytes, mut post_count_flags) = (reader.into_remainder(), Vec::new());
        if let Some(mut reader) = bytes.strip_prefix(&[EXTENSION_BYTE]).map(FieldReader::new) {
            post_count_flags = read_flags(&mut reader)?;
            bytes = reader.into_remainder();
        }
        let (facts, remainder) = Self::split_unextended(bytes)?;
        Ok((Self { accepted_on, earlier_move_count, chosen_parcels, post_count_flags, ..facts }, remainder))
    }

    fn split_unextended(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        if !starts_with_facts(bytes) {
            return Ok((Self::default(), bytes));
        }
        let mut reader = FieldReader::new(bytes);
        reader.read_fixed(PREFIX_TAG_BITS)?;
        let occurred_on = match reader.read_fixed(SELECTOR_BITS)? {
            0 => None,
            1 => Some(OccurredOn::Now),
            2 => Some(OccurredOn::Unknown),
            _ => Some(OccurredOn::Date(reader.read_date()?)),
        };
        let details = match reader.read_option(read_details)? {
            Some(details) if details == Self::default() => {
                let offline_tag = Some(OfflineTag::read_fields(&mut reader)?);
                Self { offline_tag, ..reader.read_option(read_details)?.unwrap_or_else(create_offline_details) }
            }
            details => details.unwrap_or_default(),
        };
        Ok((Self { occurred_on, ..details }, reader.into_remainder()))
    }
}

/// Returns the details of most offline entries: their goods have moved after every count that precedes them.
fn create_offline_details() -> Facts {
    Facts { answers: Answers::IgnoreCounts, ..Facts::default() }
}

/// Writes the facts other than `occurred_on` and `offline_tag`.
fn write_details(writer: &mut FieldWriter, facts: &Facts) {
    write_answers(writer, &facts.answers);
    writer.write_option(facts.receiver_end_sequence, |writer, sequence| {
        writer.write_golomb(SEQUENCE_ORDER, sequence);
        write_flags(writer, &facts.counted_loads);
    });
    writer.write_option(facts.supplier.as_deref(), FieldWriter::write_text);
    writer.write_option(facts.reference.as_deref(), FieldWriter::write_text);
    writer.write_option(facts.count.as_ref(), write_count_facts);
}

fn read_details(reader: &mut FieldReader) -> Result<Facts, DecodeError> {
    let mut facts = Facts { answers: read_answers(reader)?, ..Facts::default() };
    facts.receiver_end_sequence = reader.read_option(|it| it.read_golomb(SEQUENCE_ORDER, "sequence"))?;
    if facts.receiver_end_sequence.is_some() {
        facts.counted_loads = read_flags(reader)?;
    }
    facts.supplier = reader.read_option(|reader| reader.read_text("supplier"))?;
    facts.reference = reader.read_option(|reader| reader.read_text("reference"))?;
    facts.count = reader.read_option(read_count_facts)?;
    Ok(facts)
}

impl CountFacts {
    pub fn is_valid(&self) -> bool {
        self.cut_off.as_ref().is_none_or(|cut_off| {
            let mut changes = cut_off.difference.iter().chain(&cut_off.later_change).peekable();
            changes.peek().is_some()
                && changes.all(|change| change.unsigned_abs() <= MAX_STOCK)
                && cut_off.counted_ranges.len() <= MAX_COUNTED_RANGES
        })
    }
}

pub(crate) fn starts_with_facts(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|byte| u64::from(byte >> (u8::BITS - PREFIX_TAG_BITS)) == PREFIX_TAG)
}

fn write_answers(writer: &mut FieldWriter, answers: &Answers) {
    match answers {
        Answers::None => writer.write_fixed(SELECTOR_BITS, 0),
        Answers::All(is_counted) => {
            writer.write_fixed(SELECTOR_BITS, 1);
            writer.write_flag(*is_counted);
        }
        Answers::Each(answers) => {
            writer.write_fixed(SELECTOR_BITS, 2);
            write_flags(writer, answers);
        }
        Answers::IgnoreCounts => writer.write_fixed(SELECTOR_BITS, 3),
    }
}

fn read_answers(reader: &mut FieldReader) -> Result<Answers, DecodeError> {
    Ok(match reader.read_fixed(SELECTOR_BITS)? {
        0 => Answers::None,
        1 => Answers::All(reader.read_flag()?),
        2 => Answers::Each(read_flags(reader)?),
        _ => Answers::IgnoreCounts,
    })
}

fn write_flags(writer: &mut FieldWriter, flags: &[bool]) {
    writer.write_golomb(OFFSET_ORDER, flags.len() as u64);
    flags.iter().for_each(|&flag| writer.write_flag(flag));
}

fn read_flags(reader: &mut FieldReader) -> Result<Vec<bool>, DecodeError> {
    let flag_count: u16 = reader.read_golomb(OFFSET_ORDER, "answers")?;
    (0..flag_count).map(|_| reader.read_flag()).collect()
}

fn write_count_facts(writer: &mut FieldWriter, facts: &CountFacts) {
    writer.write_flag(facts.has_unbooked_documents);
    writer.write_option(facts.dates, |writer, (first_date, last_date)| {
        writer.write_date(first_date);
        writer.write_golomb(0, last_date.count_days_since(first_date).into());
    });
    writer.write_option(facts.external_change_count, |writer, count| writer.write_golomb(0, count));
    writer.write_option(facts.cut_off.as_ref(), |writer, cut_off| {
        writer.write_golomb(SEQUENCE_ORDER, cut_off.end_sequence);
        writer.write_golomb(0, cut_off.uncertain_entry_count);
        writer.write_golomb(0, cut_off.counted_ranges.len() as u64);
        let mut previous_bound = cut_off.end_sequence;
        for bound in cut_off.counted_ranges.iter().flat_map(|range| [range.start, range.end]) {
            writer.write_golomb(OFFSET_ORDER, bound - std::mem::replace(&mut previous_bound, bound));
        }
        writer.write_option(cut_off.first_pending_sequence, |writer, it| writer.write_golomb(SEQUENCE_ORDER, it));
        for change in [cut_off.difference, cut_off.later_change] {
            writer.write_option(change, |writer, change| {
                writer.write_flag(change < 0);
                writer.write_golomb(CHANGE_ORDER, change.unsigned_abs());
            });
        }
    });
}

fn read_count_facts(reader: &mut FieldReader) -> Result<CountFacts, DecodeError> {
    Ok(CountFacts {
        has_unbooked_documents: reader.read_flag()?,
        dates: reader.read_option(|reader| {
            let first_date = reader.read_date()?;
            Ok((first_date, first_date.add_days(reader.read_golomb(0, "dates")?)))
        })?,
        external_change_count: reader.read_option(|reader| reader.read_golomb(0, "external_change_count"))?,
        cut_off: reader.read_option(read_cut_off)?,
    })
}

fn read_cut_off(reader: &mut FieldReader) -> Result<CutOff, DecodeError> {
    let end_sequence: u64 = reader.read_golomb(SEQUENCE_ORDER, "sequence")?;
    let uncertain_entry_count = reader.read_golomb(0, "uncertain_entry_count")?;
    let (range_count, mut bound): (u8, _) = (reader.read_golomb(0, "counted_ranges")?, end_sequence);
    let mut read_bound = || {
        let offset = reader.read_golomb(OFFSET_ORDER, "counted_ranges")?;
        bound = bound.checked_add(offset).ok_or(DecodeError::OutOfRange("counted_ranges"))?;
        Ok::<_, DecodeError>(bound)
    };
    let counted_ranges =
        (0..range_count).map(|_| Ok(read_bound()?..read_bound()?)).collect::<Result<_, DecodeError>>()?;
    let first_pending_sequence = reader.read_option(|reader| reader.read_golomb(SEQUENCE_ORDER, "sequence"))?;
    let mut read_change = || {
        reader.read_option(|reader| {
            let sign = if reader.read_flag()? { -1 } else { 1 };
            Ok(sign * reader.read_golomb::<i64>(CHANGE_ORDER, "change")?)
        })
    };
    let (difference, later_change) = (read_change()?, read_change()?);
    Ok(CutOff { end_sequence, uncertain_entry_count, counted_ranges, first_pending_sequence, difference, later_change })
}
