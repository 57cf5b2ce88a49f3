//! The validated byte form of an entry.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Beneficiary, Boot, Count, Date, DecodeError, EncodeError, Entry, Issue, LateIssue, MAX_ENTRY_BYTES,
    MAX_REFERENCE_BYTES, OccurredOn, OfflineTag, Return, Reverse,
    compact::ByteString,
    fields::{CountFacts, Facts, Submitter, is_valid_text, starts_with_facts},
    kinds::{decode_entry, is_calendar_or_boot},
};

/// The canonical encoding of one entry: self-delimiting, byte-aligned and independent of the ledger's state.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EncodedEntry(Arc<[u8]>);

impl Entry {
    /// Decodes the entry at the start of `bytes`, without checking that the encoding is canonical.
    pub(crate) fn split_first_unchecked(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        decode_entry(Facts::split_first(Submitter::split_first(bytes)?.1)?.1)
    }

    /// Validates and encodes the entry.
    pub fn encode(&self) -> Result<EncodedEntry, EncodeError> {
        self.validate()?;
        EncodedEntry::check_length(self.to_bytes())
    }

    pub(crate) fn encode_with_facts(&self, facts: &Facts) -> Result<EncodedEntry, EncodeError> {
        if *facts == Facts::default() {
            return self.encode();
        }
        self.validate().and_then(|()| facts.validate(self))?;
        EncodedEntry::check_length([facts.to_bytes(), self.to_bytes()].concat())
    }
}

impl EncodedEntry {
    /// Returns the entry that announces the start of a node.
    pub fn boot(boot_id: u64) -> Self {
        Entry::Boot(Boot { boot_id }).encode().expect("every boot entry is valid")
    }

    /// Splits the entry at the start of `bytes` from the bytes after it.
    pub fn split_first(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (submitter, body) = Submitter::split_first(bytes)?;
        let (facts, body) = Facts::split_first(body)?;
        let (entry, remainder) = decode_entry(body)?;
        let mut encoded_entry = entry.encode_with_facts(&facts)?;
        if let Some(submitter) = submitter {
            if entry.is_system() || matches!(entry, Entry::Admin(_)) {
                return Err(DecodeError::OutOfRange("submitter"));
            }
            encoded_entry = Self::check_length([&submitter.to_bytes(), encoded_entry.as_bytes()].concat())?;
        }
        if encoded_entry.as_bytes() != &bytes[..bytes.len() - remainder.len()] {
            return Err(DecodeError::NonCanonical);
        }
        Ok((encoded_entry, remainder))
    }

    /// Validates `bytes` as exactly one entry.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match Self::split_first(bytes)? {
            (entry, []) => Ok(entry),
            (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
        }
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the entry's fields, which include neither its submitter nor its stated facts.
    pub fn decode(&self) -> Entry {
        Entry::split_first_unchecked(&self.0).expect("an EncodedEntry is validated on construction").0
    }

    /// Returns whether the entry carries stated facts, which [`Self::decode`] omits.
    pub fn has_facts(&self) -> bool {
        starts_with_facts(self.split_submitter().1)
    }

    /// Returns the tag of an entry of the offline counter. The ledger books such an entry once, however often it is sent.
    pub fn get_offline_tag(&self) -> Option<OfflineTag> {
        self.has_facts().then(|| self.get_facts().offline_tag)?
    }

    /// Returns the date on which a node accepted this move of persons, or found this late or dated issue permitted.
    pub fn get_accepted_on(&self) -> Option<Date> {
        self.get_facts().accepted_on
    }

    /// Returns the answer to the question `household_change` that this late or dated issue carries.
    pub fn get_earlier_move_count(&self) -> Option<u8> {
        self.get_facts().earlier_move_count
    }

    /// Returns, for each reclassification of this entry, whether its goods moved after the superseded counts of their
    /// date. It is empty if none did.
    pub fn get_post_count_flags(&self) -> Vec<bool> {
        self.get_facts().post_count_flags
    }

    pub(crate) fn get_facts(&self) -> Facts {
        Facts::split_first(self.split_submitter().1).expect("an EncodedEntry is validated on construction").0
    }

    /// Splits the encoding into the prefix that names the submitter, which may be empty, and the entry without it.
    pub fn split_submitter(&self) -> (&[u8], &[u8]) {
        let (_, body) = Submitter::split_first(&self.0).expect("an EncodedEntry is validated on construction");
        self.0.split_at(self.0.len() - body.len())
    }

    /// Splits the encoding into its prefixes, which name the submitter and state the facts, and the entry without them.
    pub fn split_prefixes(&self) -> (&[u8], &[u8]) {
        let (_, body) =
            Facts::split_first(self.split_submitter().1).expect("an EncodedEntry is validated on construction");
        self.0.split_at(self.0.len() - body.len())
    }

    /// Returns the entry without its submitter, its facts and `ignore_later_counts`. Two tries of one request are
    /// equal in this form.
    pub fn to_content(&self) -> Self {
        let mut entry = self.decode();
        match &mut entry {
            Entry::Count(Count { ignores_later_counts, .. })
            | Entry::Reverse(Reverse { ignores_later_counts, .. })
            | Entry::Return(Return { ignores_later_counts, .. }) => *ignores_later_counts = false,
            _ if self.has_facts() => {}
            _ => return self.without_submitter(),
        }
        entry.encode().expect("clearing its statements keeps an entry valid")
    }

    /// Returns the entry without its submitter.
    pub fn without_submitter(&self) -> Self {
        match self.split_submitter() {
            ([], _) => self.clone(),
            (_, body) => Self(body.into()),
        }
    }

    /// Returns the stated date on which the goods moved or were counted. Without one, the block's date applies.
    pub fn get_occurred_on(&self) -> Option<Date> {
        if let Entry::LateIssue(LateIssue { issued_on, .. }) = self.decode() {
            Some(issued_on)
        } else {
            Self::read_stated_date(&self.0)
        }
    }

    /// Returns the date in the `occurred_on` or `counted_on` of the encoding `bytes`, without decoding its other fields.
    pub fn read_stated_date(bytes: &[u8]) -> Option<Date> {
        Facts::split_first(Submitter::split_first(bytes).ok()?.1).ok()?.0.occurred_on?.to_date()
    }

    /// Returns whether this count states that every document of its time was booked.
    pub fn denies_unbooked_documents(&self) -> bool {
        self.get_facts().count.is_some_and(|count| !count.has_unbooked_documents)
    }

    /// Returns whether [`Self::includes_entry`] may depend on the generated entries.
    pub fn has_pending_cut_off(&self) -> bool {
        self.get_facts().count.and_then(|count| count.cut_off).is_some_and(|it| it.first_pending_sequence.is_some())
    }

    /// Returns whether this count includes the earlier client entry `sequence` of its depot. `count_generated` returns
    /// the number of entries in a range of sequence numbers that the depot's node generated.
    pub fn includes_entry(&self, sequence: u64, count_generated: impl Fn(std::ops::Range<u64>) -> u64) -> bool {
        let Some(cut_off) = self.get_facts().count.and_then(|count| count.cut_off) else { return true };
        let first_pending_sequence = cut_off.first_pending_sequence.filter(|&first| first < sequence);
        let number = sequence - first_pending_sequence.map_or(0, |first| count_generated(first..sequence));
        number < cut_off.end_sequence || cut_off.counted_ranges.iter().any(|range| range.contains(&number))
    }

    pub(crate) fn get_submitter(&self) -> Option<Submitter<'_>> {
        Submitter::split_first(&self.0).ok()?.0
    }

    /// Returns whether the entry is booked under the ledger's date, as all are but operations and a node's own entries.
    pub fn is_dated(&self) -> bool {
        self.decode().is_dated()
    }

    /// Returns whether the entry is a calendar or boot entry, without decoding it.
    pub(crate) fn affects_date(&self) -> bool {
        is_calendar_or_boot(self.0[0])
    }

    fn check_length(bytes: Vec<u8>) -> Result<Self, EncodeError> {
        if bytes.len() > MAX_ENTRY_BYTES { Err(EncodeError::TooLong(bytes.len())) } else { Ok(Self(bytes.into())) }
    }
}

impl fmt::Debug for EncodedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decode().fmt(formatter)?;
        if self.has_facts() { write!(formatter, " with {:?}", self.get_facts()) } else { Ok(()) }
    }
}

impl Serialize for EncodedEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        crate::compact::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for EncodedEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        crate::compact::deserialize(deserializer)
    }
}

impl Facts {
    /// Checks that `entry` takes these facts, and that their values are in range.
    fn validate(&self, entry: &Entry) -> Result<(), EncodeError> {
        for (name, text) in [("supplier", &self.supplier), ("reference", &self.reference)] {
            if let Some(text) = text.as_ref().filter(|text| !is_valid_text(text, MAX_REFERENCE_BYTES)) {
                return Err(EncodeError::InvalidText(name, text.clone()));
            }
        }
        let is_count = matches!(entry, Entry::Count(_));
        let has_origin = self.supplier.is_some() || self.reference.is_some();
        let is_move = matches!(entry, Entry::Household(_));
        let is_handover = entry.get_beneficiary().is_some();
        let is_arrival = entry.is_arrival();
        let is_valid = (entry.moves_stock() || *self == Self { accepted_on: self.accepted_on, ..Self::default() })
            && (is_handover
                || is_move
                || is_arrival
                || matches!(entry, Entry::Reverse(_))
                || self.accepted_on.is_none())
            && (is_handover || self.earlier_move_count.is_none())
            && self.chosen_parcels.iter().all(|(line, _)| {
                let is_named = entry.get_lines().iter().any(|it| (it.item, &it.lot) == (line.item, &line.lot));
                is_named && !is_count && line.lot.is_some() && (1..=crate::MAX_QUANTITY).contains(&line.quantity)
            })
            && (is_count || self.count.is_none())
            && (matches!(entry, Entry::Receive(_)) || !has_origin)
            && self.count.as_ref().is_none_or(CountFacts::is_valid)
            && self.offline_tag.is_none_or(|tag| self.is_valid_offline_entry(entry, tag));
        is_valid.then_some(()).ok_or(EncodeError::InvalidFacts)
    }

    fn is_valid_offline_entry(&self, entry: &Entry, tag: OfflineTag) -> bool {
        match entry {
            Entry::Issue(Issue { beneficiary: Beneficiary::Household(_), .. })
            | Entry::Receive(_)
            | Entry::Confirm(_)
            | Entry::ConfirmLines(_) => {
                tag.withdrawal.is_none() && matches!(self.occurred_on, Some(OccurredOn::Date(_)))
            }
            Entry::Reverse(_) => tag.withdrawal.is_some(),
            _ => false,
        }
    }
}

impl ByteString for EncodedEntry {
    fn to_byte_string(&self) -> Vec<u8> {
        self.as_bytes().to_vec()
    }

    fn from_byte_string(bytes: Vec<u8>) -> Result<Self, String> {
        Self::from_bytes(&bytes).map_err(|error| error.to_string())
    }
}
