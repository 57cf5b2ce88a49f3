//! One node's quorum certificates: which it holds, lacks and should transmit.

use std::collections::BTreeMap;

use super::frame::{Frame, Item, Progress};
use crate::engine::{Message, Phase, Stage};

pub struct Certificates<M> {
    messages: BTreeMap<Stage, M>,
    /// How many more copies should go on air, from this node or any other.
    due_copies: BTreeMap<Stage, usize>,
    pub progress: Progress,
    /// The highest progress that any received frame reported.
    pub peer_progress: Progress,
}

impl<M: Message> Certificates<M> {
    pub fn new() -> Self {
        let (messages, due_copies, progress, peer_progress) = Default::default();
        Self { messages, due_copies, progress, peer_progress }
    }

    /// Stores a certificate, with `copy_count` transmissions due. Returns false if it was already stored.
    pub fn insert(&mut self, stage: Stage, message: &M, copy_count: usize) -> bool {
        if self.messages.contains_key(&stage) {
            return false;
        }
        self.messages.insert(stage, message.clone());
        self.progress.notarized_height = self.progress.notarized_height.max(stage.height);
        if stage.phase == Phase::Finalize {
            self.progress.finalized_height = self.progress.finalized_height.max(stage.height);
        }
        if copy_count > 0 {
            self.due_copies.insert(stage, copy_count);
        }
        true
    }

    /// Returns whether votes for `stage` are no longer needed.
    pub fn is_complete(&self, stage: Stage) -> bool {
        self.find_proof(stage).is_some()
    }

    /// Returns the stage of a certificate that completes `stage`: its own, or the finalization of its height.
    fn find_proof(&self, stage: Stage) -> Option<Stage> {
        [Stage::new(stage.height, Phase::Finalize), stage].into_iter().find(|proof| self.messages.contains_key(proof))
    }

    /// Returns the last stage of `height` that a peer has completed, if this node has not.
    pub fn find_missing(&self, height: u64) -> Option<Stage> {
        let Progress { notarized_height, finalized_height } = self.peer_progress;
        let stage = Stage::new(height, if height <= finalized_height { Phase::Finalize } else { Phase::Notarize });
        (height <= notarized_height && !self.is_complete(stage)).then_some(stage)
    }

    /// Schedules `copy_count` copies of a certificate that completes `stage`, if this node holds one.
    pub fn answer_request(&mut self, stage: Stage, copy_count: usize) {
        if let Some(proof) = self.find_proof(stage) {
            let due_copies = self.due_copies.entry(proof).or_default();
            *due_copies = copy_count.max(*due_copies);
        }
    }

    /// Counts one transmission of the certificate for `stage`.
    pub fn count_copy(&mut self, stage: Stage) {
        if let Some(count) = self.due_copies.remove(&stage).filter(|count| *count > 1) {
            self.due_copies.insert(stage, count - 1);
        }
    }

    pub fn is_due(&self) -> bool {
        !self.due_copies.is_empty()
    }

    /// Appends the certificates of this node's progress that fit in `frame`.
    pub fn push_latest(&self, frame: &mut Frame<M>) {
        let finalized_stage = Stage::new(self.progress.finalized_height, Phase::Finalize);
        for (&stage, message) in self.messages.range(finalized_stage..).rev() {
            frame.push_item(Item::Certificate { stage, message: message.clone() });
        }
    }

    /// Appends the due certificates that fit in `frame`.
    pub fn push_due(&mut self, frame: &mut Frame<M>) {
        for stage in self.due_copies.keys().copied().collect::<Vec<_>>() {
            if frame.push_item(Item::Certificate { stage, message: self.messages[&stage].clone() }) {
                self.count_copy(stage);
            }
        }
    }
}
