//! Printed cards, changes to the register, and the harm that one depot can do to it.

use serde_json::{Value, json};
use slotledger_ledger::{
    Beneficiary, Card, CardStatus, Depot, Entry, EntryRequest, GenesisParameters, Issue, Ledger, Line, Operation,
    Registration, ReplaceCard, RequestError,
};

use crate::fixture::{Fixture, count_applied, create_issue, create_parameters, create_reverse};

fn parse_card(text: &str) -> Card {
    text.parse().unwrap()
}

fn create_fixture(cards: impl IntoIterator<Item = Card>) -> Fixture {
    let households = cards.into_iter().map(|card| Registration { card, size: 1, home_depot: None }).collect();
    Fixture::from_parameters(GenesisParameters { households, ..create_parameters() })
}

fn create_replacement(old_card: impl Into<Value>, new_card: impl Into<Value>) -> Value {
    json!({"kind": "replace_card", "household": old_card.into(), "new_card": new_card.into()})
}

#[test]
fn card_text_is_normalized_or_refused() {
    assert_eq!(
        [" 00123 ", "sv-0412-00731", "ñ  1"].map(|text| json!(parse_card(text))),
        [json!(123), json!("SV-0412-00731"), json!("Ñ 1")]
    );
    for text in ["", "-5", "123.0", "1.2E+09", "=A1", "#12", "index#1", "9007199254740992", &"A".repeat(29)] {
        assert!(text.parse::<Card>().is_err(), "{text:?}");
    }
    for card in ["0", "4294967295", "4294967296", "4294967297", "9007199254740991", "A/1"].map(parse_card) {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&card).unwrap()), Ok(card));
    }
}

#[test]
fn combining_accents_name_the_same_card_item_and_depot() {
    let mut parameters = create_parameters();
    parameters.households = vec![Registration { card: parse_card("CAÑA-É7"), size: 1, home_depot: None }].into();
    parameters.catalog.items[0].name = Some("Riz étuvé".into());
    parameters.catalog.depots = vec![Depot { name: "Sainte-The\u{301}re\u{300}se".into() }];
    let mut fixture = Fixture::from_parameters(parameters);
    let (card, item) = ("can\u{303}a-e\u{301}7", "riz e\u{301}tuve\u{301}");
    fixture.assert_applied(0, json!({"kind": "issue", "item": item, "quantity": 50, "household": card}));
    fixture.assert_rejected(0, create_issue("CAÑA-É7", 1), "household_limit");
    assert_eq!(fixture.ledger.catalog().find_depot("sainte-thérèse"), Some(0));
}

#[test]
fn registered_card_is_sent_as_its_index_and_shown_as_printed() {
    let mut fixture = create_fixture(["SV-0412-00731", "9876543210", "1286608618"].map(parse_card));
    fixture.apply_operation(json!({"register_households": [{"card": "sv-0999-00001", "size": 1}]}));
    fixture.ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
    for text in ["sv-0412-00731", "09876543210", "1286608618", "SV-0999-00001"] {
        let entry = fixture.resolve_request(create_issue(text, 50));
        assert_eq!(
            (entry.as_bytes().len(), fixture.ledger.describe_entry(&entry).household),
            (5, Some(parse_card(text)))
        );
        fixture.assert_applied(0, create_issue(text, 50));
        fixture.assert_rejected(1, create_issue(text, 1), "household_limit");
    }
    // An entry that spells the number out reaches the same household.
    let request: EntryRequest = serde_json::from_value(create_issue(9_876_543_210_u64, 1)).unwrap();
    let outcome = fixture.ledger.predict_outcome(0, &request.resolve(fixture.ledger.catalog()).unwrap());
    assert_eq!(outcome.rejection().unwrap().code(), "household_limit");
    let (card, request) = (parse_card("SV-1"), serde_json::from_value(create_issue("SV-1", 1)).unwrap());
    assert_eq!(fixture.ledger.resolve_request(&request), Err(RequestError::UnregisteredCard(card)));
    assert_eq!(fixture.ledger.get_household(card).status, CardStatus::Unknown);
}

#[test]
fn register_of_printed_cards_is_split_into_operations_that_fit() {
    let mut fixture = Fixture::new();
    let cards = (0..3000).map(|index| parse_card(&format!("SV-0412-{index:05}")));
    let registrations = Vec::from_iter(cards.map(|card| Registration { card, size: 2, home_depot: Some(3) }));
    Operation::split_registrations(&registrations)
        .into_iter()
        .for_each(|operation| fixture.submit_operation(operation).unwrap());
    assert_eq!(fixture.ledger.get_admin_view().registered_count, 3000);
}

#[test]
fn update_changes_only_what_it_names_and_follows_a_replacement() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"register_households": [{"card": "A1", "size": 4, "home_depot": 2}]}));
    fixture.apply_operation(json!({"register_households": [{"card": "A1", "size": 6}]}));
    fixture.assert_applied(2, create_replacement("a1", "b2"));
    assert_eq!(
        fixture.assert_rejected(0, create_issue("a1", 1), "replaced_card"),
        "card A1 was replaced at depot 2 on 1 March"
    );
    let household = fixture.ledger.get_household(parse_card("B2"));
    assert_eq!((household.size, household.home_depot), (6, Some(2)));
    fixture.apply_operation(json!({"clear_home_depot": {"card": "A1"}}));
    fixture.apply_operation(json!({"register_households": [{"card": "A1", "size": 0}]}));
    fixture.assert_rejected(0, create_issue("B2", 1), "suspended_card");
    assert_eq!(fixture.ledger.get_household(parse_card("B2")).home_depot, None);
}

#[test]
fn neither_a_suspension_nor_a_registration_overrides_an_open_register() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 0}]}));
    fixture.assert_applied(0, create_issue(3, 1));
    fixture.apply_operation(json!({"set_register_required": false}));
    fixture.apply_operation(json!({"register_households": [{"card": 2, "size": 5}]}));
    fixture.assert_applied(0, create_issue(3, 1));
}

#[test]
fn mistyped_replacement_is_undone_and_frees_the_new_card() {
    let mut fixture = create_fixture([1.into(), 2.into()]);
    let replacement = fixture.assert_applied(0, create_replacement(1, "N-1"));
    let issue = fixture.assert_applied(0, create_issue("N-1", 50));
    fixture.assert_applied(0, create_reverse(replacement));
    fixture.assert_rejected(0, create_issue("N-1", 1), "unregistered_card");
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
    fixture.assert_applied(0, create_reverse(issue));
    fixture.assert_applied(0, create_issue(1, 50));
    let replacement = fixture.assert_applied(0, create_replacement(2, "N-1"));
    fixture.assert_applied(1, create_replacement("N-1", 7));
    fixture.assert_rejected(0, create_reverse(replacement), "card_changed");
    fixture.apply_operation(json!({"restore_card": {"card": 2}}));
    fixture.assert_applied(0, create_issue(2, 50));
    fixture.assert_rejected(0, create_issue(7, 1), "unregistered_card");
}

#[test]
fn harm_by_one_depot_is_bounded_and_undone_by_one_operation() {
    const HOUSEHOLD_COUNT: u64 = 25_000;
    let mut fixture = create_fixture((0..HOUSEHOLD_COUNT).map(Card::from));
    fixture.assert_applied(6, create_issue(17, 3));
    fixture.advance_days(1);
    fixture.assert_applied(0, create_issue(17, 4));
    let get_households =
        |ledger: &Ledger| Vec::from_iter((0..2 * HOUSEHOLD_COUNT).map(|card| ledger.get_household(card)));
    let expected_households = get_households(&fixture.ledger);
    let create_theft = |card| {
        Entry::Issue(Issue {
            beneficiary: Beneficiary::Household(card),
            lines: vec![Line { item: 0, quantity: 2, lot: None }],
        })
    };
    assert_eq!(
        count_applied(&fixture.commit_entries((0..HOUSEHOLD_COUNT).map(|card| (6, create_theft(card))))),
        20_000
    );
    let create_entry =
        |old_card| (6, Entry::ReplaceCard(ReplaceCard { old_card, new_card: (old_card + HOUSEHOLD_COUNT).into() }));
    let old_cards = [0, HOUSEHOLD_COUNT].into_iter().chain(1..HOUSEHOLD_COUNT);
    assert_eq!(count_applied(&fixture.commit_entries(old_cards.map(create_entry))), 200);
    fixture.assert_applied(
        6,
        json!({"kind": "late_issue", "item": "rice", "quantity": 9, "household": 17, "issued_on": "2027-03-01"}),
    );
    fixture.apply_operation(json!({"undo_depots": {"depots": [6], "since": "2027-03-02"}}));
    assert!(get_households(&fixture.ledger) == expected_households);
    assert_eq!(fixture.get_rice_allowance(17).used, 7);
}
