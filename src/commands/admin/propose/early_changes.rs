//! Keeps a wrong date from applying an operation that a correction of the date cannot take back.

use std::time::SystemTime;

use anyhow::ensure;
use slotledger_ledger::{Catalog, Date, Operation};

/// Returns the valley's date by this computer's clock.
pub fn read_host_date(catalog: &Catalog) -> Date {
    catalog.utc_offset.get_date(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// Fails if `operation` would apply early and for good, because `ledger_date` is ahead of this computer's clock. One day
/// is allowed for a proposal that is signed before midnight.
pub fn check_effective_date(
    operation: &Operation,
    effective_date: Date,
    ledger_date: Date,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    let host_date = read_host_date(catalog);
    ensure!(
        operation.is_reversible(catalog) || !(host_date.add_days(2)..=ledger_date).contains(&effective_date),
        "the ledger's date is {ledger_date}, so {} would apply at once and cannot be taken back, but this computer's \
         date is {host_date}; correct the ledger's date first, or omit --effective-date if that date is right",
        operation.name(),
    );
    Ok(())
}
