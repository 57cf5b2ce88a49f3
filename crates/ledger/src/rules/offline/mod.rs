//! The offline counter: the officers' policies, and the depots' acknowledgements.
//!
//! A depot may serve its home households from a committed state for [`crate::MAX_OFFLINE_DAYS`] after that state's date. Every
//! change applies at once, but no other depot serves the persons concerned while that depot may still do so.

mod holds;
mod issue;
mod shortages;
mod tags;
mod withdrawal;

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    CollectionPolicy, Date,
    state::{Notice, OfflineDepot, OfflineSettings, State},
};

impl OfflineSettings {
    pub fn has_ever_been_enabled(&self) -> bool {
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

    pub fn get_offline_depot(&self, depot: NodeIndex) -> OfflineDepot {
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

    pub fn create_notice(&self) -> Notice {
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

    /// Returns the state that a block without entries would have if the date advanced to `date`. `depot` knows of the
    /// operations that become due, so nobody waits for it.
    pub fn preview_date(mut self, depot: NodeIndex, date: Date) -> State {
        self.start_count_rules();
        self.start_version_4_rules();
        self.globals.date = self.globals.date.max(date);
        self.apply_dated_operations();
        self.unblock_new_holds(depot);
        self.commit_state()
    }
}
