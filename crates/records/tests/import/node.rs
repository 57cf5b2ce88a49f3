//! Depot 0 of a real ledger, with what its node remembers.

use std::{convert::Infallible, sync::LazyLock};

use clap::Parser;
use serde_json::Value;
use slotledger_crypto::SecretKey;
use slotledger_ledger::{
    Batch, Block, Catalog, Date, DateReport, EncodedEntry, Entry, EntryKind, EntryRequest, Genesis, GenesisParameters,
    Ledger, PastEntry, PrepareError, ProvenKey, Question, QueuePreview,
};
use slotledger_records::import::{
    Answers, Content, DepotState, ImportNote, ImportOptions, Messages, Plan, PlanInput, Prediction, RowSource,
    Submission, SubmissionState, check_unread_parts, parse_file, parse_source_name, plan_import, prepare_series,
};

use crate::{format_request, parse_date};

/// The ledger on 2027-02-10. The ration period of rice began on 2027-02-01.
static FIRST_STATE: LazyLock<State> = LazyLock::new(|| {
    let keys = Vec::from_iter((0..5).map(|seed| ProvenKey::new(&SecretKey::from_seed(&[seed; 32]))));
    let parameters = GenesisParameters {
        catalog: Catalog::create_sample(),
        start_date: parse_date(START_DATE),
        ..GenesisParameters::from_proven_keys(&keys[..4], &keys[4..], 1)
    };
    let mut state = State { ledger: Ledger::new(&Genesis::from_parameters(parameters).unwrap()), history: Vec::new() };
    state.report_date(parse_date("2027-02-10"));
    state
});
const START_DATE: &str = "2027-01-02";

#[derive(Clone)]
struct State {
    ledger: Ledger,
    history: Vec<PastEntry>,
}

impl State {
    /// The other depots report the date, so that it takes none of depot 0's sequence numbers.
    fn report_date(&mut self, date: Date) {
        let batches = (1..4).map(|depot| Batch {
            depot,
            entries: vec![Entry::DateReport(DateReport::Calendar { date }).encode().unwrap()],
        });
        let execution = self.ledger.execute(&Block { height: self.ledger.height() + 1, batches: batches.collect() });
        self.ledger.apply(execution.unwrap());
        assert_eq!(self.ledger.date(), date);
    }

    fn execute_entry(&mut self, depot: u16, entry: EncodedEntry) -> Prediction {
        let block =
            Block { height: self.ledger.height() + 1, batches: vec![Batch { depot, entries: vec![entry.clone()] }] };
        let execution = self.ledger.execute(&block).unwrap();
        let reason = execution.outcomes[0].rejection().map(|rejection| rejection.describe(self.ledger.catalog()));
        let (sequence, date, movements) = (execution.sequences[0], execution.date(), execution.movements.clone());
        self.history.extend((depot == 0).then_some(PastEntry {
            has_effects: true,
            sequence,
            date,
            acceptance: None,
            entry: Some(entry),
            movements,
        }));
        self.ledger.apply(execution);
        reason.map_or(Prediction::Applied, Prediction::Rejected)
    }

    fn submit_request(&mut self, request: &EntryRequest) -> Prediction {
        match QueuePreview::new(&self.ledger, 0).prepare_entry(request, &self.history[..]) {
            Ok(entry) => self.execute_entry(0, entry),
            Err(PrepareError::Question(question)) => Prediction::Question(question),
            Err(PrepareError::Refused(rejection)) => Prediction::Refused(rejection.describe(self.ledger.catalog())),
            Err(error) => Prediction::Refused(error.to_string()),
        }
    }
}

/// Why an import has booked nothing.
#[derive(Debug)]
pub enum Stop {
    Question(Question),
    Errors(Vec<String>),
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    answers: Answers,
    #[arg(long)]
    ignore_other_columns: bool,
    #[arg(long)]
    ignore_text: bool,
    #[arg(long)]
    ignore_column: Option<String>,
    #[arg(long)]
    id_prefix: Option<String>,
    #[arg(long)]
    date: Option<Date>,
    #[arg(long)]
    late: bool,
    #[arg(long)]
    sections: bool,
}

#[derive(Clone)]
pub struct Node {
    state: State,
    /// The name of the next file.
    pub name: String,
    /// In the order of their sequence numbers.
    pub submissions: Vec<Submission>,
    pub node_notes: Vec<String>,
    /// Whether the user answers the question `source`: with the rule `id` for a file with ids, and else `name`.
    states_source_rule: bool,
    /// The time of day of the next entry.
    pub minutes: u16,
    pub gap_end_date: Option<Date>,
    /// The size of a bag of rice, if officers have changed it.
    pub bag_size: Option<u64>,
    /// Whether the node still lists the depot's waybills.
    pub lists_waybills: bool,
    /// The next import stops after this many submissions.
    pub step_limit: Option<usize>,
}

impl Node {
    pub fn new() -> Self {
        Self {
            state: FIRST_STATE.clone(),
            name: "receipts".to_owned(),
            submissions: Vec::new(),
            node_notes: Vec::new(),
            states_source_rule: true,
            minutes: 12 * 60,
            gap_end_date: None,
            bag_size: None,
            lists_waybills: true,
            step_limit: None,
        }
    }

    #[track_caller]
    pub fn with_file(file: &str) -> Self {
        let mut node = Self::new();
        assert!(!node.import_file(file, "--has-unbooked-documents false").unwrap().steps.is_empty());
        node
    }

    pub fn rename_file(mut self, name: &str) -> Self {
        self.name = name.to_owned();
        self
    }

    /// Makes the question `source` stop an import.
    pub fn without_source_rule(self) -> Self {
        Self { states_source_rule: false, ..self }
    }

    pub fn get_date(&self) -> Date {
        self.state.ledger.date()
    }

    pub fn set_date(&mut self, date: impl ToString) {
        self.state.report_date(parse_date(&date.to_string()));
    }

    /// Officers allow registration through depot 1.
    pub fn enable_registration(&mut self) {
        self.apply_operation(serde_json::json!({"update": {"set_registration": {"is_enabled": true}}}));
    }

    /// Commits the officers' `operation` through depot 1.
    pub fn apply_operation(&mut self, operation: Value) {
        let (view, chain_id) = (self.state.ledger.get_admin_view(), self.state.ledger.chain_id());
        let operation = serde_json::from_value(operation);
        let proposal =
            slotledger_ledger::Proposal { nonce: view.next_nonce, effective_height: 0, operation: operation.unwrap() };
        let key = SecretKey::from_seed(&[4; 32]);
        let signature =
            (key.public_key(), slotledger_crypto::Scheme::bls().sign(&key, &proposal.get_message(&chain_id)));
        for request in
            proposal.attach_signatures(&chain_id, &view.officers, &[signature]).unwrap().to_requests().unwrap()
        {
            self.send_load(serde_json::json!(request));
        }
    }

    /// Returns the stock of `item` less its opening stock.
    pub fn get_change(&self, item: &str) -> i64 {
        let index = self.state.ledger.catalog().find_item(item).unwrap();
        self.state.ledger.get_stock(0, index) as i64 - FIRST_STATE.ledger.get_stock(0, index) as i64
    }

    pub fn lose_disk(&mut self) {
        self.submissions.iter_mut().for_each(|it| (it.id, it.source, it.event_minutes) = (String::new(), None, None));
        self.node_notes.clear();
    }

    /// Submits `request` as the console does, and returns its sequence number.
    #[track_caller]
    pub fn type_entry(&mut self, request: Value) -> u64 {
        self.type_entry_with_id(&format!("console-{:032x}", self.submissions.len()), None, request)
    }

    #[track_caller]
    pub fn type_entry_with_id(&mut self, id: &str, source: Option<&str>, request: Value) -> u64 {
        let outcome = self.submit_entry(id, source, &serde_json::from_value(request).unwrap());
        assert_eq!(outcome, Prediction::Applied);
        self.submissions.len() as u64 - 1
    }

    /// Reverses an entry that was booked by mistake.
    #[track_caller]
    pub fn reverse_entry(&mut self, sequence: u64) {
        let mut request = EntryRequest { target_sequence: Some(sequence), ..EntryRequest::new(EntryKind::Reverse) };
        request.is_counted =
            matches!(self.state.clone().submit_request(&request), Prediction::Question(_)).then_some(true);
        self.type_entry(serde_json::json!(request));
    }

    /// Sends `request`, a transfer, from depot 1.
    pub fn send_load(&mut self, request: Value) {
        let entry = self.state.ledger.resolve_request(&serde_json::from_value(request).unwrap()).unwrap();
        assert_eq!(self.state.execute_entry(1, entry), Prediction::Applied);
    }

    #[track_caller]
    pub fn submit_entry(&mut self, id: &str, source: Option<&str>, request: &EntryRequest) -> Prediction {
        assert!(self.submissions.iter().all(|submission| submission.id != id), "the node already has {id}");
        assert!(source.is_none_or(|text| text.len() <= 1024), "a node refuses the source {source:?}");
        let outcome = self.state.submit_request(request);
        let state = match outcome {
            Prediction::Applied => SubmissionState::Accepted,
            Prediction::Rejected(_) => SubmissionState::Rejected,
            _ => panic!("the node does not accept {request:?}: {outcome:?}"),
        };
        if let Some(target) = request.target_sequence.filter(|_| state == SubmissionState::Accepted) {
            self.submissions[target as usize].state = SubmissionState::Reversed;
        }
        let PastEntry { sequence, date, entry, .. } = self.state.history.last().unwrap();
        self.submissions.push(Submission {
            id: id.to_owned(),
            request: self.state.ledger.describe_entry(entry.as_ref().unwrap()),
            source: source.and_then(RowSource::parse),
            state,
            date: *date,
            submitted_on: *date,
            sequence: Some(*sequence),
            event_minutes: Some([self.minutes; 2]),
            may_predate_sources: false,
        });
        outcome
    }

    pub fn create_options(&self) -> ImportOptions {
        let (ledger, mut catalog) = (&self.state.ledger, self.state.ledger.catalog().clone());
        catalog.items[0].packs.extend(self.bag_size.map(|size| ("bag".to_owned(), size)));
        let get_period = |item: &slotledger_ledger::Item| {
            Some((item.code.clone(), item.get_period(parse_date(START_DATE), ledger.date())?))
        };
        let settlements =
            self.submissions.iter().filter_map(|it| Some((it.request.counterparty.zip(it.request.waybill)?, it.date)));
        let depot = DepotState {
            date: ledger.date(),
            ration_periods: catalog.items.iter().filter_map(get_period).collect(),
            waybills: ledger.iter_waybills(Some(0)).filter(|_| self.lists_waybills).collect(),
            settlement_dates: settlements.collect(),
            gap_end_date: self.gap_end_date,
            lots: ledger.get_lots(Some(0)).into_iter().map(|view| (view.item, view.lot)).collect(),
            ..DepotState::default()
        };
        ImportOptions {
            catalog: Some(catalog),
            depot: Some(depot),
            source: self.name.clone(),
            ..ImportOptions::default()
        }
    }

    /// Imports `file` with the command-line `options`.
    #[track_caller]
    pub fn import_file(&mut self, file: &str, options: &str) -> Result<Plan, Stop> {
        match self.run_import(file, options) {
            Err(Stop::Question(question)) if question.code == "source" && self.states_source_rule => {
                let rule = if question.answers[0].fields["source_by"] == "id" { "id" } else { "name" };
                self.run_import(file, &format!("{options} --source-by {rule}"))
            }
            result => result,
        }
    }

    #[track_caller]
    fn run_import(&mut self, file: &str, options: &str) -> Result<Plan, Stop> {
        let arguments = Arguments::parse_from(["import"].into_iter().chain(options.split_whitespace()));
        let Arguments { ignore_other_columns, ignore_text, sections: has_sections, .. } = arguments;
        let answers = &Answers { ignore_other_columns, ignore_text, has_sections, ..arguments.answers };
        // The user has said that the column of row numbers can be ignored.
        let has_row_numbers = file.split([',', '\n']).any(|cell| cell == "No");
        let ignored_columns = arguments.ignore_column.into_iter().chain(has_row_numbers.then(|| "No".to_owned()));
        let options = ImportOptions {
            source: answers.source.as_deref().map_or(self.name.as_str(), parse_source_name).to_owned(),
            column_overrides: ignored_columns.map(|name| (name, None)).collect(),
            id_prefix: arguments.id_prefix,
            date: arguments.date,
            is_late: arguments.late,
            has_sections: arguments.sections,
            ..self.create_options()
        };
        let check = |question: Option<Question>, messages: &Messages| match question {
            Some(question) => Err(Stop::Question(question)),
            None if messages.errors.is_empty() => Ok(()),
            None => Err(Stop::Errors(messages.errors.iter().map(ToString::to_string).collect())),
        };
        let parsed = parse_file(file.as_bytes(), &options).unwrap();
        check(None, &parsed.messages)?;
        let Content::Entries(entries) = &parsed.content else { panic!("expected entries, not a register") };
        let notes = Vec::from_iter(self.node_notes.iter().map(|text| serde_json::from_str(text).unwrap()));
        let unread_question =
            check_unread_parts(&parsed.unread_parts, &notes, answers).map(|it| self.store_note(&it)).err();

        let (submissions, catalog, depot) =
            (&self.submissions.clone(), options.catalog.as_ref().unwrap(), options.depot.as_ref().unwrap());
        let input = PlanInput {
            entries,
            file: &parsed.identity,
            source: &options.source,
            submissions,
            notes: &notes,
            unread_question: unread_question.as_ref(),
            catalog,
            depot,
            answers,
        };
        let plan = plan_import(input);
        check(plan.question.clone(), &plan.messages)?;
        let Ok(series) = prepare_series(input, &plan, |requests| {
            let mut state = self.state.clone();
            Ok::<_, Infallible>(requests.iter().map(|request| state.submit_request(request)).collect())
        });
        check(series.question, &series.messages)?;

        self.store_note(&plan.note);
        let step_limit = self.step_limit.take();
        for (step, stated) in plan.steps.iter().zip(&series.requests).take(step_limit.unwrap_or(usize::MAX)) {
            let Ok(request) = stated
                .complete(|id| Ok::<_, Infallible>(self.submissions.iter().find(|it| it.id == id).unwrap().sequence));
            self.submit_entry(&step.id, Some(&step.source.format_json()), &request);
        }
        Ok(plan)
    }

    fn store_note(&mut self, note: &ImportNote) {
        for text in note.format_parts() {
            assert!(serde_json::json!({"text": text}).to_string().len() <= 16 << 10, "a node refuses the note {text}");
            self.node_notes.push(text);
        }
    }

    /// Also asserts that a repetition with the same options, and one without any answer, books nothing.
    #[track_caller]
    pub fn assert_booked(&mut self, file: &str, options: &str, expected: &[&str]) {
        let list_entries = |plan: Plan| Vec::from_iter(plan.steps.iter().map(|step| format_request(&step.request)));
        assert_eq!(list_entries(self.import_file(file, options).expect(file)), expected, "{file}");
        assert_eq!(list_entries(self.import_file(file, options).expect(file)), [""; 0], "a repetition of {file}");
        if !["--source ", "--date", "--id-prefix"].iter().any(|option| options.contains(option)) {
            assert_eq!(list_entries(self.import_file(file, "").expect(file)), [""; 0], "a plain repetition of {file}");
        }
    }

    #[track_caller]
    pub fn assert_asked(&mut self, file: &str, options: &str, expected_code: &str, expected_text: &str) {
        match self.import_file(file, options).map(|plan| plan.steps) {
            Err(Stop::Question(question))
                if question.code == expected_code && question.text.contains(expected_text) => {}
            result => {
                panic!("expected the question {expected_code} with {expected_text:?}, but got {result:?} for {file}")
            }
        }
    }

    #[track_caller]
    pub fn assert_refused(&mut self, file: &str, options: &str, expected_cause: &str) {
        match self.import_file(file, options).map(|plan| plan.steps) {
            Err(Stop::Errors(errors)) if errors.iter().any(|error| error.contains(expected_cause)) => {}
            result => panic!("expected the error {expected_cause:?}, but got {result:?} for {file}"),
        }
    }
}
