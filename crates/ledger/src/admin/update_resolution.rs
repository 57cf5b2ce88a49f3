//! Turns an [`Update`] into the operation that sets all fields.

use super::{AdminError, DepotLimits, ItemUpdate, Operation, Registration, Update};
use crate::{Card, Catalog, Item, LateIssuePolicy, Recipient};

/// The values that an [`Update`] keeps.
#[derive(Clone, Copy, Debug)]
pub struct CurrentSettings<'a> {
    /// The items and recipients.
    pub catalog: &'a Catalog,
    /// The caps of late issues, whether or not those are enabled.
    pub late_issues: LateIssuePolicy,
    /// The daily limits of every depot.
    pub depot_limits: DepotLimits,
    /// The size of the household that the update names, if it is registered.
    pub household_size: Option<u8>,
}

impl Update {
    /// Returns the operation that makes this change to `settings`.
    pub fn resolve_fields(&self, settings: CurrentSettings) -> Result<Operation, AdminError> {
        let CurrentSettings { catalog, late_issues, depot_limits, household_size } = settings;
        Ok(match self.clone() {
            Self::SetItem(update) => Operation::SetItem(update.resolve_fields(catalog)?),
            Self::SetRation { item: code, household_limit, period_days, period_months } => {
                let old_item = find_item(catalog, &code)?;
                let household_limit = household_limit.or(old_item.household_limit);
                let has_period = period_days.or(old_item.period_days).is_some()
                    || period_months.or(old_item.period_months).is_some();
                if household_limit.is_none() || !has_period {
                    return Err(AdminError::Invalid(format!(
                        "{code} has no limit yet; pass --limit, and --period-days or --period-months"
                    )));
                }
                if period_months.is_none() {
                    let period_days = period_days.or(old_item.period_days);
                    return Ok(Operation::SetRation { item: code, household_limit, period_days });
                }
                let update = ItemUpdate { code, household_limit, period_days, period_months, ..ItemUpdate::default() };
                Operation::SetItem(update.resolve_fields(catalog)?)
            }
            update @ Self::SetRationBasis { .. } => {
                update.to_ration_update().map(|ration_update| ration_update.resolve_fields(settings)).transpose()?;
                Operation::Update(update)
            }
            Self::SetRecipient { code, kind, is_suspended } => {
                let old_recipient =
                    catalog.find_operation_recipient(&code).map(|index| &catalog.recipients[usize::from(index)]);
                let is_suspended = is_suspended.unwrap_or(old_recipient.is_some_and(|old| old.is_suspended));
                Operation::SetRecipient(Recipient { code, kind, is_suspended })
            }
            Self::RegisterHouseholds { card, size, home_depot, ends_suspension, .. } => {
                if let (Some(0), Some(size @ 1..), false) = (household_size, size, ends_suspension) {
                    return Err(AdminError::create_suspension_error(card, size));
                }
                let size = size.or(household_size).ok_or_else(|| {
                    AdminError::Invalid(format!("card {card} is not registered, so SIZE is required"))
                })?;
                Operation::RegisterHouseholds(vec![Registration { card, size, home_depot }])
            }
            Self::ResizeHousehold { .. } => self.to_unconditional().resolve_fields(settings)?,
            Self::SetLateIssues { max_age_days, max_monthly_count, is_home_depot_only } => {
                Operation::SetLateIssues(Some(LateIssuePolicy {
                    max_age_days: max_age_days.unwrap_or(late_issues.max_age_days),
                    max_monthly_count: max_monthly_count.unwrap_or(late_issues.max_monthly_count),
                    is_home_depot_only: is_home_depot_only.unwrap_or(late_issues.is_home_depot_only),
                }))
            }
            Self::SetDepotLimits { daily_household_count, daily_replacement_count } => {
                Operation::SetDepotLimits(DepotLimits {
                    daily_household_count: daily_household_count.unwrap_or(depot_limits.daily_household_count),
                    daily_replacement_count: daily_replacement_count.unwrap_or(depot_limits.daily_replacement_count),
                })
            }
            update @ (Self::SetDate { .. }
            | Self::SetDateApplyingScheduled { .. }
            | Self::SetUtcOffset { .. }
            | Self::SetCollection { .. }
            | Self::SetOfflineCounter { .. }
            | Self::SetRegistration { .. }) => Operation::Update(update),
        })
    }
}

impl ItemUpdate {
    /// Adds only the fields that [`Operation::SetItem`] cannot omit.
    fn resolve_fields(self, catalog: &Catalog) -> Result<Item, AdminError> {
        let old_item = find_item(catalog, &self.code)?;
        Ok(Item {
            code: self.code,
            name: self.name,
            category: self.category.unwrap_or(old_item.category),
            unit: self.unit.unwrap_or_else(|| old_item.unit.clone()),
            opening_stock: self.opening_stock,
            household_limit: self.household_limit,
            is_limit_per_household: false,
            period_days: self.period_days,
            period_months: self.period_months,
            is_lot_tracked: self.is_lot_tracked.unwrap_or(old_item.is_lot_tracked),
            packs: self.packs,
        })
    }
}

impl AdminError {
    pub(crate) fn create_suspension_error(card: Card, size: u8) -> Self {
        Self::Invalid(format!("card {card} is suspended; a new proposal of `set-household {card} {size}` ends that"))
    }
}

fn find_item<'a>(catalog: &'a Catalog, code: &str) -> Result<&'a Item, AdminError> {
    Ok(&catalog.items[usize::from(catalog.require_operation_item(code)?)])
}

impl Catalog {
    pub(crate) fn require_operation_item(&self, code: &str) -> Result<crate::ItemIndex, AdminError> {
        self.find_operation_item(code)
            .ok_or_else(|| AdminError::Invalid(format!("item {code:?} is not in the catalog")))
    }
}
