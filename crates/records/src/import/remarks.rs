//! Finds the remarks that may deny their row: the negation of an event in any column, and a word of failure in a column
//! of remarks. Neither counts if it concerns paperwork, packaging or a part of the goods.

use slotledger_ledger::EntryKind;

use super::words::{is_among, split_words};

/// Words of columns in which "no" cancels a row.
pub(super) const COMPLETION_WORDS: &str =
    "collected received delivered issued distributed served approved valid active confirmed";
/// The other words for an event that took place.
const EVENT_WORDS: &str = "arrived arrive arrival came come delivery deliveries deliver receive collect sent dispatched shipped \
                           loaded unloaded offloaded accepted given handed counted show showed turn turned attend attended \
                           taken brought supplied picked transferred reach reached here livré livre reçu recu entregado recibido";
const REMARK_NAMES: &str = "remark remarks note notes comment comments observation observations memo details \
                            explanation narration remarque remarques commentaire observaciones";
const VOID_REMARKS: &str = "void voided cancelled canceled duplicate";
const NEGATIONS: &str = "no not never none nothing nobody neither cannot unable didnt doesnt dont hasnt havent wasnt werent \
                         isnt couldnt wont pas non jamais nicht nunca";
const FAILURE_WORDS: &str = "void voided cancel cancelled canceled duplicate deleted delete ignore disregard mistake \
                             mistakenly undelivered unreceived uncollected unissued noshow refused rejected declined \
                             postponed rescheduled diverted never nobody";
/// Words of failure that also describe much else, and so count only at the start of a clause or after [`GOODS_WORDS`].
const STATE_WORDS: &str = "absent returned failed missing lost stolen pending awaiting awaited expected transit error";
const GOODS_WORDS: &str =
    "goods food all truck lorry load delivery consignment shipment order household beneficiary entered";
/// Subjects that also return, wait or lose something in ordinary remarks, and the only states that count after them.
const PARTY_WORDS: &str = "item family supplier transfer";
const PARTY_STATE_WORDS: &str = "failed stolen absent";
/// Words whose negation or failure leaves the event in effect.
const OTHER_SUBJECTS: &str = "invoice invoices waybill waybills grn note notes receipt payment signature stamp paperwork papers \
                              documents copy certificate card id pallet pallets empty empties balance rest remainder";
const DEFECT_WORDS: &str = "damage damaged damages complaint complaints problem problems expired wet broken torn \
                            loss losses shortage shortages discrepancy discrepancies difference variance issue issues leak \
                            leaks leakage defects charge phone";
/// Words that may stand between a word and the one that it concerns.
const FILLER_WORDS: &str = "a an the any to is was were are has have been be did still yet";
/// Words after which an event is only the occasion, as in `no leak on arrival`.
const PREPOSITIONS: &str = "on at in with during upon after before for when";
/// The most words between a negation and its event, as in `no food was delivered`.
const MAX_GAP_LENGTH: usize = 2;
/// Words that end a clause, as punctuation does.
const CONJUNCTIONS: &str = "and but so because due";

/// Returns whether `value` in the column `name` may say that its row, which is of `kind` and `item`, did not take place.
pub(super) fn may_deny_row(name: &str, value: &str, kind: Option<EntryKind>, item: &str) -> bool {
    let text = value.to_lowercase().replace(['\'', '’'], "").replace(" - ", ",").replace("not an issue", "");
    let has_proxy = text.contains("collected by") && !text.contains("be collected");
    let text = if has_proxy { text.replace("absent", "") } else { text };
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
        let words = list_words(sentence).filter(|word| !is_among(word, FILLER_WORDS));
        let words = Vec::from_iter(words.map(|word| if word.eq_ignore_ascii_case(item) { "item" } else { word }));
        words.split(|word| is_among(word, CONJUNCTIONS)).any(|clause| may_deny_event(clause, is_remark))
    })
}

fn may_deny_event(clause: &[&str], is_remark: bool) -> bool {
    // `2 bags missing` concerns a part of the goods.
    let is_partial = clause.first().is_some_and(|word| word.parse::<u32>().is_ok_and(|number| number > 0));
    let is_other_subject = |word: &&str| is_among(word, OTHER_SUBJECTS);
    clause.iter().enumerate().any(|(index, word)| {
        let (earlier_words, later_words) = (&clause[..index], &clause[index + 1..]);
        let subject = earlier_words.iter().rfind(|word| !is_among(word, PREPOSITIONS));
        if subject.is_some_and(is_other_subject) {
            return false;
        }
        let is_failure = is_among(word, FAILURE_WORDS)
            || is_among(word, STATE_WORDS) && subject.is_none_or(|subject| is_among(subject, GOODS_WORDS))
            // Goods that are on their way to a depot have been sent.
            || is_among(word, STATE_WORDS) && subject == Some(&"item") && !later_words.contains(&"depot")
            || subject.is_some_and(|subject| is_among(subject, PARTY_WORDS))
                && (is_among(word, PARTY_STATE_WORDS) || *word == "returned" && later_words == ["supplier"]);
        let is_negated = earlier_words.iter().any(|word| is_among(word, NEGATIONS));
        // In English, `non` negates one word, as in `non-food items received`.
        let negated_words = if *word == "non" { &later_words[..later_words.len().min(1)] } else { later_words };
        is_among(word, NEGATIONS) && (starts_with_event(negated_words) || *word != "no" && later_words == ["issue"])
            || is_remark
                && is_failure
                && !is_partial
                && !is_negated
                && !later_words.first().is_some_and(is_other_subject)
    })
}

/// Returns whether the `words` after a negation name the row's event.
fn starts_with_event(words: &[&str]) -> bool {
    let is_event = |word: &&str| is_among(word, COMPLETION_WORDS) || is_among(word, EVENT_WORDS);
    words.iter().take(MAX_GAP_LENGTH + 1).position(is_event).is_some_and(|index| {
        let is_other =
            |word: &&str| [OTHER_SUBJECTS, DEFECT_WORDS, PREPOSITIONS].iter().any(|list| is_among(word, list));
        !words[..index].iter().any(|word| is_other(word) || word.contains(char::is_numeric))
            && !words.get(index + 1).is_some_and(|word| is_among(word, OTHER_SUBJECTS))
    })
}
