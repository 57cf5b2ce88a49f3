//! The `commonware-p2p` traits, implemented over in-memory queues to the link layer.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::NZUsize;
use commonware_utils::channel::{mpsc, ring};
use commonware_utils::ordered::Set;

/// The capacity of every queue inside and in front of the engine.
pub const QUEUE_CAPACITY: NonZeroUsize = NZUsize!(1024);

/// Passes every message to a callback once, whatever its recipients: the radio has only broadcast.
#[derive(Clone)]
pub struct Broadcaster {
    pub participants: Arc<[PublicKey]>,
    pub handle_bytes: Arc<dyn Fn(Bytes) + Send + Sync>,
}

impl LimitedSender for Broadcaster {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, _recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        Ok(self.clone())
    }
}

impl CheckedSender for Broadcaster {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.participants.to_vec()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        (self.handle_bytes)(Bytes::copy_from_slice(message.into().coalesce().as_ref()));
        Unreliable::new(Feedback::Ok)
    }
}

#[derive(Debug)]
pub struct Inbox(pub mpsc::UnboundedReceiver<Message<PublicKey>>);

impl Receiver for Inbox {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        self.0.recv().await.ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE_CAPACITY
    }
}

/// Panics when the engine blocks a peer: all peers are honest, so the adapter must have corrupted a message.
#[derive(Clone, Default)]
pub struct StrictBlocker {
    subscribers: Vec<ring::Sender<Set<PublicKey>>>,
}

impl Blocker for StrictBlocker {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        panic!("simplex blocked the honest peer {peer}");
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NonZeroUsize::MIN);
        self.subscribers.push(sender);
        receiver
    }
}
