//! The columns that an import understands, and their spellings.

/// A recognized column. All others are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Column {
    Id,
    /// KoboToolbox's identifier of a submission. Unlike `_uuid`, it does not change when the submission is edited.
    RootUuid,
    /// KoboToolbox's `_id`, which is unique on one server.
    #[strum(serialize = "_id")]
    SubmissionId,
    Depot,
    Kind,
    Item,
    Quantity,
    /// A quantity that makes its row a count.
    Counted,
    Unit,
    Household,
    Counterparty,
    Recipient,
    Lot,
    ExpiresOn,
    Waybill,
    LossReason,
    ReasonCode,
    BookQuantity,
    TargetSequence,
    NewCard,
    Size,
    HomeDepot,
}

impl Column {
    /// Matches a header cell without regard to case, punctuation, a form group's prefix or a bracketed suffix.
    pub fn from_name(name: &str) -> Option<Self> {
        let name = split_unit(name).0.rsplit('/').next()?;
        // KoboToolbox's own columns, such as `_uuid` and `_status`, start with an underscore.
        if name.starts_with('_') {
            return name.eq_ignore_ascii_case("_id").then_some(Self::SubmissionId);
        }
        let key: String = name.chars().filter(|character| character.is_alphanumeric()).collect();
        Some(match key.to_ascii_lowercase().as_str() {
            "id" | "entryid" => Self::Id,
            "rootuuid" => Self::RootUuid,
            "depot" => Self::Depot,
            "kind" | "entrykind" | "entrytype" => Self::Kind,
            "item" | "itemcode" | "productcode" => Self::Item,
            "quantity" | "qty" => Self::Quantity,
            "counted" | "countedquantity" | "physicalqoh" => Self::Counted,
            "unit" => Self::Unit,
            "household" | "householdid" | "householdnumber" | "card" | "cardnumber" => Self::Household,
            "counterparty" => Self::Counterparty,
            "recipient" => Self::Recipient,
            "lot" | "lotnumber" => Self::Lot,
            "expireson" | "expiry" | "expirydate" | "expirationdate" => Self::ExpiresOn,
            "waybill" | "waybillnumber" => Self::Waybill,
            "lossreason" => Self::LossReason,
            "reasoncode" => Self::ReasonCode,
            "bookquantity" => Self::BookQuantity,
            "targetsequence" => Self::TargetSequence,
            "newcard" => Self::NewCard,
            "size" | "householdsize" | "familysize" => Self::Size,
            "homedepot" => Self::HomeDepot,
            _ => return None,
        })
    }

    /// Returns whether a row that names `columns` can be the header of entries, counts or a register.
    pub fn is_header(columns: &[Self]) -> bool {
        let pairs = [
            [Self::Item, Self::Quantity],
            [Self::Item, Self::Counted],
            [Self::Kind, Self::TargetSequence],
            [Self::Kind, Self::NewCard],
            [Self::Household, Self::Size],
        ];
        pairs.iter().any(|pair| pair.iter().all(|column| columns.contains(column)))
    }
}

/// Splits a header cell such as `Quantity (kg)` into the name and the bracketed text.
pub(super) fn split_unit(name: &str) -> (&str, Option<&str>) {
    match name.strip_suffix([')', ']']).and_then(|rest| rest.split_once(['(', '['])) {
        Some((name, unit)) => (name, Some(unit.trim())),
        None => (name, None),
    }
}
