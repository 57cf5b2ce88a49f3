//! The household register at every entry of a chain, from only the entries that can change it.
//!
//! Those entries run under the ledger's own rules, on a state without collections and with the opening stock.

use std::collections::{BTreeMap, HashMap};

use slotledger_crypto::{Digest, NodeIndex, Scheme};

use crate::{
    Authorization, Batch, Block, Card, CardNumber, EncodedEntry, Entry, EntryTime, Genesis, Operation, OperationResult,
    Proposal, ReplaceCard, Reverse,
    rules::{Executor, create_genesis_state},
    state::{
        CardRecord, ChangeId, DateRecord, Household, NextChangeId, ProvisionalChange, ReplacementOrigin,
        ScheduledProposal, SettledChange, State,
    },
};

/// An applied entry of an operation, a date report, a boot, a change of a card or household, or the reversal of one.
pub struct RegisterEntry {
    /// Its position in the chain.
    pub time: EntryTime,
    /// The depot that submitted it.
    pub depot: NodeIndex,
    /// Its number at that depot, or 0 for a placeholder.
    pub sequence: u64,
    /// The entry.
    pub entry: Entry,
    /// For the last fragment of an operation, what it has authorized.
    pub authorization: Option<Authorization>,
    /// For a reversal, the position of its target.
    pub target_time: Option<EntryTime>,
}

impl RegisterEntry {
    /// Returns an entry without an effect that stands for any other one at `time`, which defers a change of the date.
    pub fn create_placeholder(time: EntryTime, depot: NodeIndex) -> Self {
        // No entry has that number, so the reversal is rejected.
        let entry = Entry::Reverse(Reverse { sequence: u64::MAX, reason: None, ignores_later_counts: false });
        Self { time, depot, sequence: 0, entry, authorization: None, target_time: None }
    }
}

/// A household at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HouseholdState {
    /// It stays the same when the household is registered or its card is replaced.
    pub id: u64,
    /// The number of persons; for a suspended household, that before its suspension.
    pub size: u8,
    /// Its home depot.
    pub home_depot: Option<NodeIndex>,
}

/// Persons have left one household for another, by a split or a merge or by undoing one.
#[derive(Clone, Copy, Debug)]
pub struct MemberMove {
    /// The first position at which they belong to `target`.
    pub time: EntryTime,
    /// The [`HouseholdState::id`] of the household that they left.
    pub source: u64,
    /// That of the household that they entered.
    pub target: u64,
    /// Their number.
    pub size: u8,
    /// The number of persons who stayed in `source`.
    pub remaining_size: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CardState {
    Held(HouseholdState),
    /// The household has this later card.
    Replaced(CardNumber),
    /// The household has returned to this earlier card.
    Withdrawn(CardNumber),
}

/// The successive states of every card.
pub struct RegisterHistory {
    chain_id: Digest,
    scheme: Scheme,
    genesis_state: State,
    state: State,
    height: u64,
    changes: Changes,
    /// The number that each reversible entry has among the entries that were executed here.
    sequences: HashMap<EntryTime, u64>,
    /// By depot, the true numbers of the entries that were executed here. A placeholder has its predecessor's.
    true_sequences: HashMap<NodeIndex, Vec<u64>>,
}

#[derive(Default)]
struct Changes {
    cards: HashMap<CardNumber, Vec<(EntryTime, CardState)>>,
    /// By card, the id of the household that got it as a replacement. Any other household's id is its card.
    ids: HashMap<CardNumber, u64>,
    /// By household id, its last size above 0.
    sizes: HashMap<u64, u8>,
    /// By old and new card, the position of the last replacement and its household's id.
    replacements: HashMap<[CardNumber; 2], (EntryTime, u64)>,
    /// By the position of a replacement or a change of members, the nonce of the operation that undid it.
    undoing_nonces: HashMap<EntryTime, u64>,
    /// By nonce, the position at which an `undo_depots` was last executed. A scheduled one has that of its due block.
    undoing_times: HashMap<u64, EntryTime>,
    /// By replaced card, the nonce of the operation that undoes its replacement once no later one stands.
    deferred_nonces: HashMap<CardNumber, u64>,
    /// The position of the entry behind each change of members.
    change_times: HashMap<ChangeId, EntryTime>,
    moves: BTreeMap<ChangeId, MemberMove>,
}

impl RegisterHistory {
    /// Executes `entries`, which are in ledger order, and the operations that are due up to `last_height`.
    pub fn new(genesis: &Genesis, entries: &[RegisterEntry], last_height: u64) -> Self {
        let state = create_genesis_state(genesis);
        let mut history = Self {
            chain_id: genesis.chain_id(),
            scheme: Scheme::bls(),
            genesis_state: state.clone(),
            state,
            height: 0,
            changes: Changes::default(),
            sequences: HashMap::new(),
            true_sequences: HashMap::new(),
        };
        for block_entries in entries.chunk_by(|left, right| left.time.0 == right.time.0) {
            let height = block_entries[0].time.0;
            history.skip_blocks(height.saturating_sub(1));
            history.execute_block(height, block_entries);
        }
        history.skip_blocks(last_height);
        history
    }

    /// Returns the registered household that had the card with the entries' `number` at `time`, or has had it before.
    pub fn find_household(&self, number: CardNumber, time: EntryTime) -> Option<HouseholdState> {
        let mut card = self.resolve_card(number);
        // Every link was written when its target held a household, so the latest link of a cycle could not exist.
        loop {
            match self.changes.get_state(&self.genesis_state, card, time)? {
                CardState::Held(household) => return Some(household),
                CardState::Replaced(next_card) | CardState::Withdrawn(next_card) => card = next_card,
            }
        }
    }

    /// As [`RegisterHistory::find_household`], for an issue at `time`. An unused card is a household of one person.
    pub fn get_holder(&self, number: CardNumber, time: EntryTime) -> HouseholdState {
        let id = self.resolve_card(number);
        match self.changes.get_state(&self.genesis_state, id, time) {
            Some(CardState::Held(household)) => household,
            _ => HouseholdState { id, size: 1, home_depot: None },
        }
    }

    /// Returns the nonce of the officers' operation that undid the change of a card or household at `time`.
    pub fn find_undoing_nonce(&self, time: EntryTime) -> Option<u64> {
        self.changes.undoing_nonces.get(&time).copied()
    }

    /// Returns the position before which the `undo_depots` with `nonce` has undone entries, if it has come due.
    pub fn find_undoing_time(&self, nonce: u64) -> Option<EntryTime> {
        self.changes.undoing_times.get(&nonce).copied()
    }

    /// Returns every move of persons, oldest first.
    pub fn list_moves(&self) -> Vec<MemberMove> {
        self.changes.moves.values().copied().collect()
    }

    fn resolve_card(&self, number: CardNumber) -> CardNumber {
        let create_executor = || Executor::new(&self.state, self.chain_id, self.height + 1, &self.scheme);
        Card::Number(number).to_number().or_else(|| create_executor().resolve_card(number).ok()).unwrap_or(number)
    }

    /// Executes the blocks up to `last_height` that change the date, or in or after which a scheduled operation is due.
    fn skip_blocks(&mut self, last_height: u64) {
        while self.height < last_height {
            // A new rule version may make a dated operation due at the start of the next block.
            let first_scheduled = self.state.scan::<ScheduledProposal>((0, 0)..=(u64::MAX, u32::MAX)).next();
            let is_date_reached = first_scheduled.as_ref().is_some_and(|(_, ScheduledProposal(proposal))| {
                self.state.rule_version > crate::FIRST_RULE_VERSION
                    && proposal.get_effective_date().is_some_and(|date| date <= self.state.globals.date)
            });
            let mut executor = Executor::new(&self.state, self.chain_id, self.height + 1, &self.scheme);
            // The first block of a rule version converts the state.
            let is_block_needed = match executor.has_version_4_rules() {
                true => {
                    self.state.get::<DateRecord>(()).is_none()
                        || executor.apply_deferred_date() != self.state.globals.date
                }
                false => executor.is_first_version_3_block(),
            };
            let height = match first_scheduled {
                _ if is_date_reached || is_block_needed => self.height + 1,
                Some(((effective_height, _), _)) if effective_height <= last_height + 1 => effective_height - 1,
                _ => return,
            };
            self.execute_block(height.max(self.height + 1), &[]);
        }
    }

    fn execute_block(&mut self, height: u64, entries: &[RegisterEntry]) {
        let members = self.state.committee.members();
        let entries = Vec::from_iter(entries.iter().filter(|entry| members.contains(entry.depot)));
        let batches = entries.chunk_by(|left, right| left.depot == right.depot).map(|entries| Batch {
            depot: entries[0].depot,
            entries: entries.iter().map(|entry| self.encode_entry(entry)).collect(),
        });
        let block = Block { height, batches: batches.collect() };
        for entry in &entries {
            let sequences = self.true_sequences.entry(entry.depot).or_default();
            sequences.push(sequences.last().map_or(entry.sequence, |&last| last.max(entry.sequence)));
        }
        let (changes, genesis_state, true_sequences) = (&mut self.changes, &self.genesis_state, &self.true_sequences);
        let executor = Executor::new(&self.state, self.chain_id, height, &self.scheme);
        let mut known_nonces = Vec::new();
        let result = executor.execute_observed_block(&block, |executor, step_index| {
            let time = match step_index.checked_sub(1).map(|index| entries.get(index)) {
                None => (height, 0),
                Some(Some(entry)) => (height, entry.time.1 + 1),
                Some(None) => (height + 1, 0),
            };
            let results = Vec::from_iter(executor.transaction.scan_writes::<OperationResult>(0..=u64::MAX));
            let mut new_results =
                results.iter().map(|(_, result)| result).filter(|it| !known_nonces.contains(&it.nonce));
            // It may fail here for lack of collections.
            let undoings = new_results.clone().filter(|result| result.operation == "undo_depots");
            changes.undoing_times.extend(undoings.map(|result| (result.nonce, time)));
            let is_undoing = |result: &&OperationResult| {
                result.error.is_none()
                    && ["undo_depots", "restore_card", "revoke_households"].contains(&result.operation.as_str())
            };
            let undoing_nonce = new_results.find(is_undoing).map(|result| result.nonce);
            known_nonces = results.iter().map(|(_, result)| result.nonce).collect();
            // A new card inherits its id from the card that it replaces.
            let mut records = Vec::from_iter(executor.transaction.scan_writes(0..=CardNumber::MAX));
            records.sort_by_key(|(_, record)| matches!(record, CardRecord::Legacy(_) | CardRecord::Active(_)));
            let last_entry = step_index.checked_sub(1).and_then(|index| entries.get(index));
            let replacement_time = last_entry.filter(|it| matches!(it.entry, Entry::ReplaceCard(_))).map(|it| it.time);
            for (card, record) in records {
                let nonce = undoing_nonce.or(changes.deferred_nonces.get(&card).copied());
                changes.record_card(genesis_state, time, card, record, nonce, replacement_time);
            }
            for (card, origin) in executor.transaction.scan_writes::<ReplacementOrigin>(0..=CardNumber::MAX) {
                match undoing_nonce {
                    _ if !origin.is_undone => _ = changes.deferred_nonces.remove(&card),
                    Some(nonce) => _ = changes.deferred_nonces.entry(card).or_insert(nonce),
                    None => {}
                }
            }
            if let Some(entry) = last_entry.filter(|it| matches!(it.entry, Entry::Household(_)))
                && let Some(NextChangeId(next_id)) = executor.transaction.get(())
            {
                changes.change_times.entry(next_id - 1).or_insert(entry.time);
            }
            changes.record_moves(executor, time);
            let undone_times =
                executor.undone_changes.drain(..).filter_map(|id| changes.change_times.get(&id).copied());
            changes.undoing_nonces.extend(undone_times.filter_map(|time| Some((time, undoing_nonce?))));
            // The ledger had deleted the new card's unregistered record. The fewer entries here may not have reached it.
            if let Some(&&RegisterEntry { entry: Entry::ReplaceCard(ReplaceCard { new_card, .. }), .. }) =
                entries.get(step_index)
                && let Some(card) = executor.find_card_id(new_card)
                && executor.get_household(card).is_some_and(|household| !household.is_registered())
            {
                executor.transaction.delete::<CardRecord>(card);
            }
            // An operation on stock or collections fails here, and one that the ledger rejected is absent.
            let authorization = entries.get(step_index).and_then(|entry| entry.authorization.as_ref());
            let list_proposals = |it: &Authorization| {
                Vec::from_iter(it.iter_standing_proposals().map(|it| renumber_cut_off(it, true_sequences)))
            };
            let has_cut_off = |it: &&Authorization| {
                it.proposals.iter().any(|it| matches!(it.operation, Operation::UndoEntries { .. }))
            };
            executor.replayed_proposals = authorization
                .filter(|it| it.is_bundle || has_cut_off(it) || !it.dropped_nonces.is_empty())
                .map(list_proposals);
            if let Some(proposal) = authorization.and_then(|it| it.proposals.first()) {
                (executor.globals.next_nonce, executor.has_failed_authorization) = (proposal.nonce, false);
            }
        });
        let reversible_entries = entries.iter().zip(result.sequences).filter(|(it, _)| it.entry.changes_household());
        self.sequences.extend(reversible_entries.map(|(entry, sequence)| (entry.time, sequence)));
        (self.state, self.height) = (result.state, height);
    }

    fn encode_entry(&self, RegisterEntry { entry, target_time, .. }: &RegisterEntry) -> EncodedEntry {
        let mut entry = entry.clone();
        if let Entry::Reverse(Reverse { sequence, .. }) = &mut entry {
            // No reversal is admitted before its target has committed, and an unknown target is rejected.
            *sequence = target_time.and_then(|time| self.sequences.get(&time)).copied().unwrap_or(u32::MAX.into());
        }
        // Only a forged archive has an entry that cannot be encoded.
        entry.encode().unwrap_or_else(|_| EncodedEntry::boot(0))
    }
}

impl Changes {
    fn get_state(&self, genesis_state: &State, card: CardNumber, time: EntryTime) -> Option<CardState> {
        let change =
            self.cards.get(&card).and_then(|states| states.iter().rfind(|(start_time, _)| *start_time <= time));
        change.map(|(_, state)| *state).or_else(|| Some(convert_record(card, genesis_state.get(card)?)))
    }

    /// Adds the moves that `executor` has made since the last call.
    fn record_moves(&mut self, executor: &Executor, time: EntryTime) {
        let ids = self.moves.last_key_value().map_or(0, |(id, _)| id + 1)..=ChangeId::MAX;
        let provisional = executor.transaction.scan_writes(ids.clone()).map(|(id, ProvisionalChange(it))| (id, it));
        let settled = executor.transaction.scan_writes(ids).map(|(id, SettledChange(it))| (id, it));
        self.moves.extend(provisional.chain(settled).filter_map(|(id, change)| {
            let (source, remaining_size) = change.departure.map(|it| (it.source, it.remaining_size))?;
            Some((id, MemberMove { time, source, target: change.target, size: change.size, remaining_size }))
        }));
    }

    fn record_card(
        &mut self,
        genesis_state: &State,
        time: EntryTime,
        card: CardNumber,
        record: CardRecord,
        undoing_nonce: Option<u64>,
        replacement_time: Option<EntryTime>,
    ) {
        let mut state = convert_record(card, record);
        if let CardState::Held(HouseholdState { id, size, .. }) = &mut state {
            *id = self.ids.get(&card).copied().unwrap_or(card);
            // A late issue to a suspended card still went to its persons.
            let get_genesis_size = || Some(genesis_state.get::<CardRecord>(*id)?.into_household()?.get_size());
            if *size == 0 {
                *size = self.sizes.get(id).copied().or_else(get_genesis_size).unwrap_or(1).max(1);
            }
            self.sizes.insert(*id, *size);
        }
        let states = self.cards.entry(card).or_default();
        match states.last() {
            Some(&(_, last_state)) if last_state == state => return,
            Some(&(_, CardState::Replaced(new_card))) => {
                self.undoing_nonces.extend(self.replacements.get(&[card, new_card]).map(|it| it.0).zip(undoing_nonce));
            }
            _ => {}
        }
        states.push((time, state));
        match state {
            CardState::Replaced(new_card) => {
                let id = self.ids.get(&card).copied().unwrap_or(card);
                // Without `replacement_time`, a correction of the date has restored an earlier replacement.
                self.replacements.extend(replacement_time.map(|time| ([card, new_card], (time, id))));
                let (time, id) = self.replacements.get(&[card, new_card]).copied().unwrap_or((time, id));
                self.undoing_nonces.remove(&time);
                self.ids.insert(new_card, id);
            }
            CardState::Withdrawn(_) => _ = self.ids.remove(&card),
            CardState::Held(_) => {}
        }
    }
}

/// Returns `proposal` with its entry number among the entries with `true_sequences`.
fn renumber_cut_off(proposal: &Proposal, true_sequences: &HashMap<NodeIndex, Vec<u64>>) -> Proposal {
    let mut proposal = proposal.clone();
    if let Operation::UndoEntries { depot, first_sequence, .. } = &mut proposal.operation {
        let sequences = true_sequences.get(depot).map_or(&[][..], Vec::as_slice);
        *first_sequence = sequences.partition_point(|sequence| sequence < first_sequence) as u64;
    }
    proposal
}

fn convert_record(card: CardNumber, record: CardRecord) -> CardState {
    let convert_household = |household: Household| HouseholdState {
        id: card,
        size: household.get_size(),
        home_depot: household.get_home_depot(),
    };
    match record {
        CardRecord::Legacy(household) | CardRecord::Active(household) => CardState::Held(convert_household(household)),
        CardRecord::Replaced { new_card, .. } => CardState::Replaced(new_card),
        CardRecord::Withdrawn { old_card } => CardState::Withdrawn(old_card),
    }
}
