//! Proposals in plain words. The text comes only from the operations and their [`Labels`], and officers sign both.

use slotledger_crypto::NodeIndex;

use super::{ItemUpdate, Labels, Operation, Proposal, ProvenKey, Registration, Update};
use crate::{Category, ChangeReference, Item};

/// The length of the part of a public key that officers compare with its `.pub` file.
const KEY_PREFIX_BYTES: usize = 8;
const NEW_LINK_KEY: &str = "replace the link key";

impl Proposal {
    /// Returns one line with the nonce and [`Proposal::describe_effect`].
    pub fn describe(&self, labels: &Labels) -> String {
        format!("nonce {}, {}", self.nonce, self.describe_effect(labels))
    }

    /// Returns one line with the effective time, the operation's name and its effect.
    pub fn describe_effect(&self, labels: &Labels) -> String {
        // An operation's text is not validated before it commits.
        let effect = super::replace_hidden_characters(&Describer { labels }.describe_operation(&self.operation));
        format!("effective {}: {}: {effect}", self.describe_effective_time(), self.operation.name())
    }

    /// Returns when the proposal applies, as in "from 2027-03-01".
    pub fn describe_effective_time(&self) -> String {
        match (self.get_effective_date(), self.effective_height) {
            (Some(date), _) => format!("from {date}"),
            (None, 0) => "on commit".to_owned(),
            (None, height) => format!("from height {height}"),
        }
    }
}

struct Describer<'a> {
    labels: &'a Labels,
}

impl Describer<'_> {
    fn describe_operation(&self, operation: &Operation) -> String {
        match operation {
            Operation::SetItem(item) => {
                self.describe_item(&convert_to_update(item), item.is_limit_per_household.then_some(true))
            }
            Operation::SetRation { item, household_limit: None, .. } => {
                format!("households may collect {} without a limit", self.name_item(item))
            }
            Operation::SetRation { item, household_limit, period_days } => {
                self.describe_ration(item, *household_limit, *period_days, None)
            }
            Operation::SetRecipient(recipient) => self.describe_update(&Update::SetRecipient {
                code: recipient.code.clone(),
                kind: recipient.kind,
                is_suspended: Some(recipient.is_suspended),
            }),
            Operation::RegisterHouseholds(registrations) => self.describe_register(registrations),
            Operation::SetRegisterRequired(true) => "issues to unregistered cards are rejected".to_owned(),
            Operation::SetRegisterRequired(false) => "unregistered cards may collect as one person".to_owned(),
            Operation::RestoreAllowance { card, item } => {
                format!("card {card} may collect its full allowance of {} again in this period", self.name_item(item))
            }
            Operation::RestoreDatedAllowance { card, item, date, .. } => format!(
                "card {card} may collect its full allowance of {} again in the period of {date}",
                self.name_item(item)
            ),
            Operation::SuspendCard { card, .. } => format!("card {card} is suspended"),
            Operation::RecallLot { item, lot } => format!("no depot may issue lot {lot} of {}", self.name_item(item)),
            Operation::ReleaseLot { item, lot } => {
                format!("depots may issue lot {lot} of {} again", self.name_item(item))
            }
            Operation::SetDate(date) => format!("the ledger's date becomes {date}"),
            Operation::SetOfficers { threshold, keys } => describe_officers(*threshold, keys, &[]),
            Operation::SetNamedOfficers { threshold, keys, names } => describe_officers(*threshold, keys, names),
            Operation::CancelScheduled { nonce, .. } => format!("drop the scheduled operation with nonce {nonce}"),
            Operation::SetWeight { depot, weight } => {
                format!("{} gets weight {weight} in the sharing of spare airtime", self.name_depot(*depot))
            }
            Operation::ReplaceKey { depot, key, .. } => {
                format!("{} signs with {} from then on; {NEW_LINK_KEY}", self.name_depot(*depot), name_key(key))
            }
            Operation::AddDepot { key, .. } => format!("add a depot with {}; {NEW_LINK_KEY}", name_key(key)),
            Operation::AddDepots { depots, .. } => format!(
                "add {}, which become members together once enough are ready: {}; {NEW_LINK_KEY}",
                count_nouns(depots.len() as u64, "depot"),
                Vec::from_iter(depots.iter().map(|depot| name_holder(Some(&depot.name), &depot.key))).join(", ")
            ),
            Operation::RemoveDepot { depot, .. } => {
                format!("remove {} permanently; {NEW_LINK_KEY}", self.name_depot(*depot))
            }
            Operation::RotateLinkKey { .. } => NEW_LINK_KEY.to_owned(),
            Operation::SuspendDepots { depots, .. } => {
                format!("suspend {}; {NEW_LINK_KEY}", self.name_depots(depots.iter().copied()))
            }
            Operation::ResumeDepots { depots, .. } => {
                let names = depots.iter().map(|it| format!("{} with weight {}", self.name_depot(it.depot), it.weight));
                format!("resume {}; {NEW_LINK_KEY}", Vec::from_iter(names).join(", "))
            }
            Operation::MoveStock { from, to } => self.describe_stock_move(*from, *to),
            Operation::MoveStatedStock { from, to, is_counted, items, end_sequence } => {
                let goods = if items.is_empty() {
                    "these goods".to_owned()
                } else {
                    format!("only their {}", items.join(", "))
                };
                let verb = if *is_counted { "has already counted" } else { "has not counted" };
                format!(
                    "{}; before its entry {end_sequence}, {} {verb} {goods}",
                    self.describe_stock_move(*from, *to),
                    self.name_depots([*to].into_iter())
                )
            }
            Operation::UndoDepots { depots, since } => format!(
                "undo the card replacements and provisional households, and return the allowances, that {} booked on or after {since}",
                self.name_depots(depots.iter().copied())
            ),
            Operation::UndoEntries { depot, first_sequence, kept_collections } => {
                let kept_text = kept_collections.as_ref().map(|kept| {
                    let issue_count: usize = kept.baskets.iter().map(|basket| basket.cards.len()).sum();
                    format!(": those since {}, except for {issue_count} earlier issues of that date", kept.date)
                });
                format!(
                    "undo the card replacements and provisional households, and return the allowances, that {} booked from its entry {first_sequence} on{}",
                    self.name_depot(*depot),
                    kept_text.unwrap_or_default()
                )
            }
            Operation::RestoreCard { card } => {
                format!("return the household to card {card}, and withdraw its later cards")
            }
            Operation::ConfirmHouseholds(references) => format!("confirm {}", describe_changes(references)),
            Operation::RevokeHouseholds(references) => format!(
                "undo {}; undo the later changes that rest on them; suspend their new cards",
                describe_changes(references)
            ),
            Operation::ClearHomeDepot { card } => format!("card {card} has no home depot any more"),
            Operation::SetDepotName { depot, name } if name.is_empty() => {
                format!("{} loses its name", self.name_depot(*depot))
            }
            Operation::SetDepotName { depot, name } => format!("{} gets the name {name:?}", self.name_depot(*depot)),
            Operation::SetLateIssues(None) => "late issues are rejected".to_owned(),
            Operation::SetLateIssues(Some(policy)) => self.describe_update(&Update::SetLateIssues {
                max_age_days: Some(policy.max_age_days),
                max_monthly_count: Some(policy.max_monthly_count),
                is_home_depot_only: Some(policy.is_home_depot_only),
            }),
            Operation::SetDepotLimits(limits) => self.describe_update(&Update::SetDepotLimits {
                daily_household_count: Some(limits.daily_household_count),
                daily_replacement_count: Some(limits.daily_replacement_count),
            }),
            Operation::Update(update) => self.describe_update(update),
            Operation::SetCoordinators { depots } if depots.is_empty() => {
                "there are no coordinators, so any depot may be elected to lead".to_owned()
            }
            Operation::SetCoordinators { depots } => {
                format!("these coordinators lead in turn: {}", self.name_depots(depots.iter().copied()))
            }
        }
    }

    fn describe_update(&self, update: &Update) -> String {
        match update {
            Update::SetItem(update) => self.describe_item(update, None),
            &Update::SetRationBasis { ref item, is_per_household, household_limit, period_days, period_months } => {
                let update = ItemUpdate {
                    code: item.clone(),
                    household_limit,
                    period_days,
                    period_months,
                    ..Default::default()
                };
                self.describe_item(&update, Some(is_per_household))
            }
            Update::SetRation { item, household_limit, period_days, period_months } => {
                self.describe_ration(item, *household_limit, *period_days, *period_months)
            }
            Update::SetRecipient { code, kind, is_suspended } => join_clauses([
                Some(format!("recipient {code} is of kind {kind}")),
                is_suspended
                    .map(|it| if it { "issues to it are rejected" } else { "it may be issued goods" }.to_owned()),
            ]),
            Update::RegisterHouseholds { card, size, home_depot, ends_suspension, .. } => join_clauses([
                Some(match size {
                    None => format!("card {card} keeps its size"),
                    Some(0) => format!("card {card} is suspended, as is any card that replaces it"),
                    Some(size) => format!("card {card} is for {}", count_nouns(*size, "person")),
                }),
                home_depot.map(|depot| format!("its home is {}", self.name_depot(depot))),
                ends_suspension.then(|| "its suspension ends".to_owned()),
            ]),
            Update::SetLateIssues { max_age_days, max_monthly_count, is_home_depot_only } => join_clauses([
                Some("late issues are allowed".to_owned()),
                max_age_days.map(|count| format!("at most {} after the handover", count_nouns(count, "day"))),
                max_monthly_count.map(|count| format!("at most {count} per depot and month")),
                is_home_depot_only.map(|it| if it { "only at the home depot" } else { "at any depot" }.to_owned()),
            ]),
            Update::SetDepotLimits { daily_household_count, daily_replacement_count } => join_clauses([
                daily_household_count
                    .map(|count| format!("each depot may serve {} a day", count_nouns(count, "household"))),
                daily_replacement_count
                    .map(|count| format!("each depot may replace {} a day", count_nouns(count, "card"))),
            ]),
            Update::ResizeHousehold { .. } => self.describe_update(&update.to_unconditional()),
            Update::SetRegistration { is_enabled, daily_count, max_size } => join_clauses([
                is_enabled.map(|it| {
                    format!("supervisors may {}register, split and merge households", if it { "" } else { "not " })
                }),
                daily_count.map(|count| format!("at most {} per depot and day", count_nouns(count, "change"))),
                max_size.map(|size| format!("a new household has at most {}", count_nouns(size, "person"))),
            ]),
            Update::SetCollection { policy: crate::CollectionPolicy::AnyDepot } => {
                "a household may collect at any depot".to_owned()
            }
            Update::SetCollection { policy: crate::CollectionPolicy::HomeDepot } => {
                "a household that has a home depot collects only there".to_owned()
            }
            Update::SetOfflineCounter { is_enabled } => {
                format!("supervisors may {}open the offline counter", if *is_enabled { "" } else { "not " })
            }
            Update::SetDateApplyingScheduled { date } => {
                format!("the ledger's date becomes {date}, even if that applies scheduled operations for good")
            }
            Update::SetUtcOffset { utc_offset } => format!("dates change at midnight in the time zone UTC{utc_offset}"),
            Update::SetDate { date, is_after_outage } => {
                let cause = if *is_after_outage { "right, and an outage followed" } else { "a mistake" };
                format!("the ledger's date becomes {date}; the last set-back was {cause}")
            }
        }
    }

    fn describe_stock_move(&self, from: NodeIndex, to: NodeIndex) -> String {
        format!("move all stock of {} to {}", self.name_depot(from), self.name_depot(to))
    }

    fn describe_register(&self, registrations: &[Registration]) -> String {
        if let &[Registration { card, size, home_depot }] = registrations {
            let size = Some(size);
            let update =
                Update::RegisterHouseholds { card, size, home_depot, is_existing: false, ends_suspension: false };
            return self.describe_update(&update);
        }
        let person_count: usize = registrations.iter().map(|registration| usize::from(registration.size)).sum();
        let suspended_count = registrations.iter().filter(|registration| registration.size == 0).count();
        join_clauses([
            Some(format!("{} households with {person_count} persons", registrations.len())),
            (suspended_count > 0).then(|| format!("this suspends {}", count_nouns(suspended_count as u64, "card"))),
        ])
    }

    fn describe_ration(&self, code: &str, limit: Option<u64>, days: Option<u16>, months: Option<u8>) -> String {
        let (code, household_limit) = (code.to_owned(), limit);
        self.describe_item(
            &ItemUpdate { code, household_limit, period_days: days, period_months: months, ..Default::default() },
            None,
        )
    }

    /// `is_per_household` is the basis of the limit, if the operation states one.
    fn describe_item(&self, update: &ItemUpdate, is_per_household: Option<bool>) -> String {
        let old_item = self.labels.items.get(&update.code);
        let collector = match is_per_household.or(old_item.map(|item| item.is_limit_per_household)) {
            Some(true) => "household",
            _ => "person",
        };
        let unit = update.unit.as_deref().or(old_item.map(|item| &*item.unit)).unwrap_or("base units");
        let format_quantity = |quantity| format_quantity(quantity, unit);
        let describe_pack = |(name, &size): (&String, &u64)| match size {
            0 => Some(format!("the pack {name} is removed")),
            _ => Some(format!("one {name} holds {}", format_quantity(size))),
        };
        let clauses = [
            Some(self.name_item(&update.code)),
            update.name.as_ref().map(|name| format!("its name is {name:?}")),
            update.category.map(|category| format!("its category is {category}")),
            update.unit.as_ref().map(|unit| format!("it is counted in {unit}")),
            update.is_lot_tracked.map(|it| format!("it is {}tracked by lot", if it { "" } else { "not " })),
            (update.opening_stock > 0)
                .then(|| format!("its opening stock is {}", format_quantity(update.opening_stock))),
            update
                .household_limit
                .map(|limit| format!("each {collector} may collect {} per period", format_quantity(limit)))
                .or(is_per_household.map(|_| format!("its limit applies to each {collector}"))),
            update.period_days.map(|count| format!("a period lasts {}", count_nouns(count, "day"))),
            update.period_months.map(|count| format!("a period lasts {}", count_nouns(count, "calendar month"))),
        ];
        join_clauses(clauses.into_iter().chain(update.packs.iter().map(describe_pack)))
    }

    fn name_item(&self, code: &str) -> String {
        let name = self.labels.items.get(code).map(|item| &item.name).filter(|&name| name != code);
        name.map_or_else(|| code.to_owned(), |name| format!("{name} ({code})"))
    }

    fn name_depot(&self, depot: NodeIndex) -> String {
        let default_name = format!("depot {depot}");
        let name = self.labels.depots.get(&depot).filter(|&name| *name != default_name);
        name.map_or(default_name, |name| format!("{name} (index {depot})"))
    }

    fn name_depots(&self, depots: impl Iterator<Item = NodeIndex>) -> String {
        Vec::from_iter(depots.map(|depot| self.name_depot(depot))).join(", ")
    }
}

fn convert_to_update(item: &Item) -> ItemUpdate {
    let Item {
        code,
        name,
        category,
        unit,
        opening_stock,
        household_limit,
        period_days,
        period_months,
        is_lot_tracked,
        packs,
        is_limit_per_household: _,
    } = item.clone();
    let (category, unit, is_lot_tracked) = (Some(category), Some(unit), Some(is_lot_tracked));
    ItemUpdate {
        code,
        name,
        category,
        unit,
        opening_stock,
        household_limit,
        period_days,
        period_months,
        is_lot_tracked,
        packs,
    }
}

/// Formats `quantity` of the base `unit` as people read it, followed by the signed number if that differs.
fn format_quantity(quantity: u64, unit: &str) -> String {
    let item = Item::new("", Category::Ration, unit, 0);
    let text = item.format_quantity(quantity);
    if item.get_display_unit() == unit { text } else { format!("{text} ({quantity} {unit})") }
}

/// Names every change, because officers sign for each.
fn describe_changes(references: &[ChangeReference]) -> String {
    let clauses = references.iter().map(|ChangeReference { household, size, source, .. }| match source {
        None => format!("{} on card {household}", count_nouns(*size, "new person")),
        Some(source) => format!("{} from card {source} on card {household}", count_nouns(*size, "person")),
    });
    format!("{}: {}", count_nouns(references.len() as u64, "provisional change"), Vec::from_iter(clauses).join(", "))
}

fn describe_officers(threshold: usize, keys: &[ProvenKey], names: &[String]) -> String {
    let officers = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| name_holder(names.get(index), key)));
    format!("replace all officers; {threshold} of these {} must sign from then on: {}", keys.len(), officers.join(", "))
}

fn name_holder(name: Option<&String>, key: &ProvenKey) -> String {
    name.filter(|name| !name.is_empty())
        .map_or_else(|| name_key(key), |name| format!("{name:?} with {}", name_key(key)))
}

fn name_key(key: &ProvenKey) -> String {
    format!("the key that starts with {}", hex::encode(&key.public_key.to_bytes()[..KEY_PREFIX_BYTES]))
}

fn count_nouns(count: impl Into<u64>, noun: &str) -> String {
    let count = count.into();
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn join_clauses(clauses: impl IntoIterator<Item = Option<String>>) -> String {
    Vec::from_iter(clauses.into_iter().flatten()).join("; ")
}
