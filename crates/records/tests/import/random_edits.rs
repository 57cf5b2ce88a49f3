//! Random histories of a depot whose clerks keep files beside the console. The files are edited, renamed, renumbered, given
//! other columns and reused for the next sheet, and the node loses its disk. The user knows what happened and answers each
//! question truthfully. The user names a source unasked only for a file that breaks the rule which that user has stated for its
//! columns. In the end the ledger must have each event once, and the physical stock. `FIRST_SEED` and `SEED_COUNT` select other
//! seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    panic::{AssertUnwindSafe, catch_unwind},
};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::{Value, json};
use slotledger_ledger::Date;
use slotledger_records::import::{Plan, SubmissionState};

use crate::node::{Node, Stop};

const ITEMS: [(&str, i64); 3] = [("rice", 100_000), ("diesel", 20_000), ("paracetamol", 50_000)];
const ACTION_COUNT: usize = 60;
const MAX_ROW_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Movement {
    kind: &'static str,
    /// The quantity of each of [`ITEMS`].
    quantities: [u64; 3],
    card: Option<u64>,
    date: Date,
}

#[derive(Clone, Debug)]
struct Row {
    /// Its position in the order of all physical events.
    number: u64,
    /// Its id, or its number in a file without ids.
    key: u64,
    written: Movement,
    /// What happened, unless the row is a mistake as a whole.
    truth: Option<Movement>,
    is_cancelled: bool,
    /// The entries that were booked for it as it is written.
    sequences: Vec<u64>,
    /// The entries that were booked for it before its correction.
    old_sequences: Vec<u64>,
    is_imported: bool,
}

impl Row {
    fn new(number: u64, key: u64, movement: Movement) -> Self {
        let (truth, sequences, old_sequences) = (Some(movement.clone()), Vec::new(), Vec::new());
        Self {
            number,
            key,
            written: movement,
            truth,
            is_cancelled: false,
            sequences,
            old_sequences,
            is_imported: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Dates {
    Column,
    Title,
    None,
}

#[derive(Clone, Debug)]
struct Document {
    name: String,
    /// Identifies the sheet, with all its versions.
    sheet: u64,
    /// The name of the column of cards, by which two layouts may differ.
    card_name: &'static str,
    /// The source under which this sheet was last imported.
    source: Option<String>,
    has_ids: bool,
    dates: Dates,
    is_tally: bool,
    is_log: bool,
    rows: Vec<Row>,
    /// The entries of rows that were corrected or removed since.
    wrong_sequences: BTreeSet<u64>,
}

/// What the user remembers of an import.
struct Version {
    sheet: u64,
    layout: String,
    source: String,
    rows: Vec<Row>,
}

impl Document {
    fn get_layout(&self) -> String {
        format!("{:?}", (self.has_ids, self.dates == Dates::Column, self.is_tally, self.card_name))
    }

    /// Returns the file, and the line of its first row.
    fn format_file(&self, today: Date) -> (String, u64) {
        let title_date = self.rows.first().map_or(today, |row| row.written.date);
        let title = if self.dates == Dates::Title { format!("Date: {title_date}\n") } else { String::new() };
        let goods_names = if self.is_tally { "rice,diesel,paracetamol" } else { "kind,item,quantity" };
        let (key_name, date_name) =
            (if self.has_ids { "id" } else { "No" }, if self.dates == Dates::Column { ",date" } else { "" });
        let mut file = format!("{title}{key_name},status,{},{goods_names}{date_name}\n", self.card_name);
        for Row { key, written: Movement { kind, quantities, card, date }, is_cancelled, .. } in &self.rows {
            let index = quantities.iter().position(|&quantity| quantity > 0).unwrap();
            let goods = match self.is_tally {
                true => quantities.map(|quantity| quantity.to_string()).join(","),
                false => format!("{kind},{},{}", ITEMS[index].0, quantities[index]),
            };
            let (status, card) =
                (if *is_cancelled { "cancelled" } else { "" }, card.map(|it| it.to_string()).unwrap_or_default());
            let date = if self.dates == Dates::Column { format!(",{date}") } else { String::new() };
            file += &format!("{key},{status},{card},{goods}{date}\n");
        }
        (file, 2 + title.lines().count() as u64)
    }
}

/// A count whose sheet is not imported yet.
struct Stocktake {
    number: u64,
    file: String,
    has_unbooked_documents: bool,
}

struct World {
    random: ChaCha8Rng,
    node: Node,
    /// By layout, the rule that the user has stated since the node got its disk.
    rules: BTreeMap<String, &'static str>,
    /// The layouts for which the user has stated since then that a renamed file is a version.
    renamed_layouts: BTreeSet<String>,
    versions: Vec<Version>,
    documents: Vec<Document>,
    /// The physical events.
    events: Vec<Movement>,
    next_number: u64,
    /// By sequence number, the number of the entry's event.
    event_numbers: BTreeMap<u64, u64>,
    /// The number of the last count that is booked.
    count_number: u64,
    stocktake: Option<Stocktake>,
    log: String,
}

/// Returns the number after `label` in each line of the list in `text`.
fn list_numbers(text: &str, label: &str) -> Vec<u64> {
    let numbers = text.lines().filter(|line| line.starts_with("  - ")).filter_map(|line| line.split_once(label));
    numbers.filter_map(|(_, rest)| rest.split([' ', ':']).next()?.parse().ok()).collect()
}

fn format_list(option: &str, numbers: impl IntoIterator<Item = u64>) -> String {
    numbers.into_iter().map(|number| format!(" {option} {number}")).collect()
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            node: Node::new().without_source_rule(),
            rules: BTreeMap::new(),
            renamed_layouts: BTreeSet::new(),
            versions: Vec::new(),
            documents: Vec::new(),
            events: Vec::new(),
            next_number: 1,
            event_numbers: BTreeMap::new(),
            count_number: 0,
            stocktake: None,
            log: String::new(),
        };
        for (sheet, name) in [(0, "north"), (1, "south")] {
            let dates = *[Dates::Column, Dates::Column, Dates::Title, Dates::None].choose(&mut world.random).unwrap();
            world.documents.push(Document {
                name: name.to_owned(),
                sheet,
                card_name: "card",
                source: None,
                has_ids: world.random.random_bool(0.35),
                dates,
                is_tally: world.random.random_bool(0.3),
                is_log: dates != Dates::Title && world.random.random_bool(0.5),
                rows: Vec::new(),
                wrong_sequences: BTreeSet::new(),
            });
        }
        world
    }

    fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.node.minutes = self.next_number as u16;
        self.next_number
    }

    fn get_change(&self, item_index: usize) -> i64 {
        let get_change =
            |event: &Movement| event.quantities[item_index] as i64 * if event.kind == "receive" { 1 } else { -1 };
        self.events.iter().map(get_change).sum()
    }

    /// Few values make equal events frequent.
    fn draw_movement(&mut self, is_tally: bool) -> Movement {
        let kind = if is_tally {
            "issue"
        } else {
            ["receive", "receive", "write_off", "issue"].choose(&mut self.random).unwrap()
        };
        let mut quantities = [0; 3];
        for _ in 0..1 + usize::from(is_tally) {
            quantities[self.random.random_range(0..3)] = self.random.random_range(1..=2);
        }
        let card = (kind == "issue").then(|| self.random.random_range(1..=3));
        Movement { kind, quantities, card, date: self.node.get_date() }
    }

    fn type_movement(&mut self, Movement { kind, quantities, card, .. }: &Movement, number: u64) -> u64 {
        let lines = ITEMS.iter().zip(quantities).filter(|(_, quantity)| **quantity > 0);
        let lines = Vec::from_iter(lines.map(|((item, _), quantity)| json!({"item": item, "quantity": quantity})));
        let request = match card {
            Some(card) => json!({"kind": "basket", "household": card, "lines": lines}),
            None => {
                json!({"kind": kind, "item": lines[0]["item"], "quantity": lines[0]["quantity"], "occurred_on": "now"})
            }
        };
        let sequence = self.node.type_entry(request.clone());
        self.log += &format!("typed {sequence}: {request}\n");
        self.event_numbers.insert(sequence, number);
        sequence
    }

    fn append_row(&mut self, index: usize) {
        let (today, Document { rows, dates, .. }) = (self.node.get_date(), &self.documents[index]);
        if rows.len() >= MAX_ROW_COUNT || *dates == Dates::Title && rows.iter().any(|row| row.written.date != today) {
            return self.start_next_sheet(index);
        }
        let (movement, number) = (self.draw_movement(self.documents[index].is_tally), self.take_number());
        let mut row = Row::new(number, number, movement.clone());
        match self.random.random_range(0..16) {
            0..3 => row.sequences.push(self.type_movement(&movement, number)),
            3 | 4 => {
                row.written.quantities = movement.quantities.map(|quantity| quantity + u64::from(quantity > 0) * 2)
            }
            5 => row.written.quantities.rotate_left(1),
            6 => row.written.card = movement.card.map(|card| card + 3),
            7 if self.documents[index].dates == Dates::Column => row.written.date = today.subtract_days(1),
            8 | 9 => row.truth = None,
            _ => {}
        }
        self.events.extend(row.truth.clone());
        self.documents[index].rows.push(row);
    }

    /// Corrects each wrong row with `probability`, and imports the result.
    fn correct_rows(&mut self, index: usize, probability: f64) {
        // Without ids, a row that leaves a file and an equal one that joins it cannot be told from an unchanged row.
        let document = &self.documents[index];
        let is_wrong = |row: &Row| !row.is_cancelled && row.truth.as_ref() != Some(&row.written);
        if !document.has_ids
            && document.rows.iter().any(|row| is_wrong(row) && row.is_imported)
            && document.rows.iter().any(|row| !row.is_imported)
        {
            self.import_document(index);
        }
        let Document { rows, wrong_sequences, has_ids, .. } = &mut self.documents[index];
        let (random, mut is_first) = (&mut self.random, true);
        rows.retain_mut(|row| {
            if !is_wrong(row) || !random.random_bool(probability) || !*has_ids && !std::mem::take(&mut is_first) {
                return true;
            }
            wrong_sequences.extend(&row.sequences);
            (row.old_sequences, row.is_imported) = (std::mem::take(&mut row.sequences), false);
            row.written = row.truth.clone().unwrap_or(row.written.clone());
            row.is_cancelled = row.truth.is_none();
            row.truth.is_some() || random.random_bool(0.4)
        });
        self.import_document(index);
    }

    fn finish_document(&mut self, index: usize) {
        self.import_document(index);
        while self.documents[index].rows.iter().any(|row| !row.is_cancelled && row.truth.as_ref() != Some(&row.written))
        {
            self.correct_rows(index, 1.0);
        }
    }

    fn start_next_sheet(&mut self, index: usize) {
        self.finish_document(index);
        let (today, number) = (self.node.get_date(), self.take_number());
        let document = &mut self.documents[index];
        if document.is_log {
            // An export of the latest rows.
            let start = document.rows.iter().rposition(|row| !row.is_cancelled).unwrap_or(0).min(3);
            document.rows.drain(..start);
            return self.import_document(index);
        }
        if self.random.random_bool(0.4) {
            document.name = format!("sheet{number}");
        }
        let (rows, has_ids) = (std::mem::take(&mut document.rows), document.has_ids);
        (document.sheet, document.source) = (number, None);
        if self.random.random_bool(0.7) {
            return;
        }
        // The same goods move again, and the last sheet serves as the template. Without ids, it may not change at all.
        for row in rows.into_iter().filter(|row| !row.is_cancelled) {
            let (number, movement) = (self.take_number(), Movement { date: today, ..row.written });
            self.events.push(movement.clone());
            self.documents[index].rows.push(Row::new(number, if has_ids { number } else { row.key }, movement));
        }
    }

    /// Gives each row a new id or number. The file may get another name and other columns too.
    fn retype_document(&mut self, index: usize) {
        self.import_document(index);
        let keys = Vec::from_iter((0..self.documents[index].rows.len()).map(|_| self.take_number()));
        let (name, document) = (format!("retyped{}", self.take_number()), &mut self.documents[index]);
        document.rows.iter_mut().zip(keys).filter(|_| document.has_ids).for_each(|(row, key)| row.key = key);
        document.card_name = ["card", "household", "hh"].choose(&mut self.random).unwrap();
        if self.random.random_bool(0.5) {
            document.name = name;
        }
        self.correct_rows(index, 1.0);
    }

    /// Returns whether `rule` relates `document` to the earlier versions of its sheet, and to no other sheet.
    fn is_rule_true(&self, rule: &str, document: &Document) -> bool {
        let is_dated = document.dates != Dates::None;
        let is_related = |version: &Version, is_certain: bool| {
            // An edit may have left no entry with the date or the id of a row.
            let mut rows = version.rows.iter().filter(|row| !is_certain || !row.is_cancelled);
            match rule {
                "name" => version.source == document.name,
                "id" => rows.any(|row| document.rows.iter().any(|other| other.key == row.key)),
                _ if version.layout != document.get_layout() => false,
                "date" => rows.any(|row| document.rows.iter().any(|other| other.written.date == row.written.date)),
                _ => true,
            }
        };
        let (own_versions, other_versions): (Vec<_>, Vec<_>) =
            self.versions.iter().partition(|it| it.sheet == document.sheet);
        let is_applicable = match rule {
            "id" => document.has_ids && !document.rows.is_empty(),
            "date" => is_dated && document.rows.iter().any(|row| !row.is_cancelled),
            "columns" => document.is_log,
            _ => true,
        };
        is_applicable
            && own_versions.last().is_none_or(|version| is_related(version, true))
            && !other_versions.iter().any(|version| is_related(version, false))
    }

    fn reverse_entries(&mut self, sequences: BTreeSet<u64>) {
        for sequence in sequences {
            self.log += &format!("reversed {sequence}\n");
            self.node.reverse_entry(sequence);
            self.event_numbers.insert(self.node.submissions.len() as u64 - 1, self.event_numbers[&sequence]);
        }
    }

    fn import_document(&mut self, index: usize) {
        let document = self.documents[index].clone();
        if document.rows.is_empty() && document.source.is_none() {
            return;
        }
        let (file, first_line) = document.format_file(self.node.get_date());
        let get_row = |line: u64| &document.rows[(line - first_line) as usize];
        let source = document.source.clone().unwrap_or(format!("source{}", document.sheet));
        let (layout, source_option) = (document.get_layout(), format!(" --source {source}"));
        let breaks_rule = self.rules.get(&layout).is_some_and(|rule| !self.is_rule_true(rule, &document));
        let mut options = if breaks_rule { source_option.clone() } else { String::new() };
        self.node.name = document.name.clone();
        self.log += &format!("import {} on {}:\n{file}", document.name, self.node.get_date());
        let mut wrong_sequences = document.wrong_sequences.clone();
        let plan = loop {
            assert!(options.len() < 1000, "the questions do not end");
            let (code, text) = match self.node.import_file(&file, &options) {
                Ok(plan) => break plan,
                Err(Stop::Question(question)) => (question.code, question.text),
                Err(Stop::Errors(errors)) => ("error".to_owned(), errors.concat()),
            };
            self.log += &format!("  with {options:?}: {code} {}\n", text.replace('\n', "\n  "));
            let (lines, sequences) = (list_numbers(&text, "- line "), list_numbers(&text, "entry "));
            let answer = match code.as_str() {
                "source" => {
                    assert!(!self.rules.contains_key(&layout), "the layout has a rule");
                    let rule = *["id", "date", "name", "columns"].choose(&mut self.random).unwrap();
                    if self.is_rule_true(rule, &document) {
                        self.rules.insert(layout.clone(), rule);
                        format!(" --source-by {rule}")
                    } else {
                        source_option.clone()
                    }
                }
                "matching_rows" => {
                    let list_entries = |line| {
                        let Row { sequences, old_sequences, .. } = get_row(line);
                        Vec::from_iter(
                            sequences.iter().chain(old_sequences.iter().filter(|it| wrong_sequences.contains(it))),
                        )
                    };
                    let wrong_pairs =
                        lines.iter().zip(&sequences).filter(|(line, it)| !list_entries(**line).contains(it));
                    let exceptions = String::from_iter(wrong_pairs.map(|(&line, _)| match &list_entries(line)[..] {
                        [] => format!(" --new-lines {line}"),
                        entries => entries.iter().map(|sequence| format!(" --booked-as {line}={sequence}")).collect(),
                    }));
                    match exceptions.is_empty() {
                        true => " --matching-rows skip".to_owned(),
                        false
                            if document
                                .rows
                                .iter()
                                .all(|row| row.sequences.is_empty() && row.old_sequences.is_empty()) =>
                        {
                            " --matching-rows book".to_owned()
                        }
                        false => exceptions,
                    }
                }
                // With cards and quantities as small as these, a row can look like the count and the sum of the others.
                "error" if text.contains("sums other rows") => " --sections".to_owned(),
                "possible_totals" => " --sections".to_owned(),
                "second_sheet" => {
                    assert!(self.renamed_layouts.insert(layout.clone()), "the user has answered for this layout");
                    " --source-by date".to_owned()
                }
                "changed_rows" if BTreeSet::from_iter(sequences) == wrong_sequences => {
                    " --changed-rows reverse".to_owned()
                }
                "changed_rows" | "unmatched_entries" | "error" if !wrong_sequences.is_empty() => {
                    assert!(code != "error" || text.contains("by hand"), "{text}");
                    self.reverse_entries(std::mem::take(&mut wrong_sequences));
                    options = options.replace(" --changed-rows reverse", "").replace(" --matching-rows skip", "");
                    // The answers about the reversed entries no longer hold.
                    options.truncate(options.find(" --booked-as").unwrap_or(options.len()));
                    String::new()
                }
                "changed_rows" => " --changed-rows book".to_owned(),
                "unmatched_entries" => " --unmatched-entries keep".to_owned(),
                "counted_goods" => {
                    let lines = (first_line..).take(document.rows.len());
                    " --is-counted false".to_owned()
                        + &format_list(
                            "--counted-lines",
                            lines.filter(|&line| get_row(line).number < self.count_number),
                        )
                }
                _ => panic!("unexpected {code}: {text}"),
            };
            options += &answer;
        };
        self.log +=
            &format!("  with {options:?}: {:?}\n", Vec::from_iter(plan.steps.iter().map(|step| step.describe())));
        match self.node.clone().import_file(&file, &options).map(|plan| plan.steps) {
            Ok(steps) if steps.is_empty() => {}
            // The file may be a second sheet that equals the first.
            Err(Stop::Question(it))
                if it.code == "source" && !options.contains("--source") && !self.rules.contains_key(&layout) => {}
            repetition => panic!("a repetition with the same options gave {repetition:?}"),
        }
        self.record_import(index, &plan, first_line);
        self.documents[index].source = Some(plan.source.clone());
        self.versions.push(Version { sheet: document.sheet, layout, source: plan.source, rows: document.rows });
    }

    /// Notes the entry numbers that the import has printed, by which the user later recognizes the entries.
    fn record_import(&mut self, index: usize, plan: &Plan, first_line: u64) {
        let first_sequence = (self.node.submissions.len() - plan.steps.len()) as u64;
        let document = &mut self.documents[index];
        for (step, sequence) in plan.steps.iter().zip(first_sequence..) {
            let number = match step.line {
                Some(line) => document.rows[(line - first_line) as usize].number,
                None => self.event_numbers[&step.request.target_sequence.unwrap()],
            };
            self.event_numbers.insert(sequence, number);
        }
        for (row, line) in document.rows.iter_mut().zip(first_line..) {
            let new_sequences =
                plan.steps.iter().zip(first_sequence..).filter(|(step, _)| step.line == Some(line)).map(|(_, it)| it);
            let kept_sequences =
                plan.kept_rows.iter().filter(|kept| kept.line == line).map(|kept| kept.entry_index as u64);
            // Of equal entries, the import may take another one for the row than the user does.
            let has_entry = !row.sequences.is_empty();
            row.sequences.extend(new_sequences.chain(kept_sequences.filter(|_| !has_entry)));
            row.is_imported = true;
            row.old_sequences.clear();
        }
        document.wrong_sequences.clear();
    }

    fn count_stock(&mut self) {
        let (number, date) = (self.take_number(), self.node.get_date());
        let mut rows = self.documents.iter().flat_map(|document| &document.rows);
        let has_unbooked_documents = rows.any(|row| !row.is_cancelled && row.sequences.is_empty());
        let counts = Vec::from_iter(
            ITEMS.iter().enumerate().map(|(index, (item, stock))| (item, stock + self.get_change(index))),
        );
        self.log += &format!(
            "counted {counts:?} after entry {:?}, {has_unbooked_documents}\n",
            self.node.submissions.len().checked_sub(1)
        );
        let after_sequence = self.node.submissions.len().checked_sub(1).filter(|_| self.random.random_bool(0.5));
        if self.random.random_bool(0.5) {
            for (item, quantity) in counts {
                self.node.type_entry(json!({"kind": "count", "item": item, "quantity": quantity, "has_unbooked_documents": has_unbooked_documents}));
            }
            self.record_count(number);
        } else {
            let cut_off = after_sequence.map(|sequence| sequence.to_string()).unwrap_or_default();
            let rows = String::from_iter(
                counts.iter().map(|(item, quantity)| format!("{number},{item},{quantity},{cut_off},{date}\n")),
            );
            let file = format!("No,item,counted,after_sequence,date\n{rows}");
            self.stocktake = Some(Stocktake { number, file, has_unbooked_documents });
        }
    }

    fn import_stocktake(&mut self, Stocktake { number, file, has_unbooked_documents }: Stocktake) {
        let mut options = format!("--has-unbooked-documents {has_unbooked_documents}");
        self.node.name = format!("stocktake{number}");
        while let Err(stop) = self.node.import_file(&file, &options) {
            self.log += &format!("import of {file} with {options:?}: {stop:?}\n");
            assert!(options.len() < 3000, "the questions do not end");
            let Stop::Question(question) = stop else { panic!("the sheet is refused") };
            // The count saw the stock without each mistaken entry.
            let is_reversal =
                |sequence: u64| self.node.submissions[sequence as usize].request.target_sequence.is_some();
            let earlier_entries = self
                .event_numbers
                .iter()
                .filter(|(it, other)| **other < number || is_reversal(**it))
                .map(|(sequence, _)| *sequence);
            options += &match question.code.as_str() {
                "counted_at" if self.event_numbers.values().all(|other| *other < number) => {
                    " --counted-at end".to_owned()
                }
                "counted_at" => " --counted-at start".to_owned() + &format_list("--counted-entries", earlier_entries),
                "source" => " --source-by name".to_owned(),
                "newer_count" => " --is-newer-count true".to_owned(),
                "matching_rows" => " --matching-rows book".to_owned(),
                "unmatched_entries" => " --unmatched-entries keep".to_owned(),
                "changed_rows" => " --changed-rows book".to_owned(),
                code => panic!("unexpected {code}"),
            };
        }
        self.log += &format!("imported the count with {options:?}\n");
        self.record_count(number);
    }

    fn record_count(&mut self, number: u64) {
        self.count_number = number;
        for sequence in 0..self.node.submissions.len() as u64 {
            self.event_numbers.entry(sequence).or_insert(number);
        }
    }

    fn run_action(&mut self) {
        let index = self.random.random_range(0..self.documents.len());
        match self.random.random_range(0..40) {
            0..14 => self.append_row(index),
            14..21 => self.import_document(index),
            21..25 => self.correct_rows(index, 0.7),
            25..28 => {
                let (movement, number) = (self.draw_movement(false), self.take_number());
                self.type_movement(&movement, number);
                self.events.push(movement);
            }
            28..31 => {
                // The ledger rejects a late issue after 62 days.
                let may_skip = self.node.get_date() < crate::parse_date("2027-03-15");
                let day_count =
                    if self.random.random_bool(0.1) && may_skip { 20 } else { self.random.random_range(1..=2) };
                self.node.set_date(self.node.get_date().add_days(day_count));
            }
            31 | 32 => match self.stocktake.take() {
                Some(stocktake) => self.import_stocktake(stocktake),
                None => self.count_stock(),
            },
            33 => {
                // Rows that may be equal keep their order, since nothing else tells them apart.
                let salt: u64 = self.random.random();
                let hasher = BuildHasherDefault::<DefaultHasher>::default();
                self.documents[index]
                    .rows
                    .sort_by_key(|row| hasher.hash_one((salt, row.written.kind, row.written.card)));
            }
            34 | 35 => self.documents[index].name = format!("copy{}", self.take_number()),
            36 | 37 => self.retype_document(index),
            38 if self.random.random_bool(0.5) => {
                self.log += "lost disk\n";
                self.node.lose_disk();
                self.rules.clear();
                self.renamed_layouts.clear();
            }
            _ => self.start_next_sheet(index),
        }
    }

    /// Compares the JSON of the standing entries with the physical events.
    fn assert_ledger_is_true(&self) {
        let mut entries = Vec::new();
        for submission in self.node.submissions.iter().filter(|it| it.state == SubmissionState::Accepted) {
            let entry = json!(submission.request);
            let kind = entry["kind"].as_str().unwrap().replace("late_", "").replace("basket", "issue");
            let date = [&entry["issued_on"], &entry["occurred_on"]]
                .into_iter()
                .find_map(|date| date.as_str()?.parse::<Date>().ok());
            let lines: &[Value] = entry["lines"].as_array().map_or(std::slice::from_ref(&entry), Vec::as_slice);
            for line in lines.iter().filter(|_| kind != "count" && kind != "reverse") {
                entries.push((
                    date,
                    format!("{kind} {} {} {:?}", line["item"], line["quantity"], entry["household"].as_u64()),
                ));
            }
        }
        let mut events = Vec::new();
        for Movement { kind, quantities, card, date } in &self.events {
            let lines = ITEMS.iter().zip(quantities).filter(|(_, quantity)| **quantity > 0);
            events.extend(lines.map(|((item, _), quantity)| (*date, format!("{kind} {item:?} {quantity} {card:?}"))));
        }
        // The entries without a date take the events that are left.
        entries.sort_by_key(|(date, _)| date.is_none());
        for (date, entry) in entries {
            let index = events
                .iter()
                .position(|(other_date, event)| *event == entry && date.is_none_or(|it| it == *other_date));
            events.swap_remove(index.unwrap_or_else(|| panic!("no event is left for the entry {entry} of {date:?}")));
        }
        assert_eq!(events, [], "these events are not booked");
        for (index, (item, _)) in ITEMS.iter().enumerate() {
            assert_eq!(self.node.get_change(item), self.get_change(index), "the change of the stock of {item}");
        }
    }

    fn run_history(&mut self) {
        (0..ACTION_COUNT).for_each(|_| self.run_action());
        if let Some(stocktake) = self.stocktake.take() {
            self.import_stocktake(stocktake);
        }
        (0..self.documents.len()).for_each(|index| self.finish_document(index));
        self.assert_ledger_is_true();
    }
}

#[test]
fn after_random_edits_and_true_answers_the_ledger_has_each_event_once() {
    let read_variable = |name, default| std::env::var(name).map_or(default, |text| text.parse::<u64>().unwrap());
    let first_seed = read_variable("FIRST_SEED", 0);
    let failures = Vec::from_par_iter(
        (first_seed..first_seed + read_variable("SEED_COUNT", 500)).into_par_iter().filter_map(|seed| {
            let mut world = World::new(seed);
            catch_unwind(AssertUnwindSafe(|| world.run_history()))
                .err()
                .map(|error| (seed, world.log + error.downcast_ref::<String>().map_or("", String::as_str)))
        }),
    );
    if let Some((seed, log)) = failures.iter().min_by_key(|(_, log)| log.len()) {
        let seeds = Vec::from_iter(failures.iter().map(|(seed, _)| seed));
        panic!("the histories {seeds:?} failed. The shortest has seed {seed}:\n{log}");
    }
}
