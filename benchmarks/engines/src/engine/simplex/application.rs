//! The application that simplex calls: block building, validation and finalization reports.

use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::sync::{Arc, Mutex, MutexGuard};

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter, Viewable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_utils::channel::oneshot;

use super::{SimplexMessage, SimplexScheme};
use crate::engine::Event;

/// The state that one node's engine tasks share with its adapter.
#[derive(Default)]
pub struct Mailbox {
    pub events: VecDeque<Event<SimplexMessage>>,
    pub block_request: Option<oneshot::Sender<Digest>>,
    blocks: BTreeMap<u64, Digest>,
    validations: Vec<(u64, Digest, oneshot::Sender<bool>)>,
}

impl Mailbox {
    /// Stores a decoded block and answers the validations that wait for it.
    pub fn insert_block(&mut self, view: u64, digest: Digest) {
        self.blocks.insert(view, digest);
        self.answer_validations();
    }

    fn request_validation(&mut self, round: Round, digest: Digest) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        self.validations.push((round.view().get(), digest, sender));
        self.answer_validations();
        receiver
    }

    fn answer_validations(&mut self) {
        for (view, digest, sender) in self.validations.extract_if(.., |(view, ..)| self.blocks.contains_key(view)) {
            // The engine drops the receiver when a later certificate makes the answer irrelevant.
            let _ = sender.send(self.blocks[&view] == digest);
        }
    }
}

/// A shared handle to a [`Mailbox`].
#[derive(Clone, Default)]
pub struct SharedMailbox(Arc<Mutex<Mailbox>>);

impl SharedMailbox {
    pub fn lock(&self) -> MutexGuard<'_, Mailbox> {
        self.0.lock().expect("an engine task panicked while it held the mailbox")
    }
}

#[derive(Clone)]
pub struct Application<S> {
    pub mailbox: SharedMailbox,
    pub scheme: PhantomData<S>,
}

impl<S: SimplexScheme> Automaton for Application<S> {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (sender, receiver) = oneshot::channel();
        let mut mailbox = self.mailbox.lock();
        mailbox.block_request = Some(sender);
        mailbox.events.push_back(Event::BlockRequested(context.round.view().get()));
        receiver
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        self.mailbox.lock().request_validation(context.round, payload)
    }
}

impl<S: SimplexScheme> CertifiableAutomaton for Application<S> {
    async fn certify(&mut self, round: Round, payload: Digest) -> oneshot::Receiver<bool> {
        self.mailbox.lock().request_validation(round, payload)
    }
}

impl<S: SimplexScheme> Relay for Application<S> {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    // The link layer transmits the block together with the leader's `notarize` vote, which follows this call.
    fn broadcast(&mut self, _payload: Digest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl<S: SimplexScheme> Reporter for Application<S> {
    type Activity = Activity<S, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        if let Activity::Finalization(finalization) = activity {
            let event = Event::Finalized(finalization.view().get(), finalization.proposal.payload.0);
            self.mailbox.lock().events.push_back(event);
        }
        Feedback::Ok
    }
}
