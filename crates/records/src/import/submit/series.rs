//! Has the node predict all steps of a plan before the first is submitted. Each of its questions is asked once per file.

use serde_json::json;
use slotledger_ledger::{Answer, EntryKind, EntryRequest, Question};

use super::order::{StatedRequest, Timeline, get_default_side};
use crate::import::{
    answers::{Answers, CountedAt, create_question, join_questions},
    messages::{Messages, format_list},
    plan::{
        planner::{Plan, PlanInput},
        steps::Step,
    },
};

/// The most sequence numbers that fit the body of a request.
const MAX_LISTED_ENTRY_COUNT: usize = 1500;
/// The most entries that a question names for one count.
const MAX_NAMED_ENTRY_COUNT: usize = 10;
const ORDER_TEXT: &str = "Did the last count include the goods of these rows? If it included only some, answer no, and name \
                          those with --counted-lines LINE,LINE. If only some counts included a row, answer no, and name each \
                          such count with --counted-by LINE=NUMBER.";
const SHORTAGE_TEXT: &str = "These deliveries may have supplied offline handovers. If only some have, answer no, and name \
                             those with --shortage-lines LINE,LINE.";

/// What the node would do with an entry after the earlier ones of its series.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prediction {
    /// The ledger would apply it.
    Applied,
    /// The ledger would record it as rejected, for this reason.
    Rejected(String),
    /// The node would refuse it, for this reason.
    Refused(String),
    /// The node would ask this.
    Question(Question),
}

/// The result of [`prepare_series`].
#[derive(Debug)]
pub struct Series {
    /// One for each step of the plan.
    pub requests: Vec<StatedRequest>,
    /// The first open question. Nothing may be submitted until there is none.
    pub question: Option<Question>,
    /// Nothing may be submitted if there is an error.
    pub messages: Messages,
}

/// Returns the requests for the steps of `plan`. `predict_series` returns one prediction for each of its requests.
pub fn prepare_series<E>(
    input: PlanInput,
    plan: &Plan,
    mut predict_series: impl FnMut(&[EntryRequest]) -> Result<Vec<Prediction>, E>,
) -> Result<Series, E> {
    let (answers, steps) = (input.answers, &plan.steps);
    let mut timeline = Timeline::new(input, plan);
    let mut requests = Vec::from_iter(steps.iter().map(|step| timeline.state_order(step)));
    for (step, stated) in steps.iter().zip(&mut requests) {
        match step.request.kind {
            EntryKind::Count => stated.request.has_unbooked_documents = answers.has_unbooked_documents,
            _ if stated.is_unordered => stated.request.is_counted = get_row_answer(step, answers),
            _ => {}
        }
        if stated.request.is_counted == Some(true) {
            stated.counted_entries.append(&mut stated.doubtful_counts);
        }
    }
    let mut messages = Messages::default();
    for (step, _) in steps.iter().zip(&requests).filter(|(_, stated)| stated.is_split) {
        let message =
            "a count lies between the rows of this entry; give those on each side an id or a waybill of their own";
        messages.add_error(step.line.unwrap_or(1), message);
    }
    if !messages.errors.is_empty() {
        return Ok(Series { requests, question: None, messages });
    }
    // Each pass adds an answer to a request, and a request has room for few.
    let predictions = loop {
        let predictions = predict_series(&Vec::from_iter(requests.iter().map(StatedRequest::approximate)))?;
        let mut has_new_answer = false;
        for ((step, stated), prediction) in steps.iter().zip(&mut requests).zip(&predictions) {
            if let Prediction::Question(question) = prediction {
                has_new_answer |= add_answer(&mut stated.request, question, step, answers);
            }
        }
        if !has_new_answer {
            break predictions;
        }
    };
    let (mut questions, mut rejections, mut unordered_counts) = (Vec::new(), Vec::new(), Vec::new());
    for ((step, stated), prediction) in steps.iter().zip(&requests).zip(predictions) {
        let mut add_error = |cause: String| match step.line {
            Some(line) => messages.add_error(line, cause),
            None => messages.add_error(1, format!("{} is not possible: {cause}", step.describe())),
        };
        if stated.count_listed_entries() > MAX_LISTED_ENTRY_COUNT {
            add_error(
                "too many entries have the count's date; count on a sheet of `slotledger stocktake open`".to_owned(),
            );
        }
        let doubts = match &prediction {
            Prediction::Question(question) if matches!(question.code.as_str(), "counted_entries" | "count_cut_off") => {
                Some(format!("{}: {}", describe_sequences(&stated.unordered_sequences), question.text))
            }
            _ => stated.is_unordered.then(|| describe_sequences(&stated.unordered_sequences)),
        };
        if step.request.kind == EntryKind::Count {
            unordered_counts.extend(doubts.map(|text| (step, text)));
        } else if stated.is_unordered
            && stated.request.is_counted.is_none()
            && !matches!(prediction, Prediction::Question(_))
        {
            questions
                .push((step, Question::new("counted_goods", "It may replace an entry from before the count.", [])));
        }
        match prediction {
            Prediction::Rejected(reason) if step.line.is_some() => {
                rejections.push(format!("{}: {reason}", step.describe()))
            }
            Prediction::Rejected(cause) | Prediction::Refused(cause) => add_error(cause),
            Prediction::Question(question) => match question.code.as_str() {
                "counted_entries" | "count_cut_off" => {}
                _ if is_about_returned_load(step, &question) => {
                    questions.push((step, Question { code: "counted_by_receiver".to_owned(), ..question }))
                }
                "household_change" => questions.push((step, ask_about_move(step, question, answers))),
                "lot" => add_error(format!("{} Name it in a column lot.", question.text)),
                _ => questions.push((step, question)),
            },
            Prediction::Applied => {}
        }
    }
    let time_question = (!unordered_counts.is_empty()).then(|| ask_for_count_time(&unordered_counts, answers));
    let question = match (merge_questions(&questions), time_question) {
        (Some(question), Some(time_question)) if question.code == "unbooked_documents" => {
            Some(join_questions(time_question, question))
        }
        (question, time_question) => question.or(time_question),
    };
    // An entry that is left out of the prediction may cause the errors of later ones.
    let messages = if question.is_some() { Messages::default() } else { messages };
    let has_rejections = !rejections.is_empty() && messages.errors.is_empty() && answers.rejected_rows.is_none();
    let question = question.or_else(|| has_rejections.then(|| ask_about_rejections(rejections)));
    Ok(Series { requests, question, messages })
}

/// Returns whether the user says that the goods of `step` moved before the last count.
fn get_row_answer(step: &Step, answers: &Answers) -> Option<bool> {
    step.line.filter(|line| answers.counted_lines.contains(line)).map(|_| true).or(answers.is_counted)
}

fn is_about_returned_load(step: &Step, question: &Question) -> bool {
    step.request.kind == EntryKind::Count && question.code == "counted_load"
}

/// Adds to `request` what `answers` say to `question`. Returns whether that changed it.
fn add_answer(request: &mut EntryRequest, question: &Question, step: &Step, answers: &Answers) -> bool {
    if question.code == "household_change" {
        let count = answers.earlier_move_counts.iter().find(|&&(line, _)| Some(line) == step.line);
        request.earlier_move_count = count.map(|&(_, count)| count.try_into().unwrap_or(u8::MAX));
        return count.is_some();
    }
    let listed_answer = match question.code.as_str() {
        "newer_count" => Some(answers.is_newer_count),
        _ => is_about_returned_load(step, question).then_some(answers.is_counted_by_receiver),
    };
    if let Some(is_true) = listed_answer {
        // The first answer is yes, and each names the count or the load among the entries of earlier answers.
        let answer = is_true.and_then(|is_true| question.answers.get(usize::from(!is_true)));
        let read_list = |name| serde_json::from_value::<Vec<u64>>(answer?.fields.get(name)?.clone()).ok();
        let old_request = request.clone();
        request.counted_sequences = read_list("counted_sequences").or(request.counted_sequences.take());
        request.uncounted_sequences = read_list("uncounted_sequences").or(request.uncounted_sequences.take());
        return *request != old_request;
    }
    let (field, answer) = match (question.code.as_str(), step.line) {
        ("counted_entries", _) => (&mut request.is_counted, get_default_side(&answers.counted_at)),
        ("counted_by_receiver", _) => (&mut request.is_counted_by_receiver, answers.is_counted_by_receiver),
        ("shortage", line) => {
            let is_listed = line.is_some_and(|line| answers.shortage_lines.contains(&line));
            (&mut request.precedes_shortage, is_listed.then_some(true).or(answers.precedes_shortage))
        }
        // The user has said that the entry is wrong, so the count found the stock without it.
        ("counted_reversal", None) => (&mut request.is_counted, Some(true)),
        ("counted_goods" | "counted_reversal" | "counted_load", _) => {
            (&mut request.is_counted, get_row_answer(step, answers))
        }
        _ => return false,
    };
    let is_new = field.is_none() && answer.is_some();
    *field = field.or(answer);
    is_new
}

/// Returns the node's `question` about the handover of `step`, with answers that add to the earlier ones for other lines.
fn ask_about_move(step: &Step, question: Question, answers: &Answers) -> Question {
    let new_answers = question.answers.into_iter().zip(0..).map(|(answer, count)| {
        let counts = answers.earlier_move_counts.iter().copied().chain(step.line.zip(Some(count)));
        Answer::new(answer.label, json!({"earlier_move_counts": Vec::from_iter(counts)}))
    });
    Question::new(&question.code, format!("{}: {}", step.describe(), question.text), new_answers)
}

/// Returns one question for all of `questions` that have the answers of the first.
fn merge_questions(questions: &[(&Step, Question)]) -> Option<Question> {
    let get_field = |question: &Question| match question.code.as_str() {
        "counted_goods" | "counted_reversal" | "counted_load" => Some(("is_counted", ORDER_TEXT)),
        "counted_by_receiver" => {
            Some(("is_counted_by_receiver", "A count may include a load that goes back to its sender:"))
        }
        "shortage" => Some(("precedes_shortage", SHORTAGE_TEXT)),
        "newer_count" => Some(("is_newer_count", "These goods have another count:")),
        _ => None,
    };
    let (_, first) = questions.first()?;
    let Some((field, introduction)) = get_field(first) else { return Some(first.clone()) };
    let questions = questions.iter().filter(|(_, question)| get_field(question) == get_field(first));
    let texts = Vec::from_iter(questions.map(|(step, question)| match &question.count_sequences[..] {
        sequences @ [_, _, ..] => {
            format!("{}: {} The counts' numbers are {sequences:?}.", step.describe(), question.text)
        }
        _ => format!("{}: {}", step.describe(), question.text),
    }));
    let text = format!("{introduction}{}", format_list(texts.into_iter()));
    let answers = [("Yes", true), ("No", false)];
    Some(Question::new(&first.code, text, answers.map(|(label, value)| Answer::new(label, json!({field: value})))))
}

/// Returns text such as `, and entries 4, 7`.
fn describe_sequences(sequences: &[u64]) -> String {
    match sequences {
        [] => String::new(),
        [first, .., last] if sequences.len() > MAX_NAMED_ENTRY_COUNT => {
            format!(", and {} entries from {first} to {last}", sequences.len())
        }
        _ => format!(", and entries {}", Vec::from_iter(sequences.iter().map(u64::to_string)).join(", ")),
    }
}

fn ask_for_count_time(counts: &[(&Step, String)], answers: &Answers) -> Question {
    let describe_count = |(step, doubts): &(&Step, String)| {
        format!("{} ({}){doubts}", step.describe(), step.request.item.as_deref().unwrap_or_default())
    };
    let (day, advice) = match counts.iter().find_map(|(step, _)| step.get_date()) {
        Some(_) => ("that day", ""),
        None => ("today", " If it was counted on an earlier day, pass --date."),
    };
    let text = format!(
        "Goods may have moved since these counts were taken:{}\nWhen was the stock counted? --counted-at HH:MM orders it among \
         the entries that have a time, and --counted-entries NUMBER,NUMBER names entries that preceded it.{advice}",
        format_list(counts.iter().map(describe_count))
    );
    let create_answer =
        |(label, side)| Answer::new(label, json!({"counted_at": ([&answers.counted_at[..], &[side]].concat())}));
    let labels = [
        (format!("After all goods that are booked for {day} had moved"), CountedAt::End),
        (format!("Before any goods moved {day}"), CountedAt::Start),
    ];
    Question::new("counted_at", text, labels.map(create_answer))
}

fn ask_about_rejections(rejections: Vec<String>) -> Question {
    let text = format!(
        "The ledger would reject these rows:{}\nShould the others be booked? For goods that are gone despite a limit, pass --late.",
        format_list(rejections.into_iter())
    );
    let answers = [("Yes, and record these as rejected", "submit"), ("No, import nothing", "")];
    create_question("rejected_rows", text, &answers)
}
