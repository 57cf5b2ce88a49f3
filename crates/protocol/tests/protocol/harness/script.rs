//! One real node among scripted peers. The test holds every peer's key, and writes each of their frames.

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::Ledger;
use slotledger_protocol::erasure::Assembler;
use slotledger_protocol::plan::{Plan, Purpose, Window};
use slotledger_protocol::ring::{BYTE_US, LEAD_US, Ring, SLOT_US, get_airtime_us, get_slot};
use slotledger_protocol::statement::{get_beacon_message, get_endorse_message};
use slotledger_protocol::wire::{
    BeaconFrame, Claim, Directive, Frame, ShortHeight, SignedDirective, Step, Term, Transfer,
};

use super::fixture::{Fixture, LINK_KEY};
use super::host::{Disk, Host};

/// The real node.
pub const NODE: NodeIndex = 0;
pub const LEADER: NodeIndex = 1;
/// Long enough for a node to synchronize with its peers' beacons, and shorter than the stall timeout of rule R2.
const SYNCHRONIZATION_US: i64 = 1_300_000;
/// The offsets in a slot at which a beacon has been received and at which scripted frames start.
const BEACON_END_US: i64 = 14_000;
const LENT_START_US: i64 = 20_000;

/// The peers' grid time equals the node's clock.
pub struct Script {
    pub fixture: Fixture,
    pub host: Host,
    /// The peers' committed state. Their beacons and directives report its height.
    pub ledger: Ledger,
    pub now_us: i64,
    /// Whether each step starts a new term, so that the leader's deadline does not depend on the test's pace.
    pub renews_term: bool,
    next_beacon_slot: u32,
    ring: Ring,
}

impl Script {
    /// Boots the node with an empty disk, and lets it synchronize.
    pub fn new(fixture: Fixture) -> Self {
        let (ledger, now_us) = (fixture.genesis_ledger.clone(), 1000 * SLOT_US);
        let (host, ring) = (Host::new(&fixture, NODE, now_us), Ring::new(ledger.chain_id()));
        let mut script =
            Self { fixture, host, ledger, now_us, renews_term: true, next_beacon_slot: get_slot(now_us), ring };
        script.synchronize_node();
        script
    }

    pub fn restart_node(&mut self) {
        self.host.restart(&self.fixture, self.now_us);
        self.synchronize_node();
    }

    pub fn wipe_node(&mut self) {
        self.replace_disk(Disk::default());
    }

    pub fn replace_disk(&mut self, disk: Disk) {
        self.host.replace_disk(disk, &self.fixture, self.now_us);
        self.synchronize_node();
    }

    fn synchronize_node(&mut self) {
        self.advance_to(self.now_us + SYNCHRONIZATION_US);
        assert!(self.host.node.clock().is_synchronized());
    }

    /// Returns the first `peer_count` members other than the node.
    pub fn get_peers(&self, peer_count: usize) -> NodeSet {
        (NODE + 1..).take(peer_count).collect()
    }

    /// Returns exactly a quorum of peers.
    pub fn get_quorum(&self) -> NodeSet {
        self.get_peers(self.ledger.committee().quorum())
    }

    /// Runs the node's timers until `time_us`. Each peer sends a beacon in its slots.
    pub fn advance_to(&mut self, time_us: i64) {
        while i64::from(self.next_beacon_slot) * SLOT_US + BEACON_END_US <= time_us {
            let slot = self.next_beacon_slot;
            self.next_beacon_slot += 1;
            let owner = self.get_owner(slot);
            if owner != NODE {
                let signature =
                    self.fixture.sign(owner, &get_beacon_message(&self.ledger.chain_id(), owner, slot, true));
                let height = ShortHeight::new(self.ledger.height());
                let beacon = Frame::Beacon(BeaconFrame { slot, is_established: true, height, signature });
                self.send_frame(owner, i64::from(slot) * SLOT_US, &beacon);
            }
        }
        self.now_us = self.now_us.max(time_us);
        self.host.run_timers_until(self.now_us);
    }

    fn get_owner(&mut self, slot: u32) -> NodeIndex {
        self.ring.get_owner(slot, self.ledger.committee().node_count())
    }

    pub fn send_frame(&mut self, sender: NodeIndex, start_us: i64, frame: &Frame) {
        let payload = frame.seal(&LINK_KEY, sender, get_slot(start_us));
        self.advance_to(start_us + get_airtime_us(payload.len()));
        self.host.node.handle_frame(self.now_us, start_us, &payload);
        self.host.drain_outputs();
    }

    /// Sends `frame` instead of the next peer's beacon.
    pub fn send_owner_frame(&mut self, frame: &Frame) {
        let mut slot = get_slot(self.now_us) + 1;
        while self.get_owner(slot) == NODE {
            slot += 1;
        }
        let (owner, start_us) = (self.get_owner(slot), i64::from(slot) * SLOT_US);
        self.advance_to(start_us);
        self.next_beacon_slot = slot + 1;
        self.send_frame(owner, start_us, frame);
    }

    /// Returns a time in the lent part of the next slot.
    pub fn get_next_start_us(&self) -> i64 {
        ((self.now_us / SLOT_US + 1) * SLOT_US + LENT_START_US) / BYTE_US * BYTE_US
    }

    /// Returns a term of `candidate` that is newer than any before it.
    pub fn create_term(&self, candidate: NodeIndex, endorsers: NodeSet) -> Term {
        let claim = Claim { candidate, slot: get_slot(self.now_us) + 1 };
        let message = get_endorse_message(&self.ledger.chain_id(), &claim);
        Term { claim, aggregate: self.fixture.sign_aggregate(endorsers, &message) }
    }

    /// Starts a new term of [`LEADER`].
    pub fn renew_term(&mut self) -> Claim {
        let term = self.create_term(LEADER, self.get_quorum());
        self.send_owner_frame(&Frame::Term(term));
        term.claim
    }

    /// Returns a directive of [`LEADER`] in which a peer and the node take turns as relays.
    pub fn create_directive(&self, step: Step) -> Directive {
        Directive {
            leader: LEADER,
            node_count: self.ledger.committee().node_count() as u16,
            height: self.ledger.height() + 1,
            relays: vec![LEADER + 1, NODE],
            helpers: NodeSet::new(),
            copy_count: 1,
            echo_count: 0,
            announce_count: 0,
            step,
        }
    }

    /// Runs `step` as [`LEADER`]. See [`Script::run_plan`].
    pub fn run_step(&mut self, step: Step, fill_window: impl FnMut(&Window) -> Option<Frame>) -> Vec<Frame> {
        if self.renews_term {
            self.renew_term();
        }
        self.run_plan(self.fixture.sign_directive(self.create_directive(step), self.get_next_start_us()), fill_window)
    }

    /// Sends `signed` at [`Script::get_next_start_us`], then the frames from `fill_window` in the peers' windows.
    /// Returns all that the node transmits until the plan ends.
    pub fn run_plan(
        &mut self,
        signed: SignedDirective,
        mut fill_window: impl FnMut(&Window) -> Option<Frame>,
    ) -> Vec<Frame> {
        self.host.transmissions.clear();
        let start_us = self.get_next_start_us();
        self.send_frame(LEADER, start_us, &Frame::Directive(Box::new(signed.clone())));
        if let Some(plan) = Plan::new(&self.host.node.ledger().chain_id(), signed, start_us) {
            let node_count = self.fixture.secret_keys.len();
            for window in plan.windows.iter().filter(|window| window.purpose != Purpose::Directive) {
                let sender = window.sender.unwrap_or(LEADER);
                if sender != NODE
                    && usize::from(sender) < node_count
                    && let Some(frame) = fill_window(window)
                {
                    self.send_frame(sender, window.start_us, &frame);
                }
            }
            self.advance_to(plan.end_us + LEAD_US);
        }
        self.host.transmissions.drain(..).map(|transmission| transmission.frame).collect()
    }
}

/// An object that [`LEADER`] transmits.
pub struct Upload {
    pub transfer: Transfer,
    assembler: Assembler,
}

impl Upload {
    pub fn new(object: Vec<u8>) -> Self {
        let transfer = Transfer { has_sources: true, ..Transfer::sized_for(object.len(), 150) };
        let mut assembler = Assembler::new(LEADER, &transfer, None);
        assembler.set_object(object);
        Self { transfer, assembler }
    }

    /// Returns the symbol for `window`, if it is a symbol's window.
    pub fn fill_window(&self, window: &Window) -> Option<Frame> {
        let source_index = match window.purpose {
            Purpose::SourceSymbol(index) => Some(index),
            Purpose::CodedSymbol => None,
            _ => return None,
        };
        self.assembler.encode_symbol(window.start_us, source_index).map(Frame::Symbol)
    }
}
