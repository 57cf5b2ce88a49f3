//! Each depot's share of the work of a block, from rule version 5.
//!
//! A work unit is about a byte of a record that is decoded or encoded. What an entry costs beyond an ordinary one is its
//! depot's debt, whatever its outcome, and each block repays some of that. Entries beyond the limit of the debt wait for a
//! later block, so no outcome depends on it. The constants are part of the rules. See `journal/bug-unbounded-work.md`.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, NodeSet};

use crate::{
    EncodedEntry, Entry, Ledger, Movement, Outcome,
    rules::Executor,
    state::{Record, Table},
};

/// The work that any entry may cause without a charge. What it leaves passes to the later entries of its batch.
const FREE_UNITS: u64 = 2_500;
/// The bytes of an entry's movements or rejection that every node stores without a charge.
const FREE_STORED_BYTES: u64 = 48;
const UNITS_PER_STORED_BYTE: u64 = 250;
/// The stored size of a movement without its lot code.
const MOVEMENT_BYTES: u64 = 6;
/// The verification of a signature.
const FAILED_AUTHORIZATION_UNITS: u64 = 400_000;
/// What each block repays for each depot.
const SHARE_UNITS: i64 = 50_000;
/// What each block also repays for one of its depots, in turn.
const TURN_UNITS: i64 = 32 * SHARE_UNITS;
/// The debt from which a depot's entries wait, except for one entry in each of its turns.
const DEBT_LIMIT_UNITS: i64 = 16 * SHARE_UNITS;
/// Entries that each cost more than a turn repays do not delay their successors beyond this debt.
const MAX_DEBT_UNITS: i64 = 256 * SHARE_UNITS;

/// The unpaid work of the depot with this identifier. A depot with ordinary entries has no such record.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct WorkDebt {
    /// The debt after the block at `height`.
    units: i64,
    height: u64,
    /// The height of the depot's last turn, or else of the debt's start.
    turn_height: u64,
}

impl Record for WorkDebt {
    type Id = NodeIndex;
    const TABLE: Table = Table::WorkDebt;
}

/// The work of one depot in the executing block.
#[derive(Default)]
pub(super) struct WorkAccount {
    /// Its `units` are negative while the block's repayment exceeds the work.
    debt: WorkDebt,
    has_record: bool,
    free_units: u64,
    /// Whether the depot has the block's turn, and has not used it for an entry yet.
    has_unused_turn: bool,
}

impl WorkAccount {
    pub fn allows_entry(&self) -> bool {
        self.has_unused_turn || self.debt.units < DEBT_LIMIT_UNITS
    }
}

impl WorkDebt {
    /// Returns the debt before the block at `height`.
    fn get_units_before(&self, height: u64) -> i64 {
        let block_count = (height.saturating_sub(self.height + 1)).min((MAX_DEBT_UNITS / SHARE_UNITS) as u64);
        (self.units - block_count as i64 * SHARE_UNITS).max(0)
    }
}

impl Executor<'_> {
    /// Returns the accounts of `depots`, which are those with a batch in the block. The turn is that of the debtor whose
    /// last one is the earliest.
    pub(super) fn open_work_accounts(&self, depots: &[NodeIndex]) -> Vec<WorkAccount> {
        let open_account = |&depot: &NodeIndex| {
            let record = self.parent.get::<WorkDebt>(depot);
            let debt = record.unwrap_or_default();
            let (units, height) = (debt.get_units_before(self.height), self.height);
            let turn_height = if units > 0 { debt.turn_height } else { height };
            let debt = WorkDebt { units: units - SHARE_UNITS, height, turn_height };
            WorkAccount { debt, has_record: record.is_some(), free_units: 0, has_unused_turn: false }
        };
        let mut accounts = Vec::from_iter(depots.iter().map(open_account));
        let debtors = accounts.iter_mut().filter(|account| account.debt.units > -SHARE_UNITS);
        if let Some(account) = debtors.min_by_key(|account| (account.debt.turn_height, account.debt.units)) {
            account.debt.units -= TURN_UNITS;
            (account.debt.turn_height, account.has_unused_turn) = (self.height, true);
        }
        accounts
    }

    /// Executes `entry`, and charges its work to `account`. That of an operation which officers have authorized is free.
    pub(super) fn execute_charged_entry(&mut self, entry: &EncodedEntry, account: &mut WorkAccount) -> Outcome {
        let (first_units, first_index) = (self.count_work_units(), self.movements.len());
        let (nonce, had_failed_authorization) = (self.globals.next_nonce, self.has_failed_authorization);
        let outcome = self.execute_entry(entry);
        account.has_unused_turn = false;
        if self.has_version_5_rules() && self.globals.next_nonce == nonce {
            let has_failed = self.has_failed_authorization && !had_failed_authorization;
            let units = self.count_work_units() - first_units + u64::from(has_failed) * FAILED_AUTHORIZATION_UNITS;
            let stored_bytes = count_stored_bytes(&self.movements[first_index..], &outcome);
            let stored_units = UNITS_PER_STORED_BYTE * stored_bytes.saturating_sub(FREE_STORED_BYTES);
            let free_units = account.free_units + FREE_UNITS;
            account.free_units = free_units.saturating_sub(units);
            account.debt.units += (units.saturating_sub(free_units) + stored_units) as i64;
        }
        outcome
    }

    /// Stores the debt of the executing depot.
    pub(super) fn close_work_account(&mut self, WorkAccount { debt, has_record, .. }: WorkAccount) {
        if debt.units > 0 {
            self.transaction.put(self.depot, &WorkDebt { units: debt.units.min(MAX_DEBT_UNITS), ..debt });
        } else if has_record {
            self.transaction.delete::<WorkDebt>(self.depot);
        }
    }
}

fn count_stored_bytes(movements: &[Movement], outcome: &Outcome) -> u64 {
    let count_lot_bytes = |movement: &Movement| movement.lot.as_ref().map_or(0, |lot| lot.as_str().len() as u64);
    let outcome_bytes = outcome.rejection().map_or(0, |it| crate::binary::encode_value(it).len() as u64);
    outcome_bytes + movements.iter().map(|movement| MOVEMENT_BYTES + count_lot_bytes(movement)).sum::<u64>()
}

impl Ledger {
    /// Returns whether the entries of `depot` have cost more work than its share has repaid. Its next ones may then wait
    /// without any fault of a leader.
    pub fn has_work_debt(&self, depot: NodeIndex) -> bool {
        self.state.get::<WorkDebt>(depot).is_some_and(|debt| debt.get_units_before(self.height() + 1) > 0)
    }

    /// Returns whether the debt of `depot` is so near its limit that its next batch is likely to be cut.
    pub fn is_near_work_limit(&self, depot: NodeIndex) -> bool {
        let debt = self.state.get::<WorkDebt>(depot).unwrap_or_default();
        debt.get_units_before(self.height() + 1) > DEBT_LIMIT_UNITS - 2 * SHARE_UNITS
    }

    /// Returns the depots for which [`Ledger::has_work_debt`] holds.
    pub fn list_work_debtors(&self) -> NodeSet {
        let depots = self.state.scan::<WorkDebt>(0..=NodeIndex::MAX).map(|(depot, _)| depot);
        depots.filter(|&depot| self.has_work_debt(depot)).collect()
    }

    /// Returns whether `entry` would add to the debt of `depot` if it executed next. An operation's fragment is not tried.
    pub fn has_work_charge(&self, depot: NodeIndex, entry: &EncodedEntry) -> bool {
        self.exceeds_work_units(depot, 1, [entry])
    }

    /// Returns whether an entry of `depot` that follows `entries` is likely to wait for its share of work during more
    /// than `max_block_count` blocks. The estimate assumes that each other debtor has its turn first. Without
    /// `entries` it is false, because on an idle ledger only a new entry causes the blocks that repay a debt.
    pub fn exceeds_work_wait<'e>(
        &self,
        depot: NodeIndex,
        entries: impl IntoIterator<Item = &'e EncodedEntry>,
        max_block_count: u32,
    ) -> bool {
        let debt_units = self.state.get::<WorkDebt>(depot).map_or(0, |debt| debt.get_units_before(self.height() + 1));
        let block_count = i64::from(max_block_count) + 1;
        let turn_count = if debt_units > 0 { block_count / self.list_work_debtors().len() as i64 } else { 0 };
        let repaid_units = block_count * SHARE_UNITS + turn_count * TURN_UNITS;
        self.exceeds_work_units(depot, DEBT_LIMIT_UNITS + repaid_units - debt_units, entries)
    }

    /// Returns whether the charges of `entries` reach `limit_units`, and executes none beyond that point.
    fn exceeds_work_units<'e>(
        &self,
        depot: NodeIndex,
        limit_units: i64,
        entries: impl IntoIterator<Item = &'e EncodedEntry>,
    ) -> bool {
        let (mut executor, mut account) = (self.create_executor(), WorkAccount::default());
        executor.start_batch(depot);
        self.rule_version() >= 5
            && entries.into_iter().any(|entry| {
                match entry.decode() {
                    // An authorized operation is free, and its signature takes milliseconds to verify.
                    Entry::Admin(_) => executor.depot_record.next_sequence += 1,
                    _ => _ = executor.execute_charged_entry(entry, &mut account),
                }
                account.debt.units >= limit_units
            })
    }

    /// Returns those of `depots` that must have no batch in the next block, if all the others have one. That is never
    /// all of them, so a depot's debt is repaid on an idle ledger too.
    pub fn select_deferred_depots(&self, depots: NodeSet) -> NodeSet {
        let depots = Vec::from_iter(depots.iter());
        let accounts = self.create_executor().open_work_accounts(&depots);
        depots
            .into_iter()
            .zip(accounts)
            .filter(|(_, account)| !account.allows_entry())
            .map(|(depot, _)| depot)
            .collect()
    }
}
