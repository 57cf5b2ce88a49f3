//! What officers should know about an operation before they sign it.

use slotledger_client::Client;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{Lots, Transfers};
use slotledger_ledger::{AdminView, CardStatus, LotCode, Operation, Proposal, Registration, Update};

use super::{build::fetch_household, early_changes::read_host_date};

/// Returns the consequences of `operation` that its author may not intend.
pub fn collect_warnings(client: &Client, view: &AdminView, operation: &Operation) -> anyhow::Result<Vec<String>> {
    let mut warnings = Vec::new();
    if operation.rotation().is_some() && !matches!(operation, Operation::RotateLinkKey { .. }) {
        let proposals = view.scheduled.iter().filter(|proposal| proposal.operation.rotation().is_some());
        warnings.extend(proposals.map(|Proposal { nonce, .. }| {
            format!("whichever of this and the scheduled operation {nonce} applies second may be dropped")
        }));
    }
    match operation {
        Operation::RecallLot { item, lot } if !is_lot_held(client, item, lot)? => {
            warnings.push(format!("no depot holds lot {lot} of {item}, and none is in transit; check the code"));
        }
        &Operation::Update(Update::RegisterHouseholds { card, size, home_depot, .. }) => {
            let size = size.map_or_else(|| fetch_household(client, card).map(|household| household.size), Ok)?;
            let operation = Operation::RegisterHouseholds(vec![Registration { card, size, home_depot }]);
            return collect_warnings(client, view, &operation);
        }
        Operation::Update(update @ Update::ResizeHousehold { .. }) => {
            return collect_warnings(client, view, &Operation::Update(update.to_unconditional()));
        }
        Operation::RegisterHouseholds(registrations) => {
            if view.registered_count == 0 && registrations.iter().any(|registration| registration.size > 0) {
                warnings.push("after the first registration, unregistered cards are rejected unless officers have chosen `set-register-required false`".to_owned());
            }
            if let [registration] = registrations[..] {
                warnings.extend(check_registration(client, registration)?);
            }
        }
        Operation::SetDate(date) | Operation::Update(Update::SetDateApplyingScheduled { date }) => {
            let (today, ledger_date) = (read_host_date(&client.get_catalog()?), client.get_status()?.date);
            let due_proposals =
                view.scheduled.iter().filter(|it| it.get_effective_date().is_some_and(|due| due <= *date));
            warnings.extend(
                due_proposals
                    .map(|it| format!("this date also applies the scheduled operation with nonce {}", it.nonce)),
            );
            if *date != today {
                warnings.push(format!("{date} is not this computer's date, {today}; the ledger's is {ledger_date}"));
            }
        }
        Operation::RemoveDepot { depot, .. } => {
            warnings.push("removal is permanent; `suspend-depots` can be undone".to_owned());
            warnings.extend(check_departure(client, *depot)?);
        }
        Operation::SuspendDepots { depots, .. } => {
            for &depot in depots {
                warnings.extend(check_departure(client, depot)?);
            }
        }
        _ => {}
    }
    Ok(warnings)
}

fn is_lot_held(client: &Client, item: &str, lot: &LotCode) -> anyhow::Result<bool> {
    let (Lots { lots, .. }, Transfers { transfers }) =
        (client.get_lots(None)?.content, client.get_transfers(None)?.content);
    let mut views = lots.iter().chain(transfers.iter().flat_map(|transfer| &transfer.lots));
    Ok(views.any(|view| view.item == item && view.lot == *lot))
}

fn check_registration(client: &Client, registration: Registration) -> anyhow::Result<Option<String>> {
    let Registration { card, size, .. } = registration;
    let household = fetch_household(client, card)?;
    Ok(if household.card != card {
        Some(format!(
            "card {card} was replaced and stays blocked; the change applies to card {}, and `restore-card` undoes the replacement",
            household.card
        ))
    } else {
        (size == 0 && household.status == CardStatus::Unknown)
            .then(|| format!("card {card} is not in the register; check it"))
    })
}

fn check_departure(client: &Client, depot: NodeIndex) -> anyhow::Result<Option<String>> {
    let item_count = client.get_balances(Some(depot))?.content.balances.iter().filter(|row| row.stock > 0).count();
    let Transfers { transfers } = client.get_transfers(Some(depot))?.content;
    let line_count = transfers.iter().filter(|transfer| transfer.receiver == depot).count();
    Ok((item_count + line_count > 0).then(|| {
        format!(
            "depot {depot} has stock of {item_count} items, and {line_count} waybill lines are in transit to it; \
             afterwards `move-stock` moves the stock, and each sender can take its goods back with a `return` entry"
        )
    }))
}
