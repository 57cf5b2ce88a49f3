//! The latest authorized proposals, and whether they have outdated a bundle that was proposed before them.

use super::{Executor, authorization::RETAINED_RESULT_COUNT};
use crate::{
    AdminError, Bundle, Card, Date, Item, ItemUpdate, Operation, Proposal, Publication, Update,
    state::{Decision, LastMove, ScheduledProposal, SignedBasis, Subject},
};

fn create_outdated_error(cause: String) -> AdminError {
    AdminError::Invalid(format!("{cause}; propose it again if it is needed"))
}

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
        self.check_rule_version(bundle)?;
        let create_error = |cause: String| Err(create_outdated_error(cause));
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
            // A depot that officers have resumed, or given a new node, works honestly again.
            let has_returned = |&&depot: &&_| {
                decision.subjects.contains(&Subject::Member(depot)) && self.committee.members().contains(depot)
            };
            let mut undone_depots = bundle.operations.iter().flat_map(Operation::list_undone_depots);
            if let Some(depot) = undone_depots.find(has_returned).filter(|_| self.has_version_5_rules()) {
                return create_error(format!("depot {depot} has since returned"));
            }
        }
        for operation in bundle.operations.iter().filter(|_| bundle.effective_height == 0) {
            if let Operation::RestoreAllowance { item, .. } = operation {
                self.check_period_current(item, publication.published_on)?;
            }
        }
        // The proposer's computer has chosen the next link key.
        if self.has_version_5_rules()
            && bundle.operations.iter().any(|it| it.list_evicted_depots().contains(&publication.publisher))
        {
            return Err(AdminError::Invalid(format!(
                "{} would know the link key that follows its own eviction; write and publish the proposal at another depot",
                publication.publisher_name
            )));
        }
        bundle.operations.iter().try_for_each(|operation| self.check_no_move_confirmed(operation, bundle.nonce))?;
        bundle.verify_labels(&self.catalog).map(drop)
    }

    /// Fails if `proposal` no longer means what officers have read. It runs when the proposal applies, whether they have
    /// approved it by radio, signed a file or scheduled it.
    pub(super) fn check_conditions(&self, proposal: &Proposal) -> Result<(), AdminError> {
        match (&proposal.operation, proposal.get_effective_date()) {
            (Operation::RestoreDatedAllowance { card, item, date, charge }, _) => {
                self.check_period_current(item, *date)?;
                let get_charge = || {
                    let (_, household) = self.find_first_card(*card)?;
                    let index = self.catalog.find_operation_item(item)?;
                    let allowance = self.get_allowance(&household, index)?;
                    Some((self.sum_collected_quantity(&household, index, &allowance), allowance.last_collection?))
                };
                (charge.is_none() || *charge == get_charge()).then_some(()).ok_or_else(|| {
                    create_outdated_error(format!("what card {card} has collected of {item} has since changed"))
                })
            }
            (Operation::RestoreAllowance { item, .. }, Some(date)) if self.has_version_5_rules() => {
                self.check_period_current(item, date)
            }
            (&Operation::SuspendCard { card, change_count }, _) => {
                self.find_household_change(card, change_count).map_or(Ok(()), |cause| Err(create_outdated_error(cause)))
            }
            (&Operation::Update(Update::RegisterHouseholds { card, size: Some(1..), is_existing: false, .. }), _)
                if self.has_version_5_rules() && self.is_replacement_card(card) =>
            {
                Err(create_outdated_error(format!("card {card} has since replaced the card of a registered household")))
            }
            (operation, _) => match self.transaction.get::<SignedBasis>(proposal.nonce) {
                Some(basis) if self.find_assumed_basis(operation).is_some_and(|it| it != basis) => Err(
                    create_outdated_error("the limit has since changed between per person and per household".into()),
                ),
                _ => Ok(()),
            },
        }
    }

    /// Describes why `card` no longer stands for the persons that it had when there were `change_count` changes.
    fn find_household_change(&self, card: Card, change_count: u64) -> Option<String> {
        if let Some((new_card, ..)) = self.iter_replacements(self.find_card_id(card)?).last() {
            return Some(format!(
                "card {card} has since been replaced by card {}, and is blocked",
                self.get_card(new_card)
            ));
        }
        let (first_card, household) = self.find_first_card(card)?;
        if let Some(target) = self.find_merge_target(&household) {
            return Some(format!("the household of card {card} has since merged into that of card {target}"));
        }
        let has_moved = self.transaction.get(first_card).is_some_and(|LastMove { id, .. }| id >= change_count);
        has_moved.then(|| format!("persons have since left or joined card {card}"))
    }

    /// Returns whether a registered household has got `card` in place of another.
    fn is_replacement_card(&self, card: Card) -> bool {
        self.find_card_id(card).is_some_and(|id| {
            let household = self.get_household(self.find_current_card(id));
            household.is_some_and(|it| it.is_registered() && it.first_card.is_some_and(|first_card| first_card != id))
        })
    }

    /// If `operation` sets a limit without stating its basis, returns the item's, which its description shows.
    pub(super) fn find_assumed_basis(&self, operation: &Operation) -> Option<SignedBasis> {
        let (Operation::SetRation { item: code, household_limit: Some(_), .. }
        | Operation::SetItem(Item { code, household_limit: Some(_), is_limit_per_household: false, .. })
        | Operation::Update(
            Update::SetRation { item: code, household_limit: Some(_), .. }
            | Update::SetItem(ItemUpdate { code, household_limit: Some(_), .. }),
        )) = operation
        else {
            return None;
        };
        let item = self.catalog.get_item(self.catalog.find_operation_item(code)?)?;
        Some(SignedBasis { is_per_household: item.is_limit_per_household })
    }

    /// Drops the operations that were scheduled before the applied `proposal`, and would admit what officers have decided
    /// anew: an officer's or a depot's key, a lot, a card or a ration.
    pub(super) fn drop_outdated_admissions(&mut self, Proposal { nonce, effective_height, operation }: &Proposal) {
        use Operation::{ReleaseLot, RestoreAllowance, RestoreCard};
        // Two scheduled ones of these may be meant for their two dates, in any order of approval.
        let is_decision = *effective_height == 0
            && matches!(operation, ReleaseLot { .. } | RestoreAllowance { .. } | RestoreCard { .. });
        if !is_decision && operation.rotation().is_none() && !operation.is_officer_change() {
            return;
        }
        let subjects = self.list_subjects(operation);
        let find_changed_subject = |scheduled: &Operation| match scheduled.to_unconditional() {
            Operation::ReplaceKey { .. }
            | Operation::ResumeDepots { .. }
            | ReleaseLot { .. }
            | RestoreAllowance { .. }
            | RestoreCard { .. } => match self.list_subjects(scheduled).into_iter().find(|it| subjects.contains(it))? {
                Subject::Member(depot) => Some(format!("depot {depot}")),
                _ => Some("the same setting".to_owned()),
            },
            _ => (scheduled.is_officer_change() && operation.is_officer_change()).then(|| "the officers".to_owned()),
        };
        let proposals = self.transaction.scan::<ScheduledProposal>((0, 0)..=(u64::MAX, u32::MAX));
        let proposals = proposals.filter_map(|(id, ScheduledProposal(it))| {
            Some((id, find_changed_subject(&it.operation).filter(|_| it.nonce < *nonce)?, it))
        });
        for (id, subject, proposal) in Vec::from_iter(proposals) {
            self.delete_scheduled_proposal(id);
            self.record_bundle_result(proposal.nonce, true);
            let cause = format!("the operation with nonce {nonce} has since changed {subject}");
            self.record_result(&proposal, Some(create_outdated_error(cause)));
        }
    }

    fn check_period_current(&self, item: &str, date: Date) -> Result<(), AdminError> {
        let is_other_period = |index| self.get_period(index, date) != self.get_period(index, self.globals.date);
        match self.catalog.find_operation_item(item).is_some_and(is_other_period) {
            true => Err(create_outdated_error(format!("the ration period of {item} has since ended"))),
            false => Ok(()),
        }
    }

    pub(super) fn list_subjects(&self, operation: &Operation) -> Vec<Subject> {
        let get_item_code = |text: &str| {
            let item = self.catalog.find_operation_item(text).and_then(|index| self.catalog.get_item(index));
            item.map_or(text, |item| &item.code).to_ascii_lowercase()
        };
        let get_first_card = |card: Card| self.find_first_card(card).map_or(card, |(id, _)| self.get_card(id));
        let create_depot_setting = |depot| Subject::DepotSetting(operation.name().to_owned(), depot);
        let setting = Subject::Setting(operation.name().to_owned());
        match operation {
            Operation::Update(Update::SetRationBasis { .. }) if !self.has_version_5_rules() => vec![setting],
            Operation::SetItem(_)
            | Operation::SetRation { .. }
            | Operation::Update(Update::SetItem(_) | Update::SetRation { .. } | Update::SetRationBasis { .. }) => {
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
            | Operation::SuspendCard { card, .. }
            | Operation::RestoreCard { card } => vec![Subject::Household(get_first_card(*card))],
            Operation::RestoreAllowance { card, item } | Operation::RestoreDatedAllowance { card, item, .. } => {
                vec![Subject::Allowance(get_first_card(*card), get_item_code(item))]
            }
            // Each reference is checked when it applies.
            Operation::ConfirmHouseholds(_) | Operation::RevokeHouseholds(_) => Vec::new(),
            Operation::CancelScheduled { nonce, .. } => vec![Subject::Scheduled(*nonce)],
            Operation::SetWeight { depot, .. }
            | Operation::SetDepotName { depot, .. }
            | Operation::UndoEntries { depot, .. } => {
                vec![create_depot_setting(*depot)]
            }
            Operation::MoveStock { from, .. } | Operation::MoveStatedStock { from, .. } => vec![Subject::Member(*from)],
            Operation::UndoDepots { depots, .. } => depots.iter().copied().map(create_depot_setting).collect(),
            Operation::ReplaceKey { depot, .. } | Operation::RemoveDepot { depot, .. } => vec![Subject::Member(*depot)],
            Operation::SuspendDepots { depots, .. } => depots.iter().copied().map(Subject::Member).collect(),
            Operation::ResumeDepots { depots, .. } => depots.iter().map(|it| Subject::Member(it.depot)).collect(),
            Operation::SetRegisterRequired(_)
            | Operation::SetDate(_)
            | Operation::SetOfficers { .. }
            | Operation::SetNamedOfficers { .. }
            | Operation::AddDepot { .. }
            | Operation::AddDepots { .. }
            | Operation::RotateLinkKey { .. }
            | Operation::SetLateIssues(_)
            | Operation::SetDepotLimits(_)
            | Operation::SetCoordinators { .. }
            | Operation::Update(
                Update::SetLateIssues { .. }
                | Update::SetDepotLimits { .. }
                | Update::SetDate { .. }
                | Update::SetDateApplyingScheduled { .. }
                | Update::SetUtcOffset { .. }
                | Update::SetRegistration { .. }
                | Update::SetCollection { .. }
                | Update::SetOfflineCounter { .. },
            ) => vec![setting],
        }
    }
}
