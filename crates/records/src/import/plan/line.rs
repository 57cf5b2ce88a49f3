//! The unit of comparison. Lines are compared, and not entries, because a scan, a tally row and each earlier release group
//! the same goods into entries differently.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Card, Date, EntryKind, EntryRequest, LotCode, Quantity};

/// One item of an entry, or a whole entry that names no goods.
#[derive(Clone, Copy)]
pub(crate) struct Line<'a> {
    pub request: &'a EntryRequest,
    /// The index among the lines of `request`.
    pub index: usize,
    /// The kind, with [`EntryKind::Issue`] for a basket and a late issue.
    pub kind: EntryKind,
    /// Empty if the entry names no goods.
    pub item: &'a str,
    pub quantity: Option<&'a Quantity>,
    pub lot: Option<&'a LotCode>,
    /// The date of the event, if it is stated.
    pub date: Option<Date>,
    /// The hashes of the kind, the item and the other party.
    pub subject: [u64; 3],
}

type Party = (Option<Card>, Option<String>, Option<NodeIndex>, Option<u64>, Option<Card>);

impl<'a> Line<'a> {
    pub fn split_request(request: &'a EntryRequest, date: Option<Date>) -> Vec<Self> {
        let kind = match request.kind {
            EntryKind::Basket | EntryKind::LateIssue => EntryKind::Issue,
            kind => kind,
        };
        let party_hash = hash_key(get_party(request));
        let create_line = |index, item: &'a str, quantity, lot| {
            let subject = [hash_key(kind), hash_key(item.to_ascii_lowercase()), party_hash];
            Self { request, index, kind, item, quantity, lot, date, subject }
        };
        match request.lines.as_deref() {
            Some(lines @ [_, ..]) => (lines.iter().enumerate())
                .map(|(index, line)| create_line(index, &line.item, Some(&line.quantity), line.lot.as_ref()))
                .collect(),
            _ => {
                let item = request.item.as_deref().unwrap_or_default();
                vec![create_line(0, item, request.quantity.as_ref(), request.lot.as_ref())]
            }
        }
    }

    pub fn get_base_units(&self) -> Option<u64> {
        if let Some(&Quantity::BaseUnits(base_units)) = self.quantity { Some(base_units) } else { None }
    }

    pub fn has_same_subject(&self, other: &Self) -> bool {
        self.subject == other.subject && get_party(self.request) == get_party(other.request)
    }

    /// Returns whether `booked` has every field of this row but the quantity and the date. It may have more.
    pub fn has_same_fields(&self, booked: &Self) -> bool {
        fn is_kept<T: PartialEq>(value: Option<T>, booked_value: Option<T>) -> bool {
            value.is_none() || value == booked_value
        }
        let (row, entry) = (self.request, booked.request);
        self.has_same_subject(booked)
            && is_kept(self.lot, booked.lot)
            && is_kept(row.expires_on, entry.expires_on)
            && is_kept(row.waybill, entry.waybill)
            && is_kept(row.counterparty, entry.counterparty)
            && is_kept(row.reason_code, entry.reason_code)
            // Release 0.4.0 and earlier ones imported no receipt's reference or supplier.
            && (self.kind == EntryKind::Receive && entry.reference.is_none()
                || is_kept(row.reference.as_ref(), entry.reference.as_ref()))
            && (entry.supplier.is_none() || is_kept(row.supplier.as_ref(), entry.supplier.as_ref()))
            && row.loss_reason == entry.loss_reason
            && (entry.book_quantity.is_none() || is_kept(row.book_quantity.as_ref(), entry.book_quantity.as_ref()))
    }

    /// Returns whether this row has a supplier or a reference that `booked` lacks.
    pub fn adds_supplier_or_reference(&self, booked: &Self) -> bool {
        let (row, entry) = (self.request, booked.request);
        row.supplier.is_some() && entry.supplier.is_none() || row.reference.is_some() && entry.reference.is_none()
    }

    /// Returns whether the line may move or count the goods of `count`. A line without a lot may take any.
    pub fn may_have_goods(&self, count: &Self) -> bool {
        self.subject[1] == count.subject[1] && (self.lot.is_none() || self.lot == count.lot)
    }
}

fn get_party(request: &EntryRequest) -> Party {
    let recipient = request.recipient.as_ref().map(|code| code.to_ascii_lowercase());
    // The sender of a waybill that closed long ago may be unknown.
    let counterparty = request.counterparty.filter(|_| request.kind == EntryKind::Transfer);
    (request.household, recipient, counterparty, request.target_sequence, request.new_card)
}

pub(super) fn hash_key(key: impl Hash) -> u64 {
    FxBuildHasher.hash_one(key)
}
