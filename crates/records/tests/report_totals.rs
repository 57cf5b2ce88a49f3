//! Each report's totals equal sums that a model computes from the rows of `export entries`, on random histories with every
//! kind of entry, moved stock, and set-backs of the date that stand or are undone. Beyond those rows, the model knows only
//! which late issues left the ledger's balances unchanged.

mod chain;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Cursor,
};

use chain::{Chain, create_genesis};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::{Value, json};
use slotledger_ledger::{Card, Date, Genesis, Operation, RULE_VERSION, Registration};
use slotledger_records::{
    archive::{Archive, ArchiveError},
    report::{
        build_distribution_report, build_exception_report, build_monthly_report, build_recall_report, build_stock_card,
        for_each_entry_chunk, sum_exceptions,
    },
};

type TestArchive = Archive<Cursor<Vec<u8>>>;
/// A depot and a sequence number.
type Key = (u16, u64);
/// By description, the figures that are not 0.
type Figures = BTreeMap<String, i64>;

const DEPOT_COUNT: u16 = 5;
const EVENT_COUNT: usize = 250;
/// Household `n` has the card `n`, `n` persons, and the home depot `n % 2`. Its later cards are `n` modulo 10.
const HOUSEHOLD_COUNT: u64 = 6;
/// The code, the opening stock, and the base units in one display unit.
const ITEMS: [(&str, i64, f64); 3] = [("diesel", 20_000, 1.0), ("beans", 20_000_000, 1000.0), ("amoxicillin", 0, 1.0)];
const LOTS: [&str; 2] = ["A1", "B2"];

/// The export omits officers' operations, so a receipt of this depot follows each, with one of the quantities below.
const MARKER_DEPOT: u16 = 3;
const DATE_CHANGE_MARKER: i64 = 1;
const MISTAKE_START_MARKER: i64 = 2;
const MISTAKE_END_MARKER: i64 = 3;
/// The stock of depot 2 has moved to depot 1.
const STOCK_MOVE_MARKER: i64 = 4;

/// Appends random entries, some of which the ledger rejects.
struct Generator {
    chain: Chain<Vec<u8>>,
    random: ChaCha8Rng,
    cards: Vec<u64>,
    /// The sender, the number, the receiver and the goods.
    waybills: Vec<(u16, u64, u16, Value)>,
    /// The old and the new date of each set-back that stands.
    set_backs: Vec<(Date, Date)>,
    /// Whether officers have set the date back by mistake.
    is_date_mistaken: bool,
    /// The late issues that changed no balance.
    reclassified_keys: BTreeSet<Key>,
}

impl Generator {
    fn create_archive(seed: u64) -> (TestArchive, BTreeSet<Key>) {
        let households = (1..=HOUSEHOLD_COUNT).map(|card| Registration {
            card: Card::Number(card),
            size: card as u8,
            home_depot: Some(card as u16 % 2),
        });
        let mut parameters = create_genesis(DEPOT_COUNT, households.collect()).parameters().clone();
        // Only earlier rules accept a mistaken set-back.
        parameters.rule_version = if seed.is_multiple_of(3) { 3 } else { RULE_VERSION };
        let mut generator = Self {
            chain: Chain::new(Vec::new(), &Genesis::from_parameters(parameters).unwrap()),
            random: ChaCha8Rng::seed_from_u64(seed),
            cards: (1..=HOUSEHOLD_COUNT).collect(),
            waybills: Vec::new(),
            set_backs: Vec::new(),
            is_date_mistaken: false,
            reclassified_keys: BTreeSet::new(),
        };
        (0..EVENT_COUNT).for_each(|_| generator.append_event());
        (Archive::open(Cursor::new(generator.chain.writer.finish().unwrap())).unwrap(), generator.reclassified_keys)
    }

    /// Returns the sequence number of the entry, which has the fields of all `parts`.
    fn append_entry(&mut self, depot: u16, parts: &[&Value]) -> u64 {
        let request = Value::from_iter(parts.iter().flat_map(|part| part.as_object().unwrap().clone()));
        let entry = self.chain.ledger().resolve_request(&serde_json::from_value(request).unwrap()).unwrap();
        self.chain.append_entries(vec![(depot, entry)], false);
        self.chain.ledger().get_next_sequence(depot) - 1
    }

    fn append_event(&mut self) {
        let random = &mut self.random;
        let (depot, item, quantity) =
            (random.random_range(0..3), ITEMS.choose(random).unwrap().0, random.random_range(1..30));
        let lot = Some(*LOTS.choose(random).unwrap()).filter(|_| item == "amoxicillin");
        let goods = json!({"item": item, "quantity": quantity, "lot": lot});
        let expiry = json!({"expires_on": lot.map(|lot| format!("203{}-01-31", &lot[1..]))});
        // An issue leaves the lot to the ledger half of the time.
        let any_lot = json!({"lot": lot.filter(|_| random.random())});
        let card = self.cards[random.random_range(0..self.cards.len())];
        let beneficiary =
            if random.random_ratio(1, 6) { json!({"recipient": "clinic-1"}) } else { json!({"household": card}) };
        let (date, days) = (self.chain.ledger().date(), random.random_range(0..25));
        let waybill = self.waybills[self.waybills.len().saturating_sub(4)..].choose(random).cloned();
        let is_variant: bool = random.random();
        match (random.random_range(0..37), waybill) {
            (0..4, _) => {
                self.append_entry(depot, &[&goods, &expiry, &json!({"kind": "receive", "quantity": 4 * quantity})]);
            }
            (4..8, _) => _ = self.append_entry(depot, &[&goods, &any_lot, &beneficiary, &json!({"kind": "issue"})]),
            (8, _) => {
                let lines = json!([{"item": "diesel", "quantity": quantity}, {"item": "amoxicillin", "quantity": 9}]);
                self.append_entry(depot, &[&beneficiary, &json!({"kind": "basket", "lines": lines})]);
            }
            (9..12, _) => {
                let lateness = json!({"kind": "late_issue", "issued_on": date.subtract_days(days)});
                let old_balances = self.chain.ledger().get_balances(Some(depot));
                let sequence = self.append_entry(depot, &[&goods, &beneficiary, &lateness]);
                if self.chain.ledger().get_balances(Some(depot)) == old_balances {
                    self.reclassified_keys.insert((depot, sequence));
                }
            }
            (12, _) => _ = self.append_entry(depot, &[&goods, &json!({"kind": "write_off", "reason_code": "damaged"})]),
            (13, _) => {
                let ledger = self.chain.ledger();
                let balances = ledger.get_balances(Some(depot)).into_iter().filter(|view| view.item == item);
                let lots =
                    ledger.get_lots(Some(depot)).into_iter().filter(|view| Some(view.lot.to_string().as_str()) == lot);
                let stock: u64 = if lot.is_some() {
                    lots.map(|view| view.quantity).sum()
                } else {
                    balances.map(|view| view.stock).sum()
                };
                let figures = json!({"quantity": (stock + quantity).saturating_sub(15), "book_quantity": is_variant.then_some(stock)});
                self.append_entry(
                    depot,
                    &[&goods, &figures, &json!({"kind": "count", "has_unbooked_documents": false})],
                );
            }
            (14..17, _) => {
                let receiver = (depot + 1) % 3;
                let number =
                    self.append_entry(depot, &[&goods, &json!({"kind": "transfer", "counterparty": receiver})]);
                self.waybills.push((depot, number, receiver, goods));
            }
            (17..20, Some((sender, number, receiver, goods))) => {
                let fields = json!({
                    "kind": "confirm", "counterparty": sender, "waybill": number, "quantity": 1 + quantity / 4,
                    "loss_reason": is_variant.then_some("stolen"),
                });
                self.append_entry(receiver, &[&goods, &fields]);
            }
            (20, Some((sender, number, ..))) => {
                _ = self.append_entry(sender, &[&json!({"kind": "return", "waybill": number})])
            }
            (21, Some((sender, number, receiver, goods))) => {
                let request = json!({"kind": "return", "waybill": number, "counterparty": sender});
                let number = self.append_entry(receiver, &[&request]);
                self.waybills.push((receiver, number, sender, goods));
            }
            (22, _) => {
                let new_card = 10 * self.cards.len() as u64 + card % 10;
                self.append_entry(depot, &[&json!({"kind": "replace_card", "household": card, "new_card": new_card})]);
                self.cards.push(new_card);
            }
            (23..25, _) => self.change_date(date.add_days(days), is_variant),
            (25, _) if is_variant => {
                self.change_date(date.subtract_days(days).max("2025-01-01".parse().unwrap()), true)
            }
            (26, _) if is_variant && !self.is_date_mistaken && date > "2025-02-01".parse().unwrap() => {
                self.append_mistaken_date(date.subtract_days(2 + days));
            }
            (27, _) => {
                let request =
                    json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": LOTS[usize::from(is_variant)]});
                self.append_entry(depot, &[&request, &json!({"expires_on": format!("203{}-01-31", 1 + days % 3)})]);
            }
            (28, _) => {
                let sequence = self.chain.ledger().get_next_sequence(depot).saturating_sub(1);
                let target = if is_variant { json!({"household": card}) } else { json!({"target_sequence": sequence}) };
                self.append_entry(depot, &[&target, &json!({"kind": "flag"})]);
            }
            (29, _) if days < 5 => {
                self.chain.append_stock_move(2, 1);
                // The ledger rejects a move of goods that a count may have seen.
                if self.chain.ledger().get_balances(Some(2)).iter().all(|view| view.stock == 0) {
                    self.append_marker(STOCK_MOVE_MARKER);
                }
            }
            _ => {
                let sequence = self.chain.ledger().get_next_sequence(depot).saturating_sub(1 + u64::from(days) / 3);
                self.append_entry(depot, &[&json!({"kind": "reverse", "target_sequence": sequence})]);
            }
        }
    }

    /// Leaves the date as it is if the change would show an earlier set-back to be a mistake.
    fn change_date(&mut self, date: Date, is_by_officers: bool) {
        let old_date = self.chain.ledger().date();
        let is_return = |&(from, to): &(Date, Date)| {
            let is_same_distance = date.count_days_since(old_date).abs_diff(from.count_days_since(to)) <= 1;
            old_date < from && (old_date <= to && is_by_officers || from <= date && is_same_distance)
        };
        if self.is_date_mistaken || date > old_date && self.set_backs.iter().any(is_return) {
            return;
        }
        if date < old_date && self.chain.ledger().rule_version() >= 4 {
            // Rule version 4 needs the depots' reports first.
            self.chain.append_date(date);
        }
        match is_by_officers {
            true => self.chain.submit_proposal(Operation::SetDate(date), 0),
            false => self.chain.append_date(date),
        }
        if date < old_date {
            // The depots confirm it.
            self.chain.append_date(date);
            self.set_backs.push((old_date, date));
        }
        self.append_marker(DATE_CHANGE_MARKER);
    }

    /// Sets the date back to `wrong_date` for a few events.
    fn append_mistaken_date(&mut self, wrong_date: Date) {
        let date = self.chain.ledger().date();
        self.chain.append_operation(Operation::SetDate(wrong_date));
        // Rule version 4 rejects it.
        if self.chain.ledger().rule_version() >= 4 && self.chain.ledger().date() == date {
            return;
        }
        self.append_marker(MISTAKE_START_MARKER);
        self.is_date_mistaken = true;
        (0..self.random.random_range(0..6)).for_each(|_| self.append_event());
        self.is_date_mistaken = false;
        self.chain.append_operation(Operation::SetDate(date));
        self.append_marker(MISTAKE_END_MARKER);
    }

    fn append_marker(&mut self, quantity: i64) {
        self.append_entry(MARKER_DEPOT, &[&json!({"kind": "receive", "item": "diesel", "quantity": quantity})]);
    }
}

/// A row of `export entries`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
struct Row {
    date: String,
    depot: u16,
    sequence: u64,
    outcome: String,
    kind: String,
    item: String,
    lot: Option<String>,
    quantity: i64,
    book_quantity: Option<i64>,
    household: Option<u64>,
    counterparty: Option<u16>,
    waybill: Option<u64>,
    loss_reason: Option<String>,
    target_sequence: Option<u64>,
    issued_on: Option<String>,
    /// `date`, unless officers had set that by mistake.
    #[serde(skip)]
    true_date: String,
    /// `true_date`, or the earlier date to which officers later set the ledger back.
    #[serde(skip)]
    booking_date: String,
}

impl Row {
    fn is_marker(&self, quantity: i64) -> bool {
        (self.depot, self.quantity) == (MARKER_DEPOT, quantity)
    }
}

/// What one row adds to one column of `monthly`.
#[derive(Clone)]
struct Change {
    row: Row,
    month: String,
    /// The month in which the goods moved, which may precede the `month` of the booking.
    true_month: String,
    column: &'static str,
    depot: u16,
    item: String,
    lot: Option<String>,
    quantity: i64,
    /// The waybill of a change of `in_transit`.
    waybill: Option<Key>,
}

impl Change {
    fn get_stock_change(&self) -> i64 {
        match self.column {
            "received" | "transfer_in" | "count_adjustment" => self.quantity,
            "transfer_out" | "issued" | "written_off" => -self.quantity,
            _ => 0,
        }
    }
}

struct Model {
    /// The applied rows, each with the month in which it counts.
    rows: Vec<(Row, String)>,
    changes: Vec<Change>,
    reversed_keys: BTreeSet<Key>,
    reclassified_keys: BTreeSet<Key>,
}

impl Model {
    fn new(archive: &TestArchive, reclassified_keys: BTreeSet<Key>) -> Self {
        let mut rows = Vec::<Row>::new();
        let push_rows = |chunk| {
            rows.extend(serde_json::from_value::<Vec<Row>>(json!(chunk)).unwrap());
            Ok::<_, ArchiveError>(())
        };
        for_each_entry_chunk(archive, None, None, push_rows).unwrap();
        let mut true_date = None;
        for row in rows.iter_mut().rev() {
            if row.is_marker(MISTAKE_END_MARKER) {
                true_date = Some(row.date.clone());
            }
            row.true_date = true_date.clone().unwrap_or(row.date.clone());
            true_date.take_if(|_| row.is_marker(MISTAKE_START_MARKER));
        }
        let mut model =
            Self { rows: Vec::new(), changes: Vec::new(), reversed_keys: BTreeSet::new(), reclassified_keys };
        for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.outcome == "applied") {
            let booking_date = rows[index..].iter().map(|later_row| &later_row.true_date).min().unwrap();
            let (row, month) = (&Row { booking_date: booking_date.clone(), ..row.clone() }, &booking_date[..7]);
            if row.is_marker(STOCK_MOVE_MARKER) {
                model.move_stock(month);
            }
            model.apply_row(row, month);
            model.rows.push((row.clone(), month.to_owned()));
        }
        model
    }

    fn sum_stock(&self, depot: u16, item: &str, is_included: impl Fn(&Change) -> bool) -> i64 {
        let changes = self.changes.iter().filter(|it| it.depot == depot && it.item == item && is_included(it));
        ITEMS.iter().find(|(code, ..)| *code == item).unwrap().1 + changes.map(Change::get_stock_change).sum::<i64>()
    }

    fn move_stock(&mut self, month: &str) {
        let goods = [("diesel", None), ("beans", None)].into_iter().chain(LOTS.map(|lot| ("amoxicillin", Some(lot))));
        for (item, lot) in goods {
            let quantity = self.sum_stock(2, item, |change| change.lot.as_deref() == lot);
            self.changes.extend([("transfer_out", 2), ("transfer_in", 1)].map(|(column, depot)| Change {
                row: Row { kind: "move_stock".to_owned(), sequence: u64::MAX, ..Row::default() },
                month: month.to_owned(),
                true_month: month.to_owned(),
                column,
                depot,
                item: item.to_owned(),
                lot: lot.map(str::to_owned),
                quantity,
                waybill: None,
            }));
        }
    }

    fn apply_row(&mut self, row: &Row, month: &str) {
        let Row { depot, sequence, quantity, .. } = *row;
        let waybill = row.waybill.map(|number| (row.counterparty.unwrap_or(depot), number));
        let cargo = Vec::from_iter(self.changes.iter().filter(|it| waybill.is_some() && it.waybill == waybill));
        let remainder: i64 = cargo.iter().map(|change| change.quantity).sum();
        let (item, lot) = cargo.first().map_or((&row.item, &row.lot), |change| (&change.item, &change.lot));
        let create_change = |column, quantity| Change {
            row: row.clone(),
            month: month.to_owned(),
            true_month: compute_true_month(row.issued_on.as_deref(), row),
            column,
            depot,
            item: item.clone(),
            lot: lot.clone(),
            quantity,
            waybill: None,
        };
        let load = |quantity| Change {
            depot: row.counterparty.unwrap(),
            waybill: Some((depot, sequence)),
            ..create_change("in_transit", quantity)
        };
        let unload =
            |quantity: i64| Change { depot: cargo[0].depot, waybill, ..create_change("in_transit", -quantity) };
        let changes = match row.kind.as_str() {
            "receive" => vec![create_change("received", quantity)],
            "issue" | "basket" => vec![create_change("issued", quantity)],
            "late_issue" if self.reclassified_keys.contains(&(depot, sequence)) => {
                let date = row.issued_on.as_ref().unwrap().min(&row.booking_date);
                let count_dates = self.list_count_dates(row);
                let count_date = count_dates.iter().find(|it| *it >= date).or(count_dates.last()).unwrap_or(date);
                let true_month = compute_true_month(Some(count_date), row);
                let adjustment = Change { true_month, ..create_change("count_adjustment", quantity) };
                vec![create_change("issued", quantity), create_change("issued_late", quantity), adjustment]
            }
            "late_issue" => vec![create_change("issued", quantity), create_change("issued_late", quantity)],
            "write_off" => vec![create_change("written_off", quantity)],
            "count" => {
                let stock = self.sum_stock(depot, item, |change| change.lot == *lot);
                vec![create_change("count_adjustment", quantity - row.book_quantity.unwrap_or(stock))]
            }
            "transfer" => vec![create_change("transfer_out", quantity), load(quantity)],
            "confirm" => {
                let loss = if row.loss_reason.is_some() { remainder - quantity } else { 0 };
                vec![
                    create_change("transfer_in", quantity),
                    create_change("transit_loss", loss),
                    unload(quantity + loss),
                ]
            }
            "return" if row.counterparty.is_none() => {
                vec![create_change("transfer_out", -remainder), unload(remainder)]
            }
            "return" => vec![
                create_change("transfer_in", remainder),
                create_change("transfer_out", remainder),
                unload(remainder),
                load(remainder),
            ],
            "reverse" => {
                let key = (depot, row.target_sequence.unwrap());
                assert!(self.reversed_keys.insert(key));
                let changes = self.changes.iter().filter(|change| (change.row.depot, change.row.sequence) == key);
                // The goods went back on the entry's date, or after the last count that saw its effect.
                let find_return_date = |Change { row: target, item, lot, .. }: &Change| {
                    let goods = Row { item: item.clone(), lot: lot.clone(), ..target.clone() };
                    let date = target.issued_on.as_ref().unwrap_or(&target.booking_date).min(&target.booking_date);
                    self.list_count_dates(&goods).into_iter().chain([date.clone()]).max()
                };
                let undo = |it: &Change| Change {
                    row: row.clone(),
                    month: month.to_owned(),
                    true_month: compute_true_month(find_return_date(it).as_deref(), row),
                    quantity: -it.quantity,
                    ..it.clone()
                };
                changes.map(undo).collect()
            }
            "replace_card" | "flag" | "correct_expiry" => Vec::new(),
            kind => panic!("the history has no entry of kind {kind}"),
        };
        self.changes.extend(changes);
    }

    /// Returns the dates of the standing counts of the goods of `row`.
    fn list_count_dates(&self, row: &Row) -> Vec<String> {
        let counts = self.rows.iter().map(|(it, _)| it).filter(|it| it.kind == "count" && self.is_standing(it));
        let counts = counts.filter(|it| (it.depot, &it.item, &it.lot) == (row.depot, &row.item, &row.lot));
        counts.map(|count| count.booking_date.clone()).collect()
    }

    fn is_standing(&self, row: &Row) -> bool {
        !self.reversed_keys.contains(&(row.depot, row.sequence))
    }
}

/// Returns the month of a movement of `date` that `row` books. It lies between the genesis and that booking.
fn compute_true_month(date: Option<&str>, row: &Row) -> String {
    let date = date.unwrap_or(&row.booking_date).min(&row.booking_date);
    date.max("2025-01-01")[..7].to_owned()
}

fn add_figure(figures: &mut Figures, description: String, figure: i64) {
    *figures.entry(description).or_default() += figure;
    figures.retain(|_, figure| *figure != 0);
}

/// Returns the base units of the `column` of a report's `row`, which has display units.
fn read_base_units(row: &Value, column: &str) -> i64 {
    let factor = ITEMS.iter().find(|(code, ..)| row["item"] == *code).unwrap().2;
    (row[column].as_f64().unwrap() * factor).round() as i64
}

fn convert_rows(rows: impl serde::Serialize) -> Vec<Value> {
    serde_json::from_value(json!(rows)).unwrap()
}

fn check_monthly_report(archive: &TestArchive, model: &Model, month: &str) {
    let rows = convert_rows(build_monthly_report(archive, month.parse().unwrap(), None).unwrap().rows);
    for ((item, ..), depot) in
        ITEMS.iter().flat_map(|item| (0..DEPOT_COUNT).map(Some).chain([None]).map(move |depot| (item, depot)))
    {
        let row = rows.iter().find(|row| row["item"] == *item && row["depot"] == json!(depot)).unwrap();
        let depots = depot.map_or(0..DEPOT_COUNT, |depot| depot..depot + 1);
        let sum_stocks = |is_included: &dyn Fn(&Change) -> bool| {
            depots.clone().map(|depot| model.sum_stock(depot, item, is_included)).sum::<i64>()
        };
        assert_eq!(row["opening"], sum_stocks(&|change| *change.true_month < *month), "{row}");
        assert_eq!(row["closing"], sum_stocks(&|change| *change.true_month <= *month), "{row}");
        let columns =
            "received transfer_in transfer_out issued issued_late written_off count_adjustment transit_loss in_transit";
        for column in columns.split(' ') {
            let is_in_month =
                |change: &Change| change.true_month == month || column == "in_transit" && *change.true_month < *month;
            let changes =
                model.changes.iter().filter(|it| it.column == column && it.item == *item && depots.contains(&it.depot));
            assert_eq!(
                row[column],
                changes.filter(|it| is_in_month(it)).map(|it| it.quantity).sum::<i64>(),
                "{column} of {row}"
            );
        }
        let Some(depot) = depot else { continue };
        let card = build_stock_card(archive, Some(month.parse().unwrap()), depot, item).unwrap();
        assert_eq!([&json!(card.opening), &json!(card.closing)], [&row["opening"], &row["closing"]], "{row}");
        let (mut actual, mut expected) = (Figures::new(), Figures::new());
        for card_row in &card.rows {
            let lot = card_row.lot.as_ref().map(ToString::to_string);
            add_figure(&mut actual, format!("{} {lot:?}", card_row.sequence.unwrap_or(u64::MAX)), card_row.change);
        }
        for change in model.changes.iter().filter(|it| it.depot == depot && it.item == *item && it.true_month == month)
        {
            add_figure(&mut expected, format!("{} {:?}", change.row.sequence, change.lot), change.get_stock_change());
        }
        assert_eq!(actual, expected, "stock card of {row}");
    }
}

fn check_distribution_report(archive: &TestArchive, model: &Model, month: &str) {
    let (mut actual, mut expected, mut households) = (Figures::new(), Figures::new(), BTreeSet::new());
    for Change { row, month: booking_month, item, quantity, .. } in
        model.changes.iter().filter(|it| it.column == "issued")
    {
        let handover_month =
            row.issued_on.as_ref().map_or(booking_month.as_str(), |date| booking_month.as_str().min(&date[..7]));
        if row.kind == "reverse" || !model.is_standing(row) || handover_month != month {
            continue;
        }
        for depot in [json!(row.depot), Value::Null] {
            let mut add =
                |column, figure| add_figure(&mut expected, format!("{depot} {} {column}", json!(item)), figure);
            add("quantity", *quantity);
            add("late_quantity", if row.issued_on.is_some() { *quantity } else { 0 });
            match row.household.map(|card| card % 10) {
                None => add("recipient_quantity", *quantity),
                Some(size) if households.insert((depot.to_string(), item, size)) => {
                    add("households", 1);
                    add("persons", size as i64);
                }
                Some(_) => {}
            }
        }
    }
    // A month before the genesis exists only if it has a handover.
    let report = build_distribution_report(archive, month.parse().unwrap(), None);
    for row in report.map(|report| convert_rows(report.rows)).unwrap_or_default() {
        let mut add =
            |column, figure| add_figure(&mut actual, format!("{} {} {column}", row["depot"], row["item"]), figure);
        ["quantity", "late_quantity", "recipient_quantity"]
            .into_iter()
            .for_each(|it| add(it, read_base_units(&row, it)));
        ["households", "persons"].into_iter().for_each(|column| add(column, row[column].as_i64().unwrap()));
    }
    assert_eq!(actual, expected, "distribution of {month}");
}

fn check_exception_totals(archive: &TestArchive, model: &Model, month: &str) {
    let (mut actual, mut expected) = (Figures::new(), Figures::new());
    for change in model.changes.iter().filter(|change| change.month == month && model.is_standing(&change.row)) {
        let is_away = change.row.household.is_some_and(|card| card % 2 != u64::from(change.depot));
        let (exception, quantity) = match (change.row.kind.as_str(), change.column) {
            ("reverse", _) => ("reversal", change.get_stock_change()),
            ("return", "transfer_out") => ("return", change.quantity.abs()),
            ("move_stock", "transfer_out") => ("operation", change.quantity),
            ("issue" | "basket", _) if is_away => ("away_from_home", change.quantity),
            (_, "issued_late") => ("late_issue", change.quantity),
            (_, "written_off") => ("write_off", change.quantity),
            (_, "transit_loss") => ("transit_loss", change.quantity),
            ("late_issue", "count_adjustment") => ("reclassification", change.quantity),
            (_, "count_adjustment") => ("count_difference", change.quantity),
            _ => continue,
        };
        add_figure(&mut expected, format!("{exception} {}", change.item), quantity);
    }
    for (kind, exception) in
        [("replace_card", "card_replacement"), ("flag", "flag"), ("correct_expiry", "expiry_correction")]
    {
        let rows = model.rows.iter().filter(|(row, it)| row.kind == kind && it == month && model.is_standing(row));
        add_figure(&mut expected, exception.to_owned(), rows.count() as i64);
    }
    let rows = build_exception_report(archive, month.parse().unwrap(), None, |_, _| String::new()).unwrap().rows;
    for total in convert_rows(sum_exceptions(&rows, archive.get_catalog())) {
        match (total["exception"].as_str().unwrap(), total["item"].as_str()) {
            // Officers also move the stock of items that no entry has.
            ("operation", Some(item)) if ITEMS.iter().all(|(code, ..)| *code != item) => {}
            (exception, Some(item)) => {
                add_figure(&mut actual, format!("{exception} {item}"), read_base_units(&total, "quantity"))
            }
            (exception @ ("card_replacement" | "flag" | "expiry_correction"), None) => {
                add_figure(&mut actual, exception.to_owned(), total["row_count"].as_i64().unwrap())
            }
            _ => {}
        }
    }
    assert_eq!(actual, expected, "exceptions of {month}");
}

fn check_recall_report(archive: &TestArchive, model: &Model, lot: &str) {
    let (mut actual, mut expected) = (Figures::new(), Figures::new());
    for change in model.changes.iter().filter(|change| change.lot.as_deref() == Some(lot)) {
        add_figure(&mut expected, format!("in_stock {}", change.depot), change.get_stock_change());
        match change.column {
            "issued" if change.row.kind == "reverse" || !model.is_standing(&change.row) => {}
            "issued" => {
                let recipient = change.row.household.map_or("clinic-1".to_owned(), |card| card.to_string());
                add_figure(&mut expected, format!("issued to {recipient}"), change.quantity);
            }
            "issued_late" => {}
            "transfer_out" if change.row.counterparty.is_some() => {
                add_figure(&mut expected, format!("sent on {}-{}", change.depot, change.row.sequence), change.quantity);
            }
            column => add_figure(&mut expected, column.to_owned(), change.quantity),
        }
    }
    // A lot without a movement has no report.
    for row in convert_rows(build_recall_report(archive, "amoxicillin", &lot.parse().unwrap()).unwrap_or_default()) {
        let description = match row["movement"].as_str().unwrap() {
            "in_stock" => format!("in_stock {}", row["depot"]),
            "issue" | "late_issue" => format!("issued to {}", row["recipient"].as_str().unwrap()),
            "receive" => "received".to_owned(),
            "transfer_out" if row["waybill"].is_u64() && row["quantity"].as_f64() > Some(0.0) => {
                format!("sent on {}-{}", row["depot"], row["waybill"])
            }
            "write_off" => "written_off".to_owned(),
            movement => movement.to_owned(),
        };
        add_figure(&mut actual, description, read_base_units(&row, "quantity"));
    }
    assert_eq!(actual, expected, "recall of {lot}");
}

#[test]
fn each_report_equals_a_sum_of_the_exported_entries() {
    let mut features = BTreeSet::new();
    for seed in 0..std::env::var("SEED_COUNT").map_or(24, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let (archive, reclassified_keys) = Generator::create_archive(seed);
        let model = Model::new(&archive, reclassified_keys);
        for month in BTreeSet::from_iter(model.rows.iter().map(|(_, month)| month)) {
            check_monthly_report(&archive, &model, month);
            check_exception_totals(&archive, &model, month);
        }
        let dates = model.rows.iter().flat_map(|(row, _)| row.issued_on.iter().chain([&row.date]));
        BTreeSet::from_iter(dates.map(|date| &date[..7]))
            .iter()
            .for_each(|it| check_distribution_report(&archive, &model, it));
        LOTS.iter().for_each(|lot| check_recall_report(&archive, &model, lot));

        let is_moved_lot = |it: &Change| it.row.kind == "move_stock" && it.lot.is_some() && it.quantity > 0;
        features.extend(model.changes.iter().any(is_moved_lot).then(|| "moved lot".to_owned()));
        let is_reclassified = |it: &Change| it.row.kind == "late_issue" && it.column == "count_adjustment";
        features.extend(model.changes.iter().any(is_reclassified).then(|| "reclassification".to_owned()));
        for (row, month) in &model.rows {
            features.extend((row.date[..7] < **month).then(|| "mistaken month".to_owned()));
            features.extend((!model.is_standing(row)).then(|| format!("reversed {}", row.kind)));
            features.extend((row.date[..7] > **month).then(|| "corrected month".to_owned()));
            features.extend(row.household.filter(|&card| card > 10).map(|_| format!("{} of a new card", row.kind)));
            features
                .extend(row.issued_on.as_ref().filter(|date| date[..7] < **month).map(|_| "earlier month".to_owned()));
        }
    }
    let reversed_kinds =
        "receive issue basket late_issue write_off count transfer confirm return replace_card flag correct_expiry";
    let other_features = [
        "corrected month",
        "issue of a new card",
        "late_issue of a new card",
        "earlier month",
        "mistaken month",
        "moved lot",
        "reclassification",
    ];
    for feature in
        reversed_kinds.split(' ').map(|kind| format!("reversed {kind}")).chain(other_features.map(Into::into))
    {
        assert!(features.contains(&feature), "no history has the case {feature:?}");
    }
}
