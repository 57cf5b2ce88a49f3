//! Books each offline entry once, although a node or a device may send it again after a lost disk or a checkpoint.

use slotledger_crypto::NodeIndex;

use crate::{OfflineTag, Rejection, rules::Executor, state::BookedTags};

/// The most [`BookedTags`] of one depot. Each covers up to 64 entries that were accepted at one height.
const MAX_TAG_GROUP_COUNT: u32 = 4096;

/// Returns the identifier of the [`BookedTags`] that has `tag`, and its bit.
fn get_position(tag: OfflineTag) -> ((u32, u16), u64) {
    ((tag.base_height, tag.number / u64::BITS as u16), 1 << (u32::from(tag.number) % u64::BITS))
}

impl Executor<'_> {
    /// Returns whether an entry of `depot` with `tag` was applied. A tag that was evicted counts as not booked.
    pub fn is_tag_booked(&self, depot: NodeIndex, tag: OfflineTag) -> bool {
        let (group, bit) = get_position(tag);
        self.transaction.get((depot, group)).is_some_and(|BookedTags(bits)| bits & bit != 0)
    }

    /// Returns whether the depot has booked an entry that its counter accepted after the one with `tag`.
    pub(super) fn has_later_tag(&self, tag: OfflineTag) -> bool {
        let (group, bit) = get_position(tag);
        let mut groups = self.transaction.scan::<BookedTags>((self.depot, group)..=(self.depot, (u32::MAX, u16::MAX)));
        groups.any(|((_, other), BookedTags(bits))| other > group || bits / bit > 1)
    }

    /// Records `tag`, unless an entry of the depot with that tag was applied or may have been.
    pub fn record_tag(&mut self, tag: OfflineTag) -> Result<(), Rejection> {
        let (group, bit) = get_position(tag);
        let (BookedTags(bits), mut record) =
            (self.transaction.get((self.depot, group)).unwrap_or_default(), self.get_offline_depot(self.depot));
        if bits & bit != 0 {
            return Err(Rejection::AlreadyBooked);
        }
        // A device may turn up after its depot has acknowledged that the counter is disabled.
        let precedes_disabling = self.get_offline_settings().disabling.is_some_and(|it| it.height > tag.base_height);
        if !(self.may_serve_offline(self.depot) || self.has_version_5_rules() && precedes_disabling) {
            return Err(Rejection::OfflineCounterDisabled);
        }
        if record.evicted_tag_group >= Some(group) {
            return Err(Rejection::OfflineTagTooOld);
        }
        self.transaction.put((self.depot, group), &BookedTags(bits | bit));
        if bits != 0 {
            return Ok(());
        }
        if record.tag_group_count < MAX_TAG_GROUP_COUNT {
            record.tag_group_count += 1;
        } else {
            let ids = (self.depot, record.evicted_tag_group.unwrap_or_default())..=(self.depot, group);
            let (id, _) = self.transaction.scan::<BookedTags>(ids).next().expect("the new group is in the range");
            self.transaction.delete::<BookedTags>(id);
            record.evicted_tag_group = Some(id.1);
        }
        self.transaction.put(self.depot, &record);
        Ok(())
    }
}
