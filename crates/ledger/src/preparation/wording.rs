//! Goods, counts and entries in a clerk's words.

use super::PastEntry;
use crate::{
    Catalog, ItemIndex, LotCode, Movement, MovementKind,
    state::{CountOrigin, LastCount},
};

/// Returns text such as "amoxicillin, lot A1".
pub(super) fn name_goods(catalog: &Catalog, item: ItemIndex, lot: Option<&LotCode>) -> String {
    let name = catalog.items[usize::from(item)].get_name();
    lot.map_or(name.to_owned(), |lot| format!("{name}, lot {lot}"))
}

/// Returns text such as "500 kg of rice".
pub(super) fn describe_goods(catalog: &Catalog, item: ItemIndex, lot: Option<&LotCode>, quantity: u64) -> String {
    format!("{} of {}", catalog.items[usize::from(item)].format_quantity(quantity), name_goods(catalog, item, lot))
}

/// Returns text such as "count 812 of 3 March".
pub(super) fn describe_count(count: &LastCount) -> String {
    let [first_date, last_date] = [count.dates.0, count.dates.1].map(|date| date.format_day_and_month());
    match count.origin {
        CountOrigin::Count if count.dates.0 == count.dates.1 => format!("count {} of {last_date}", count.sequence),
        CountOrigin::Count => format!("count {}, taken between {first_date} and {last_date}", count.sequence),
        CountOrigin::StockMove { .. } => format!("the officers' move of the whole stock on {last_date}"),
        CountOrigin::EarlierRules { is_logged: true } => {
            format!("the last count up to {last_date} (see entry {})", count.sequence)
        }
        CountOrigin::EarlierRules { is_logged: false } | CountOrigin::Evicted => {
            format!("the last count up to {last_date}, if there was one")
        }
    }
}

/// Returns text such as "entry 12 of 3 March, a receipt of 500 kg of rice". `goods` describes what `entry` moves.
pub(super) fn describe_entry(entry: &PastEntry, movement: Option<&Movement>, goods: &str, is_pending: bool) -> String {
    let name = match is_pending {
        true => "a waiting entry".to_owned(),
        false => format!("entry {} of {}", entry.sequence, entry.date.format_day_and_month()),
    };
    let Some(movement) = movement else { return format!("{name} of {goods}") };
    let event = match movement.kind {
        MovementKind::Receive => "a receipt",
        MovementKind::Issue
        | MovementKind::OverAllowance
        | MovementKind::BlockedCard
        | MovementKind::RecalledLot
        | MovementKind::TargetShift
        | MovementKind::UncheckedAllowance
        | MovementKind::Shortage => "an issue",
        MovementKind::LateIssue => "an issue on paper",
        MovementKind::TransferOut => "a shipment",
        MovementKind::TransferIn => "an arrival",
        MovementKind::WriteOff => "a write-off",
        MovementKind::CountAdjustment => "a count",
        MovementKind::TransitLoss => "a loss in transit",
    };
    match movement.is_reversal {
        true => format!("{name}, which takes back {event} of {goods} (before the count if that never happened)"),
        false => format!("{name}, {event} of {goods}"),
    }
}
