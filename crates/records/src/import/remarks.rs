//! Finds the remarks that may deny their row. In a column of remarks, a negation or a word of failure counts unless the
//! word beside it shows that it concerns something else. Elsewhere, only the negation of the event itself does.

use slotledger_ledger::EntryKind;

use super::words::{is_among, split_words};

/// Words of columns in which "no" cancels a row.
pub(super) const COMPLETION_WORDS: &str =
    "collected received delivered issued distributed served approved valid active confirmed";
/// The other words for an event that took place.
const EVENT_WORDS: &str = "arrived arrive arrival came come delivery deliver receive collect sent dispatched shipped loaded \
                           unloaded offloaded accepted given handed counted show showed";
const REMARK_NAMES: &str = "remark remarks note notes comment comments observation observations memo details \
                            explanation narration remarque remarques commentaire observaciones";
const VOID_REMARKS: &str = "void voided cancelled canceled duplicate";
const NEGATIONS: &str = "no not never none nothing nobody neither cannot unable didnt doesnt dont hasnt havent wasnt werent \
                         isnt couldnt wont pas non jamais nicht nunca";
const FAILURE_WORDS: &str = "void voided cancel cancelled canceled duplicate deleted delete ignore disregard mistake \
                             mistakenly error undelivered unreceived uncollected unissued absent noshow refused rejected \
                             declined returned failed missing lost stolen pending awaiting awaited expected planned \
                             postponed rescheduled diverted transit still yet tbc";
/// Words whose negation or failure leaves the event in effect: defects, paperwork and packaging.
const OTHER_SUBJECTS: &str = "damage damaged damages problem problems issues complaint complaints remark remarks comment \
                              comments report applicable change changes loss losses shortage shortages discrepancy \
                              difference expired expiry wet leak leaks broken food perishable charge good sealed \
                              invoice invoiced paid payment signature signed stamp stamped paperwork papers documents \
                              card id phone pallet pallets empty empties";
/// Words that may stand between a negation and the word that it concerns.
const FILLER_WORDS: &str = "a an the any to is was were are has have been be visible further";
/// Words that end a clause, as punctuation does.
const CONJUNCTIONS: &str = "and but so because due";

/// Returns whether `value` in the column `name` may say that its row, which is of `kind`, did not take place.
pub(super) fn may_deny_row(name: &str, value: &str, kind: Option<EntryKind>) -> bool {
    let text = value.to_lowercase().replace(['\'', '’'], "").replace(" - ", ",");
    let list_words = |text| str::split(text, |it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    let mut leading_words = list_words(&text).filter(|word| *word != "yet");
    let starts_with_denial = leading_words.next().is_some_and(|word| is_among(word, "not never"))
        && leading_words.next().is_some_and(|word| is_among(word, COMPLETION_WORDS));
    let outer_words = [list_words(&text).next(), list_words(&text).next_back()];
    if starts_with_denial || outer_words.into_iter().flatten().any(|word| is_among(word, VOID_REMARKS)) {
        return true;
    }
    use EntryKind::*;
    let is_remark = match kind {
        Some(Receive | Issue | Basket | LateIssue | Transfer) => {
            name.is_empty() || split_words(name).iter().any(|word| is_among(word, REMARK_NAMES))
        }
        // The remark of these explains a difference.
        Some(Confirm | Count) => false,
        // The remark of a write-off, a return or a correction explains a failure.
        _ => return false,
    };
    text.split([',', ';', ':', '.', '(', ')', '\n']).any(|sentence| {
        let words = Vec::from_iter(list_words(sentence).filter(|word| !is_among(word, FILLER_WORDS)));
        words.split(|word| is_among(word, CONJUNCTIONS)).any(|clause| may_deny_event(clause, is_remark))
    })
}

fn may_deny_event(clause: &[&str], is_remark: bool) -> bool {
    // `2 bags missing` concerns a part of the goods.
    if clause.first().is_some_and(|word| word.starts_with(char::is_numeric) && !word.starts_with('0'))
        && !clause.iter().any(|word| is_among(word, NEGATIONS))
    {
        return false;
    }
    clause.iter().enumerate().any(|(index, word)| {
        let is_linking_word = |word: &&&str| is_among(word, "still yet did") || is_among(word, NEGATIONS);
        let previous_word =
            clause[..index].iter().rev().find(|word| !is_linking_word(word)).copied().unwrap_or_default();
        let next_word = clause[index + 1..].iter().find(|word| !is_linking_word(word)).copied().unwrap_or_default();
        if is_among(previous_word, OTHER_SUBJECTS) || is_among(next_word, OTHER_SUBJECTS) {
            return false;
        }
        if !is_among(word, NEGATIONS) {
            let follows_negation =
                clause[..index].last().is_some_and(|word| *word == "as" || is_among(word, NEGATIONS));
            return is_remark && is_among(word, FAILURE_WORDS) && !follows_negation;
        }
        // In `truck no 5` and `truck no KBX 123`, the word means a number. `None` alone means no remark.
        let is_number = *word == "no" && (next_word.len() <= 3 || next_word.contains(char::is_numeric));
        is_among(next_word, COMPLETION_WORDS)
            || is_among(next_word, EVENT_WORDS)
            || is_remark && clause.len() > 1 && !is_number && !is_among(next_word, FAILURE_WORDS)
    })
}
