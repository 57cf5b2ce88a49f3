//! One transmit opportunity of a hostile node, and what each receiver gets in it.

use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Fragment, Frame, Report};
use slotledger_crypto::{MAX_NODE_COUNT, NodeSet};
use slotledger_link::{GridTime, SLOT_US};

/// The content of one variant of a transmission.
#[derive(Clone, Debug)]
pub enum Content {
    Frame(Frame),
    /// Any bytes, which are sealed with the link key.
    Body(Vec<u8>),
    /// Bytes that go on air unchanged.
    Payload(Vec<u8>),
}

#[derive(Clone, Debug)]
pub struct Turn {
    pub start: GridTime,
    /// The purpose that the plan gives to the window, if any.
    pub duty: Option<Duty>,
    pub body_bytes: usize,
    /// The transmission starts this much after `start`.
    pub shift_us: i64,
    /// Replaces the true hop count in an owner frame.
    pub hop_count: Option<u8>,
    /// Extends each vote among the variants.
    pub fragment: Option<Fragment>,
    /// A receiver gets the first variant that includes it. Empty if the node stays silent.
    pub variants: Vec<(Content, NodeSet)>,
}

impl Turn {
    pub fn new(start: GridTime, duty: Option<Duty>, body_bytes: usize) -> Self {
        Self { start, duty, body_bytes, shift_us: 0, hop_count: None, fragment: None, variants: Vec::new() }
    }

    pub fn is_owner_window(&self) -> bool {
        self.start.0 % SLOT_US == 0
    }

    /// Sends `content` to all nodes.
    pub fn set_content(&mut self, content: Content) {
        self.variants = vec![(content, NodeSet::full(MAX_NODE_COUNT))];
    }

    /// Sends `frame` to all nodes.
    pub fn set_frame(&mut self, frame: Frame) {
        self.set_content(Content::Frame(frame));
    }

    /// Sends `frame` to `receivers`. The other nodes get what they got before.
    pub fn add_variant(&mut self, frame: Frame, receivers: NodeSet) {
        self.variants.insert(0, (Content::Frame(frame), receivers));
    }

    /// Returns the frame of the nodes that no added variant includes.
    pub fn get_frame(&self) -> Option<&Frame> {
        if let (Content::Frame(frame), _) = self.variants.last()? { Some(frame) } else { None }
    }

    pub fn iter_frames(&mut self) -> impl Iterator<Item = &mut Frame> {
        self.variants
            .iter_mut()
            .filter_map(|(content, _)| if let Content::Frame(frame) = content { Some(frame) } else { None })
    }

    pub fn iter_reports(&mut self) -> impl Iterator<Item = &mut Report> {
        self.iter_frames().filter_map(|frame| match frame {
            Frame::Status(report)
            | Frame::Vote(report, _)
            | Frame::UnscheduledBatch(report, _)
            | Frame::Heartbeat(report, _) => Some(report),
            _ => None,
        })
    }

    pub fn hide_from(&mut self, nodes: NodeSet) {
        self.variants.iter_mut().for_each(|(_, receivers)| *receivers = receivers.difference(&nodes));
    }
}
