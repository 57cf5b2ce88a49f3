//! The latest authorized proposals, and whether they have outdated a bundle that was proposed before them.

use super::{Executor, authorization::RETAINED_RESULT_COUNT};
use crate::{
    AdminError, Bundle, Card, Operation, Publication, Update,
    state::{Decision, Subject},
};

impl Subject {
    fn overlaps(&self, other: &Self) -> bool {
        let is_register_and_household = |pair| matches!(pair, (&Self::Register, &Self::Household(_)));
        self == other || is_register_and_household((self, other)) || is_register_and_household((other, self))
    }
}

impl Executor<'_> {
    /// Uses the nonces of `decision`. From rule version 4, also records it and ends the publications of its bundle.
    pub(super) fn record_decision(&mut self, decision: &Decision) {
        let first_nonce = self.globals.next_nonce;
        self.globals.next_nonce += decision.nonce_count;
        if self.has_frozen_rules() {
            return;
        }
        self.transaction.put(first_nonce, decision);
        if let Some(last_nonce) = self.globals.next_nonce.checked_sub(RETAINED_RESULT_COUNT + 1) {
            let old_nonces = Vec::from_iter(self.transaction.scan::<Decision>(0..=last_nonce).map(|(nonce, _)| nonce));
            old_nonces.into_iter().for_each(|nonce| self.transaction.delete::<Decision>(nonce));
        }
        self.delete_publications(|publication| Some(publication.body_hash) == decision.body_hash);
    }

    /// Fails if `bundle` was decided before, or if something that its author has assumed has changed since.
    pub(crate) fn check_assumptions(&self, bundle: &Bundle, publication: &Publication) -> Result<(), AdminError> {
        let create_error =
            |cause: String| Err(AdminError::Invalid(format!("{cause}; propose it again if it is needed")));
        let Some(later_count) = self.globals.next_nonce.checked_sub(bundle.nonce) else {
            return Err(AdminError::WrongNonce { expected: self.globals.next_nonce, actual: bundle.nonce });
        };
        if later_count > RETAINED_RESULT_COUNT {
            return create_error(format!("over {RETAINED_RESULT_COUNT} operations have followed the proposal"));
        }
        let subjects = Vec::from_iter(bundle.operations.iter().flat_map(|operation| self.list_subjects(operation)));
        for (nonce, decision) in self.transaction.scan::<Decision>(bundle.nonce..=u64::MAX) {
            if decision.body_hash == Some(publication.body_hash) {
                return Err(AdminError::Invalid(format!("the proposal was already decided, with nonce {nonce}")));
            }
            if decision.subjects.iter().any(|changed| subjects.iter().any(|subject| subject.overlaps(changed))) {
                return create_error(format!("the operation with nonce {nonce} has since changed the same setting"));
            }
        }
        for operation in bundle.operations.iter().filter(|_| bundle.effective_height == 0) {
            if let Operation::RestoreAllowance { item, .. } = operation
                && let Some(index) = self.catalog.find_operation_item(item)
                && self.get_period(index, publication.published_on) != self.get_period(index, self.globals.date)
            {
                return create_error(format!("the ration period of {item} has since ended"));
            }
        }
        bundle.operations.iter().try_for_each(|operation| self.check_no_move_confirmed(operation, bundle.nonce))?;
        bundle.verify_labels(&self.catalog).map(drop)
    }

    pub(super) fn list_subjects(&self, operation: &Operation) -> Vec<Subject> {
        let get_item_code = |text: &str| {
            let item = self.catalog.find_operation_item(text).and_then(|index| self.catalog.get_item(index));
            item.map_or(text, |item| &item.code).to_ascii_lowercase()
        };
        let get_first_card = |card: Card| self.find_first_card(card).map_or(card, |(id, _)| self.get_card(id));
        let create_depot_setting = |depot| Subject::DepotSetting(operation.name().to_owned(), depot);
        match operation {
            Operation::SetItem(_)
            | Operation::SetRation { .. }
            | Operation::Update(Update::SetItem(_) | Update::SetRation { .. }) => {
                operation.list_items().into_iter().map(|text| Subject::Item(get_item_code(text))).collect()
            }
            Operation::RecallLot { item, lot } | Operation::ReleaseLot { item, lot } => {
                vec![Subject::Lot(get_item_code(item), lot.clone())]
            }
            Operation::SetRecipient(crate::Recipient { code, .. })
            | Operation::Update(Update::SetRecipient { code, .. }) => {
                vec![Subject::Recipient(code.to_ascii_lowercase())]
            }
            Operation::RegisterHouseholds(lines) => match lines[..] {
                [line] => vec![Subject::Household(get_first_card(line.card))],
                _ => vec![Subject::Register],
            },
            Operation::Update(Update::RegisterHouseholds { card, .. } | Update::ResizeHousehold { card, .. })
            | Operation::ClearHomeDepot { card }
            | Operation::RestoreCard { card } => vec![Subject::Household(get_first_card(*card))],
            Operation::RestoreAllowance { card, item } => {
                vec![Subject::Allowance(get_first_card(*card), get_item_code(item))]
            }
            // Each reference is checked when it applies.
            Operation::ConfirmHouseholds(_) | Operation::RevokeHouseholds(_) => Vec::new(),
            Operation::CancelScheduled { nonce, .. } => vec![Subject::Scheduled(*nonce)],
            Operation::SetWeight { depot, .. } | Operation::SetDepotName { depot, .. } => {
                vec![create_depot_setting(*depot)]
            }
            Operation::MoveStock { from, .. } | Operation::MoveStatedStock { from, .. } => vec![Subject::Member(*from)],
            Operation::UndoDepots { depots, .. } => depots.iter().copied().map(create_depot_setting).collect(),
            Operation::ReplaceKey { depot, .. } | Operation::RemoveDepot { depot, .. } => vec![Subject::Member(*depot)],
            Operation::SuspendDepots { depots, .. } => depots.iter().copied().map(Subject::Member).collect(),
            Operation::ResumeDepots { depots, .. } => depots.iter().map(|it| Subject::Member(it.depot)).collect(),
            _ => vec![Subject::Setting(operation.name().to_owned())],
        }
    }
}
