//! The adapter for `commonware_consensus::simplex::Engine`, which runs on commonware's deterministic runtime.

mod application;
mod network;

use std::marker::PhantomData;
use std::sync::Arc;

use anyhow::{Context as _, Result, anyhow};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::config::{Config, Floor, ForwardPolicy, SkipPolicy};
use commonware_consensus::simplex::elector::{self, Scheduled, Terms};
use commonware_consensus::simplex::scheme::Scheme;
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_consensus::types::{Epoch, Participant, Round, ViewDelta};
use commonware_cryptography::certificate::mocks::Fixture;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::utils::mocks::inert_channel;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{Supervisor, deterministic};
use commonware_utils::channel::mpsc;
use commonware_utils::ordered::Set;
use commonware_utils::{NZDuration, NZU16, NZUsize};
use slotledger_crypto::{NodeIndex, Signature};

use self::application::{Application, SharedMailbox};
use self::network::{Broadcaster, Inbox, QUEUE_CAPACITY, StrictBlocker};
use super::{ENGINE_TIMEOUT, Engine, Event, Message, Phase, Stage};

/// A signing scheme that the adapter can use.
pub trait SimplexScheme: Scheme<Digest, PublicKey = PublicKey> {}

impl<S: Scheme<Digest, PublicKey = PublicKey>> SimplexScheme for S {}

/// A message in the engine's own encoding.
#[derive(Clone)]
pub enum SimplexMessage {
    /// A message of the vote channel. The leader's `notarize` vote is its proposal.
    Vote(Bytes),
    /// A message of the certificate channel.
    Certificate(Bytes),
}

impl Message for SimplexMessage {
    // A threshold certificate is one signature, without a signer bitmap.
    fn get_byte_count(&self) -> usize {
        Signature::BYTES
    }
}

/// Elects the same leader for every view.
#[derive(Clone)]
struct FixedLeader(Participant);

impl<S: SimplexScheme> elector::Config<S> for FixedLeader {
    type Elector = Self;

    fn build(self, _participants: &Set<PublicKey>) -> Self {
        self
    }
}

impl<S: SimplexScheme> elector::Elector<S> for FixedLeader {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, _round: Round, _input: ()) -> Participant {
        self.0
    }
}

/// One node's simplex engine.
pub struct Simplex {
    participants: Arc<[PublicKey]>,
    mailbox: SharedMailbox,
    vote_queue: mpsc::UnboundedSender<commonware_p2p::Message<PublicKey>>,
    certificate_queue: mpsc::UnboundedSender<commonware_p2p::Message<PublicKey>>,
}

impl Simplex {
    /// Spawns the engine of node `own_index` on `context`.
    pub fn start<S: SimplexScheme>(
        context: &deterministic::Context,
        fixture: &Fixture<S>,
        own_index: NodeIndex,
        leader: NodeIndex,
    ) -> Self {
        let scheme = fixture.schemes[usize::from(own_index)].clone();
        let mailbox = SharedMailbox::default();
        let application = Application { mailbox: mailbox.clone(), scheme: PhantomData::<S> };
        let config = Config {
            scheme: scheme.clone(),
            elector: FixedLeader(Participant::new(leader.into())),
            blocker: StrictBlocker::default(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            track_historical_votes: false,
            strategy: Sequential,
            partition: format!("node_{own_index}"),
            mailbox_size: QUEUE_CAPACITY,
            epoch: Epoch::zero(),
            floor: Floor::Genesis(Digest([0; 32])),
            replay_buffer: NZUsize!(64 * 1024),
            write_buffer: NZUsize!(64 * 1024),
            page_cache: CacheRef::new(NZU16!(1024), NZUsize!(10)),
            leader_timeout: ENGINE_TIMEOUT,
            certification_timeout: ENGINE_TIMEOUT * 2,
            timeout_retry: ENGINE_TIMEOUT,
            view_retention: ViewDelta::new(4),
            skip: SkipPolicy::Disabled,
            fetch_timeout: NZDuration!(ENGINE_TIMEOUT),
            fetch_retry_delay: ENGINE_TIMEOUT,
            forward: ForwardPolicy::Disabled,
        };
        let participants: Arc<[PublicKey]> = fixture.participants.clone().into();
        let open_channel = |classify: Box<dyn Fn(Bytes) -> Event<SimplexMessage> + Send + Sync>| {
            let (queue, inbox) = mpsc::unbounded_channel();
            let mailbox = mailbox.clone();
            let handle_bytes = Arc::new(move |bytes| mailbox.lock().events.push_back(classify(bytes)));
            (queue, (Broadcaster { participants: participants.clone(), handle_bytes }, Inbox(inbox)))
        };
        let (vote_queue, vote_channel) =
            open_channel(Box::new(move |bytes| classify_vote::<S>(bytes, own_index == leader)));
        let (certificate_queue, certificate_channel) =
            open_channel(Box::new(move |bytes| classify_certificate(&scheme, bytes)));
        // The link layer fetches missing certificates with smaller requests than the resolver's.
        let resolver_channel = inert_channel(&fixture.participants);
        let node_context = context.child("engine").with_attribute("node", own_index);
        let engine = commonware_consensus::simplex::Engine::new(node_context, config);
        engine.start(vote_channel, certificate_channel, resolver_channel);
        Self { participants, mailbox, vote_queue, certificate_queue }
    }
}

fn classify_vote<S: SimplexScheme>(bytes: Bytes, is_leader: bool) -> Event<SimplexMessage> {
    let vote = Vote::<S, Digest>::decode(bytes.clone()).expect("simplex sent a vote that it cannot decode");
    let (view, message) = (vote.view().get(), SimplexMessage::Vote(bytes));
    match vote {
        Vote::Notarize(_) if is_leader => Event::Proposal(view, message),
        Vote::Notarize(_) => Event::Vote(Stage::new(view, Phase::Notarize), message),
        Vote::Finalize(_) => Event::Vote(Stage::new(view, Phase::Finalize), message),
        Vote::Nullify(_) => Event::TimedOut,
    }
}

fn classify_certificate<S: SimplexScheme>(scheme: &S, bytes: Bytes) -> Event<SimplexMessage> {
    let certificate = Certificate::<S, Digest>::decode_cfg(bytes.clone(), &scheme.certificate_codec_config())
        .expect("simplex sent a certificate that it cannot decode");
    let phase = match certificate {
        Certificate::Notarization(_) => Phase::Notarize,
        Certificate::Finalization(_) => Phase::Finalize,
        Certificate::Nullification(_) => return Event::TimedOut,
    };
    Event::Certificate(Stage::new(certificate.view().get(), phase), SimplexMessage::Certificate(bytes))
}

impl Engine for Simplex {
    type Message = SimplexMessage;

    fn handle_message(&mut self, sender: NodeIndex, message: &SimplexMessage) -> Result<()> {
        let (queue, bytes) = match message {
            SimplexMessage::Vote(bytes) => (&self.vote_queue, bytes),
            SimplexMessage::Certificate(bytes) => (&self.certificate_queue, bytes),
        };
        let public_key = self.participants[usize::from(sender)].clone();
        queue.send((public_key, bytes.clone().into())).map_err(|_| anyhow!("the simplex engine has stopped"))
    }

    fn handle_block(&mut self, height: u64, digest: [u8; 32]) -> Result<()> {
        self.mailbox.lock().insert_block(height, Digest(digest));
        Ok(())
    }

    fn propose(&mut self, height: u64, digest: [u8; 32]) -> Result<()> {
        let request = self.mailbox.lock().block_request.take();
        request
            .and_then(|request| request.send(Digest(digest)).ok())
            .with_context(|| format!("simplex has no open block request for view {height}"))
    }

    fn poll_event(&mut self, _now_us: i64) -> Result<Option<Event<SimplexMessage>>> {
        Ok(self.mailbox.lock().events.pop_front())
    }
}
