//! Registration at the depot: supervisors register, split and merge households, and officers review that.

mod advances;
mod carry_over;
mod changes;
mod family;
mod review;
mod shared_collections;
mod sizes;

pub(super) use self::family::{Family, Stage};
use super::Executor;
use crate::{
    Card, RegistrationPolicy,
    state::{Household, MergedHousehold},
};

impl Executor<'_> {
    pub fn get_registration_policy(&self) -> RegistrationPolicy {
        self.transaction.get(()).unwrap_or_default()
    }

    /// Returns the present card of the household that all members of `household` have joined.
    pub fn find_merge_target(&self, household: &Household) -> Option<Card> {
        let MergedHousehold { target } =
            self.transaction.get(household.first_card.filter(|_| household.get_size() == 0)?)?;
        self.find_former_holder(target).map(|(card, _)| self.get_card(card))
    }
}
