//! The single settings that an operation names, and their present values.

use std::sync::Arc;

use super::Executor;
use crate::{
    AdminError, Card, Catalog, Item, ItemUpdate, Operation, Recipient, RecipientKind, Update,
    state::{Coordinators, RecalledLots, Setting, SettingValue},
};

impl Executor<'_> {
    /// Returns the settings that `operation` names, of the items, recipients and households that exist.
    pub(super) fn list_settings(&self, operation: &Operation) -> Vec<Setting> {
        let list_item = |update: ItemUpdate| {
            let Some(item) = self.catalog.find_operation_item(&update.code) else { return Vec::new() };
            let mut settings = select_named([
                (update.period_days.is_some() || update.period_months.is_some(), Setting::Period(item)),
                (update.household_limit.is_some(), Setting::Limit(item)),
                (update.name.is_some(), Setting::ItemName(item)),
                (update.category.is_some(), Setting::Category(item)),
            ]);
            settings.extend(update.packs.into_keys().map(|name| Setting::Pack(item, name)));
            settings
        };
        let list_ration = |code: String, household_limit, period_days, period_months| {
            list_item(ItemUpdate { code, household_limit, period_days, period_months, ..ItemUpdate::default() })
        };
        let list_recipient = |code: &str, has_suspension| {
            let Some(index) = self.catalog.find_operation_recipient(code) else { return Vec::new() };
            select_named([(true, Setting::RecipientKind(index)), (has_suspension, Setting::RecipientSuspension(index))])
        };
        let list_household = |card: Card, has_size, has_home_depot| {
            let Some((first_card, _)) = self.find_first_card(card) else { return Vec::new() };
            select_named([(has_size, Setting::Size(first_card)), (has_home_depot, Setting::HomeDepot(first_card))])
        };
        let list_late_issues = |[has_age, has_count, has_home_depot]: [bool; 3]| {
            select_named([
                (has_age, Setting::LateIssueAge),
                (has_count, Setting::LateIssueCount),
                (has_home_depot, Setting::LateIssueHomeDepot),
                (true, Setting::LateIssues),
            ])
        };
        let list_basis = |code: &str| Vec::from_iter(self.catalog.find_operation_item(code).map(Setting::RationBasis));
        match operation.clone() {
            Operation::SetItem(item @ Item { is_limit_per_household: true, .. }) => {
                let settings = list_basis(&item.code);
                [self.list_settings(&Operation::SetItem(Item { is_limit_per_household: false, ..item })), settings]
                    .concat()
            }
            Operation::Update(Update::SetRationBasis { item, household_limit, period_days, period_months, .. }) => {
                [list_ration(item.clone(), household_limit, period_days, period_months), list_basis(&item)].concat()
            }
            Operation::SetItem(item) => list_item(ItemUpdate {
                code: item.code,
                name: item.name,
                category: Some(item.category),
                household_limit: item.household_limit,
                period_days: item.period_days,
                period_months: item.period_months,
                packs: item.packs,
                ..ItemUpdate::default()
            }),
            Operation::Update(Update::SetItem(update)) => list_item(update),
            // Removing a limit sets both fields.
            Operation::SetRation { item, household_limit: None, .. } => list_ration(item, Some(0), Some(0), None),
            Operation::SetRation { item, household_limit, period_days } => {
                list_ration(item, household_limit, period_days, None)
            }
            Operation::Update(Update::SetRation { item, household_limit, period_days, period_months }) => {
                list_ration(item, household_limit, period_days, period_months)
            }
            Operation::SetRecipient(recipient) => list_recipient(&recipient.code, true),
            Operation::Update(Update::SetRecipient { code, is_suspended, .. }) => {
                list_recipient(&code, is_suspended.is_some())
            }
            Operation::RegisterHouseholds(registrations) => {
                registrations.iter().flat_map(|it| list_household(it.card, true, it.home_depot.is_some())).collect()
            }
            Operation::Update(Update::RegisterHouseholds { card, size, home_depot, .. }) => {
                list_household(card, size.is_some(), home_depot.is_some())
            }
            Operation::Update(Update::ResizeHousehold { card, home_depot, .. }) => {
                list_household(card, true, home_depot.is_some())
            }
            Operation::ClearHomeDepot { card } => list_household(card, false, true),
            Operation::SetRegisterRequired(_) => vec![Setting::RegisterRequired],
            Operation::SetLateIssues(policy) => list_late_issues([policy.is_some(); 3]),
            Operation::Update(Update::SetLateIssues { max_age_days, max_monthly_count, is_home_depot_only }) => {
                list_late_issues([max_age_days.is_some(), max_monthly_count.is_some(), is_home_depot_only.is_some()])
            }
            Operation::SetDepotLimits(_) => vec![Setting::DailyHouseholds, Setting::DailyReplacements],
            Operation::Update(Update::SetDepotLimits { daily_household_count, daily_replacement_count }) => {
                select_named([
                    (daily_household_count.is_some(), Setting::DailyHouseholds),
                    (daily_replacement_count.is_some(), Setting::DailyReplacements),
                ])
            }
            Operation::RecallLot { item, lot } | Operation::ReleaseLot { item, lot } => {
                Vec::from_iter(self.catalog.find_operation_item(&item).map(|index| Setting::Recall(index, lot)))
            }
            Operation::SetDepotName { depot, .. } => vec![Setting::DepotName(depot)],
            Operation::SetWeight { depot, .. } => vec![Setting::Weight(depot)],
            Operation::SetCoordinators { .. } => vec![Setting::Coordinators],
            Operation::Update(Update::SetCollection { .. }) => vec![Setting::Collection],
            Operation::Update(Update::SetOfflineCounter { .. }) => vec![Setting::OfflineCounter],
            Operation::Update(Update::SetRegistration { is_enabled, daily_count, max_size }) => select_named([
                (is_enabled.is_some(), Setting::Registration),
                (daily_count.is_some(), Setting::DailyRegistrations),
                (max_size.is_some(), Setting::RegistrationSize),
            ]),
            _ => Vec::new(),
        }
    }

    /// Returns the present values of the settings that `operation` names.
    pub(super) fn list_setting_values(&self, operation: &Operation) -> Vec<SettingValue> {
        let settings = self.list_settings(operation).into_iter();
        settings.map(|setting| (setting.clone(), self.describe_setting(&setting))).collect()
    }

    /// Returns an operation that gives `setting` its present value, or `None` if it has none.
    pub(super) fn describe_setting(&self, setting: &Setting) -> Option<Operation> {
        let (caps, limits) = (self.get_late_issue_caps(), self.settings.depot_limits);
        Some(Operation::Update(match *setting {
            Setting::Period(index)
            | Setting::Limit(index)
            | Setting::ItemName(index)
            | Setting::Category(index)
            | Setting::Pack(index, _) => {
                let item = self.catalog.get_item(index)?;
                let mut update = ItemUpdate { code: item.code.clone(), ..ItemUpdate::default() };
                match setting {
                    Setting::ItemName(_) => update.name = Some(item.name.clone()?),
                    Setting::Category(_) => update.category = Some(item.category),
                    Setting::Pack(_, name) => {
                        update.packs = [(name.clone(), item.packs.get(name).copied().unwrap_or(0))].into()
                    }
                    _ if item.household_limit.is_none() => {
                        return Some(Operation::SetRation {
                            item: update.code,
                            household_limit: None,
                            period_days: None,
                        });
                    }
                    Setting::Limit(_) => update.household_limit = item.household_limit,
                    _ => (update.period_days, update.period_months) = (item.period_days, item.period_months),
                }
                Update::SetItem(update)
            }
            Setting::RationBasis(index) => {
                let item = self.catalog.get_item(index)?;
                Update::SetRationBasis {
                    item: item.code.clone(),
                    is_per_household: item.is_limit_per_household,
                    household_limit: None,
                    period_days: None,
                    period_months: None,
                }
            }
            Setting::RecipientKind(index) => {
                let Recipient { code, kind, .. } = self.catalog.recipients.get(usize::from(index))?.clone();
                Update::SetRecipient { code, kind, is_suspended: None }
            }
            Setting::RecipientSuspension(index) => {
                return self
                    .catalog
                    .recipients
                    .get(usize::from(index))
                    .map(|it| describe_suspension(it, it.is_suspended));
            }
            Setting::Size(id) | Setting::HomeDepot(id) => {
                let card = self.get_card(id);
                let household = self.find_registered_household(card)?;
                let (size, home_depot) = match (setting, household.get_home_depot()) {
                    (Setting::Size(_), _) => (Some(household.get_size()), None),
                    (_, None) => return None,
                    (_, home_depot) => (None, home_depot),
                };
                Update::RegisterHouseholds { card, size, home_depot, is_existing: true, ends_suspension: true }
            }
            Setting::RegisterRequired => {
                let is_required = self.globals.is_register_required;
                let is_set = is_required || self.settings.is_register_choice_made;
                return is_set.then_some(Operation::SetRegisterRequired(is_required));
            }
            Setting::DepotName(depot) => {
                let name = self.catalog.depots.get(usize::from(depot)).map(|depot| depot.name.clone());
                return Some(Operation::SetDepotName { depot, name: name.unwrap_or_default() });
            }
            Setting::Weight(depot) => {
                let is_member = self.committee.members().contains(depot);
                return is_member.then(|| Operation::SetWeight { depot, weight: self.committee.get_weight(depot) });
            }
            Setting::Coordinators => {
                let Coordinators(depots) = self.transaction.get(()).unwrap_or_default();
                return Some(Operation::SetCoordinators { depots });
            }
            Setting::LateIssues if self.catalog.late_issues.is_none() => return Some(Operation::SetLateIssues(None)),
            Setting::LateIssues | Setting::LateIssueAge | Setting::LateIssueCount | Setting::LateIssueHomeDepot => {
                Update::SetLateIssues {
                    max_age_days: (*setting == Setting::LateIssueAge).then_some(caps.max_age_days),
                    max_monthly_count: (*setting == Setting::LateIssueCount).then_some(caps.max_monthly_count),
                    is_home_depot_only: (*setting == Setting::LateIssueHomeDepot).then_some(caps.is_home_depot_only),
                }
            }
            Setting::DailyHouseholds | Setting::DailyReplacements => Update::SetDepotLimits {
                daily_household_count: (*setting == Setting::DailyHouseholds).then_some(limits.daily_household_count),
                daily_replacement_count: (*setting == Setting::DailyReplacements)
                    .then_some(limits.daily_replacement_count),
            },
            Setting::Registration | Setting::DailyRegistrations | Setting::RegistrationSize => {
                let policy = self.get_registration_policy();
                Update::SetRegistration {
                    is_enabled: (*setting == Setting::Registration).then_some(policy.is_enabled),
                    daily_count: (*setting == Setting::DailyRegistrations).then_some(policy.daily_count),
                    max_size: (*setting == Setting::RegistrationSize).then_some(policy.max_size),
                }
            }
            Setting::Collection => Update::SetCollection { policy: self.get_offline_settings().collection },
            Setting::OfflineCounter => Update::SetOfflineCounter { is_enabled: self.get_offline_settings().is_enabled },
            Setting::Recall(index, ref lot) => {
                let is_recalled = self.transaction.get(index).is_some_and(|RecalledLots(lots)| lots.contains(lot));
                let (item, lot) = (self.catalog.get_item(index)?.code.clone(), lot.clone());
                return Some(if is_recalled {
                    Operation::RecallLot { item, lot }
                } else {
                    Operation::ReleaseLot { item, lot }
                });
            }
        }))
    }

    /// Gives a setting the value that [`Executor::describe_setting`] has returned, and changes nothing else.
    pub(super) fn restore_setting(&mut self, (setting, value): &SettingValue) -> Result<(), AdminError> {
        if self.describe_setting(setting) == *value {
            return Ok(());
        }
        let Some(mut operation) = value.clone() else { return self.unset_setting(setting) };
        let stays_disabled = self.catalog.late_issues.is_none()
            && matches!(setting, Setting::LateIssueAge | Setting::LateIssueCount | Setting::LateIssueHomeDepot);
        match (setting, &mut operation) {
            (&Setting::RecipientSuspension(index), Operation::Update(Update::SetRecipient { kind, .. })) => {
                *kind = self.catalog.recipients[usize::from(index)].kind;
            }
            // A period needs a limit, whose own value is restored next.
            (&Setting::Period(index), Operation::Update(Update::SetItem(update))) => {
                update.household_limit = self.catalog.items[usize::from(index)].household_limit.or(Some(0));
            }
            _ => {}
        }
        self.run_as_restoration(|executor| executor.apply_operation(&operation))?;
        if stays_disabled { self.apply_operation(&Operation::SetLateIssues(None)) } else { Ok(()) }
    }

    fn run_as_restoration<T>(&mut self, restore: impl FnOnce(&mut Self) -> T) -> T {
        self.is_restoring_setting = true;
        let result = restore(self);
        self.is_restoring_setting = false;
        result
    }

    fn unset_setting(&mut self, setting: &Setting) -> Result<(), AdminError> {
        match *setting {
            Setting::Size(card) => self.run_as_restoration(|executor| executor.unregister_household(card)),
            Setting::HomeDepot(card) => self.run_as_restoration(|it| it.clear_home_depot(it.get_card(card)))?,
            Setting::RegisterRequired => {
                self.globals.is_register_required = false;
                Arc::make_mut(&mut self.settings).is_register_choice_made = false;
            }
            Setting::ItemName(index) => {
                let mut catalog = Catalog::clone(&self.catalog);
                catalog.items[usize::from(index)].name = None;
                self.replace_catalog(catalog)?;
            }
            _ => {}
        }
        Ok(())
    }
}

/// Returns a value of [`Setting::RecipientSuspension`]. Its `kind` is a placeholder, so that it equals any other kind's.
pub(super) fn describe_suspension(recipient: &Recipient, is_suspended: bool) -> Operation {
    let code = recipient.code.clone();
    Operation::Update(Update::SetRecipient { code, kind: RecipientKind::Other, is_suspended: Some(is_suspended) })
}

fn select_named<const N: usize>(settings: [(bool, Setting); N]) -> Vec<Setting> {
    settings.into_iter().filter_map(|(is_named, setting)| is_named.then_some(setting)).collect()
}
