//! What a node adds to a late or dated issue and to a move of persons, so that their order survives any delay.

use serde_json::json;

use super::{DepotHistory, Preparation, PrepareError, QueuePreview};
use crate::{
    Answer, Beneficiary, Date, EncodeError, EncodedEntry, Entry, Ledger, Question, Reverse,
    fields::Facts,
    rules::{Position, Timing},
    state::{MemberChange, UndoRecord},
    version::HANDOVER_RULE_VERSION,
};

/// Returns the date of an entry that a depot accepts after `ledger`.
pub(super) fn get_acceptance_date(ledger: &Ledger, history: &(impl DepotHistory + ?Sized)) -> Date {
    history.get_request_time().local_date.map_or(ledger.date(), |date| date.max(ledger.date()))
}

impl QueuePreview {
    /// Returns `entry` with the date of its acceptance if it moves persons or undoes a move, and else unchanged.
    pub(super) fn add_move_date(
        &mut self,
        entry: EncodedEntry,
        history: &(impl DepotHistory + ?Sized),
    ) -> Result<EncodedEntry, EncodeError> {
        let (depot, fields) = (self.depot, entry.decode());
        let is_move = match fields {
            Entry::Household(change) => change.get_source().is_some(),
            Entry::Reverse(Reverse { sequence, .. }) => {
                matches!(self.execute_entries().state.get((depot, sequence)), Some(UndoRecord::MemberChange { .. }))
            }
            _ => false,
        };
        if !is_move || self.committed_ledger.rule_version() < HANDOVER_RULE_VERSION {
            return Ok(entry);
        }
        let accepted_on = Some(get_acceptance_date(&self.committed_ledger, history));
        fields.encode_with_facts(&Facts { accepted_on, ..entry.get_facts() })
    }
}

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Adds to the `facts` of a late or dated issue its position among its household's moves, and the date of its
    /// acceptance if it would apply now.
    pub(super) fn prepare_handover(&self, facts: Facts) -> Result<Facts, PrepareError<H::Error>> {
        let date = Timing::from_entry(&self.entry, &facts).occurred_on.to_date();
        let (Some(beneficiary), Some(date)) = (self.entry.get_beneficiary(), date) else { return Ok(facts) };
        if self.committed_ledger.rule_version() < HANDOVER_RULE_VERSION || facts.offline_tag.is_some() {
            return Ok(facts);
        }
        let accepted_on = get_acceptance_date(&self.ledger, self.history);
        let ledger = match accepted_on > self.ledger.date() {
            true => {
                &self.ledger.replace_unhashed_state(self.ledger.create_executor().preview_date(self.depot, accepted_on))
            }
            false => &self.ledger,
        };
        let executor = ledger.create_executor();
        if let Beneficiary::Household(number) = beneficiary
            && let Ok(card) = executor.resolve_card(number)
            && facts.earlier_move_count.is_none()
            && self.entry.get_lines().iter().any(|line| executor.has_limit(line.item))
            && let positions @ [_, _, ..] = &executor.list_positions(card, date, self.depot)[..]
        {
            return Err(self.create_order_question(positions).into());
        }
        let outcome = executor.preview_entry(self.depot, &self.entry.encode_with_facts(&facts)?).outcome;
        Ok(Facts { accepted_on: outcome.is_applied().then_some(accepted_on), ..facts })
    }

    /// Returns the question at which of `positions` the goods were handed over.
    fn create_order_question(&self, positions: &[Position]) -> Question {
        let answers = positions.iter().enumerate().map(|(index, position)| {
            let previous_move = position.previous_move.filter(|_| index > 0);
            let next_move = position.next_move.filter(|_| index + 1 < positions.len());
            let [previous_text, next_text] =
                [previous_move, next_move].map(|it| it.map(|(_, change)| self.describe_move(&change)));
            let label = match (previous_text, next_text) {
                (Some(previous_text), Some(next_text)) => format!("After {previous_text}, and before {next_text}"),
                (Some(text), None) => format!("After {text}"),
                (None, text) => format!("Before {}", text.unwrap_or_default()),
            };
            Answer::new(label, json!({"earlier_move_count": index}))
        });
        let card = self.request.household.map(|card| card.to_string()).unwrap_or_default();
        let text = format!("Persons left or joined card {card} at about that date. When were these goods handed over?");
        Question::new("household_change", text, answers)
    }

    /// Returns text such as "4 persons moved from card 1 to card 2".
    fn describe_move(&self, change: &MemberChange) -> String {
        let executor = self.ledger.create_executor();
        let [source, target] = [change.get_source().unwrap_or(change.target), change.target]
            .map(|first_card| executor.get_card(executor.find_current_card(first_card)));
        let noun = if change.size == 1 { "person" } else { "persons" };
        let verb = if change.is_undoing() { "went back" } else { "moved" };
        format!("{} {noun} {verb} from card {source} to card {target}", change.size)
    }
}
