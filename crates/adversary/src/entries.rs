//! Valid batches that no client submitted.

use rand::Rng;
use slotledger_consensus::batch::{Envelope, MAC_BYTES, MAX_CHUNK_BYTES, PAIR_KEY_DOMAIN, PairKey};
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::statement::{BatchScope, get_batch_message};
use slotledger_consensus::wire::{
    Frame, HashPrefix, Report, SizeClass, UNSCHEDULED_BATCH_HEADER_BYTES, UnscheduledBatch,
};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Batch, Beneficiary, Date, EncodedEntry, Entry, EntryRequest, Issue, Ledger, Line, MAX_CARD_NUMBER, MAX_QUANTITY,
    OfflineTag, Receive, Reverse, Transfer,
};
use slotledger_row_codec::{MAX_ENTRIES_PER_BYTE, RowModel};

use crate::context::Context;
use crate::turn::Turn;

/// Returns a receipt of `quantity` of the first item.
pub fn create_receipt(quantity: u64) -> EncodedEntry {
    let entry = Entry::Receive(Receive { line: Line { item: 0, quantity, lot: None }, expires_on: None });
    entry.encode().expect("quantity is within the ledger's range")
}

/// Returns enough receipts to fill `row_bytes`. No row model can compress their quantities.
pub fn create_random_receipts(row_bytes: usize, rng: &mut impl Rng) -> Vec<EncodedEntry> {
    (0..row_bytes.div_ceil(2)).map(|_| create_receipt(rng.random_range(1..1 << 17))).collect()
}

/// Returns enough receipts to fill `row_bytes`, each with a random reference that codes to over 8 bytes.
pub fn create_large_receipts(ledger: &Ledger, row_bytes: usize, rng: &mut impl Rng) -> Vec<EncodedEntry> {
    let request = ledger.describe_entry(&create_receipt(1));
    let create_entry = |_| {
        let request = EntryRequest { reference: Some(format!("{:016X}", rng.random::<u64>())), ..request.clone() };
        ledger.resolve_request(&request).expect("the first item can be received without a lot")
    };
    (0..row_bytes.div_ceil(8)).map(create_entry).collect()
}

/// Returns enough issues with offline tags to fill `row_bytes`. Each exceeds the stock, so the checker of a run expects its
/// rejection whether or not the offline counter is enabled.
pub fn create_offline_issues(ledger: &Ledger, row_bytes: usize, rng: &mut impl Rng) -> Vec<EncodedEntry> {
    // In a small grant, a large card would leave no room for the tag.
    let max_card = if row_bytes < 40 { 1 } else { MAX_CARD_NUMBER };
    let create_entry = |number| {
        let lines = vec![Line { item: 0, quantity: MAX_QUANTITY, lot: None }];
        let issue = Entry::Issue(Issue { beneficiary: Beneficiary::Household(rng.random_range(0..=max_card)), lines });
        let request = ledger.describe_entry(&issue.encode().expect("all fields are within the ledger's ranges"));
        let offline_tag = Some(OfflineTag { base_height: ledger.height() as u32, number, withdrawal: None });
        let request = EntryRequest { offline_tag, occurred_on: ledger.date().to_string().parse().ok(), ..request };
        ledger.resolve_request(&request).expect("the first item can be issued without a lot")
    };
    (0..row_bytes.div_ceil(4) as u16).map(create_entry).collect()
}

/// Returns enough entries of `depot` after `parent` to fill `row_bytes`: the receipts of as many lots as it may hold, and
/// then a transfer of them all at each even sequence number, and its reversal at each odd one.
pub fn create_costly_entries(parent: &Ledger, depot: NodeIndex, row_bytes: usize) -> Vec<EncodedEntry> {
    const LOT_COUNT: u64 = 32;
    let item = parent.catalog().items.iter().position(|item| item.is_lot_tracked).unwrap_or_default() as u16;
    let (first_sequence, held_count) = (parent.get_next_sequence(depot), parent.get_lots(Some(depot)).len() as u64);
    let is_in_transit = held_count == 0 && first_sequence > LOT_COUNT && first_sequence % 2 == 1;
    let missing_count = if is_in_transit { 0 } else { LOT_COUNT.saturating_sub(held_count) };
    let create_entry = |sequence: u64| -> Entry {
        if sequence < first_sequence + missing_count {
            let line = Line { item, quantity: 1, lot: format!("{sequence:X}").parse().ok() };
            Receive { line, expires_on: Some(Date::MAX) }.into()
        } else if sequence.is_multiple_of(2) {
            Transfer { line: Line { item, quantity: LOT_COUNT, lot: None }, counterparty: u16::from(depot == 0) }.into()
        } else {
            Reverse { sequence: sequence - 1, reason: None, ignores_later_counts: false }.into()
        }
    };
    let entries = (first_sequence..).take(MAX_ENTRIES_PER_BYTE * row_bytes).map(create_entry);
    entries.map(|entry| entry.encode().expect("all fields are within the ledger's ranges")).collect()
}

/// Returns an unscheduled batch with this depot's signature on a receipt of `quantity`.
pub fn create_unscheduled_batch(context: &Context, report: Report, quantity: u64) -> Frame {
    Frame::UnscheduledBatch(report, sign_unscheduled_batch(context, quantity))
}

/// Like [`create_unscheduled_batch`], without the frame.
pub fn sign_unscheduled_batch(context: &Context, quantity: u64) -> UnscheduledBatch {
    let (ledger, batch) =
        (context.node.chain().ledger(), Batch { depot: context.index, entries: vec![create_receipt(quantity)] });
    let max_bytes = context.node.timing().get_owner_body_bytes() - UNSCHEDULED_BATCH_HEADER_BYTES;
    let (first_sequence, (_, rows)) =
        (ledger.get_next_sequence(context.index), RowModel::new().encode_prefix(&batch.entries, max_bytes));
    let signature = context.coalition.sign(&get_batch_message(
        &ledger.chain_id(),
        &batch,
        first_sequence,
        BatchScope::new(ledger, false),
    ));
    UnscheduledBatch { sequence: first_sequence as u8, signature, rows }
}

/// A grant's leader, parent and size, and whether it needs a signature.
type GrantKey = (NodeIndex, HashPrefix, SizeClass, bool);

/// Answers this depot's grants. A repeated grant gets the same bytes, so that its chunks add up.
#[derive(Default)]
pub struct BatchSource {
    pair_key: Option<(NodeIndex, PairKey)>,
    sealed_batch: Option<(GrantKey, Vec<u8>)>,
    /// The sealed signatures on the last batches, the newest first, each with its parent.
    confirmations: Vec<(HashPrefix, Vec<u8>)>,
}

impl BatchSource {
    /// Returns the chunk for `turn`, if that is for one. `create_entries` gets the granted row bytes.
    pub fn build_chunk(
        &mut self,
        context: &mut Context,
        turn: &Turn,
        create_entries: impl FnOnce(&mut Context, usize) -> Vec<EncodedEntry>,
    ) -> Option<Frame> {
        let (Some(Duty::Chunk(chunk_index)), Some(schedule)) = (turn.duty, context.node.schedule()) else {
            return None;
        };
        let (grants, leader, depot) = (schedule.plan.find_grants()?, schedule.plan.leader, context.index);
        if schedule.chunks[usize::from(chunk_index)].is_confirmation {
            let parent = grants.confirmations?.parent;
            return self
                .confirmations
                .iter()
                .find(|(known, _)| *known == parent)
                .map(|(_, bytes)| Frame::Chunk(bytes.clone()));
        }
        let size = grants.sizes[grants.depots.iter().position(|granted| granted == depot)?];
        let key @ (.., is_signed) = (leader, grants.parent, size, grants.signers.contains(depot));
        if self.sealed_batch.as_ref().is_none_or(|(known_key, _)| *known_key != key) {
            let view = context.node.chain().view();
            let parent = view.find_ledger(&grants.parent)?;
            let mut batch = Batch { depot, entries: create_entries(context, size.to_bytes()) };
            let (entry_count, rows) =
                view.get_model(parent.height() + 1)?.encode_prefix(&batch.entries, size.to_bytes());
            batch.entries.truncate(entry_count);
            let first_sequence = parent.get_next_sequence(depot);
            let message = get_batch_message(&parent.chain_id(), &batch, first_sequence, BatchScope::new(parent, true));
            let envelope =
                Envelope { signature: is_signed.then(|| context.coalition.sign(&message)), follows_parent: true, rows };
            self.pair_key.take_if(|(peer, _)| *peer != leader);
            let (_, pair_key) = self.pair_key.get_or_insert_with(|| {
                let leader_key = &parent.committee().public_keys()[usize::from(leader)];
                (
                    leader,
                    context.coalition.identity.secret_keys[&depot].derive_shared_secret(leader_key, PAIR_KEY_DOMAIN),
                )
            });
            let confirmation =
                Envelope { signature: Some(context.coalition.sign(&message)), follows_parent: true, rows: Vec::new() };
            self.confirmations.truncate(1);
            self.confirmations.insert(0, (grants.parent, confirmation.seal(pair_key, first_sequence)));
            self.sealed_batch = Some((key, envelope.seal(pair_key, first_sequence)));
        }
        let ((_, bytes), range) = (self.sealed_batch.as_ref()?, &schedule.chunks[usize::from(chunk_index)].range);
        bytes
            .get(range.start..range.end.min(bytes.len()))
            .filter(|data| !data.is_empty())
            .map(|data| Frame::Chunk(data.to_vec()))
    }

    /// Returns the second chunk of a grant whose unsigned batch has fit into the first. Both together are another valid
    /// batch with the same MAC.
    pub fn build_colliding_chunk(&self, context: &Context, turn: &Turn) -> Option<Frame> {
        const MAX_ATTEMPT_COUNT: u32 = 1 << 18;
        let Some(Duty::Chunk(chunk_index)) = turn.duty else { return None };
        let range = &context.node.schedule()?.chunks[usize::from(chunk_index)].range;
        let (((_, parent, _, is_signed), sealed), (_, pair_key)) =
            (self.sealed_batch.as_ref()?, self.pair_key.as_ref()?);
        if range.start != MAX_CHUNK_BYTES || *is_signed {
            return None;
        }
        let view = context.node.chain().view();
        let parent = view.find_ledger(parent)?;
        let (model, first_sequence) = (view.get_model(parent.height() + 1)?, parent.get_next_sequence(context.index));
        let is_valid = |suffix: &[u8; 4]| {
            let bytes = [&sealed[..], suffix].concat();
            Envelope::open(&bytes, false, pair_key, first_sequence).is_some()
                && model.decode(&bytes[MAC_BYTES..]).is_ok_and(|entries| !entries.is_empty())
        };
        let suffix = (0..MAX_ATTEMPT_COUNT).map(u32::to_le_bytes).find(is_valid);
        Some(Frame::Chunk(suffix?.to_vec()))
    }
}
