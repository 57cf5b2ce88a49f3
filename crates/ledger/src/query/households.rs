//! Cards and their allowances.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    Card, CardNumber, Collection, Date, ItemIndex, Ledger,
    state::{CardRecord, Household, Usage},
};

/// Whether a card may collect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CardStatus {
    /// The card is in the register.
    Registered,
    /// The card is not in the register, which is not required: it is a household of size 1.
    Unregistered,
    /// The card is not in the register, which is required.
    Unknown,
    /// Officers suspended the card.
    Suspended,
    /// Another card replaced it.
    Replaced,
    /// All its persons have joined another household.
    Merged,
}

/// A household's entitlement to one limited item in the current period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AllowanceView {
    /// The item's code.
    pub item: String,
    /// The allowance for the whole household, in base units.
    pub limit: u64,
    /// Whether `limit` is the same for a household of any size.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_per_household: bool,
    /// The quantity collected.
    pub used: u64,
    /// The quantity that may still be collected.
    pub remaining: u64,
    /// The first day of the period.
    pub period_start: Date,
    /// The first day of the next period.
    pub renews_on: Date,
    /// The last collection in the period.
    pub last_collection: Option<Collection>,
    /// The item's name.
    #[serde(default)]
    pub item_name: String,
    /// The name of the depot of `last_collection`.
    pub last_collection_depot_name: Option<String>,
}

/// What the ledger records about a card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HouseholdView {
    /// The card.
    pub card: Card,
    /// Whether it may collect.
    pub status: CardStatus,
    /// The number of people; 0 if the card may not collect.
    pub size: u8,
    /// The depot that may replace the card, and serves the household offline.
    #[schema(value_type = Option<u16>)]
    pub home_depot: Option<NodeIndex>,
    /// The card that replaced it.
    pub replaced_by: Option<Card>,
    /// One for each limited item; empty if the card may not collect.
    pub allowances: Vec<AllowanceView>,
    /// The name of `home_depot`.
    pub home_depot_name: Option<String>,
    /// Whether it has persons whom officers have not confirmed. It collects like any other.
    #[serde(default)]
    pub is_provisional: bool,
    /// Whether a confirmed split or merge has ever taken persons from the household, or given it any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_moved_members: bool,
    /// The card of the household that all its persons have joined.
    pub merged_into: Option<Card>,
    /// The depots that may still serve its persons offline as they were before a change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u16>)]
    pub awaited_depots: Vec<NodeIndex>,
}

impl Ledger {
    /// Returns the number by which entries name `card`, or `None` for a printed card that was never registered.
    pub fn find_card(&self, card: Card) -> Option<CardNumber> {
        self.create_executor().find_card(card)
    }

    /// Returns the card that entries name by `number`.
    pub fn get_card(&self, number: CardNumber) -> Card {
        self.create_executor().get_card(number)
    }

    /// Returns the card that replaces `card`, and the depot that replaced it.
    pub fn get_replacement(&self, card: Card) -> Option<(Card, NodeIndex)> {
        let record = self.state.get(self.create_executor().find_card_id(card)?)?;
        let CardRecord::Replaced { new_card, depot, .. } = record else { return None };
        Some((self.get_card(new_card), depot))
    }

    /// Returns the cards that the household of `card` had before it, oldest first.
    pub fn list_former_cards(&self, card: Card) -> Vec<Card> {
        let executor = self.create_executor();
        let ids = executor.find_card_id(card).map_or_else(Vec::new, |id| executor.list_replaced_cards(id));
        ids.into_iter().map(|id| executor.get_card(id)).collect()
    }

    /// Returns the number of the first card of the household that holds `card`, or that held it on `date`. A replacement
    /// and its undoing leave it the same. It is `None` for a printed card that was never registered.
    pub fn find_household_number(&self, card: Card, date: Option<Date>) -> Option<CardNumber> {
        let executor = self.create_executor();
        let id = executor.find_card_id(card)?;
        let id = date.map_or(id, |date| executor.find_holder_on(id, date));
        Some(executor.find_former_holder(id).map_or(id, |(id, household)| household.first_card.unwrap_or(id)))
    }

    /// Returns the cards of the household with `number`, oldest first. Those that were withdrawn are missing.
    pub fn list_household_cards(&self, number: CardNumber) -> Vec<Card> {
        let executor = self.create_executor();
        let ids = [number].into_iter().chain(executor.iter_replacements(number).map(|(id, ..)| id));
        ids.map(|id| executor.get_card(id)).collect()
    }

    /// Returns the item, depot and date of each collection that the state keeps for the household of `card`.
    pub fn list_collections(&self, card: Card) -> Vec<(ItemIndex, Collection)> {
        let executor = self.create_executor();
        let holder = executor.find_card_id(card).and_then(|id| executor.find_former_holder(id));
        let usages = holder.into_iter().flat_map(|(_, household)| household.usages).filter(|usage| usage.quantity > 0);
        usages
            .map(|usage| {
                (usage.item, Collection { date: self.state.settings.correct_date(&usage), ..usage.collection })
            })
            .collect()
    }

    /// As [`Ledger::list_collections`], for what persons who have joined the household of `card` had collected before, on
    /// other cards. Each collection comes with the present card of the household that made it. It omits the items of which
    /// `card` has no allowance left.
    pub fn list_brought_collections(&self, card: Card) -> Vec<(Card, ItemIndex, Collection)> {
        let executor = self.create_executor();
        let usages = executor.find_first_card(card).map(|(first_card, _)| executor.list_brought_usages(first_card));
        let describe_usage = |(card, usage): (CardNumber, Usage)| {
            let date = self.state.settings.correct_date(&usage);
            (executor.get_card(card), usage.item, Collection { date, ..usage.collection })
        };
        let household = executor.find_first_card(card).map(|(_, household)| household);
        let is_left = |(_, usage): &(CardNumber, Usage)| {
            let allowance = household.as_ref().and_then(|household| executor.get_allowance(household, usage.item));
            allowance.is_none_or(|allowance| allowance.get_remaining() > 0)
        };
        usages.into_iter().flatten().filter(is_left).map(describe_usage).collect()
    }

    /// Returns the status and the allowances of `card`.
    pub fn get_household(&self, card: impl Into<Card>) -> HouseholdView {
        let (card, executor) = (card.into(), self.create_executor());
        let mut view = HouseholdView {
            card,
            status: CardStatus::Unknown,
            size: 0,
            home_depot: None,
            home_depot_name: None,
            replaced_by: None,
            is_provisional: false,
            has_moved_members: false,
            merged_into: None,
            awaited_depots: Vec::new(),
            allowances: Vec::new(),
        };
        let Some(id) = executor.find_card_id(card) else { return view };
        let record = self.state.get(id);
        if let Some(CardRecord::Replaced { new_card, .. }) = record {
            return HouseholdView {
                status: CardStatus::Replaced,
                replaced_by: Some(executor.get_card(new_card)),
                ..view
            };
        }
        let household =
            record.and_then(|record| executor.read_household(record)).unwrap_or(Household::create_unregistered(0));
        if executor.check_registered(id, Some(&household)).is_err() {
            return view;
        }
        (view.size, view.home_depot) = (household.get_size(), household.get_home_depot());
        view.home_depot_name = view.home_depot.map(|depot| self.catalog().get_depot_name(depot));
        view.awaited_depots
            .extend(executor.iter_blocking_holds(household.first_card.unwrap_or(id)).map(|(depot, _)| depot));
        if view.size == 0 {
            let merged_into = executor.find_merge_target(&household);
            let status = if merged_into.is_some() { CardStatus::Merged } else { CardStatus::Suspended };
            return HouseholdView { status, merged_into, ..view };
        }
        let last_move = self.state.get::<crate::state::LastMove>(household.first_card.unwrap_or(id));
        view.has_moved_members = last_move.is_some_and(|it| it.confirming_nonce.is_some());
        view.is_provisional = executor.is_provisional(household.first_card.unwrap_or(id));
        view.status = if household.is_registered() { CardStatus::Registered } else { CardStatus::Unregistered };
        view.allowances.extend((0..).zip(&self.catalog().items).filter_map(|(index, item)| {
            let allowance = executor.get_allowance(&household, index)?;
            Some(AllowanceView {
                item: item.code.clone(),
                item_name: item.get_name().into(),
                limit: allowance.limit,
                is_per_household: item.is_limit_per_household,
                used: executor.sum_collected_quantity(&household, index, &allowance),
                remaining: allowance.get_remaining(),
                period_start: allowance.period.start,
                renews_on: allowance.period.end,
                last_collection: allowance.last_collection,
                last_collection_depot_name: allowance
                    .last_collection
                    .map(|last| self.catalog().get_depot_name(last.depot)),
            })
        }));
        view
    }
}
