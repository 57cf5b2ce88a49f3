//! The entry kinds. Each file has the fields, bits, validation, request, execution and reversal of one.
//!
//! `CONTRIBUTING.md` lists the steps that add a kind.

mod acknowledgement;
mod admin;
mod boot;
mod confirm;
mod correct_expiry;
mod count;
mod date_report;
mod flag;
mod household;
mod issue;
mod late_issue;
mod lot_hold;
mod message;
mod receive;
mod replace_card;
mod reverse;
mod stock_request;
mod tags;
mod transfer;
mod waybill_return;
mod write_off;

use std::fmt;

pub use self::{
    acknowledgement::Acknowledgement,
    boot::Boot,
    confirm::{Confirm, ConfirmLines},
    correct_expiry::CorrectExpiry,
    count::Count,
    date_report::DateReport,
    flag::FlagTarget,
    household::HouseholdEntry,
    issue::Issue,
    late_issue::LateIssue,
    lot_hold::{EmptyLotHold, LotHold},
    message::{MAX_DAILY_MESSAGES, Message},
    receive::Receive,
    replace_card::ReplaceCard,
    reverse::Reverse,
    stock_request::StockRequest,
    transfer::{Convoy, Transfer},
    waybill_return::Return,
    write_off::WriteOff,
};
pub(crate) use self::{
    lot_hold::LotHolds,
    message::MessageRecord,
    stock_request::{RequestLine, RequestRecord},
    tags::is_calendar_or_boot,
};
use crate::{
    Beneficiary, CardNumber, Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Fragment, Line, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter},
    request::FindCard,
    rules::Executor,
};

/// What the type of each variant of [`Entry`] provides. Its `read_fields` and `take_fields` are the inverses of
/// [`Kind::write_fields`] and [`Kind::into_request`].
trait Kind {
    fn get_properties(&self) -> Properties<'_>;

    /// Checks the constraints that the types of the fields do not express. It depends on no state.
    fn validate(&self) -> Result<(), EncodeError>;

    /// Writes the tag and the fields of a valid entry.
    fn write_fields(&self, writer: &mut FieldWriter);

    /// Returns the request without the stated facts, with quantities in base units.
    fn into_request(self, catalog: &Catalog) -> EntryRequest;

    /// Applies the entry, which the person named `submitter` has submitted. A rejection rolls back its writes.
    fn execute(self, executor: &mut Executor, submitter: Option<String>) -> Result<(), Rejection>;
}

/// What code outside a kind's file knows of an entry.
struct Properties<'a> {
    /// The earliest rule version that has the entry.
    rule_version: u32,
    class: Class,
    /// The goods that it moves or counts.
    lines: &'a [Line],
    /// The card that it looks up.
    card: Option<CardNumber>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// It hands goods over, and so appears in the distribution report.
    Handover(Beneficiary),
    /// It can change its depot's stock in another way.
    Stock,
    /// It changes a card or a household, so reports replay it.
    Register,
    /// Any other client's entry that is booked under the ledger's date.
    Record,
    /// A part of an officers' message.
    Operation,
    /// A node generates it.
    System,
}

macro_rules! define_entry {
    ($($variant:ident($kind:ty)),* $(,)?) => {
        /// A decoded entry. The submitting depot is given by the batch that contains it.
        #[derive(Clone, PartialEq, Eq)]
        pub enum Entry {
            $(#[doc = concat!("See [`", stringify!($kind), "`].")] $variant($kind)),*
        }

        $(impl From<$kind> for Entry {
            fn from(kind: $kind) -> Self {
                Self::$variant(kind)
            }
        })*

        impl Entry {
            fn get_properties(&self) -> Properties<'_> {
                match self { $(Self::$variant(kind) => kind.get_properties()),* }
            }

            pub(crate) fn validate(&self) -> Result<(), EncodeError> {
                match self { $(Self::$variant(kind) => kind.validate()),* }
            }

            fn write_fields(&self, writer: &mut FieldWriter) {
                match self { $(Self::$variant(kind) => kind.write_fields(writer)),* }
            }

            pub(crate) fn into_request(self, catalog: &Catalog) -> EntryRequest {
                match self { $(Self::$variant(kind) => kind.into_request(catalog)),* }
            }

            pub(crate) fn execute(self, executor: &mut Executor, submitter: Option<String>) -> Result<(), Rejection> {
                match self { $(Self::$variant(kind) => kind.execute(executor, submitter)),* }
            }
        }

        impl fmt::Debug for Entry {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self { $(Self::$variant(kind) => kind.fmt(formatter)),* }
            }
        }
    };
}

define_entry! {
    Receive(Receive),
    Issue(Issue),
    LateIssue(LateIssue),
    Transfer(Transfer),
    Convoy(Convoy),
    Confirm(Confirm),
    ConfirmLines(ConfirmLines),
    Return(Return),
    WriteOff(WriteOff),
    Count(Count),
    Reverse(Reverse),
    CorrectExpiry(CorrectExpiry),
    LotHold(LotHold),
    ReplaceCard(ReplaceCard),
    Household(HouseholdEntry),
    Flag(FlagTarget),
    StockRequest(StockRequest),
    Message(Message),
    Admin(Fragment),
    DateReport(DateReport),
    Boot(Boot),
    Acknowledgement(Acknowledgement),
}

/// Decodes the entry at the start of `bytes` and returns the bytes after it. Accepts non-canonical encodings.
pub(crate) fn decode_entry(bytes: &[u8]) -> Result<(Entry, &[u8]), DecodeError> {
    let mut reader = FieldReader::new(bytes);
    let entry = match reader.read_flag()? {
        false => Issue::read_short_form(&mut reader)?.into(),
        true => read_tagged_entry(&mut reader)?,
    };
    Ok((entry, reader.into_remainder()))
}

fn read_tagged_entry(reader: &mut FieldReader) -> Result<Entry, DecodeError> {
    Ok(match reader.read_fixed(tags::TAG_BITS)? {
        tags::TAG_RECEIVE => Receive::read_fields(reader)?.into(),
        tags::TAG_ISSUE => Issue::read_fields(reader)?.into(),
        tags::TAG_TRANSFER => Transfer::read_fields(reader)?.into(),
        tags::TAG_CONFIRM => Confirm::read_fields(reader)?.into(),
        tags::TAG_WRITE_OFF => WriteOff::read_fields(reader)?.into(),
        tags::TAG_COUNT => Count::read_fields(reader, false)?.into(),
        tags::TAG_REVERSE => Reverse::read_fields(reader, false)?.into(),
        tags::TAG_REPLACE_CARD => ReplaceCard::read_numeric_form(reader)?.into(),
        tags::TAG_CALENDAR => DateReport::read_fields(reader)?.into(),
        tags::TAG_BOOT => Boot::read_fields(reader)?.into(),
        tags::TAG_ADMIN => Fragment::read_fields(reader)?.into(),
        tags::TAG_INDEXED_ISSUE => Issue::read_indexed_form(reader)?.into(),
        tags::TAG_EXTENDED => read_extended_entry(reader)?,
        tags::TAG_CORRECTED_CALENDAR => DateReport::CorrectedCalendar { date: reader.read_date()? }.into(),
        _ => return Err(DecodeError::OutOfRange("kind")),
    })
}

fn read_extended_entry(reader: &mut FieldReader) -> Result<Entry, DecodeError> {
    Ok(match reader.read_fixed(tags::TAG_BITS)? {
        tags::SUBTAG_LATE_ISSUE => LateIssue::read_fields(reader)?.into(),
        tags::SUBTAG_CONVOY => Convoy::read_fields(reader)?.into(),
        tags::SUBTAG_CONFIRM_LINES => ConfirmLines::read_fields(reader)?.into(),
        tags::SUBTAG_RETURN => Return::read_fields(reader, false)?.into(),
        tags::SUBTAG_FLAG => FlagTarget::read_fields(reader)?.into(),
        tags::SUBTAG_CORRECT_EXPIRY => CorrectExpiry::read_fields(reader)?.into(),
        tags::SUBTAG_REPLACE_CARD => ReplaceCard::read_fields(reader)?.into(),
        tags::SUBTAG_UNCHECKED_REVERSE => Reverse::read_fields(reader, true)?.into(),
        tags::SUBTAG_UNCHECKED_RETURN => Return::read_fields(reader, true)?.into(),
        tags::SUBTAG_UNCHECKED_COUNT => Count::read_fields(reader, true)?.into(),
        tags::SUBTAG_HOUSEHOLD => HouseholdEntry::read_fields(reader)?.into(),
        tags::SUBTAG_ACKNOWLEDGEMENT => Acknowledgement::read_fields(reader)?.into(),
        tags::SUBTAG_STOCK_REQUEST => StockRequest::read_fields(reader)?.into(),
        tags::SUBTAG_MESSAGE => Message::read_fields(reader)?.into(),
        tags::SUBTAG_LOT_HOLD => LotHold::read_fields(reader)?.into(),
        _ => return Err(DecodeError::OutOfRange("kind")),
    })
}

impl Entry {
    /// Returns the entry for `request`, and takes out of it each field that its kind uses.
    pub(crate) fn take_fields(
        request: &mut EntryRequest,
        catalog: &Catalog,
        find_card: FindCard,
    ) -> Result<Self, RequestError> {
        Ok(match request.kind {
            EntryKind::Receive => Receive::take_fields(request, catalog)?.into(),
            EntryKind::Issue | EntryKind::Basket => Issue::take_fields(request, catalog, find_card)?.into(),
            EntryKind::LateIssue => LateIssue::take_fields(request, catalog, find_card)?.into(),
            EntryKind::Transfer => Transfer::take_fields(request, catalog)?,
            EntryKind::Confirm => Confirm::take_fields(request, catalog)?,
            EntryKind::Return => Return::take_fields(request)?.into(),
            EntryKind::WriteOff => WriteOff::take_fields(request, catalog)?.into(),
            EntryKind::Count => Count::take_fields(request, catalog)?.into(),
            EntryKind::Reverse => Reverse::take_fields(request)?.into(),
            EntryKind::CorrectExpiry => CorrectExpiry::take_fields(request, catalog)?.into(),
            EntryKind::HoldLot => LotHold::take_fields(request, catalog)?.into(),
            EntryKind::ReplaceCard => ReplaceCard::take_fields(request, find_card)?.into(),
            EntryKind::Register | EntryKind::SplitHousehold | EntryKind::MergeHousehold => {
                HouseholdEntry::take_fields(request, find_card)?.into()
            }
            EntryKind::Flag => FlagTarget::take_fields(request, find_card)?.into(),
            EntryKind::RequestStock => StockRequest::take_fields(request, catalog)?.into(),
            EntryKind::Message => Message::take_fields(request)?.into(),
            EntryKind::Admin => Fragment::take_fields(request)?.into(),
            EntryKind::Calendar | EntryKind::Boot | EntryKind::Acknowledgement => {
                return Err(RequestError::SystemKind(request.kind));
            }
        })
    }

    /// Encodes an entry that is valid, without its prefixes.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut writer = FieldWriter::new();
        self.write_fields(&mut writer);
        writer.into_bytes()
    }

    /// Returns the earliest rule version that has this entry.
    pub(crate) fn get_rule_version(&self) -> u32 {
        self.get_properties().rule_version
    }

    /// Returns whether the entry can change its depot's stock. Only such an entry takes stated facts.
    pub fn moves_stock(&self) -> bool {
        matches!(self.get_properties().class, Class::Handover(_) | Class::Stock)
    }

    /// Returns whether the entry books a delivery or a load that has reached its depot.
    pub(crate) fn is_arrival(&self) -> bool {
        matches!(self, Self::Receive(_) | Self::Confirm(_) | Self::ConfirmLines(_))
    }

    /// Returns who receives the goods, if the entry hands any over.
    pub fn get_beneficiary(&self) -> Option<Beneficiary> {
        if let Class::Handover(beneficiary) = self.get_properties().class { Some(beneficiary) } else { None }
    }

    /// Returns whether a [`RegisterHistory`](crate::RegisterHistory) needs the entry. It also needs the reversals of those.
    pub fn may_affect_register(&self) -> bool {
        match self.get_properties().class {
            Class::Register | Class::Operation | Class::System => true,
            Class::Handover(_) | Class::Stock | Class::Record => false,
        }
    }

    /// Returns whether the entry changes a card or a household.
    pub(crate) fn changes_household(&self) -> bool {
        self.get_properties().class == Class::Register
    }

    /// Returns the card that the entry looks up.
    pub(crate) fn get_card(&self) -> Option<CardNumber> {
        self.get_properties().card
    }

    /// Returns the goods that the entry moves or counts.
    pub fn get_lines(&self) -> &[Line] {
        self.get_properties().lines
    }

    /// Returns whether a node generates entries of this kind by itself, without a client's request.
    pub fn is_system(&self) -> bool {
        self.get_properties().class == Class::System
    }

    /// See [`EncodedEntry::is_dated`](crate::EncodedEntry::is_dated).
    pub fn is_dated(&self) -> bool {
        !matches!(self.get_properties().class, Class::Operation | Class::System)
    }

    /// Returns whether the entry tells what its depot knows of the date.
    pub fn is_date_report(&self) -> bool {
        matches!(self, Self::DateReport(_))
    }

    pub(crate) fn ignores_later_counts(&self) -> bool {
        matches!(
            self,
            Self::Count(Count { ignores_later_counts: true, .. })
                | Self::Reverse(Reverse { ignores_later_counts: true, .. })
                | Self::Return(Return { ignores_later_counts: true, .. })
        )
    }
}
