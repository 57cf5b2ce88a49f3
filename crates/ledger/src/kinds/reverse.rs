//! `reverse`: undoes an earlier entry of the depot, by a function in the file of that entry's kind.

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_UNCHECKED_REVERSE, TAG_REVERSE, write_subtag, write_tag},
};
use crate::{
    Catalog, DecodeError, EncodeError, Entry, EntryKind, EntryRequest, Movement, MovementKind, ReasonCode, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter, SEQUENCE_ORDER},
    request::take_field,
    rules::Executor,
    state::{Flag, UndoRecord},
};

/// Undoes an earlier entry of the same depot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reverse {
    /// The sequence number of that entry.
    pub sequence: u64,
    /// The cause.
    pub reason: Option<ReasonCode>,
    /// Whether the submitter states that no later count has made the reversal's change.
    pub ignores_later_counts: bool,
}

impl Reverse {
    pub(super) fn read_fields(reader: &mut FieldReader, ignores_later_counts: bool) -> Result<Self, DecodeError> {
        Ok(Self {
            sequence: reader.read_golomb(SEQUENCE_ORDER, "sequence")?,
            reason: reader.read_option(FieldReader::read_reason)?,
            ignores_later_counts,
        })
    }

    pub(super) fn take_fields(request: &mut EntryRequest) -> Result<Self, RequestError> {
        Ok(Self {
            sequence: take_field(&mut request.target_sequence, request.kind, "target_sequence")?,
            reason: request.reason_code.take(),
            ignores_later_counts: std::mem::take(&mut request.ignore_later_counts),
        })
    }
}

impl Kind for Reverse {
    fn get_properties(&self) -> Properties<'_> {
        let rule_version = if self.ignores_later_counts { 3 } else { 1 };
        Properties { rule_version, class: Class::Stock, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        match self.ignores_later_counts {
            false => write_tag(writer, TAG_REVERSE),
            true => write_subtag(writer, SUBTAG_UNCHECKED_REVERSE),
        }
        writer.write_golomb(SEQUENCE_ORDER, self.sequence);
        writer.write_option(self.reason, FieldWriter::write_reason);
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        EntryRequest {
            target_sequence: Some(self.sequence),
            reason_code: self.reason,
            ignore_later_counts: self.ignores_later_counts,
            ..EntryRequest::new(EntryKind::Reverse)
        }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_reverse(self.sequence)
    }
}

impl Executor<'_> {
    pub fn execute_reverse(&mut self, sequence: u64) -> Result<(), Rejection> {
        let id = (self.depot, sequence);
        if let Some(record) = self.transaction.get(id) {
            self.undo_entry(sequence, record)?;
            self.release_undo_bytes(sequence);
        } else if let Some(handover) = self.take_evicted_scan(sequence) {
            self.undo_handover(sequence, &handover, MovementKind::Issue)?;
        } else if self.transaction.get::<Flag>(id).is_none()
            && !self.withdraw_request(sequence)
            && !self.release_hold(sequence)
        {
            self.undo_transfer(sequence)?;
        }
        self.close_flags(sequence);
        self.put_undo_record(sequence, &UndoRecord::Reversed { reversed_by: self.depot_record.next_sequence });
        Ok(())
    }

    fn undo_entry(&mut self, sequence: u64, record: UndoRecord) -> Result<(), Rejection> {
        match record {
            UndoRecord::Reversed { reversed_by } => Err(Rejection::AlreadyReversed { sequence, reversed_by }),
            UndoRecord::Issue(handover) | UndoRecord::Basket(handover) | UndoRecord::OfflineIssue(handover) => {
                self.undo_handover(sequence, &handover, MovementKind::Issue)
            }
            UndoRecord::LateIssue(handover) => self.undo_handover(sequence, &handover, MovementKind::LateIssue),
            UndoRecord::WriteOff { item, parcels } => self.undo_write_off(sequence, item, &parcels),
            UndoRecord::Receive { item, parcel } => self.undo_receive(sequence, item, parcel),
            UndoRecord::Count { item, parcels, is_surplus } => {
                let parcels = self.apply_expiry_changes(sequence, item, &parcels)?;
                match self.has_frozen_rules() {
                    true => self.undo_frozen_count(sequence, item, &parcels, is_surplus),
                    false => self.undo_count(sequence, item, &parcels, is_surplus),
                }
            }
            UndoRecord::ReplaceCard { old_card, new_card } => self.undo_replace_card(sequence, old_card, new_card),
            UndoRecord::MemberChange { id, .. } => self.reverse_change(sequence, id),
            UndoRecord::CorrectExpiry { item, old_parcels, new_lot } => {
                self.undo_correct_expiry(sequence, item, old_parcels, &new_lot)
            }
            UndoRecord::Settlement { settlement, shipments } => self.undo_settlement(sequence, settlement, shipments),
        }
    }
}

impl Entry {
    /// Returns the entry with the true number of its target, if it is an offline reversal with these `movements`.
    pub fn resolve_target(mut self, movements: &[Movement]) -> Self {
        if let Self::Reverse(Reverse { sequence, .. }) = &mut self {
            let shift = movements.iter().filter(|movement| movement.kind == MovementKind::TargetShift).count();
            *sequence = sequence.saturating_add(shift as u64);
        }
        self
    }
}
