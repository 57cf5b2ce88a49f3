//! The link key in use, and the switch to a new one after the officers rotate it (rule K1).

use slotledger_crypto::{LinkKey, NodeIndex, SecretKey, open_link_key};
use slotledger_ledger::Ledger;

use crate::wire::{Frame, WireError};

/// The number of blocks after a rotation that still use the old key, so that nodes which missed it can catch up.
const ROTATION_GRACE_BLOCKS: u64 = 8;

pub struct LinkKeys {
    current: LinkKey,
    /// A committed key that is not in use yet, with the height from which it is.
    next: Option<(LinkKey, u64)>,
    rotation_height: u64,
}

impl LinkKeys {
    pub fn new(installed_key: LinkKey, ledger: &Ledger, index: NodeIndex, secret_key: &SecretKey) -> Self {
        let mut keys = Self { current: installed_key, next: None, rotation_height: 0 };
        keys.follow_ledger(ledger, index, secret_key);
        keys
    }

    pub fn current(&self) -> &LinkKey {
        &self.current
    }

    /// Picks up a rotation that `ledger` records, and completes it after the grace period.
    pub fn follow_ledger(&mut self, ledger: &Ledger, index: NodeIndex, secret_key: &SecretKey) {
        // Before its own key is committed, a replacement node would open the envelope of its predecessor.
        if let Some((height, envelope)) = ledger.get_link_key_envelope(index)
            && height > self.rotation_height
            && ledger.committee().public_keys().get(usize::from(index)) == Some(&secret_key.public_key())
        {
            self.rotation_height = height;
            self.next = Some((open_link_key(&envelope, secret_key), height + ROTATION_GRACE_BLOCKS));
        }
        if let Some((key, _)) = self.next.take_if(|(_, start_height)| ledger.height() >= *start_height) {
            self.current = key;
        }
    }

    /// Opens a frame. A directive under the next key shows that the leader has switched, so this node does too.
    pub fn open_frame(&mut self, slot: u32, payload: &[u8]) -> Result<(NodeIndex, Frame), WireError> {
        let result = Frame::open(&self.current, slot, payload);
        let (Err(_), Some((next_key, start_height))) = (&result, self.next.clone()) else { return result };
        let (sender, frame) = Frame::open(&next_key, slot, payload)?;
        if matches!(&frame, Frame::Directive(signed) if signed.directive.height > start_height) {
            (self.current, self.next) = (next_key, None);
        }
        Ok((sender, frame))
    }
}
