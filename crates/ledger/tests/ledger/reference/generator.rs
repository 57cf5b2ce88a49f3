//! Random requests and operations, from ranges so small that they interact and often break a rule.

use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{Card, Date, Ledger, Operation, ProvenKey};

use super::stock::get_expiry_date;
use crate::{
    fixture::{create_officer_key, seal_link_key},
    workload::create_key,
};

pub struct Generator {
    pub rng: ChaCha8Rng,
    /// Every card that was generated.
    pub cards: Vec<Card>,
}

impl Generator {
    /// Returns one of the first three members.
    pub fn choose_depot(&mut self, ledger: &Ledger) -> u16 {
        ledger.committee().members().iter().take(3).choose(&mut self.rng).unwrap()
    }

    pub fn generate_request(&mut self, ledger: &Ledger, depot: u16) -> Value {
        let (mut line, lines, card) =
            (self.generate_line(), [self.generate_line(), self.generate_line()], self.choose_card());
        let (rng, mut waybill) = (&mut self.rng, json!({"counterparty": 0, "waybill": 0}));
        let expires_on = line["lot"].as_str().map(|lot| get_expiry_date(&lot.parse().unwrap()));
        let (counterparty, sequence) =
            (rng.random_range(0..4), ledger.get_next_sequence(depot).saturating_sub(rng.random_range(0..25)));
        let (kind_index, loss_reason) = (rng.random_range(0..32), rng.random_bool(0.3).then_some("missing"));
        let transfers = ledger.get_transfers(Some(depot));
        let sent_waybill = transfers.iter().filter(|it| it.sender == depot).choose(rng).map_or(0, |it| it.waybill);
        if let Some(transfer) = transfers.iter().filter(|it| it.receiver == depot && kind_index < 4).choose(rng) {
            let lot = transfer.lots.choose(rng).filter(|_| rng.random()).map(|view| &view.lot);
            line = json!({"item": transfer.item, "quantity": rng.random_range(1..=transfer.remaining_quantity + 1), "lot": lot});
            waybill = json!({"counterparty": transfer.sender, "waybill": transfer.waybill});
        }
        let issued_on = ledger.date().add_days(1).subtract_days(rng.random_range(0..20));
        let parts = match kind_index {
            0 => vec![line, waybill, json!({"kind": "confirm", "waybill": null})],
            1 => vec![line, waybill, json!({"kind": "confirm", "loss_reason": loss_reason})],
            2 => vec![
                waybill,
                json!({"kind": "confirm", "lines": vec![line; rng.random_range(1..3)], "loss_reason": loss_reason}),
            ],
            3 => vec![waybill, json!({"kind": "return"})],
            4 => vec![json!({"kind": "return", "waybill": sent_waybill})],
            5..=7 => vec![line, json!({"kind": "receive", "quantity": 40, "expires_on": expires_on})],
            8..=10 => vec![line, json!({"kind": "issue", "household": card})],
            11 => vec![line, json!({"kind": "issue", "recipient": "clinic-1"})],
            12 => vec![json!({"kind": "basket", "lines": lines, "household": card})],
            13 => vec![line, json!({"kind": "late_issue", "household": card, "issued_on": issued_on})],
            24 => {
                let issued_on = ledger.date().subtract_days(rng.random_range(0..3));
                let goods = json!({"item": "amoxicillin", "quantity": line["quantity"], "issued_on": issued_on});
                vec![goods, json!({"kind": "late_issue", "recipient": "clinic-1"})]
            }
            14 => vec![line, json!({"kind": "transfer", "counterparty": counterparty})],
            15 => vec![json!({"kind": "transfer", "lines": lines, "counterparty": counterparty})],
            16 => vec![line, json!({"kind": "write_off"})],
            17 => vec![line, json!({"kind": "count", "quantity": rng.random_range(0..200), "expires_on": expires_on})],
            18 => {
                self.cards.push(format!("{}{}", ["N-", "100"].choose(rng).unwrap(), self.cards.len()).parse().unwrap());
                vec![json!({"kind": "replace_card", "household": card, "new_card": self.cards.last()})]
            }
            25 | 26 => {
                self.cards.push(format!("{}{}", ["N-", "100"].choose(rng).unwrap(), self.cards.len()).parse().unwrap());
                let (new_card, size) = (self.cards.iter().rev().take(3).choose(rng), rng.random_range(1..5));
                vec![match kind_index {
                    25 => json!({"kind": "register", "household": new_card, "size": size}),
                    _ => json!({"kind": "split_household", "household": card, "new_card": new_card, "size": 1}),
                }]
            }
            27 => {
                let (new_card, size) = (self.cards.choose(rng), rng.random::<bool>().then_some(1));
                vec![json!({"kind": "merge_household", "household": card, "new_card": new_card, "size": size})]
            }
            29 => vec![
                line,
                json!({"kind": "request_stock", "lot": null, "counterparty": loss_reason.and(Some(counterparty))}),
            ],
            30 => vec![json!({"kind": "message", "text": "Road closed", "counterparty": counterparty})],
            31 => vec![json!({"kind": "hold_lot", "item": "amoxicillin", "lot": rng.random_range(0..3).to_string()})],
            19 => vec![json!({"kind": "flag", "target_sequence": sequence})],
            20 => {
                vec![json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": "1", "expires_on": "2020-01-01"})]
            }
            _ => vec![json!({"kind": "reverse", "target_sequence": sequence})],
        };
        Value::Object(parts.iter().flat_map(|part| part.as_object().unwrap().clone()).collect())
    }

    /// Returns `None` if the drawn operation has no valid committee.
    pub fn generate_operation(&mut self, ledger: &Ledger) -> Option<Operation> {
        let (card, depot, committee) = (self.choose_card(), self.choose_depot(ledger), ledger.committee());
        let rng = &mut self.rng;
        let (item, lot) = (
            ["rice", "kerosene"].choose(rng),
            json!({"item": "amoxicillin", "lot": rng.random_range(0..3).to_string()}),
        );
        let create_new_key = || ProvenKey::new(&create_key(3000 + ledger.height() as u16));
        let operation = match rng.random_range(0..33) {
            0 => {
                json!({"set_item": {"code": "rice", "name": format!("Rice {depot}"), "category": "ration", "unit": "kg"}})
            }
            1 => json!({"set_ration": {"item": item, "household_limit": null, "period_days": null}}),
            2 | 3 => {
                json!({"set_ration": {"item": item, "household_limit": rng.random_range(5..60), "period_days": rng.random_range(1..=31)}})
            }
            4 => json!({"set_recipient": {"code": "clinic-1", "kind": "clinic", "is_suspended": rng.random::<bool>()}}),
            5 => json!({"set_register_required": rng.random::<bool>()}),
            6 => {
                let has_collected = |card: &Card| ledger.get_household(*card).allowances.iter().any(|it| it.used > 0);
                let card = self.cards.iter().copied().filter(has_collected).choose(rng).unwrap_or(card);
                json!({"restore_allowance": {"card": card, "item": item}})
            }
            7 => json!({"recall_lot": lot}),
            8 => json!({"release_lot": lot}),
            9 => json!({"set_date": ledger.date().add_days(rng.random_range(0..9))}),
            10 => {
                json!({"set_officers": {"threshold": 2, "keys": Vec::from_iter((0..3).map(|index| ProvenKey::new(&create_officer_key(index))))}})
            }
            11 | 27 => {
                let proposal = ledger.get_admin_view().scheduled.into_iter().choose(rng)?;
                let nonce = proposal.nonce + u64::from(rng.random_bool(0.2));
                json!({"cancel_scheduled": {"nonce": nonce, "effective_height": proposal.effective_height}})
            }
            12 if rng.random() => json!({"set_coordinators": {"depots": [depot, (depot + 1) % 7]}}),
            12 => json!({"set_weight": {"depot": depot, "weight": 5}}),
            13 => {
                let key = create_new_key();
                json!(Operation::ReplaceKey {
                    depot,
                    key,
                    rotation: seal_link_key(&committee.replace_key(depot, key.public_key).ok()?)
                })
            }
            14 if rng.random() => {
                let key = create_new_key();
                let rotation = seal_link_key(&committee.add_joining_depots(&[key.public_key]).ok()?);
                json!({"add_depots": {"depots": [{"key": key, "name": ""}], "rotation": rotation}})
            }
            14 => {
                let key = create_new_key();
                json!(Operation::AddDepot { key, rotation: seal_link_key(&committee.add_depot(key.public_key).ok()?) })
            }
            15 => {
                json!(Operation::RemoveDepot { depot, rotation: seal_link_key(&committee.remove_depot(depot).ok()?) })
            }
            16 => json!(Operation::RotateLinkKey { rotation: seal_link_key(committee) }),
            17 => json!(Operation::SuspendDepots {
                depots: vec![depot],
                rotation: seal_link_key(&committee.suspend_depots(&[depot]).ok()?)
            }),
            18 => {
                let depots = vec![ledger.get_admin_view().suspended_depots.pop()?];
                json!(Operation::ResumeDepots {
                    rotation: seal_link_key(&committee.resume_depots(&depots).ok()?),
                    depots
                })
            }
            19 if rng.random() => {
                let (from, end_sequence) = (rng.random_range(0..3), ledger.get_next_sequence(depot));
                json!({"move_stated_stock": {"from": from, "to": depot, "is_counted": false, "end_sequence": end_sequence}})
            }
            19 => json!({"move_stock": {"from": rng.random_range(0..3), "to": depot}}),
            20 => {
                json!({"undo_depots": {"depots": [depot], "since": ledger.date().subtract_days(rng.random_range(0..30))}})
            }
            21 => json!({"restore_card": {"card": card}}),
            22 => json!({"clear_home_depot": {"card": card}}),
            23 => json!({"set_depot_name": {"depot": depot, "name": format!("Site {depot}")}}),
            24 => json!({"set_late_issues": rng.random_bool(0.7).then(|| json!({"max_age_days": 12}))}),
            25 => json!({"set_depot_limits": {"daily_household_count": 1000, "daily_replacement_count": 1000}}),
            29 => {
                let (is_enabled, daily_count) =
                    (rng.random_bool(0.8), rng.random::<bool>().then(|| rng.random_range(1..4)));
                json!({"update": {"set_registration": {"is_enabled": is_enabled, "daily_count": daily_count, "max_size": 3}}})
            }
            index @ 30..=32 => {
                let changes = ledger.iter_provisional_changes(None).map(|view| view.change).choose_multiple(rng, 2);
                json!({if index == 30 { "revoke_households" } else { "confirm_households" }: changes})
            }
            26 => {
                let (size, home_depot) = (rng.random::<bool>().then_some(2), rng.random::<bool>().then_some(depot));
                json!({"update": {"register_households": {"card": card, "size": size, "home_depot": home_depot, "ends_suspension": true}}})
            }
            _ => {
                json!({"register_households": [{"card": card, "size": rng.random_range(0..4), "home_depot": rng.random::<bool>().then_some(depot)}]})
            }
        };
        Some(serde_json::from_value(operation).unwrap())
    }

    /// Returns a later date for some of the operations that a correction of the date takes back.
    pub fn generate_effective_date(&mut self, ledger: &Ledger, operation: &Operation) -> Option<Date> {
        let date = ledger.date().add_days(self.rng.random_range(1..20));
        let irreversible_names = ["set_officers", "set_date", "confirm_households", "revoke_households"];
        (operation.rotation().is_none()
            && !irreversible_names.contains(&operation.name())
            && self.rng.random_bool(0.25))
        .then_some(date)
    }

    /// Prefers the first cards, which the genesis registers.
    fn choose_card(&mut self) -> Card {
        let card_count = if self.rng.random() { 6 } else { self.cards.len() };
        self.cards[self.rng.random_range(0..card_count)]
    }

    fn generate_line(&mut self) -> Value {
        let item = *["rice", "kerosene", "amoxicillin"].choose(&mut self.rng).unwrap();
        let lot = (item == "amoxicillin" && self.rng.random_bool(0.7)).then(|| self.rng.random_range(0..3).to_string());
        json!({"item": item, "quantity": self.rng.random_range(1..15), "lot": lot})
    }
}
