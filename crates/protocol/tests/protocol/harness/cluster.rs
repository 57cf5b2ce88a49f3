//! Four real nodes on a lossless channel on which the test may rewrite frames.

use slotledger_crypto::NodeIndex;
use slotledger_protocol::ring::{MAX_PAYLOAD_BYTES, get_airtime_us, get_slot};
use slotledger_protocol::wire::Frame;

use super::fixture::{Fixture, LINK_KEY};
use super::host::{Host, Transmission};

/// All clocks show the same time. Frames that overlap do not collide.
pub struct Cluster {
    pub fixture: Fixture,
    pub hosts: Vec<Host>,
    pub now_us: i64,
    /// The frames that have not ended, with their end and their sender.
    in_flight: Vec<(i64, NodeIndex, Transmission)>,
}

impl Cluster {
    pub fn new(fixture: Fixture) -> Self {
        let hosts = (0..fixture.secret_keys.len() as NodeIndex).map(|index| Host::new(&fixture, index, 0)).collect();
        Self { fixture, hosts, now_us: 0, in_flight: Vec::new() }
    }

    /// Runs the nodes until the next frame ends, and returns it undelivered with its sender.
    pub fn take_next_frame(&mut self) -> (NodeIndex, Transmission) {
        loop {
            for (sender, host) in (0..).zip(&mut self.hosts) {
                for transmission in host.transmissions.drain(..) {
                    let payload_bytes = transmission.frame.seal(&LINK_KEY, sender, 0).len();
                    self.in_flight.push((transmission.start_us + get_airtime_us(payload_bytes), sender, transmission));
                }
            }
            let timer_us = self.hosts.iter().map(|host| host.node.next_timer_us()).min().unwrap();
            self.in_flight.sort_by_key(|(end_us, ..)| -end_us);
            if let Some((end_us, sender, transmission)) = self.in_flight.pop_if(|(end_us, ..)| *end_us < timer_us) {
                self.now_us = self.now_us.max(end_us);
                return (sender, transmission);
            }
            self.now_us = self.now_us.max(timer_us);
            self.hosts.iter_mut().for_each(|host| host.run_timers_until(timer_us));
        }
    }

    /// Delivers `frame` in the name of `sender` and at the time of `original`, to the nodes in `receiver_bits`.
    pub fn deliver_frame(&mut self, sender: NodeIndex, frame: &Frame, original: &Transmission, receiver_bits: u8) {
        let payload = frame.seal(&LINK_KEY, sender, get_slot(original.grid_us));
        for (receiver, host) in (0..).zip(&mut self.hosts) {
            if receiver_bits >> receiver & 1 == 1 && payload.len() <= MAX_PAYLOAD_BYTES {
                host.node.handle_frame(self.now_us, original.start_us, &payload);
                host.drain_outputs();
            }
        }
    }

    /// Delivers the next frame unchanged to all nodes but its sender.
    pub fn relay_next_frame(&mut self) {
        let (sender, transmission) = self.take_next_frame();
        self.deliver_frame(sender, &transmission.frame, &transmission, !(1 << sender));
    }

    /// Relays frames until `is_done`. Returns `false` if that takes more than `timeout_us`.
    pub fn run_until(&mut self, timeout_us: i64, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline_us = self.now_us + timeout_us;
        while !is_done(self) && self.now_us < deadline_us {
            self.relay_next_frame();
        }
        is_done(self)
    }

    pub fn assert_agreement(&self) {
        let chains: Vec<_> = self.hosts.iter().map(Host::get_blocks).collect();
        let longest_chain = chains.iter().max_by_key(|chain| chain.len()).unwrap();
        for (block, expected) in chains.iter().flat_map(|chain| chain.iter().zip(longest_chain)) {
            assert_eq!(block.block, expected.block);
        }
    }
}
