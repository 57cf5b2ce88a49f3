//! Names the nodes that transmit on the channel and cannot take part (rule K6).

use std::collections::BTreeMap;

use slotledger_crypto::{LinkKey, MAX_NODE_COUNT, NodeIndex};

use crate::time::{LocalTime, SECOND_US};

/// Longer than the interval between a node's beacons.
const REPORT_LIFETIME_US: i64 = 600 * SECOND_US;
const VERSION_1_TAG_BYTES: usize = 4;
/// The first 7 bits of a version 1 beacon: version 1, kind 0. The other 9 bits of its header are the sender.
const VERSION_1_BEACON_PREFIX: u16 = 0b001_0000;

/// Why a node that transmits cannot take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForeignCause {
    /// The node signs with the key of a depot that is not a member.
    NotMember,
    /// The node has an earlier link key and does not sign with its depot's key, as after `replace-key`. This is not
    /// authenticated.
    UnknownSigningKey,
    /// The member still uses an earlier link key.
    OldLinkKey,
    /// The node uses this other version of the radio format.
    RadioFormat(u8),
}

#[derive(Default)]
pub struct ForeignSenders {
    reports: BTreeMap<NodeIndex, (ForeignCause, LocalTime)>,
}

impl ForeignSenders {
    pub fn record_cause(&mut self, now: LocalTime, sender: NodeIndex, cause: ForeignCause) {
        self.reports.insert(sender, (cause, now));
    }

    /// Records a valid frame of `sender`. A replaced node can transmit besides its replacement, so that cause remains.
    pub fn record_valid_frame(&mut self, sender: NodeIndex) {
        if self.reports.get(&sender).is_some_and(|(cause, _)| *cause != ForeignCause::UnknownSigningKey) {
            self.reports.remove(&sender);
        }
    }

    /// Records a beacon of `sender` in this radio format. In a stall it may send no other frame for minutes.
    pub fn record_beacon(&mut self, sender: NodeIndex) {
        self.reports.retain(|&node, (cause, _)| node != sender || !matches!(cause, ForeignCause::RadioFormat(_)));
    }

    pub fn list_causes(&self, now: LocalTime) -> Vec<(NodeIndex, ForeignCause)> {
        let reports = self.reports.iter().filter(|(_, (_, time))| now - *time < REPORT_LIFETIME_US);
        reports.map(|(sender, (cause, _))| (*sender, *cause)).collect()
    }
}

/// Returns the sender of `payload` if it is a beacon of radio format 1 under one of `keys`.
pub fn find_version_1_sender<'a>(payload: &[u8], mut keys: impl Iterator<Item = &'a LinkKey>) -> Option<NodeIndex> {
    let (header, sealed) = payload.split_first_chunk()?;
    let word = u16::from_be_bytes(*header);
    let (sender, context) = (word & 511, [header[0], header[1], 0, 0, 0, 0]);
    let is_beacon = word >> 9 == VERSION_1_BEACON_PREFIX && usize::from(sender) < MAX_NODE_COUNT;
    (is_beacon && keys.any(|key| key.open(&context, sealed, VERSION_1_TAG_BYTES).is_some())).then_some(sender)
}
