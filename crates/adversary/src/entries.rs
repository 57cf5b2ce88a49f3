//! Valid entries and chunks that no client submitted.

use slotledger_crypto::Signature;
use slotledger_ledger::{Batch, EncodedEntry, Entry, Line};
use slotledger_protocol::statement::get_batch_message;
use slotledger_protocol::wire::{CHUNK_OVERHEAD_BYTES, Chunk, EntryChunk, MAX_CHUNK_BYTES, SizeClass, Step};

use crate::context::{Context, Turn};

/// Returns a receipt of `quantity` of the first item. Quantities 1 and 2 have encodings of equal length.
pub fn create_receipt(quantity: u64) -> EncodedEntry {
    let entry = Entry::Receive { line: Line { item: 0, quantity, lot: None }, expires_on: None };
    entry.encode().expect("quantity is within the ledger's range")
}

/// Returns whether the leader accepts this depot's batch in `turn` only with a signature.
pub fn is_signature_required(context: &Context, turn: &Turn) -> bool {
    let is_listed =
        |step: &Step| matches!(step, Step::Collect(collect) if collect.signing_depots.contains(context.index));
    turn.window.is_some_and(|window| window.sender.is_none())
        || context.get_directive().is_some_and(|directive| is_listed(&directive.step))
}

/// Returns a chunk at `offset` with as many copies of `entry` as fit in `turn`, up to `max_count`.
pub fn fill_chunk(
    context: &Context,
    turn: &Turn,
    entry: &EncodedEntry,
    max_count: usize,
    offset: u16,
    is_signed: bool,
) -> EntryChunk {
    let offset = if is_signed { 0 } else { offset };
    let header_bytes = CHUNK_OVERHEAD_BYTES + if offset > 0 { Chunk::OFFSET_BYTES } else { 0 };
    let room_bytes = turn.payload_bytes.saturating_sub(header_bytes).min(MAX_CHUNK_BYTES);
    let entry_bytes = room_bytes.saturating_sub(if is_signed { Signature::BYTES } else { 0 });
    let entries = vec![entry.clone(); (entry_bytes / entry.as_bytes().len()).min(max_count)];
    let signature = (is_signed && !entries.is_empty()).then(|| sign_entries(context, &entries));
    EntryChunk { offset, entries, signature, ..Default::default() }
}

/// Signs `entries` as this depot's next batch.
pub fn sign_entries(context: &Context, entries: &[EncodedEntry]) -> Signature {
    let (ledger, batch) = (context.node.ledger(), Batch { depot: context.index, entries: entries.to_vec() });
    context.sign(&get_batch_message(&ledger.chain_id(), &batch, ledger.get_next_sequence(context.index)))
}

/// Returns an unsigned entry if it is this depot's turn in the coalition, and otherwise no entries. The core does not
/// know the entry, so it does not acknowledge it, and the block needs a second round.
pub fn build_unacknowledged_chunk(context: &Context, turn: &Turn, period_blocks: u64) -> Chunk {
    let is_due = context.get_next_height() % period_blocks == context.get_rank() % period_blocks;
    if !is_due || is_signature_required(context, turn) {
        return Chunk::Entries(EntryChunk::default());
    }
    let entry = create_receipt(1);
    let mut chunk = fill_chunk(context, turn, &entry, 1, 0, false);
    if chunk.entries.is_empty() {
        chunk.backlog = SizeClass::covering(entry.as_bytes().len());
    }
    Chunk::Entries(chunk)
}
