//! Conversions between the rows of the files and the ledger's types.

use slotledger_ledger::{self as ledger, Balance, Card, Catalog, EntryRequest, Quantity};

use crate::{BalanceRow, EntryKind, LedgerRow, NodeIndex, Outcome, Scenario, WorkloadRow};

impl Scenario {
    /// Returns the catalog of the scenario's genesis.
    pub fn create_catalog(&self) -> Catalog {
        Catalog { items: self.items.clone(), ..Catalog::default() }
    }
}

impl WorkloadRow {
    /// Returns the request that the depot's client submits.
    pub fn to_request(&self) -> EntryRequest {
        let kind = match self.kind {
            EntryKind::Receive => ledger::EntryKind::Receive,
            EntryKind::Issue => ledger::EntryKind::Issue,
            EntryKind::Transfer => ledger::EntryKind::Transfer,
            EntryKind::Confirm => ledger::EntryKind::Confirm,
            EntryKind::WriteOff => ledger::EntryKind::WriteOff,
        };
        let request = EntryRequest::with_item(kind, &self.item, self.quantity);
        EntryRequest { household: self.household.map(Card::from), counterparty: self.counterparty, ..request }
    }
}

impl LedgerRow {
    /// Returns the row of a committed entry, or `None` for a kind that `ledger.csv` does not list, such as a boot.
    pub fn from_request(
        height: u64,
        index: u32,
        depot: NodeIndex,
        request: EntryRequest,
        outcome: Outcome,
    ) -> Option<Self> {
        let kind = match request.kind {
            ledger::EntryKind::Receive => EntryKind::Receive,
            ledger::EntryKind::Issue => EntryKind::Issue,
            ledger::EntryKind::Transfer => EntryKind::Transfer,
            ledger::EntryKind::Confirm => EntryKind::Confirm,
            ledger::EntryKind::WriteOff => EntryKind::WriteOff,
            _ => return None,
        };
        let Quantity::BaseUnits(quantity) = request.quantity? else { return None };
        let (household, counterparty) = (request.household.and_then(Card::to_number), request.counterparty);
        Some(Self { height, index, depot, kind, item: request.item?, quantity, household, counterparty, outcome })
    }
}

impl From<&ledger::Outcome> for Outcome {
    fn from(outcome: &ledger::Outcome) -> Self {
        if outcome.is_applied() { Self::Applied } else { Self::Rejected }
    }
}

impl From<Balance> for BalanceRow {
    fn from(Balance { depot, item, stock, .. }: Balance) -> Self {
        Self { depot, item, stock }
    }
}
