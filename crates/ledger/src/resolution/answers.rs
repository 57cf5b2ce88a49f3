//! The answers that become an entry's content: a lot, or a date. A retry may lack them and is still the same request.

use crate::{
    Convoy, EncodedEntry, Entry, Issue, LateIssue, Line, OccurredOn, Transfer, WriteOff,
    request::{EntryKind, EntryRequest},
};

impl EntryRequest {
    /// Returns whether the answer to a question could add content to the request.
    pub fn may_lack_answers(&self) -> bool {
        let lacks_lot = self.lines.as_ref().map_or(self.lot.is_none(), |lines| lines.iter().any(|it| it.lot.is_none()));
        // The offline counter adds the lots and the date, and a retry may omit `is_offline`.
        lacks_lot && (self.may_be_asked_for_lots() || self.household.is_some())
            || self.occurred_on == Some(OccurredOn::Now)
            || self.kind == EntryKind::Count && self.counted_on.is_none()
    }

    /// Returns the request with the content that answers could have added to it, taken from `recorded`.
    pub fn with_answers_of(&self, recorded: &Self) -> Self {
        let mut request = Self { counted_on: self.counted_on.or(recorded.counted_on), ..self.clone() };
        if let (Some(OccurredOn::Now), Some(OccurredOn::Date(_))) = (self.occurred_on, recorded.occurred_on) {
            request.occurred_on = recorded.occurred_on;
        }
        if self.may_be_asked_for_lots() {
            let lots = match &mut request.lines {
                Some(lines) => lines.iter_mut().map(|line| &mut line.lot).collect(),
                None => vec![&mut request.lot],
            };
            let recorded_lots = match &recorded.lines {
                Some(lines) => lines.iter().map(|line| &line.lot).collect(),
                None => vec![&recorded.lot],
            };
            for (lot, recorded_lot) in lots.into_iter().zip(recorded_lots).filter(|(lot, _)| lot.is_none()) {
                lot.clone_from(recorded_lot);
            }
        }
        request
    }

    /// Returns whether goods leave, possibly before the submission. The ledger picks the lots of a live issue.
    fn may_be_asked_for_lots(&self) -> bool {
        match self.kind {
            EntryKind::LateIssue | EntryKind::Transfer | EntryKind::WriteOff => true,
            EntryKind::Issue | EntryKind::Basket => {
                self.occurred_on.is_some() || self.get_stated_facts().occurred_on.is_some()
            }
            _ => false,
        }
    }
}

impl EncodedEntry {
    /// Returns [`Self::to_content`] without the stated dates and the lots of goods that leave. It is equal for a request
    /// before and after its answers. An issue has one line for each item, since the offline counter splits lines by lot.
    pub fn to_unanswered_content(&self) -> Self {
        let mut entry = self.to_content().decode();
        let lines: &mut [Line] = match &mut entry {
            Entry::Issue(Issue { lines, .. })
            | Entry::LateIssue(LateIssue { lines, .. })
            | Entry::Convoy(Convoy { lines, .. }) => lines,
            Entry::Transfer(Transfer { line, .. }) | Entry::WriteOff(WriteOff { line, .. }) => {
                std::slice::from_mut(line)
            }
            _ => &mut [],
        };
        lines.iter_mut().for_each(|line| line.lot = None);
        let unmerged_content = entry.encode().expect("removing lots keeps an entry valid");
        if let Entry::Issue(Issue { lines, .. }) = &mut entry {
            for line in std::mem::take(lines) {
                match lines.iter_mut().find(|other| other.item == line.item) {
                    Some(other) => other.quantity = other.quantity.saturating_add(line.quantity),
                    None => lines.push(line),
                }
            }
        }
        entry.encode().unwrap_or(unmerged_content)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn counted_issue_may_lack_the_answer_about_its_lot() {
        let request =
            json!({"kind": "issue", "item": "rice", "quantity": 1, "recipient": "clinic-1", "is_counted": true});
        let request: EntryRequest = serde_json::from_value(request).unwrap();
        let recorded = EntryRequest { lot: Some("A1".parse().unwrap()), ..request.clone() };
        assert_eq!(request.with_answers_of(&recorded), recorded);
    }
}
