//! The offline counter: the officers' policies, and the depots' acknowledgements.
//!
//! A depot may serve its home households from a committed state for [`MAX_OFFLINE_DAYS`] after that state's date. Every
//! change applies at once, but no other depot serves the persons concerned while that depot may still do so.

mod entitlements;
mod holds;
mod issue;
mod overdraws;
mod tags;
mod withdrawal;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    Beneficiary, Date, Entry, OfflineTag, Rejection,
    state::{Notice, OfflineDepot, OfflineSettings, State},
};

/// The offline counter closes this many days after the date of its node's last committed block.
pub const MAX_OFFLINE_DAYS: u16 = 14;

/// Where a household collects.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum CollectionPolicy {
    /// At any depot.
    #[default]
    AnyDepot,
    /// Only at its home depot, if it has one.
    HomeDepot,
}

impl OfflineSettings {
    pub(super) fn has_ever_been_enabled(&self) -> bool {
        self.is_enabled || self.disabling.is_some()
    }
}

impl OfflineDepot {
    fn select_unacknowledged(&self, notice: Option<Notice>) -> Option<Notice> {
        notice.filter(|notice| notice.height > self.acknowledged_height)
    }
}

impl Executor<'_> {
    pub fn get_offline_settings(&self) -> OfflineSettings {
        self.transaction.get(()).unwrap_or_default()
    }

    fn get_offline_depot(&self, depot: NodeIndex) -> OfflineDepot {
        self.transaction.get(depot).unwrap_or_default()
    }

    pub(super) fn set_collection_policy(&mut self, collection: CollectionPolicy) {
        let mut settings = self.get_offline_settings();
        let is_lifted = (settings.collection, collection) == (CollectionPolicy::HomeDepot, CollectionPolicy::AnyDepot);
        if is_lifted && settings.has_ever_been_enabled() {
            settings.lifting = Some(self.create_notice());
        }
        self.transaction.put((), &OfflineSettings { collection, ..settings });
    }

    pub(super) fn set_offline_counter(&mut self, is_enabled: bool) {
        let mut settings = self.get_offline_settings();
        if settings.is_enabled && !is_enabled {
            settings.disabling = Some(self.create_notice());
        }
        self.transaction.put((), &OfflineSettings { is_enabled, ..settings });
    }

    /// Records that a depot which misses the set-back may count its offline days from `old_date`.
    pub(super) fn record_set_back_notice(&mut self, old_date: Date) {
        let settings = self.get_offline_settings();
        if settings.has_ever_been_enabled() {
            let date = settings.set_back.map_or(old_date, |notice| notice.date.max(old_date));
            let set_back = Some(Notice { date, ..self.create_notice() });
            self.transaction.put((), &OfflineSettings { set_back, ..settings });
        }
    }

    fn create_notice(&self) -> Notice {
        Notice { height: u32::try_from(self.height).unwrap_or(u32::MAX), date: self.globals.date }
    }

    /// Returns whether `depot` may have offline entries that are not committed, or accept more.
    pub fn may_serve_offline(&self, depot: NodeIndex) -> bool {
        let settings = self.get_offline_settings();
        settings.is_enabled || self.get_offline_depot(depot).select_unacknowledged(settings.disabling).is_some()
    }

    /// Returns whether a change waits for `depot`'s acknowledgement.
    pub fn is_acknowledgement_due(&self, depot: NodeIndex) -> bool {
        let (settings, record) = (self.get_offline_settings(), self.get_offline_depot(depot));
        let notices = [settings.lifting, settings.disabling, settings.set_back];
        record.hold_height > record.acknowledged_height
            || notices.into_iter().any(|notice| record.select_unacknowledged(notice).is_some())
    }

    pub(super) fn execute_acknowledgement(&mut self, height: u32) {
        let record = self.get_offline_depot(self.depot);
        // No node has the state of the executing block, whose later entries may still make changes.
        let acknowledged_height = height.min(self.create_notice().height - 1);
        if acknowledged_height > record.acknowledged_height {
            self.transaction.put(self.depot, &OfflineDepot { acknowledged_height, ..record });
            self.release_holds(acknowledged_height);
        }
    }

    /// Executes the entry of the offline counter with `tag`. `execute_live` executes it as any other entry.
    pub(super) fn execute_offline_entry(
        &mut self,
        entry: Entry,
        tag: OfflineTag,
        execute_live: impl FnOnce(&mut Self, Entry) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        self.record_tag(tag)?;
        match (entry, tag.withdrawal) {
            (Entry::Issue { beneficiary: Beneficiary::Household(card), lines }, _) => {
                self.execute_offline_issue(card, &lines, tag.base_height)
            }
            (Entry::Reverse { sequence, .. }, Some(withdrawal)) => self.execute_withdrawal(sequence, withdrawal),
            (entry, _) => execute_live(self, entry),
        }
    }

    /// Returns the state that a block without entries would have if the date advanced to `date`.
    pub fn preview_date(mut self, date: Date) -> State {
        self.start_count_rules();
        self.start_version_4_rules();
        self.globals.date = self.globals.date.max(date);
        self.apply_dated_operations();
        self.commit_state()
    }
}
