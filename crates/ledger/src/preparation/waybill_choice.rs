//! The question which waybill a confirmation without one is for. Trucks overtake each other, so the oldest waybill is a safe
//! default only if every choice gives the same stock.

use std::collections::BTreeSet;

use serde_json::json;

use super::{PrepareError, QueuePreview, wording::describe_goods};
use crate::{
    Answer, Confirm, Entry, EntryKind, EntryRequest, Question,
    state::{Waybill, sum_quantities},
};

impl QueuePreview {
    /// Fails if `request` confirms a part of the goods of several waybills that carry different lots.
    pub(super) fn check_waybill_choice<E>(&mut self, request: &EntryRequest) -> Result<(), PrepareError<E>> {
        if request.kind != EntryKind::Confirm || request.waybill.is_some() {
            return Ok(());
        }
        let entry = self.committed_ledger.resolve_request(request)?.decode();
        let Entry::Confirm(Confirm { line, counterparty: sender, .. }) = entry else { return Ok(()) };
        let (route, ledger) = (((self.depot, sender), line.item), self.execute_entries());
        let loads = ledger.state.scan::<Waybill>((route, 0)..=(route, u64::MAX)).filter_map(|(id, mut waybill)| {
            waybill.parcels.retain(|parcel| line.allows_parcel(parcel));
            (!waybill.parcels.is_empty()).then_some((id.1, waybill.parcels))
        });
        let loads = Vec::from_iter(loads);
        let lots = BTreeSet::from_iter(loads.iter().flat_map(|(_, parcels)| parcels).map(|parcel| &parcel.lot));
        let total_quantity: u64 = loads.iter().map(|(_, parcels)| sum_quantities(parcels)).sum();
        if loads.len() < 2 || lots.len() < 2 || line.quantity >= total_quantity {
            return Ok(());
        }
        let catalog = ledger.catalog();
        let sufficient_loads = loads.iter().filter(|(_, parcels)| sum_quantities(parcels) >= line.quantity);
        let answers = Vec::from_iter(sufficient_loads.map(|(number, parcels)| {
            let goods = parcels.iter().map(|it| describe_goods(catalog, line.item, it.lot_code(), it.quantity));
            let label = format!("Waybill {sender}-{number}: {}", Vec::from_iter(goods).join(", "));
            Answer::new(label, json!({"waybill": number}))
        }));
        let advice = match answers.is_empty() {
            true => "None has this quantity, so confirm each waybill by itself.",
            false => "Which one is this?",
        };
        let sender_name = catalog.get_depot_name(sender);
        let text = format!("The open waybills from {sender_name} have different lots or expiry dates. {advice}");
        Err(Question::new("waybill", text, answers).into())
    }
}
