//! Whether two requests may record the same event, judged by their content alone.

use slotledger_ledger::{
    Catalog, Date, EntryKind, EntryRequest, ItemIndex, LineRequest, LotCode, Movement, MovementKind, OccurredOn,
};

/// One line of a request, whatever names and units it was written with.
struct Goods {
    item: ItemIndex,
    quantity: Option<u64>,
    lot: Option<LotCode>,
}

/// A request, prepared for comparisons.
pub(super) struct Event<'a> {
    pub request: &'a EntryRequest,
    goods: Vec<Goods>,
    catalog: &'a Catalog,
}

/// Returns the letters and digits of `name` in lower case, if it has any.
fn normalize_name(name: &Option<String>) -> Option<String> {
    let characters = name.as_ref()?.chars().filter(|character| character.is_alphanumeric());
    Some(String::from_iter(characters.flat_map(char::to_lowercase))).filter(|name| !name.is_empty())
}

impl<'a> Event<'a> {
    /// Omits the lines whose items `catalog` lacks.
    pub fn new(request: &'a EntryRequest, catalog: &'a Catalog) -> Self {
        let lines =
            request.lines.iter().flatten().map(|LineRequest { item, quantity, lot, .. }| (item, Some(quantity), lot));
        let lines = lines.chain(request.item.iter().map(|item| (item, request.quantity.as_ref(), &request.lot)));
        let goods = lines.filter_map(|(name, quantity, lot)| {
            let item = catalog.find_item(name)?;
            let quantity = quantity.and_then(|quantity| quantity.to_base_units(catalog.get_item(item)?).ok());
            Some(Goods { item, quantity, lot: lot.clone() })
        });
        Self { request, goods: goods.collect(), catalog }
    }

    pub fn is_issue(&self) -> bool {
        matches!(self.request.kind, EntryKind::Issue | EntryKind::Basket | EntryKind::LateIssue)
    }

    pub fn is_household_issue(&self) -> bool {
        self.is_issue() && self.request.household.is_some()
    }

    pub fn has_goods(&self) -> bool {
        !self.goods.is_empty()
    }

    pub fn has_item(&self, item: ItemIndex) -> bool {
        self.goods.iter().any(|goods| goods.item == item)
    }

    /// Returns the date on which the goods moved, if the request states it.
    pub fn get_stated_date(&self) -> Option<Date> {
        match self.request.occurred_on {
            Some(OccurredOn::Date(date)) => Some(date),
            _ => self.request.issued_on,
        }
    }

    /// A line without a lot may be of any. So may a household's, which gets one ration whichever lot it is from.
    pub fn may_share_goods(&self, other: &Self) -> bool {
        let may_be_same_lot = |left: &Goods, right: &Goods| {
            self.is_household_issue() || left.lot.is_none() || right.lot.is_none() || left.lot == right.lot
        };
        self.goods
            .iter()
            .any(|left| other.goods.iter().any(|right| left.item == right.item && may_be_same_lot(left, right)))
    }

    /// Returns whether both move the same quantity of some item. A count moves nothing.
    pub fn has_equal_line(&self, other: &Self) -> bool {
        let is_equal = |left: &Goods, right: &Goods| (left.item, left.quantity) == (right.item, right.quantity);
        let mut moved_goods = self.goods.iter().filter(|goods| goods.quantity.is_some_and(|quantity| quantity > 0));
        self.request.kind != EntryKind::Count
            && moved_goods.any(|left| other.goods.iter().any(|right| is_equal(left, right)))
    }

    /// Returns whether both move the same total of every item.
    pub fn has_equal_quantities(&self, other: &Self) -> bool {
        let sum_quantities = |event: &Self, item| -> u64 {
            event
                .goods
                .iter()
                .filter(|goods| goods.item == item)
                .filter_map(|goods| goods.quantity)
                .fold(0, u64::saturating_add)
        };
        self.goods.iter().chain(&other.goods).all(|it| sum_quantities(self, it.item) == sum_quantities(other, it.item))
    }

    /// Returns a lot in `movements` that the request lacks, although it names lots of that item.
    pub fn find_other_lot<'b>(&self, movements: &'b [Movement]) -> Option<&'b LotCode> {
        movements.iter().filter(|it| it.kind == MovementKind::Issue).find_map(|Movement { item, lot, .. }| {
            let lots = || self.goods.iter().filter(|goods| goods.item == *item).map(|goods| &goods.lot);
            lot.as_ref().filter(|_| lots().any(Option::is_some) && lots().all(|other| other != lot))
        })
    }

    /// Returns whether both are of one kind of event, between the same parties, and of the same goods. The caller compares
    /// their households.
    pub fn resembles(&self, other: &Self) -> bool {
        let (left, right) = (self.request, other.request);
        if self.has_goods() && other.has_goods() && !self.may_share_goods(other) {
            return false;
        }
        // A depot's truck may have been booked as a supplier's.
        if let (EntryKind::Receive, EntryKind::Confirm) | (EntryKind::Confirm, EntryKind::Receive) =
            (left.kind, right.kind)
        {
            return self.has_equal_line(other);
        }
        let find_recipient = |request: &EntryRequest| self.catalog.find_recipient(request.recipient.as_deref()?);
        (left.kind == right.kind || self.is_issue() && other.is_issue())
            && find_recipient(left) == find_recipient(right)
            && (left.counterparty, left.target_sequence) == (right.counterparty, right.target_sequence)
            && (left.kind == EntryKind::ReplaceCard || left.new_card == right.new_card)
            && left.waybill.zip(right.waybill).is_none_or(|(left, right)| left == right)
    }

    /// Returns whether the request is a receipt that names its delivery note.
    pub fn has_delivery_note(&self) -> bool {
        self.request.kind == EntryKind::Receive && normalize_name(&self.request.reference).is_some()
    }

    /// Returns whether both have the same reference, if both have one.
    pub fn compare_references(&self, other: &Self) -> Option<bool> {
        Some(normalize_name(&self.request.reference)? == normalize_name(&other.request.reference)?)
    }

    /// Returns whether both book one delivery note. An equal quantity stands in for a supplier that is spelled differently.
    pub fn has_same_delivery_note(&self, other: &Self) -> bool {
        let is_same_supplier = normalize_name(&self.request.supplier) == normalize_name(&other.request.supplier);
        self.has_delivery_note()
            && self.compare_references(other) == Some(true)
            && (is_same_supplier || self.has_equal_line(other))
    }

    /// Returns the subject and the goods, in a clerk's words.
    pub fn describe_content(&self) -> String {
        let request = self.request;
        let subject = match (request.household, &request.recipient) {
            (Some(card), _) if self.is_issue() => format!("card {card}"),
            (_, Some(recipient)) => recipient.clone(),
            _ => request.kind.to_string().replace('_', " "),
        };
        let goods = self.goods.iter().filter_map(|Goods { item, quantity, lot }| {
            let item = self.catalog.get_item(*item)?;
            let quantity = quantity.map(|quantity| item.format_quantity(quantity) + " ").unwrap_or_default();
            let lot = lot.as_ref().map(|lot| format!(" (lot {lot})")).unwrap_or_default();
            Some(format!("{quantity}{}{lot}", item.get_name()))
        });
        let reference = request.reference.as_ref().map(|reference| format!("reference {reference}"));
        Vec::from_iter([subject].into_iter().chain(goods).chain(reference)).join(", ")
    }
}
