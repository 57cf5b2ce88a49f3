//! Reports use the register and the dates that the ledger had, whatever officers and depots did to them.

mod chain;

use std::{collections::BTreeMap, io::Cursor};

use chain::{Chain, create_genesis};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{
    Card, Date, EncodedEntry, Genesis, LateIssuePolicy, OfflineTag, Operation, Proposal, RULE_VERSION, RegisterHistory,
    Registration, Update,
};
use slotledger_records::{
    archive::Archive,
    report::{
        DistributionRow, ExceptionKind, ExceptionRow, Month, build_distribution_report, build_exception_report,
        build_monthly_report, sum_exceptions,
    },
};

type TestArchive = Archive<Cursor<Vec<u8>>>;

fn create_chain(rule_version: u32) -> Chain<Vec<u8>> {
    let mut parameters = create_genesis(4, Vec::new()).parameters().clone();
    parameters.rule_version = rule_version;
    if rule_version == 1 {
        parameters.proofs_of_possession.clear();
        (parameters.catalog.late_issues, parameters.catalog.depots) = (None, Vec::new());
    }
    Chain::new(Vec::new(), &Genesis::from_parameters(parameters).unwrap())
}

impl Chain<Vec<u8>> {
    fn enable_registration(&mut self) {
        let policy = Update::SetRegistration { is_enabled: Some(true), daily_count: None, max_size: None };
        self.append_operation(Operation::Update(policy));
    }
}

fn open_archive(chain: Chain<Vec<u8>>) -> TestArchive {
    Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap()
}

fn parse_date(text: &str) -> Date {
    text.parse().unwrap()
}

fn create_registration(card: u64, size: u8, home_depot: Option<u16>) -> Operation {
    Operation::RegisterHouseholds(vec![Registration { card: Card::Number(card), size, home_depot }])
}

/// Returns the valley's households, persons and quantity of the one item that was handed over in `month`.
fn get_distribution(archive: &TestArchive, month: &str) -> Option<(u64, u64, String)> {
    let rows = build_distribution_report(archive, month.parse().unwrap(), None).unwrap().rows;
    let describe_row = |row: &DistributionRow| (row.households, row.persons, json!(row)["quantity"].to_string());
    rows.last().map(describe_row)
}

fn list_exceptions(archive: &TestArchive, month: Month) -> Vec<ExceptionRow> {
    build_exception_report(archive, month, None, |proposal, _| proposal.operation.name().to_owned()).unwrap().rows
}

fn create_late_issue(issued_on: &str) -> Value {
    json!({"kind": "late_issue", "item": "rice", "quantity": 20, "household": 18, "issued_on": issued_on})
}

#[test]
fn household_that_is_registered_within_the_month_counts_once() {
    let mut chain = create_chain(RULE_VERSION);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 10, "household": 17});
    chain.apply_request(0, "amina", issue.clone());
    chain.append_operation(create_registration(17, 5, None));
    chain.apply_request(0, "amina", issue);
    assert_eq!(get_distribution(&open_archive(chain), "2025-01"), Some((1, 1, "20".into())));
}

#[test]
fn published_operations_count_from_their_approval_and_dropped_ones_never() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(18, 2, None));
    let restoration = Operation::RestoreAllowance { card: Card::Number(18), item: "rice".into() };
    let dropped_operation = Operation::ClearHomeDepot { card: Card::Number(18) };
    let approval = chain.publish_operations(1, vec![restoration, dropped_operation, create_registration(18, 7, None)]);
    chain.publish_operations(2, vec![create_registration(19, 9, None)]);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 10, "household": 18});
    chain.apply_request(0, "amina", issue.clone());
    chain.submit_proposal(Operation::RestoreCard { card: Card::Number(18) }, 0);
    chain.append_date(parse_date("2025-01-10"));
    chain.append_entries(approval, true);
    chain.append_date(parse_date("2025-02-02"));
    chain.apply_request(0, "amina", issue);
    let archive = open_archive(chain);
    assert_eq!(["2025-01", "2025-02"].map(|month| get_distribution(&archive, month).unwrap().1), [2, 7]);
    let describe_proposal = |it: &Proposal, _: &_| format!("{} {}", it.nonce, it.operation.name());
    let rows = build_exception_report(&archive, "2025-01".parse().unwrap(), None, describe_proposal).unwrap().rows;
    let details = Vec::from_iter(rows.into_iter().filter_map(|row| row.detail));
    assert_eq!(details, ["0 register_households", "2 restore_allowance. 4 register_households"]);
}

#[test]
fn card_replacement_at_a_depot_of_a_wave_keeps_the_household() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(18, 3, None));
    chain.append_wave(slotledger_crypto::SecretKey::from_seed(&[9; 32]));
    let create_issue = |card: u64| json!({"kind": "issue", "item": "rice", "quantity": 10, "household": card});
    chain.apply_request(0, "amina", create_issue(18));
    chain.apply_request(4, "bao", json!({"kind": "replace_card", "household": 18, "new_card": 19}));
    chain.apply_request(0, "amina", create_issue(19));
    assert_eq!(get_distribution(&open_archive(chain), "2025-01"), Some((1, 3, "20".into())));
}

#[test]
fn late_issue_has_the_size_at_its_handover() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(18, 2, None));
    chain.append_date(parse_date("2025-02-02"));
    chain.append_operation(create_registration(18, 7, None));
    chain.apply_request(0, "bao", create_late_issue("2025-01-20"));
    assert_eq!(get_distribution(&open_archive(chain), "2025-01"), Some((1, 2, "20".into())));
}

#[test]
fn exceptions_mark_the_items_of_a_late_issue_that_exceed_the_allowance_of_its_period() {
    let mut chain = create_chain(RULE_VERSION);
    let create_issue = |quantity: u64| json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": 18});
    chain.apply_request(1, "amina", create_issue(30));
    chain.append_date(parse_date("2025-02-02"));
    chain.apply_request(1, "amina", create_issue(31));
    // The limit is 50, which the first row reaches exactly.
    chain.apply_request(0, "bao", create_late_issue("2025-01-20"));
    chain.apply_request(0, "bao", create_late_issue("2025-01-21"));
    let lines = json!([{"item": "oil", "quantity": 1}, {"item": "rice", "quantity": 20}]);
    let basket = json!({"kind": "late_issue", "lines": lines, "household": 18, "issued_on": "2025-02-02"});
    chain.apply_request(0, "bao", basket);
    let rows = list_exceptions(&open_archive(chain), "2025-02".parse().unwrap());
    let (details, marked) =
        (Vec::from_iter(rows.iter().map(|row| row.detail.as_deref())), Some("over the household's allowance"));
    assert_eq!(details, [None, marked, None, marked]);
}

#[test]
fn household_has_the_size_of_a_paper_issue_that_precedes_its_first_booking() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(18, 4, None));
    chain.append_date(parse_date("2025-01-12"));
    chain.append_operation(create_registration(18, 6, None));
    chain.apply_request(0, "amina", json!({"kind": "issue", "item": "rice", "quantity": 10, "household": 18}));
    chain.apply_request(0, "bao", create_late_issue("2025-01-05"));
    assert_eq!(get_distribution(&open_archive(chain), "2025-01"), Some((1, 4, "30".into())));
}

#[test]
fn set_back_that_is_undone_leaves_the_months_as_they_were() {
    let issue =
        |quantity: u64| json!({"kind": "issue", "item": "diesel", "quantity": quantity, "recipient": "clinic-1"});
    for (rule_version, is_undone_by_depots, wrong_dates) in [
        (1, false, &["2025-01-03"][..]),
        (2, false, &["2025-01-03"]),
        (3, false, &["2025-01-03"]),
        (3, true, &["2025-01-03"]),
        (3, false, &["2025-02-20", "2025-01-03"]),
        (3, false, &["2025-01-03", "2025-03-01", "2025-01-03"]),
        (3, false, &["2030-03-01", "2025-01-03"]),
        // Version 4 rejects these set-backs.
        (RULE_VERSION, false, &["2025-02-20", "2025-01-03"]),
        (RULE_VERSION, false, &["2030-03-01", "2025-01-03"]),
    ] {
        let mut chain = create_chain(rule_version);
        for (date, quantity) in [("2025-01-05", 10), ("2025-02-05", 20), ("2025-03-01", 30)] {
            chain.append_date(parse_date(date));
            chain.apply_request(0, "amina", issue(quantity));
        }
        for date in wrong_dates {
            chain.append_operation(Operation::SetDate(parse_date(date)));
            chain.apply_request(0, "amina", issue(1));
        }
        chain.apply_request(0, "bao", json!({"kind": "count", "item": "diesel", "quantity": 5}));
        match is_undone_by_depots {
            true => chain.append_date(parse_date("2025-03-01")),
            false if rule_version >= 4 => chain.append_true_date(parse_date("2025-03-01")),
            false => chain.append_operation(Operation::SetDate(parse_date("2025-03-01"))),
        }
        let archive = open_archive(chain);
        let actual = ["2025-01", "2025-02", "2025-03"].map(|month| {
            let rows = build_monthly_report(&archive, month.parse().unwrap(), Some(0)).unwrap().rows;
            let row = rows.into_iter().find(|row| row.item == "diesel").unwrap();
            assert_eq!(get_distribution(&archive, month).map(|row| row.2), Some(row.issued.to_string()));
            (row.issued, row.last_counted_on)
        });
        let march = (30 + wrong_dates.len() as i128, Some(parse_date("2025-03-01")));
        assert_eq!(actual, [(10, None), (20, None), march], "{wrong_dates:?}");
    }
}

#[test]
fn set_back_to_the_date_that_ended_an_overshoot_is_undone_too() {
    let mut chain = create_chain(3);
    let dates = ["02-10", "05-10", "01-06", "02-10", "03-12", "04-11", "02-10", "04-11"];
    for (date, quantity) in dates.into_iter().zip([0, 0, 0, 10, 20, 30, 0, 0]) {
        chain.append_operation(Operation::SetDate(parse_date(&format!("2025-{date}"))));
        if quantity > 0 {
            let issue = json!({"kind": "issue", "item": "diesel", "quantity": quantity, "recipient": "clinic-1"});
            chain.apply_request(0, "amina", issue);
        }
    }
    let archive = open_archive(chain);
    let quantities = ["2025-02", "2025-03", "2025-04"].map(|month| get_distribution(&archive, month).map(|row| row.2));
    assert_eq!(quantities, ["10", "20", "30"].map(|quantity| Some(quantity.to_owned())));
}

#[test]
fn late_issue_counts_in_one_month_whatever_its_date() {
    // Under rule version 3, a return to the same date undoes the set-back.
    for (rule_version, later_date, is_undone) in
        [(3, "2025-02-10", false), (3, "2025-02-02", true), (RULE_VERSION, "2025-02-02", false)]
    {
        let mut chain = create_chain(rule_version);
        chain.append_operation(Operation::SetLateIssues(Some(LateIssuePolicy {
            max_age_days: 90,
            ..Default::default()
        })));
        chain.apply_request(0, "bao", create_late_issue("2024-12-31"));
        chain.append_operation(Operation::SetDate(parse_date("2025-02-02")));
        chain.apply_request(0, "bao", create_late_issue("2025-02-02"));
        for date in ["2025-01-01", later_date, "2025-03-02"] {
            chain.append_true_date(parse_date(date));
        }
        let archive = open_archive(chain);
        let expected_row = Some((1, 1, "20".to_owned()));
        let rows = ["2024-12", "2025-01", "2025-02"].map(|month| get_distribution(&archive, month));
        assert_eq!(
            rows,
            [expected_row.clone(), expected_row.clone().filter(|_| !is_undone), expected_row.filter(|_| is_undone)]
        );
        assert!(build_distribution_report(&archive, "2024-11".parse().unwrap(), None).is_err());
    }
}

#[test]
fn reversal_is_not_a_count() {
    let mut chain = create_chain(RULE_VERSION);
    let count = |chain: &mut Chain<_>, item, quantity: u64| {
        chain.apply_request(0, "bao", json!({"kind": "count", "item": item, "quantity": quantity}))
    };
    let january_count = count(&mut chain, "diesel", 19_000);
    chain.append_date(parse_date("2025-02-02"));
    count(&mut chain, "rice", 99_000);
    chain.append_date(parse_date("2025-02-03"));
    let wrong_count = count(&mut chain, "rice", 9_900);
    let matching_count = count(&mut chain, "kerosene", 20_000);
    for sequence in [january_count, wrong_count, matching_count] {
        chain.apply_request(0, "bao", json!({"kind": "reverse", "target_sequence": sequence}));
    }
    let rows = build_monthly_report(&open_archive(chain), "2025-02".parse().unwrap(), Some(0)).unwrap().rows;
    let dates = rows.iter().filter_map(|row| Some((row.item.as_str(), row.last_counted_on?)));
    assert_eq!(Vec::from_iter(dates), [("rice", parse_date("2025-02-02"))]);
}

#[test]
fn exceptions_follow_the_reversal_of_a_return_and_of_a_loss() {
    let mut chain = create_chain(RULE_VERSION);
    let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 100, "counterparty": 1});
    let waybills = [0; 2].map(|depot| chain.apply_request(depot, "amina", transfer.clone()));
    let return_sequence = chain.apply_request(0, "bao", json!({"kind": "return", "waybill": waybills[0]}));
    let confirmation = json!({
        "kind": "confirm", "item": "diesel", "quantity": 60, "counterparty": 0, "waybill": waybills[1], "loss_reason": "stolen",
    });
    let sequence = chain.apply_request(1, "amina", confirmation);
    chain.apply_request(1, "bao", json!({"kind": "reverse", "target_sequence": sequence}));
    chain.append_date(parse_date("2025-02-02"));
    let reversal = chain.apply_request(0, "bao", json!({"kind": "reverse", "target_sequence": return_sequence}));
    let archive = open_archive(chain);

    let rows = list_exceptions(&archive, "2025-01".parse().unwrap());
    assert_eq!((rows[0].exception, rows[0].reversed_by), (ExceptionKind::Return, Some(reversal)));
    let totals = json!(sum_exceptions(&rows, archive.get_catalog()));
    assert_eq!((totals.as_array().unwrap().len(), &totals[0]["quantity"]), (1, &json!(-60)));
}

#[test]
fn exceptions_name_the_replacements_that_were_undone_by_entry_number() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(7, 4, None));
    (0..5).for_each(|_| _ = chain.apply_request(1, "bao", json!({"kind": "receive", "item": "rice", "quantity": 1})));
    chain.apply_request(1, "bao", json!({"kind": "replace_card", "household": 7, "new_card": 8}));
    let first_sequence = chain.apply_request(1, "bao", json!({"kind": "replace_card", "household": 8, "new_card": 9}));
    let nonce = chain.ledger().get_admin_view().next_nonce;
    chain.append_operation(Operation::UndoEntries { depot: 1, first_sequence, kept_collections: None });
    let rows = list_exceptions(&open_archive(chain), "2025-01".parse().unwrap());
    let rows = rows.iter().filter(|row| row.exception == ExceptionKind::CardReplacement);
    assert_eq!(Vec::from_iter(rows.map(|row| row.reversed_by_operation)), [None, Some(nonce)]);
}

#[test]
fn exceptions_name_the_operation_whose_undoing_waited_for_a_later_replacement() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(7, 4, None));
    chain.apply_request(0, "bao", json!({"kind": "replace_card", "household": 7, "new_card": 8}));
    let sequence = chain.apply_request(1, "bao", json!({"kind": "replace_card", "household": 8, "new_card": 9}));
    let nonce = chain.ledger().get_admin_view().next_nonce;
    chain.append_operation(Operation::UndoDepots { depots: vec![0], since: parse_date("2025-01-01") });
    chain.apply_request(1, "bao", json!({"kind": "reverse", "target_sequence": sequence}));
    let second_sequence =
        chain.apply_request(2, "bao", json!({"kind": "replace_card", "household": 7, "new_card": 10}));
    chain.apply_request(2, "bao", json!({"kind": "reverse", "target_sequence": second_sequence}));
    let rows = list_exceptions(&open_archive(chain), "2025-01".parse().unwrap());
    let rows = rows.iter().filter(|row| row.exception == ExceptionKind::CardReplacement);
    let actual = Vec::from_iter(rows.map(|row| (row.reversed_by.is_some(), row.reversed_by_operation)));
    assert_eq!(actual, [(false, Some(nonce)), (true, None), (true, None)]);
}

#[test]
fn exceptions_name_no_operation_that_a_corrected_date_has_taken_back() {
    for (dates, is_undone) in
        [(&["2025-01-20", "2025-01-01"][..], false), (&["2025-01-20", "2025-01-01", "2025-01-10"], true)]
    {
        let mut chain = create_chain(RULE_VERSION);
        chain.append_operation(create_registration(9, 4, None));
        for (card, new_card) in [(9, 8), (8, 7)] {
            chain.apply_request(0, "bao", json!({"kind": "replace_card", "household": card, "new_card": new_card}));
        }
        let nonce = chain.ledger().get_admin_view().next_nonce;
        let effective_height = Proposal::encode_effective_date(parse_date("2025-01-10"));
        chain.submit_proposal(Operation::RestoreCard { card: Card::Number(9) }, effective_height);
        dates.iter().for_each(|date| chain.append_true_date(parse_date(date)));
        let rows = list_exceptions(&open_archive(chain), "2025-01".parse().unwrap());
        let rows = rows.iter().filter(|row| row.exception == ExceptionKind::CardReplacement);
        assert_eq!(Vec::from_iter(rows.map(|row| row.reversed_by_operation)), [is_undone.then_some(nonce); 2]);
    }
}

/// Appends one random change of the register, the date or the rule version. The ledger may reject it.
fn append_random_event(chain: &mut Chain<Vec<u8>>, random: &mut ChaCha8Rng) {
    let (card, other_card) = (random.random_range(1..6u64), random.random_range(1..6u64));
    let (size, depot) = (random.random_range(0..9), random.random_range(1..4));
    let home_depot = random.random_bool(0.6).then_some(depot);
    let date = parse_date("2025-01-01").add_days(random.random_range(0..28));
    let is_existing = random.random();
    let operation = match random.random_range(0..16) {
        0..3 => create_registration(card, size, home_depot),
        3..5 => Operation::Update(Update::RegisterHouseholds {
            card: Card::Number(card),
            size: Some(size),
            home_depot,
            is_existing,
            ends_suspension: true,
        }),
        5 => Operation::ClearHomeDepot { card: Card::Number(card) },
        6 => Operation::RestoreCard { card: Card::Number(card) },
        7 => Operation::UndoDepots { depots: vec![depot], since: date },
        8 if chain.ledger().rule_version() >= 4 => return chain.append_true_date(date),
        8 => Operation::SetDate(date),
        9 => Operation::RestoreAllowance { card: Card::Number(card), item: "beans".into() },
        10 => return chain.append_date(date),
        11..14 => {
            return drop(
                chain.append_request(depot, json!({"kind": "replace_card", "household": card, "new_card": other_card})),
            );
        }
        14 => {
            let sequence = chain.ledger().get_next_sequence(depot).saturating_sub(random.random_range(1..3));
            return drop(chain.append_request(depot, json!({"kind": "reverse", "target_sequence": sequence})));
        }
        _ => {
            let announcement = EncodedEntry::announce_rule_version(random.random_range(2..=RULE_VERSION as u8));
            return drop(chain.append_entries(vec![(depot, announcement)], false));
        }
    };
    let effective_height = match random.random_range(0..4) {
        0 => chain.ledger().height() + random.random_range(2..12),
        1 => Proposal::encode_effective_date(date),
        _ => 0,
    };
    chain.submit_proposal(operation, effective_height);
}

/// Appends a supervisor's change of the register, its review, a collection, a deferred date or an [`append_random_event`].
fn append_random_change(chain: &mut Chain<Vec<u8>>, random: &mut ChaCha8Rng) {
    let (card, other_card) = (random.random_range(1..6u64), random.random_range(1..6u64));
    let (size, depot) = (random.random_range(1..5), random.random_range(1..4));
    let request = match random.random_range(0..14) {
        0..2 => json!({"kind": "register", "household": card, "size": 2 * size}),
        2..4 => json!({"kind": "split_household", "household": card, "new_card": other_card, "size": size}),
        4 => json!({"kind": "merge_household", "household": card, "new_card": other_card, "size": size}),
        5 => json!({"kind": "merge_household", "household": card, "new_card": other_card}),
        6 => json!({"kind": "issue", "item": "rice", "quantity": size, "household": card}),
        7 => {
            let changes = chain.ledger().iter_provisional_changes(Some(depot)).map(|view| view.change).collect();
            let create_review =
                if random.random() { Operation::ConfirmHouseholds } else { Operation::RevokeHouseholds };
            return chain.submit_proposal(create_review(changes), 0);
        }
        _ => return append_random_event(chain, random),
    };
    let mut entries = vec![(depot, chain.ledger().resolve_request(&serde_json::from_value(request).unwrap()).unwrap())];
    if random.random_bool(0.2) {
        let date = chain.ledger().date().add_days(1).min(parse_date("2025-01-28"));
        entries.extend((0..3).map(|depot| (depot, EncodedEntry::from_own_date(Some(date)))));
    }
    chain.append_entries(entries, true);
}

/// Returns the number of issues that it has compared. Each has an item of its own at depot 0, so the reports show the
/// household that it went to.
fn compare_random_history(
    mut chain: Chain<Vec<u8>>,
    seed: u32,
    append_event: fn(&mut Chain<Vec<u8>>, &mut ChaCha8Rng),
) -> usize {
    let mut random = ChaCha8Rng::seed_from_u64(seed.into());
    let items = ["rice", "beans", "oil", "kerosene", "diesel", "paracetamol"];
    let (mut expected_sizes, mut expected_away_heights) = (BTreeMap::new(), Vec::new());
    for item in items {
        (0..15).for_each(|_| append_event(&mut chain, &mut random));
        if chain.ledger().get_next_block_date() != chain.ledger().date() {
            chain.append_request(1, json!({"kind": "receive", "item": "rice", "quantity": 1}));
        }
        let mut households = (1..6).map(|card| chain.ledger().get_household(Card::Number(card)));
        let Some(household) = households.rfind(|household| household.size > 0) else { continue };
        let issue = json!({"kind": "issue", "item": item, "quantity": 1, "household": household.card});
        let stock = chain.ledger().get_balances(Some(0));
        let height = chain.append_request(0, issue).block.height;
        if chain.ledger().get_balances(Some(0)) != stock {
            expected_sizes.insert(item.to_owned(), u64::from(household.size));
            expected_away_heights.extend(household.home_depot.filter(|&depot| depot != 0).map(|_| height));
        }
    }
    let (archive, month) = (open_archive(chain), "2025-01".parse().unwrap());
    let rows = build_distribution_report(&archive, month, Some(0)).unwrap().rows;
    let sizes =
        BTreeMap::from_iter(rows.iter().map(|row| (json!(row)["item"].as_str().unwrap().to_owned(), row.persons)));
    assert_eq!(sizes, expected_sizes, "seed {seed}");
    let mut rows = list_exceptions(&archive, month);
    rows.retain(|row| row.exception == ExceptionKind::AwayFromHome && row.parties.depot == 0);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.position.height)), expected_away_heights, "seed {seed}");
    sizes.len()
}

#[test]
fn reports_have_the_ledgers_size_and_home_depot_at_every_issue() {
    let compare_history =
        |seed| compare_random_history(create_chain(1 + seed % RULE_VERSION), seed, append_random_event);
    let issue_count: usize = (0..60).map(compare_history).sum();
    assert!(issue_count > 250, "only {issue_count} issues applied");
}

#[test]
fn reports_follow_supervisors_changes_and_deferred_dates() {
    let compare_history = |seed| {
        let mut chain = create_chain(RULE_VERSION);
        chain.enable_registration();
        compare_random_history(chain, seed, append_random_change)
    };
    let issue_count: usize = (0..40).map(compare_history).sum();
    assert!(issue_count > 120, "only {issue_count} issues applied");
}

#[test]
fn any_wrong_dates_that_officers_undo_leave_the_months() {
    let choices = ["01-20", "03-12", "04-10", "05-20"];
    let sequences = (1..=3).flat_map(|length| {
        (0..choices.len().pow(length)).map(move |index| {
            Vec::from_iter((0..length).map(|digit| choices[index / choices.len().pow(digit) % choices.len()]))
        })
    });
    let mut failures = Vec::new();
    let variants = [(3, false), (3, true), (RULE_VERSION, false)];
    for (wrong_dates, (rule_version, has_daily_steps)) in
        sequences.flat_map(|dates| variants.map(|it| (dates.clone(), it)))
    {
        let mut chain = create_chain(rule_version);
        let issue_diesel = |chain: &mut Chain<_>, quantity: u64| {
            let issue = json!({"kind": "issue", "item": "diesel", "quantity": quantity, "recipient": "clinic-1"});
            chain.apply_request(0, "amina", issue);
        };
        for (date, quantity) in [("2025-02-10", 10), ("2025-03-12", 20), ("2025-04-11", 30)] {
            while chain.ledger().date() < parse_date(date) {
                chain.append_date(if has_daily_steps { chain.ledger().date().add_days(1) } else { parse_date(date) });
            }
            issue_diesel(&mut chain, quantity);
        }
        for date in wrong_dates.iter().chain(&["04-11"]) {
            chain.submit_proposal(Operation::SetDate(parse_date(&format!("2025-{date}"))), 0);
            if rule_version >= 4 {
                chain.append_date(parse_date("2025-04-11"));
            }
            issue_diesel(&mut chain, 1);
        }
        let archive = open_archive(chain);
        let quantities =
            ["2025-02", "2025-03", "2025-04"].map(|month| get_distribution(&archive, month).map(|row| row.2));
        let expected = [10, 20, 31 + wrong_dates.len()].map(|quantity| Some(quantity.to_string()));
        failures.extend((quantities != expected).then(|| format!("{wrong_dates:?} {has_daily_steps}: {quantities:?}")));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn wrong_dates_that_their_blocks_defer_leave_the_months() {
    let create_issue = |item, quantity| json!({"kind": "issue", "item": item, "quantity": quantity, "household": 18});
    for deferred_mask in 0..8 {
        let mut chain = create_chain(RULE_VERSION);
        let issue_diesel = |chain: &mut Chain<_>, quantity: u64| {
            let issue = json!({"kind": "issue", "item": "diesel", "quantity": quantity, "recipient": "clinic-1"});
            chain.apply_request(0, "amina", issue);
        };
        for (date, quantity) in [("2025-02-10", 10), ("2025-03-12", 20), ("2025-04-11", 30)] {
            chain.append_date(parse_date(date));
            issue_diesel(&mut chain, quantity);
        }
        for (index, date) in ["2025-01-20", "2025-03-12", "2025-04-11"].map(parse_date).into_iter().enumerate() {
            if date < chain.ledger().date() {
                chain.append_date(date);
            }
            let is_deferred = deferred_mask >> index & 1 == 1;
            let mut entries = chain.sign_proposal(Operation::SetDate(date), 0);
            let request = serde_json::from_value(create_issue("rice", 1)).unwrap();
            entries.extend(is_deferred.then(|| (1, chain.ledger().resolve_request(&request).unwrap())));
            chain.append_entries(entries, true);
            assert_eq!(chain.ledger().date() != date, is_deferred);
            issue_diesel(&mut chain, 1);
        }
        let archive = open_archive(chain);
        let quantities = ["2025-02", "2025-03", "2025-04"].map(|month| {
            let rows = build_monthly_report(&archive, month.parse().unwrap(), Some(0)).unwrap().rows;
            rows.into_iter().find(|row| row.item == "diesel").unwrap().issued
        });
        assert_eq!(quantities, [10, 20, 33], "deferred_mask {deferred_mask:03b}");
    }
}

#[test]
fn exceptions_list_moved_stock_under_its_source() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(5, Vec::new()));
    chain.append_stock_move(2, 1);
    let archive = open_archive(chain);
    for (depot, is_listed) in [(None, true), (Some(1), true), (Some(2), true), (Some(3), false)] {
        let rows =
            build_exception_report(&archive, "2025-01".parse().unwrap(), depot, |_, _| String::new()).unwrap().rows;
        let rows = rows.iter().filter(|row| row.goods.as_ref().is_some_and(|goods| goods.item == "rice"));
        let parties = Vec::from_iter(rows.map(|row| (row.parties.depot, row.parties.counterparty)));
        assert_eq!(parties, Vec::from_iter(is_listed.then_some((2, Some(1)))), "{depot:?}");
    }
}

#[test]
fn reports_follow_a_change_of_the_date_that_a_block_defers() {
    let date = parse_date("2025-01-02");
    let issue = |item: &str| json!({"kind": "issue", "item": item, "quantity": 1, "household": 18});
    let replacement = json!({"kind": "replace_card", "household": 19, "new_card": 20});
    for request in [issue("rice"), replacement] {
        let mut chain = create_chain(RULE_VERSION);
        [18, 19].into_iter().for_each(|card| chain.append_operation(create_registration(card, 2, None)));
        chain.append_proposal(create_registration(18, 7, None), Proposal::encode_effective_date(date));
        let mut entries = Vec::from_iter((0..3).map(|depot| (depot, EncodedEntry::from_own_date(Some(date)))));
        entries.push((3, chain.ledger().resolve_request(&serde_json::from_value(request.clone()).unwrap()).unwrap()));
        chain.append_entries(entries, true);
        assert_eq!(chain.ledger().get_household(Card::Number(18)).size, 2);
        chain.append_request(0, issue("beans"));
        assert_eq!(chain.ledger().get_household(Card::Number(18)).size, 7);
        let rows = build_distribution_report(&open_archive(chain), date.into(), None).unwrap().rows;
        let sizes = BTreeMap::from_iter(rows.iter().map(|row| (json!(row)["item"].to_string(), row.persons)));
        let expected_sizes = if request["kind"] == "issue" { vec![7, 2] } else { vec![7] };
        assert_eq!(Vec::from_iter(sizes.into_values()), expected_sizes, "{request}");
    }
}

/// The execution of every block would take months.
#[test]
fn register_history_skips_the_blocks_without_events() {
    let (registration, last_height) = (Registration { card: Card::Number(18), size: 3, home_depot: None }, 1 << 40);
    let history = RegisterHistory::new(&create_genesis(4, vec![registration]), &[], last_height);
    assert_eq!(history.get_holder(18, (last_height, 0)).size, 3);
}

#[test]
fn card_of_a_reversed_registration_may_later_replace_another() {
    let registrations = (1..=200).map(|card| Registration { card: Card::Number(card), size: 6, home_depot: None });
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, registrations.collect()));
    chain.enable_registration();
    let sequence = chain.apply_request(0, "amina", json!({"kind": "register", "household": 900, "size": 4}));
    chain.apply_request(0, "amina", json!({"kind": "reverse", "target_sequence": sequence}));
    let issue = json!({"kind": "issue", "item": "diesel", "quantity": 1, "recipient": "clinic-1"});
    let entry = chain.ledger().resolve_request(&serde_json::from_value(issue).unwrap()).unwrap();
    chain.append_entries(vec![(1, entry); 200], true);
    chain.apply_request(0, "amina", json!({"kind": "replace_card", "household": 5, "new_card": 900}));
    chain.apply_request(0, "amina", json!({"kind": "issue", "item": "rice", "quantity": 30, "household": 900}));
    let rows = build_distribution_report(&open_archive(chain), "2025-01".parse().unwrap(), Some(0)).unwrap().rows;
    assert_eq!((rows[0].households, rows[0].persons), (1, 6));
}

#[test]
fn persons_who_collect_before_and_after_a_move_count_once() {
    let issue = |card: u64| json!({"kind": "issue", "item": "rice", "quantity": 1, "household": card});
    let split =
        |card: u64, size| json!({"kind": "split_household", "household": card, "new_card": card + 10, "size": size});
    let merge = json!({"kind": "merge_household", "household": 1, "new_card": 2});
    let replacement = json!({"kind": "replace_card", "household": 11, "new_card": 12});
    for (requests, expected) in [
        (vec![issue(1), split(1, 4), issue(11), issue(1)], (2, 6)),
        (vec![split(1, 4), issue(11), issue(1)], (2, 6)),
        (vec![issue(1), split(1, 4), split(11, 1), replacement, issue(12), issue(21)], (3, 6)),
        (vec![issue(1), merge, issue(2)], (2, 9)),
        (vec![split(1, 4), issue(11), json!({"kind": "reverse", "target_sequence": 0}), issue(1)], (2, 6)),
    ] {
        let registrations =
            [(1, 6), (2, 3)].map(|(card, size)| Registration { card: Card::Number(card), size, home_depot: None });
        let mut chain = Chain::new(Vec::new(), &create_genesis(4, registrations.into()));
        chain.enable_registration();
        requests.iter().for_each(|request| _ = chain.apply_request(1, "amina", request.clone()));
        let (household_count, person_count, _) = get_distribution(&open_archive(chain), "2025-01").unwrap();
        assert_eq!((household_count, person_count), expected, "{requests:?}");
    }
}

#[test]
fn handover_counts_the_persons_of_its_position_among_the_splits() {
    let split = json!({"kind": "split_household", "household": 1, "new_card": 2, "size": 4});
    for (kind, date_field) in [("issue", "occurred_on"), ("late_issue", "issued_on")] {
        for (date, earlier_move_count, expected_count) in
            [("2025-01-01", None, 6), ("2025-01-02", Some(0), 6), ("2025-01-02", Some(1), 2), ("2025-01-03", None, 2)]
        {
            let registration = Registration { card: Card::Number(1), size: 6, home_depot: None };
            let mut chain = Chain::new(Vec::new(), &create_genesis(4, vec![registration]));
            chain.enable_registration();
            chain.append_date(parse_date("2025-01-02"));
            chain.apply_request(1, "amina", split.clone());
            chain.append_date(parse_date("2025-01-03"));
            let request = json!({
                "kind": kind, "item": "rice", "quantity": 1, "household": 1, date_field: date,
                "earlier_move_count": earlier_move_count,
            });
            chain.apply_request(0, "amina", request.clone());
            let (_, person_count, _) = get_distribution(&open_archive(chain), "2025-01").unwrap();
            assert_eq!(person_count, expected_count, "{request}");
        }
    }
}

/// The ledger drops a scheduled undoing under `rule_version`. `operation_counts` operations follow before and after the
/// upgrade to the latest rules. Returns whether the reports apply the undoing.
fn is_dropped_undoing_reported(rule_version: u32, operation_counts: [usize; 2]) -> bool {
    let (mut chain, since) = (create_chain(rule_version), parse_date("2025-01-02"));
    [7, 17].into_iter().for_each(|card| chain.append_operation(create_registration(card, 4, None)));
    // So many collections are summed, and `since` splits a sum.
    for date in [since.subtract_days(1), since] {
        chain.append_date(date);
        for depot in (0..2).cycle().take(if date < since { 2 } else { 100 }) {
            chain.apply_request(depot, "bao", json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 17}));
        }
    }
    chain.append_date(since.add_days(1));
    chain.apply_request(0, "bao", json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 17}));
    chain.apply_request(0, "bao", json!({"kind": "replace_card", "household": 7, "new_card": 8}));
    chain.append_proposal(Operation::UndoDepots { depots: vec![0], since }, chain.ledger().height() + 3);
    chain.apply_request(1, "bao", json!({"kind": "receive", "item": "rice", "quantity": 1}));
    let error = chain.ledger().get_admin_view().results.pop().unwrap().error.unwrap();
    assert!(error.contains("only as a sum"), "{error}");
    (0..operation_counts[0]).for_each(|_| chain.append_operation(Operation::SetRegisterRequired(true)));
    if operation_counts[1] > 0 {
        let announcement = EncodedEntry::announce_rule_version(RULE_VERSION as u8);
        chain.append_entries((0..4).map(|depot| (depot, announcement.clone())).collect(), true);
        (0..operation_counts[1]).for_each(|_| chain.append_operation(Operation::SetRegisterRequired(true)));
        assert_eq!(chain.ledger().rule_version(), RULE_VERSION);
    }
    let rows = list_exceptions(&open_archive(chain), "2025-01".parse().unwrap());
    let rows = rows.iter().filter(|row| row.exception != ExceptionKind::Operation);
    let actual = Vec::from_iter(rows.map(|row| (row.exception, row.reversed_by_operation)));
    actual != [(ExceptionKind::CardReplacement, None)]
}

#[test]
fn reports_do_not_apply_a_scheduled_undoing_that_the_ledger_has_dropped() {
    // The ledger keeps the results of 256 operations.
    for (rule_version, operation_counts) in [(4, [0, 0]), (RULE_VERSION, [257, 0]), (4, [0, 257])] {
        assert!(!is_dropped_undoing_reported(rule_version, operation_counts), "{rule_version}, {operation_counts:?}");
    }
}

#[test]
#[should_panic(expected = "known bug: rule version 4 has forgotten a dropped undoing")]
fn reports_do_not_apply_a_dropped_undoing_whose_result_rule_version_4_has_overwritten() {
    assert!(!is_dropped_undoing_reported(4, [257, 0]), "known bug: rule version 4 has forgotten a dropped undoing");
}

#[test]
fn exceptions_list_each_offline_entry_once_that_the_ledger_has_never_booked() {
    let mut chain = create_chain(RULE_VERSION);
    chain.append_operation(create_registration(7, 4, Some(0)));
    chain.append_operation(create_registration(8, 4, Some(1)));
    chain.append_operation(Operation::Update(Update::SetOfflineCounter { is_enabled: true }));
    let (base_height, date) = (chain.ledger().height() as u32, chain.ledger().date());
    // Card 8 has another home depot, and each entry is resent.
    for (number, card) in [(0, 7), (1, 8), (0, 7), (1, 8)] {
        let tag = OfflineTag { base_height, number, withdrawal: None };
        let request = json!({
            "kind": "issue", "item": "rice", "quantity": 9, "household": card, "occurred_on": date, "offline_tag": tag,
        });
        chain.append_request(0, request);
    }
    let rows = list_exceptions(&open_archive(chain), "2025-01".parse().unwrap());
    let rows = rows.iter().filter(|row| row.exception != ExceptionKind::Operation).map(|row| json!(row));
    let actual = Vec::from_iter(rows.map(|row| json!([row["exception"], row["household"], row["quantity"]])));
    assert_eq!(json!(actual), json!([["rejected_offline_entry", 8, 9]]));
}
