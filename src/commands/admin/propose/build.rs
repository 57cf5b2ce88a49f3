//! Builds an operation from its arguments and the node's state.

use std::num::NonZeroU8;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde_json::{Map, Value, json};
use slotledger_ceremony::files::read_json;
use slotledger_client::Client;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    AdminError, AdminView, BUNDLE_RULE_VERSION, Card, CardStatus, Catalog, CurrentSettings, Date, DepotWeight,
    FIRST_RULE_VERSION, HouseholdView, NewDepot, Operation, Proposal, ProvenKey, Quantity, UPDATE_RULE_VERSION, Update,
};

use super::change::Change;
use super::draft::Draft;
use super::theft::build_undoing;
use crate::key_files::read_named_keys;

/// Resolves the names and quantities in `change`, which follows the operations of `draft`.
pub fn build_operation(
    change: Change,
    client: &Client,
    is_scheduled: bool,
    effective_date: Option<Date>,
    draft: &mut Draft,
) -> anyhow::Result<Operation> {
    let catalog = client.get_catalog()?;
    let find_item = |code: &str| {
        let item = catalog.find_item(code).and_then(|index| catalog.get_item(index));
        item.with_context(|| format!("item {code:?} is not in the catalog"))
    };
    let (committee, suspended_depots) = (draft.committee.clone(), draft.suspended_depots.clone());
    let mut rotate_link_key = |committee, path: Option<&Path>| draft.rotate_link_key(committee, path);
    let view = client.get_admin_view()?.content;
    let find_depot = |text: &str| {
        let depot = catalog.find_depot(text).filter(|&depot| usize::from(depot) < committee.node_count());
        depot.with_context(|| format!("no depot has the name or index {text:?}"))
    };
    let find_depots = |texts: &[String]| texts.iter().map(|text| find_depot(text)).collect::<Result<Vec<_>, _>>();
    let find_suspension = |depot: NodeIndex| -> anyhow::Result<DepotWeight> {
        let suspension = suspended_depots.iter().find(|suspension| suspension.depot == depot);
        suspension.copied().with_context(|| format!("{} is not suspended", catalog.get_depot_name(depot)))
    };
    let find_unremoved_depot = |text: &str| {
        let depot = find_depot(text)?;
        ensure!(
            committee.get_link_depots().contains(depot) || find_suspension(depot).is_ok(),
            "depot {depot} is not a committee member"
        );
        Ok(depot)
    };
    let select_supported = |operation: Operation| match operation.get_rule_version() <= view.rule_version {
        true => operation,
        false => operation.to_unconditional(),
    };
    let operation = match change {
        // A scheduled suspension, or one of a card that is replaced already, can only mean the household.
        Change::SetHousehold { card, size: Some(0), home_depot: None }
            if !is_scheduled && fetch_registered_household(client, card)?.is_some_and(|it| it.card == card) =>
        {
            select_supported(Operation::SuspendCard { card, change_count: view.change_count })
        }
        // Such an update has no condition, so it would miss the persons who have left the household since the proposal.
        Change::SetHousehold { card, size: Some(0), home_depot: Some(_) }
            if fetch_registered_household(client, card)?.is_some() =>
        {
            bail!("a suspension takes no --home-depot; append --then \"set-household {card} --home-depot DEPOT\"")
        }
        Change::SetItem { file } => read_item_change(&file, &catalog)?,
        Change::SetRation { item, limit: None, period_days: None, period_months: None, per: None } => {
            Operation::SetRation { item: find_item(&item)?.code.clone(), household_limit: None, period_days: None }
        }
        Change::SetRation { item, limit, period_days, period_months, per } => {
            let item = find_item(&item)?;
            let household_limit = limit.map(|limit| Quantity::from(&*limit).to_base_units(item)).transpose()?;
            let item = item.code.clone();
            Operation::Update(match per.map(|basis| basis == "household") {
                None => Update::SetRation { item, household_limit, period_days, period_months },
                Some(is_per_household) => {
                    Update::SetRationBasis { item, is_per_household, household_limit, period_days, period_months }
                }
            })
        }
        Change::SetRecipient { code, kind, suspended, active } => {
            let old_recipient = catalog.find_recipient(&code).map(|index| &catalog.recipients[usize::from(index)]);
            // With the same kind and no option, ending the suspension is the only change that can be meant.
            let is_suspension_named = suspended || active || old_recipient.is_some_and(|old| old.kind == kind);
            let code = old_recipient.map_or(code, |old| old.code.clone());
            Operation::Update(Update::SetRecipient {
                code,
                kind,
                is_suspended: is_suspension_named.then_some(suspended),
            })
        }
        Change::SetHousehold { card, size, home_depot } => {
            let home_depot = home_depot.as_deref().map(find_depot).transpose()?;
            let household = fetch_registered_household(client, card)?;
            let ends_suspension = size > Some(0)
                && (household.as_ref().is_some_and(|household| household.size == 0)
                    || has_scheduled_suspension(client, &view.scheduled, card)?);
            let (is_existing, change_count) = (household.is_some(), view.change_count);
            Operation::Update(match size.and_then(NonZeroU8::new).filter(|_| is_existing && change_count > 0) {
                Some(size) => Update::ResizeHousehold { card, size, home_depot, ends_suspension, change_count },
                None => Update::RegisterHouseholds { card, size, home_depot, is_existing, ends_suspension },
            })
        }
        Change::SetCollection { policy } => Operation::Update(Update::SetCollection { policy }),
        Change::SetOfflineCounter { is_enabled } => Operation::Update(Update::SetOfflineCounter { is_enabled }),
        Change::SetRegistration { is_enabled, daily_count, max_size } => {
            Operation::Update(Update::SetRegistration { is_enabled: Some(is_enabled), daily_count, max_size })
        }
        Change::ConfirmHouseholds(review) => Operation::ConfirmHouseholds(review.select_changes(client)?),
        Change::RevokeHouseholds(review) => Operation::RevokeHouseholds(review.select_changes(client)?),
        Change::ClearHomeDepot { card } => Operation::ClearHomeDepot { card },
        Change::RestoreCard { card } => {
            ensure!(fetch_household(client, card)?.card != card, "card {card} is not replaced");
            Operation::RestoreCard { card }
        }
        Change::UndoDepots { depots, since, after_sequence } => match (find_depots(&depots)?, since, after_sequence) {
            (depots, Some(since), _) => Operation::UndoDepots { depots, since },
            (depots, _, Some(sequence)) if depots.len() == 1 => {
                build_undoing(client, &view, depots[0], sequence.saturating_add(1))?
            }
            _ => bail!("--after-sequence takes one depot; add each further one with --then"),
        },
        Change::SetLateIssues { is_enabled, max_age_days, max_monthly_count, home_depot_only } => {
            ensure!(
                is_enabled || (max_age_days, max_monthly_count, home_depot_only) == (None, None, None),
                "disabled late issues take no options"
            );
            let update = Update::SetLateIssues { max_age_days, max_monthly_count, is_home_depot_only: home_depot_only };
            if is_enabled { Operation::Update(update) } else { Operation::SetLateIssues(None) }
        }
        Change::SetDepotLimits { daily_households, daily_replacements } => Operation::Update(Update::SetDepotLimits {
            daily_household_count: daily_households,
            daily_replacement_count: daily_replacements,
        }),
        Change::SetDepotName { depot, name } => {
            Operation::SetDepotName { depot: find_depot(&depot)?, name: name.trim().to_owned() }
        }
        Change::SuspendDepots { depots } => {
            let depots = find_depots(&depots)?;
            Operation::SuspendDepots { rotation: rotate_link_key(committee.suspend_depots(&depots)?, None), depots }
        }
        Change::ResumeDepots { depots, link_keys_path } => {
            let depots = find_depots(&depots)?.into_iter().map(find_suspension).collect::<Result<Vec<_>, _>>()?;
            let next_committee = committee.resume_depots(&depots)?;
            let rotation = rotate_link_key(next_committee, link_keys_path.as_deref());
            Operation::ResumeDepots { depots, rotation }
        }
        Change::MoveStock { from, to, is_counted, counted_items } => {
            let (from, to, members) = (find_depot(&from)?, find_depot(&to)?, committee.members());
            ensure!(!members.contains(from), "depot {from} is active; it can transfer its stock itself");
            ensure!(members.contains(to), "depot {to} is not active");
            let items = counted_items.iter().map(|item| anyhow::Ok(find_item(item)?.code.clone()));
            let items: Vec<String> = items.collect::<Result<_, _>>()?;
            match is_counted.or((!items.is_empty()).then_some(true)) {
                None => Operation::MoveStock { from, to },
                Some(is_counted) => {
                    let end_sequence = view.next_sequences.get(usize::from(to)).copied().unwrap_or(0);
                    Operation::MoveStatedStock { from, to, is_counted, items, end_sequence }
                }
            }
        }
        Change::SetRegisterRequired { is_required } => Operation::SetRegisterRequired(is_required),
        Change::RestoreAllowance { card, item } => {
            let date = effective_date.unwrap_or_default().max(client.get_status()?.date);
            let (item, allowances) = (find_item(&item)?.code.clone(), fetch_household(client, card)?.allowances);
            let allowance = allowances.into_iter().find(|allowance| allowance.item == item && !is_scheduled);
            let charge = allowance.and_then(|allowance| Some((allowance.used, allowance.last_collection?)));
            select_supported(Operation::RestoreDatedAllowance { card, item, date, charge })
        }
        Change::RecallLot { item, lot } => Operation::RecallLot { item: find_item(&item)?.code.clone(), lot },
        Change::ReleaseLot { item, lot } => Operation::ReleaseLot { item: find_item(&item)?.code.clone(), lot },
        Change::SetDate { date, apply_scheduled: false } => Operation::SetDate(date),
        Change::SetDate { date, apply_scheduled: true } => {
            let update = Update::SetDateApplyingScheduled { date };
            // Earlier rules apply every scheduled operation.
            let is_supported = view.rule_version >= update.get_rule_version();
            if is_supported { Operation::Update(update) } else { Operation::SetDate(date) }
        }
        Change::SetUtcOffset { utc_offset } => Operation::Update(Update::SetUtcOffset { utc_offset }),
        Change::SetOfficers { threshold, public_key_files } => {
            let (keys, names) = read_named_keys(&public_key_files)?;
            match names.is_empty() || view.rule_version < BUNDLE_RULE_VERSION {
                true => Operation::SetOfficers { threshold, keys },
                false => Operation::SetNamedOfficers { threshold, keys, names },
            }
        }
        Change::Cancel { nonce } => {
            let view = client.get_admin_view()?.content;
            let proposal = view.scheduled.iter().find(|proposal| proposal.nonce == nonce);
            let proposal = proposal.with_context(|| format!("no operation with nonce {nonce} is scheduled"))?;
            Operation::CancelScheduled { nonce, effective_height: proposal.effective_height }
        }
        Change::SetCoordinators { depots } => Operation::SetCoordinators { depots: find_depots(&depots)? },
        Change::SetWeight { depot, weight } => {
            let depot = find_depot(&depot)?;
            committee.set_weight(depot, weight)?;
            Operation::SetWeight { depot, weight }
        }
        Change::ReplaceKey { depot, node } => {
            let depot = find_unremoved_depot(&depot)?;
            let key: ProvenKey = read_json(&node.public_key_file)?;
            let rotation = rotate_link_key(committee.replace_key(depot, key.verify()?)?, Some(&node.link_keys_path));
            Operation::ReplaceKey { depot, key, rotation }
        }
        Change::AddDepot(node) => {
            let key: ProvenKey = read_json(&node.public_key_file)?;
            let rotation = rotate_link_key(committee.add_depot(key.verify()?)?, Some(&node.link_keys_path));
            Operation::AddDepot { key, rotation }
        }
        Change::AddDepots { public_key_files, link_keys_path } => {
            let (keys, mut names) = read_named_keys(&public_key_files)?;
            names.resize(keys.len(), String::new());
            let next_committee =
                committee.add_joining_depots(&Vec::from_iter(keys.iter().map(|key| key.public_key)))?;
            let depots = keys.into_iter().zip(names).map(|(key, name)| NewDepot { key, name }).collect();
            Operation::AddDepots { depots, rotation: rotate_link_key(next_committee, Some(&link_keys_path)) }
        }
        Change::RemoveDepot { depot } => {
            let depot = find_unremoved_depot(&depot)?;
            Operation::RemoveDepot { depot, rotation: rotate_link_key(committee.remove_depot(depot)?, None) }
        }
        Change::RotateLinkKey { link_keys_path } => {
            Operation::RotateLinkKey { rotation: rotate_link_key(committee, link_keys_path.as_deref()) }
        }
    };
    // A lower rule version lacks only the operations that are checked below, or in `create_proposal_file`.
    let rule_version = operation.get_rule_version();
    ensure!(
        rule_version <= view.rule_version.max(UPDATE_RULE_VERSION),
        "{} needs rule version {rule_version}, which starts once a quorum of the depots has upgraded",
        operation.name().replace('_', "-")
    );
    let Operation::Update(update) = &operation else { return Ok(operation) };
    let complete_operation = resolve_update(client, &catalog, &view, update)?;
    let has_updates = view.rule_version >= UPDATE_RULE_VERSION;
    let copies_nothing = match *update {
        Update::SetRation { household_limit: Some(_), period_days: Some(_), .. }
        | Update::SetRecipient { is_suspended: Some(_), .. }
        | Update::SetLateIssues { max_age_days: Some(_), max_monthly_count: Some(_), is_home_depot_only: Some(_) }
        | Update::SetDepotLimits { daily_household_count: Some(_), daily_replacement_count: Some(_) } => true,
        Update::SetRation { ref item, household_limit: household_limit @ Some(_), period_months: None, .. }
            if view.rule_version > FIRST_RULE_VERSION =>
        {
            return Ok(Operation::SetRation { item: item.clone(), household_limit, period_days: None });
        }
        // A register ends no suspension under the rules that have updates.
        Update::RegisterHouseholds { size: Some(_), .. } => !has_updates,
        _ => false,
    };
    if copies_nothing {
        return Ok(complete_operation);
    }
    if has_updates {
        return Ok(operation);
    }
    // The first rule version removes the fields that an item omits.
    ensure!(
        view.rule_version > FIRST_RULE_VERSION || !matches!(update, Update::SetItem(_)),
        AdminError::NewerRulesRequired
    );
    ensure!(
        !is_scheduled,
        "scheduling this change needs rule version {UPDATE_RULE_VERSION}, which starts once a quorum of the depots has \
         upgraded; under version {} it would revert other changes that are made before it applies",
        view.rule_version
    );
    Ok(complete_operation)
}

/// Returns what `update` amounts to in the node's present state.
fn resolve_update(client: &Client, catalog: &Catalog, view: &AdminView, update: &Update) -> anyhow::Result<Operation> {
    let household = match update.to_unconditional() {
        Update::RegisterHouseholds { card, .. } => fetch_registered_household(client, card)?,
        _ => None,
    };
    Ok(update.resolve_fields(CurrentSettings {
        catalog,
        late_issues: catalog.late_issues.unwrap_or_default(),
        depot_limits: view.depot_limits,
        household_size: household.map(|household| household.size),
    })?)
}

fn fetch_registered_household(client: &Client, card: Card) -> anyhow::Result<Option<HouseholdView>> {
    let household = fetch_household(client, card)?;
    Ok(matches!(household.status, CardStatus::Registered | CardStatus::Suspended | CardStatus::Merged)
        .then_some(household))
}

/// Returns the household that holds `card`, or that held it before a replacement.
pub fn fetch_household(client: &Client, mut card: Card) -> anyhow::Result<HouseholdView> {
    loop {
        let household: HouseholdView = client.get_household(card)?;
        let Some(new_card) = household.replaced_by else { return Ok(household) };
        card = new_card;
    }
}

/// Returns whether one of the `scheduled` proposals suspends the household of `card`, by any of its cards.
fn has_scheduled_suspension(client: &Client, scheduled: &[Proposal], card: Card) -> anyhow::Result<bool> {
    let suspended_cards = scheduled.iter().flat_map(|proposal| proposal.operation.list_suspended_cards());
    let present_card = fetch_household(client, card)?.card;
    for card in suspended_cards {
        if fetch_household(client, card)?.card == present_card {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Reads an item. If `catalog` has it, the file needs only `code` and the fields to change.
fn read_item_change(path: &Path, catalog: &Catalog) -> anyhow::Result<Operation> {
    let mut fields: Map<String, Value> = read_json(path)?;
    let code = fields.get("code").and_then(Value::as_str);
    let operation = if let Some(item) = code.and_then(|code| catalog.get_item(catalog.find_item(code)?)) {
        ensure!(
            item.household_limit.is_none() || fields.get("household_limit") != Some(&Value::Null),
            "to remove the limit, propose `set-ration {}` without options",
            item.code
        );
        let basis = fields.remove("is_limit_per_household");
        ensure!(
            basis.is_none_or(|value| value == item.is_limit_per_household),
            "to change is_limit_per_household, propose `set-ration {} --per person|household`",
            item.code
        );
        fields.insert("code".to_owned(), json!(item.code));
        serde_json::from_value(fields.into()).map(|update| Operation::Update(Update::SetItem(update)))
    } else {
        serde_json::from_value(fields.into()).map(Operation::SetItem)
    };
    operation.with_context(|| format!("{} is not an item", path.display()))
}
