//! Random entries checked against a reference model and against conservation of stock.

use std::collections::HashMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{
    Beneficiary, Catalog, Confirm, Count, DateReport, Entry, Fragment, Genesis, Issue, Item, Ledger, Line,
    MovementKind, ReasonCode, Receive, Rejection, ReplaceCard, Reverse, Transfer, WriteOff,
};

use crate::{
    fixture::{DEPOT_COUNT, Fixture, create_parameters},
    workload::{Workload, create_block, create_items, create_key},
};

/// The five basic kinds within one period, without lots, waybills or a register.
#[derive(Default)]
struct ReferenceModel {
    stock: HashMap<(u16, u16), u64>,
    in_transit: HashMap<(u16, u16, u16), u64>,
    issued: HashMap<(u64, u16), u64>,
}

impl ReferenceModel {
    /// Returns `None` if the entry is rejected.
    fn apply_entry(&mut self, items: &[Item], depot: u16, entry: &Entry) -> Option<()> {
        let line = match entry {
            Entry::Issue(Issue { lines, .. }) => &lines[0],
            Entry::Receive(Receive { line, .. })
            | Entry::WriteOff(WriteOff { line, .. })
            | Entry::Transfer(Transfer { line, .. })
            | Entry::Confirm(Confirm { line, .. }) => line,
            _ => unreachable!("the workload has only the basic kinds"),
        };
        let (item, quantity) = (&items[usize::from(line.item)], line.quantity);
        let stock = self.stock.entry((depot, line.item)).or_insert(item.opening_stock);
        let is_arrival = matches!(entry, Entry::Receive(_) | Entry::Confirm(_));
        let new_stock = if is_arrival { *stock + quantity } else { stock.checked_sub(quantity)? };
        match *entry {
            Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), .. }) => {
                let issued = self.issued.entry((card, line.item)).or_default();
                *issued =
                    Some(*issued + quantity).filter(|&total| total <= item.household_limit.unwrap_or(u64::MAX))?;
            }
            Entry::Transfer(Transfer { counterparty, .. }) if counterparty == depot => return None,
            Entry::Transfer(Transfer { counterparty, .. }) => {
                *self.in_transit.entry((depot, counterparty, line.item)).or_default() += quantity
            }
            Entry::Confirm(Confirm { counterparty, .. }) => {
                let in_transit = self.in_transit.entry((counterparty, depot, line.item)).or_default();
                *in_transit = in_transit.checked_sub(quantity)?;
            }
            _ => {}
        }
        *stock = new_stock;
        Some(())
    }
}

#[test]
fn basic_kinds_match_the_reference_model() {
    let items = create_items(1);
    let genesis = Genesis::new(items.clone(), (0..20).map(|index| create_key(index).public_key())).unwrap();
    let (mut ledger, mut model, mut workload) =
        (Ledger::new(&genesis), ReferenceModel::default(), Workload::new(20, 5));
    for height in 1..=500 {
        let block = create_block(height, workload.by_ref().take(200));
        let execution = ledger.execute(&block).unwrap();
        for ((depot, entry), outcome) in block.iter_entries().zip(&execution.outcomes) {
            assert_eq!(
                outcome.is_applied(),
                model.apply_entry(&items, depot, &entry.decode()).is_some(),
                "{entry:?}: {outcome:?}"
            );
        }
        ledger.apply(execution);
    }
    assert!(model.stock.iter().all(|(&(depot, item), &stock)| ledger.get_stock(depot, item) == stock));
}

/// Draws from small ranges, a little beyond the valid ones, so that entries interact and often break a rule.
fn generate_entry(rng: &mut ChaCha8Rng, ledger: &Ledger) -> (u16, Entry) {
    let generate_line = |rng: &mut ChaCha8Rng| {
        let item = [0, 0, 3, 6, 6, 6, 7][rng.random_range(0..7)];
        let lot = rng
            .random_bool(if item == 6 { 0.7 } else { 0.02 })
            .then(|| rng.random_range(0..3).to_string().parse().unwrap());
        Line { item, quantity: rng.random_range(1..20), lot }
    };
    let (depot, counterparty, line) = (rng.random_range(0..4), rng.random_range(0..4), generate_line(rng));
    let generate_sequence =
        |rng: &mut ChaCha8Rng, depot| ledger.get_next_sequence(depot).saturating_sub(rng.random_range(0..20));
    let expires_on = line.lot.as_ref().map(|_| ledger.date().add_days(rng.random_range(0..3)));
    let (card, other_card) = (rng.random_range(0..12), rng.random_range(0..40));
    let entry = match rng.random_range(0..12) {
        0 => Entry::Receive(Receive { line, expires_on }),
        1 => Entry::Issue(Issue {
            beneficiary: Beneficiary::Household(other_card),
            lines: vec![line, generate_line(rng)],
        }),
        2 => Entry::Issue(Issue { beneficiary: Beneficiary::Recipient(counterparty), lines: vec![line] }),
        3 => Entry::Transfer(Transfer { line, counterparty }),
        4 => Entry::Confirm(Confirm { line, counterparty, waybill: None, loss_reason: None }),
        5 => Entry::Confirm(Confirm {
            line,
            counterparty,
            waybill: Some(generate_sequence(rng, counterparty)),
            loss_reason: Some(ReasonCode::Missing),
        }),
        6 => Entry::WriteOff(WriteOff { line, reason: None }),
        7 => Entry::Count(Count {
            line,
            book_quantity: rng.random_bool(0.9).then(|| rng.random_range(0..20)),
            expires_on,
            reason: None,
            ignores_later_counts: false,
        }),
        8 => Entry::Reverse(Reverse {
            sequence: generate_sequence(rng, depot),
            reason: None,
            ignores_later_counts: false,
        }),
        9 => Entry::ReplaceCard(ReplaceCard { old_card: card, new_card: other_card.into() }),
        10 => Entry::DateReport(DateReport::Calendar { date: ledger.date().add_days(rng.random_range(0..3)) }),
        _ => Entry::Admin(Fragment { index: rng.random_range(0..3), last_index: 2, data: vec![1; 40] }),
    };
    (depot, entry)
}

#[test]
fn movements_explain_all_stock_and_snapshots_continue_identically() {
    let mut rejection_codes = std::collections::HashSet::new();
    for seed in 0..10 {
        let (mut fixture, mut rng) = (Fixture::new(), ChaCha8Rng::seed_from_u64(seed));
        fixture.apply_operation(
            serde_json::json!({"register_households": [{"card": 1, "size": 3}, {"card": 2, "size": 1}]}),
        );
        fixture.apply_operation(serde_json::json!({"set_register_required": false}));
        let Catalog { items, .. } = create_parameters().catalog;
        let (mut stock_changes, mut transit_quantity) = (HashMap::<_, i64>::new(), 0);
        for _ in 0..150 {
            let restored_ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
            let block =
                create_block(fixture.ledger.height() + 1, (0..30).map(|_| generate_entry(&mut rng, &fixture.ledger)));
            let execution = fixture.commit_block(&block);
            assert_eq!(restored_ledger.execute(&block).unwrap().header, execution.header);
            rejection_codes
                .extend(execution.outcomes.iter().filter_map(|outcome| outcome.rejection().map(Rejection::code)));
            for movement in execution.movements {
                assert!(execution.outcomes[movement.entry_index].is_applied());
                if movement.kind == MovementKind::TransitLoss {
                    transit_quantity += movement.quantity;
                } else {
                    *stock_changes.entry((movement.depot, movement.item)).or_default() += movement.quantity;
                    transit_quantity -= movement.counterparty.map_or(0, |_| movement.quantity);
                }
            }
        }
        for (depot, (index, item)) in
            (0..DEPOT_COUNT).flat_map(|depot| (0..).zip(&items).map(move |item| (depot, item)))
        {
            let expected_stock = item.opening_stock as i64 + stock_changes.get(&(depot, index)).unwrap_or(&0);
            assert_eq!(fixture.ledger.get_stock(depot, index) as i64, expected_stock, "seed {seed}");
        }
        let transfers = fixture.ledger.get_transfers(None);
        assert_eq!(transfers.iter().map(|transfer| transfer.remaining_quantity as i64).sum::<i64>(), transit_quantity);
        let mut allowances = (0..40).flat_map(|card| fixture.ledger.get_household(card).allowances);
        assert!(allowances.all(|allowance| allowance.used <= allowance.limit), "seed {seed}");
    }
    assert!(rejection_codes.len() >= 18, "the entries reached only {rejection_codes:?}");
}
