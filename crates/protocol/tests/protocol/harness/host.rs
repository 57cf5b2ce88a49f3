//! One real node with a disk whose syncs the test controls.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{CertifiedBlock, CommitteeChange, EncodedEntry, Ledger};
use slotledger_protocol::ring::{MAX_PAYLOAD_BYTES, get_slot};
use slotledger_protocol::wire::Frame;
use slotledger_protocol::{BlockStore, Checkpoint, Node, Options, Output, Setup, Ticket, Write, WriteId};

use super::fixture::{Fixture, LINK_KEY};

#[derive(Clone, Default)]
struct SharedBlocks(Arc<Mutex<Vec<CertifiedBlock>>>);

impl BlockStore for SharedBlocks {
    fn get_block(&self, height: u64) -> Option<CertifiedBlock> {
        self.0.lock().unwrap().iter().find(|certified| certified.block.height == height).cloned()
    }

    fn get_checkpoints(&self) -> Vec<Checkpoint> {
        Vec::new()
    }

    fn read_state_stream(&self, _: u64, _: Range<usize>) -> Option<Vec<u8>> {
        None
    }

    fn get_committee_change(&self, _: u64) -> Option<CommitteeChange> {
        None
    }
}

#[derive(Default)]
pub struct Disk {
    blocks: SharedBlocks,
    /// The last installed state.
    base_ledger: Option<Ledger>,
    download: Vec<u8>,
    voting_state: Option<Vec<u8>>,
    pending_entries: Vec<(Ticket, EncodedEntry)>,
    is_last_sender: bool,
}

/// A frame that a node handed to its radio.
#[derive(Clone, Debug)]
pub struct Transmission {
    /// The start on the node's clock.
    pub start_us: i64,
    /// The start on the node's grid.
    pub grid_us: i64,
    pub frame: Frame,
}

pub struct Host {
    pub node: Node,
    /// Whether writes are synced as soon as the node requests them.
    pub is_sync_enabled: bool,
    pub transmissions: Vec<Transmission>,
    index: NodeIndex,
    boot_count: u8,
    disk: Disk,
    unsynced_writes: Vec<(WriteId, Write)>,
}

fn boot_node(fixture: &Fixture, index: NodeIndex, disk: &Disk, boot_count: u8, now_us: i64) -> Node {
    let mut ledger = disk.base_ledger.as_ref().unwrap_or(&fixture.genesis_ledger).clone();
    let base_height = ledger.height();
    for certified in disk.blocks.0.lock().unwrap().iter().filter(|certified| certified.block.height > base_height) {
        ledger.apply(ledger.execute(&certified.block).unwrap());
    }
    let setup = Setup {
        index,
        secret_key: fixture.secret_keys[usize::from(index)].clone(),
        link_key: LINK_KEY,
        scheme: fixture.scheme.clone(),
        ledger,
        voting_state: disk.voting_state.clone(),
        pending_entries: disk.pending_entries.clone(),
        is_last_sender: disk.is_last_sender,
        download: disk.download.clone(),
        block_store: Box::new(disk.blocks.clone()),
        seed: blake3::hash(&[index as u8, boot_count]).into(),
        radio: Default::default(),
        options: Options::default(),
    };
    Node::new(setup, now_us).unwrap()
}

impl Host {
    pub fn new(fixture: &Fixture, index: NodeIndex, now_us: i64) -> Self {
        let disk = Disk::default();
        let node = boot_node(fixture, index, &disk, 0, now_us);
        let (transmissions, unsynced_writes) = Default::default();
        Self { node, is_sync_enabled: true, transmissions, index, boot_count: 0, disk, unsynced_writes }
    }

    /// Cuts the power, which drops the unsynced writes, and boots from the disk.
    pub fn restart(&mut self, fixture: &Fixture, now_us: i64) {
        self.unsynced_writes.clear();
        self.boot_count = self.boot_count.wrapping_add(1);
        self.node = boot_node(fixture, self.index, &self.disk, self.boot_count, now_us);
    }

    pub fn copy_disk(&self) -> Disk {
        Disk {
            base_ledger: self.disk.base_ledger.clone(),
            download: self.disk.download.clone(),
            blocks: SharedBlocks(Arc::new(Mutex::new(self.get_blocks()))),
            voting_state: self.disk.voting_state.clone(),
            pending_entries: self.disk.pending_entries.clone(),
            is_last_sender: self.disk.is_last_sender,
        }
    }

    /// Cuts the power and boots from `disk`.
    pub fn replace_disk(&mut self, disk: Disk, fixture: &Fixture, now_us: i64) {
        self.disk = disk;
        self.restart(fixture, now_us);
    }

    pub fn get_blocks(&self) -> Vec<CertifiedBlock> {
        self.disk.blocks.0.lock().unwrap().clone()
    }

    pub fn run_timers_until(&mut self, time_us: i64) {
        while self.node.next_timer_us() <= time_us {
            self.node.handle_timer(self.node.next_timer_us());
            self.drain_outputs();
        }
    }

    /// Handles the node's outputs. Every transmission must fit the radio and decode.
    pub fn drain_outputs(&mut self) {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Transmit { start_us, payload } => {
                    assert!(payload.len() <= MAX_PAYLOAD_BYTES, "a payload has {} bytes", payload.len());
                    let grid_us = self.node.clock().to_grid_us(start_us).unwrap();
                    let (sender, frame) = Frame::open(&LINK_KEY, get_slot(grid_us), &payload).unwrap();
                    assert_eq!(sender, self.index);
                    self.transmissions.push(Transmission { start_us, grid_us, frame });
                }
                Output::Write { id, write } => self.unsynced_writes.push((id, write)),
                Output::Event(_) => {}
                Output::Compute(job) => panic!("unexpected {job:?}"),
            }
        }
        if self.is_sync_enabled {
            self.sync_writes(self.unsynced_writes.len());
        }
    }

    /// Syncs the oldest `write_count` unsynced writes.
    pub fn sync_writes(&mut self, write_count: usize) {
        for (id, write) in self.unsynced_writes.drain(..write_count) {
            match write {
                Write::VotingState(bytes) => self.disk.voting_state = Some(bytes),
                Write::Pending(ticket, entry) => self.disk.pending_entries.push((ticket, entry)),
                Write::Checkpoint(_) => {}
                Write::StartDownload(bytes) => self.disk.download = bytes,
                Write::ExtendDownload(bytes) => self.disk.download.extend(bytes),
                Write::Install(installation) => {
                    self.disk.pending_entries.retain(|(ticket, _)| !installation.unknown_tickets.contains(ticket));
                    (self.disk.base_ledger, self.disk.download) = (Some(installation.state.ledger), Vec::new());
                }
                Write::Commit(commit) => {
                    let is_resolved = |ticket| commit.own_entries.iter().any(|own| own.ticket == Some(ticket));
                    self.disk
                        .pending_entries
                        .retain(|(ticket, _)| !is_resolved(*ticket) && !commit.unknown_tickets.contains(ticket));
                    self.disk.is_last_sender = commit.is_last_sender;
                    self.disk.blocks.0.lock().unwrap().push(commit.block);
                }
            }
            self.node.handle_synced(id);
        }
    }
}
