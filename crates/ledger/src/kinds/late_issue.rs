//! `late_issue`: books goods that have already left. It is reversed as an issue is.

use super::{
    Class, Kind, Properties,
    issue::{check_basket, read_basket, write_basket},
    tags::{SUBTAG_LATE_ISSUE, write_subtag},
};
use crate::{
    Beneficiary, CardNumber, Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, LateIssuePolicy, Line,
    Rejection, RequestError,
    fields::{FieldReader, FieldWriter, read_card, write_card},
    request::{FindCard, take_field},
    rules::{Executor, HandoverCharges, LaterChanges},
    state::{Handover, IssuedLine, UndoRecord},
};

/// Books goods that were handed over earlier, even beyond the household's allowance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateIssue {
    /// Who received the goods.
    pub beneficiary: Beneficiary,
    /// 1 to [`crate::MAX_BASKET_LINES`] lines.
    pub lines: Vec<Line>,
    /// The date of the handover, which selects the ration period.
    pub issued_on: Date,
}

impl LateIssue {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let (beneficiary, lines) = read_basket(reader, read_card)?;
        Ok(Self { beneficiary, lines, issued_on: reader.read_date()? })
    }

    pub(super) fn take_fields(
        request: &mut EntryRequest,
        catalog: &Catalog,
        find_card: FindCard,
    ) -> Result<Self, RequestError> {
        Ok(Self {
            lines: request.take_lines(catalog)?,
            beneficiary: request.take_beneficiary(catalog, find_card)?,
            issued_on: take_field(&mut request.issued_on, request.kind, "issued_on")?,
        })
    }
}

impl Kind for LateIssue {
    fn get_properties(&self) -> Properties<'_> {
        Properties {
            rule_version: 2,
            class: Class::Handover(self.beneficiary),
            lines: &self.lines,
            card: self.beneficiary.get_card(),
        }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_basket(self.beneficiary, &self.lines)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_LATE_ISSUE);
        write_basket(writer, self.beneficiary, &self.lines, write_card);
        writer.write_date(self.issued_on);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let request = EntryRequest::from_line_or_lines(EntryKind::LateIssue, self.lines, catalog);
        EntryRequest { issued_on: Some(self.issued_on), ..request.with_beneficiary(self.beneficiary, catalog) }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_late_issue(self.beneficiary, &self.lines, self.issued_on)
    }
}

impl Executor<'_> {
    /// The goods are gone, so a late issue is booked beyond the limit, to a blocked card and from an unusable lot too.
    fn execute_late_issue(&mut self, beneficiary: Beneficiary, lines: &[Line], date: Date) -> Result<(), Rejection> {
        let policy = self.acquire_late_issue_permit(date)?;
        let (first_card, HandoverCharges { charges, markers, .. }) = match self.resolve_beneficiary(beneficiary)? {
            Some(card) if self.has_version_5_rules() => self.charge_late_issue(card, lines, date, policy)?,
            Some(card) => self.charge_unordered_late_issue(card, lines, date, policy)?,
            None => (None, HandoverCharges::create_empty(lines)),
        };
        let mut issued_lines = Vec::with_capacity(lines.len());
        for (line, charge) in lines.iter().zip(charges) {
            issued_lines.push(IssuedLine { item: line.item, parcels: self.remove_issued_stock(line, date)?, charge });
        }
        self.record_markers(&markers);
        self.append_undo_record(&UndoRecord::LateIssue(Handover { card: first_card, date, lines: issued_lines }));
        Ok(())
    }

    /// Returns the first card of the household that it has charged, and the charges.
    fn charge_late_issue(
        &mut self,
        card: CardNumber,
        lines: &[Line],
        date: Date,
        policy: LateIssuePolicy,
    ) -> Result<(Option<CardNumber>, HandoverCharges), Rejection> {
        let position = self.find_position(card, date, 0);
        self.check_registered_on(&position, date)?;
        self.check_late_issue_home(&position, date, policy)?;
        // A late issue of today makes the household count as served, like any issue, but has a cap of its own.
        if date == self.globals.date {
            _ = self.count_past_handover(position.first_card, lines);
        }
        Ok((Some(position.first_card), self.charge_handover(position, lines, date, LaterChanges::FromDate(date))?))
    }
}
