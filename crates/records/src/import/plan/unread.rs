//! Asks about the columns and the text that are not read, unless the user has answered for them before.

use rustc_hash::FxHashSet;
use serde_json::{Map, Value};
use slotledger_ledger::{Answer, Question};

use super::note::ImportNote;
use crate::import::{
    answers::Answers,
    map::unread::{UnreadKind, UnreadPart},
};

/// Returns the note that records `answers` for those of `parts` that are in none of `notes`, or the question about them.
pub fn check_unread_parts(
    parts: &[UnreadPart],
    notes: &[ImportNote],
    answers: &Answers,
) -> Result<ImportNote, Question> {
    let known_keys = FxHashSet::from_iter(notes.iter().flat_map(|note| &note.ignored_parts));
    let list_new_values =
        |part: &UnreadPart| Vec::from_iter(part.values.iter().filter(|(key, _)| !known_keys.contains(key)).cloned());
    let is_new = |part: &&UnreadPart| {
        !known_keys.contains(&part.key) && (part.values.is_empty() || !list_new_values(part).is_empty())
    };
    let (answered_parts, open_parts): (Vec<_>, Vec<_>) =
        parts.iter().filter(is_new).partition(|part| match part.kind {
            UnreadKind::Column => answers.ignore_other_columns,
            UnreadKind::ExcludedColumn => true,
            UnreadKind::Text => answers.ignore_text,
        });
    if open_parts.is_empty() {
        let list_keys = |part: &UnreadPart| match part.kind {
            UnreadKind::Text => vec![part.key.clone()],
            _ => list_new_values(part).into_iter().map(|(key, _)| key).collect(),
        };
        let mut ignored_parts = Vec::from_iter(answered_parts.into_iter().flat_map(list_keys));
        ignored_parts.dedup();
        return Ok(ImportNote { ignored_parts, ..ImportNote::default() });
    }
    let get_option =
        |part: &&UnreadPart| if part.kind == UnreadKind::Text { "ignore_text" } else { "ignore_other_columns" };
    let fields = Map::from_iter(open_parts.iter().map(|part| (get_option(part).to_owned(), Value::Null)));
    let describe_part = |part: &&UnreadPart| match &list_new_values(part)[..] {
        [] => format!("\n  - {}", part.description),
        values => {
            let samples = Vec::from_iter(values.iter().map(|(_, sample)| sample.as_str())).join(", ");
            let rest = if values[0].0 == part.key { " and any other value" } else { "" };
            format!("\n  - {}, with {samples}{rest}", part.description)
        }
    };
    let text = format!(
        "These parts of the file are not read:{}\nIf one of them cancels a row, or changes its quantity, unit, direction, \
         date, lot or depot, stop: correct the file, or pass --column NAME=FIELD or --date. To ignore a column whatever it \
         holds, pass --ignore-column NAME. Can they all be ignored?",
        String::from_iter(open_parts.iter().map(describe_part))
    );
    let answers = [("Yes, none of them changes a row", fields), ("No: import nothing", Map::new())];
    Err(Question::new("unread_parts", text, answers.map(|(label, fields)| Answer::new(label, fields.into()))))
}
