//! An entry as the flat fields that the codec models.

use slotledger_ledger::{
    Beneficiary, Confirm, Date, EncodedEntry, Entry, Issue, Line, REGISTER_INDEX_BASE, ReasonCode, Receive, Transfer,
    WriteOff,
};
use strum::VariantArray;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, VariantArray)]
pub enum Kind {
    #[default]
    CardIssue,
    RegisterIssue,
    /// Any entry of another kind, as bytes.
    Raw,
    RecipientIssue,
    Transfer,
    Confirm,
    Receive,
    WriteOff,
}

impl Kind {
    pub fn is_issue(self) -> bool {
        matches!(self, Self::CardIssue | Self::RegisterIssue | Self::RecipientIssue)
    }
}

/// A [`Line`] that is not validated.
#[derive(Clone, Debug, Default)]
pub struct RowLine {
    pub item: u64,
    pub quantity: u64,
    /// Empty for a line without a lot.
    pub lot: Vec<u8>,
}

/// The fields that a kind lacks have their default values.
#[derive(Clone, Debug, Default)]
pub struct Row {
    pub kind: Kind,
    /// The two parts of the entry's prefix. The rows of one sheet mostly share them.
    pub submitter: Vec<u8>,
    pub facts: Vec<u8>,
    /// The card, register index, recipient or other depot.
    pub party: u64,
    pub lines: Vec<RowLine>,
    /// The waybill of a confirmation, or the expiry date of received stock.
    pub detail: Option<u64>,
    /// The index of the reason code plus 1, or 0.
    pub reason: u64,
    /// The entry after its prefix, if `kind` is [`Kind::Raw`].
    pub raw_bytes: Vec<u8>,
}

impl Row {
    pub fn from_entry(entry: &EncodedEntry) -> Self {
        let (prefix, body) = entry.split_prefixes();
        let (submitter, facts) = prefix.split_at(entry.split_submitter().0.len());
        let create_row = |kind, party: u64, lines: &[Line], reason: Option<ReasonCode>| Self {
            kind,
            submitter: submitter.to_vec(),
            facts: facts.to_vec(),
            party,
            lines: lines.iter().map(RowLine::from_line).collect(),
            reason: reason.map_or(0, |reason| reason as u64 + 1),
            ..Self::default()
        };
        let create_raw_row = || Self { raw_bytes: body.to_vec(), ..create_row(Kind::Raw, 0, &[], None) };
        match entry.decode() {
            Entry::Issue(Issue { beneficiary, lines }) => match beneficiary {
                Beneficiary::Household(card @ REGISTER_INDEX_BASE..) => {
                    create_row(Kind::RegisterIssue, card - REGISTER_INDEX_BASE, &lines, None)
                }
                Beneficiary::Household(card) => create_row(Kind::CardIssue, card, &lines, None),
                Beneficiary::Recipient(recipient) => create_row(Kind::RecipientIssue, recipient.into(), &lines, None),
            },
            Entry::Transfer(Transfer { line, counterparty }) => {
                create_row(Kind::Transfer, counterparty.into(), &[line], None)
            }
            Entry::Confirm(Confirm { line, counterparty, waybill, loss_reason }) => {
                Self { detail: waybill, ..create_row(Kind::Confirm, counterparty.into(), &[line], loss_reason) }
            }
            Entry::Receive(Receive { line, expires_on }) => {
                let detail = expires_on.map(|date| date.to_epoch_days().into());
                Self { detail, ..create_row(Kind::Receive, 0, &[line], None) }
            }
            Entry::WriteOff(WriteOff { line, reason }) => create_row(Kind::WriteOff, 0, &[line], reason),
            _ => create_raw_row(),
        }
    }

    /// Returns `None` if the fields are not those of a valid entry.
    pub fn to_entry(&self) -> Option<EncodedEntry> {
        let body = match self.kind {
            Kind::Raw => EncodedEntry::from_bytes(&self.raw_bytes).ok()?,
            _ => self.build_modelled_entry()?.encode().ok()?,
        };
        if self.submitter.is_empty() && self.facts.is_empty() {
            return Some(body);
        }
        EncodedEntry::from_bytes(&[&self.submitter, &self.facts, body.as_bytes()].concat()).ok()
    }

    fn build_modelled_entry(&self) -> Option<Entry> {
        let build_line = || self.lines.first()?.to_line();
        let build_issue = |beneficiary| {
            Some(Entry::Issue(Issue {
                beneficiary,
                lines: self.lines.iter().map(RowLine::to_line).collect::<Option<_>>()?,
            }))
        };
        let reason = match self.reason.checked_sub(1) {
            Some(index) => Some(*ReasonCode::VARIANTS.get(usize::try_from(index).ok()?)?),
            None => None,
        };
        match self.kind {
            Kind::CardIssue => build_issue(Beneficiary::Household(self.party)),
            Kind::RegisterIssue => build_issue(Beneficiary::Household(self.party.checked_add(REGISTER_INDEX_BASE)?)),
            Kind::RecipientIssue => build_issue(Beneficiary::Recipient(self.party.try_into().ok()?)),
            Kind::Transfer => {
                Some(Entry::Transfer(Transfer { line: build_line()?, counterparty: self.party.try_into().ok()? }))
            }
            Kind::Confirm => {
                let counterparty = self.party.try_into().ok()?;
                Some(Entry::Confirm(Confirm {
                    line: build_line()?,
                    counterparty,
                    waybill: self.detail,
                    loss_reason: reason,
                }))
            }
            Kind::Receive => {
                let expires_on = self.detail.map(u16::try_from).transpose().ok()?.map(Date::from_epoch_days);
                Some(Entry::Receive(Receive { line: build_line()?, expires_on }))
            }
            Kind::WriteOff => Some(Entry::WriteOff(WriteOff { line: build_line()?, reason })),
            Kind::Raw => None,
        }
    }
}

impl RowLine {
    fn from_line(line: &Line) -> Self {
        let lot = line.lot.as_ref().map_or_else(Vec::new, |lot| lot.as_str().into());
        Self { item: line.item.into(), quantity: line.quantity, lot }
    }

    fn to_line(&self) -> Option<Line> {
        let lot = if self.lot.is_empty() { None } else { Some(str::from_utf8(&self.lot).ok()?.parse().ok()?) };
        Some(Line { item: self.item.try_into().ok()?, quantity: self.quantity, lot })
    }
}
