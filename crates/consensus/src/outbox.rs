//! The requests to the driver.

use std::collections::VecDeque;

use slotledger_core_api::{Event, Output, Write, WriteId};

#[derive(Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    last_write_id: WriteId,
    synced_id: WriteId,
}

impl Outbox {
    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn emit_event(&mut self, event: Event) {
        self.push_output(Output::Event(event));
    }

    pub fn get_next_write_id(&self) -> WriteId {
        self.last_write_id + 1
    }

    pub fn request_write(&mut self, write: Write) -> WriteId {
        self.last_write_id += 1;
        self.push_output(Output::Write { id: self.last_write_id, write });
        self.last_write_id
    }

    pub fn record_sync(&mut self, id: WriteId) {
        self.synced_id = self.synced_id.max(id);
    }

    pub fn is_synced(&self, id: WriteId) -> bool {
        id <= self.synced_id
    }

    /// Returns whether no write is waiting for the disk.
    pub fn are_all_synced(&self) -> bool {
        self.is_synced(self.last_write_id)
    }
}
