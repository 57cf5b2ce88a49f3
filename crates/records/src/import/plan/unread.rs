//! Asks about the columns and the text that are not read, unless the user has answered for them before.

use serde_json::{Map, Value};
use slotledger_ledger::{Answer, Question};

use super::note::ImportNote;
use crate::import::{
    answers::Answers,
    map::unread::{UnreadKind, UnreadPart},
    messages::format_list,
};

/// Returns the note that records `answers` for those of `parts` that are in none of `notes`, or the question about them.
pub fn check_unread_parts(
    parts: &[UnreadPart],
    notes: &[ImportNote],
    answers: &Answers,
) -> Result<ImportNote, Question> {
    let is_new = |part: &&UnreadPart| !notes.iter().any(|note| note.ignored_parts.contains(&part.key));
    let (answered_parts, open_parts): (Vec<_>, Vec<_>) =
        parts.iter().filter(is_new).partition(|part| match part.kind {
            UnreadKind::Column => answers.ignore_other_columns,
            UnreadKind::ExcludedColumn => true,
            UnreadKind::Text => answers.ignore_text,
        });
    if open_parts.is_empty() {
        let ignored_parts = answered_parts.iter().map(|part| part.key.clone()).collect();
        return Ok(ImportNote { ignored_parts, ..ImportNote::default() });
    }
    let get_option =
        |part: &&UnreadPart| if part.kind == UnreadKind::Text { "ignore_text" } else { "ignore_other_columns" };
    let fields = Map::from_iter(open_parts.iter().map(|part| (get_option(part).to_owned(), Value::Null)));
    let text = format!(
        "These parts of the file are not read:{}\nIf one of them cancels a row, or changes its quantity, unit, direction, \
         date, lot or depot, stop: correct the file, or pass --column NAME=FIELD or --date. Can they all be ignored?",
        format_list(open_parts.iter().map(|part| part.description.clone()))
    );
    let answers = [("Yes, none of them changes a row", fields), ("No: import nothing", Map::new())];
    Err(Question::new("unread_parts", text, answers.map(|(label, fields)| Answer::new(label, fields.into()))))
}
