//! Keeps a wrong date from applying an operation that a correction of the date cannot take back.

use std::time::SystemTime;

use anyhow::ensure;
use slotledger_ledger::{Date, Operation, Proposal};

/// Returns this computer's UTC date.
pub fn read_host_date() -> Date {
    Date::from_unix_seconds(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64)
}

/// Returns whether `ledger_date` applies `operation` for good, although `effective_date` is still ahead of this
/// computer's clock. One day is allowed for a proposal that is signed before midnight.
fn is_applied_early(operation: &Operation, effective_date: Date, ledger_date: Date) -> bool {
    (operation.rotation().is_some() || matches!(operation, Operation::SetOfficers { .. }))
        && (read_host_date().add_days(2)..=ledger_date).contains(&effective_date)
}

/// Fails if setting the ledger's date to `date` applies one of the `scheduled` proposals early.
pub fn check_new_date(date: Date, scheduled: &[Proposal]) -> anyhow::Result<()> {
    for proposal @ Proposal { nonce, operation, .. } in scheduled {
        let Some(effective_date) = proposal.get_effective_date() else { continue };
        ensure!(
            !is_applied_early(operation, effective_date, date),
            "{date} would apply {} (nonce {nonce}), which is scheduled for {effective_date} and cannot be taken back, but \
             this computer's UTC date is {}; correct the date, or pass --apply-scheduled if it is right",
            operation.name(),
            read_host_date()
        );
    }
    Ok(())
}

/// Fails if `operation` would apply early because `ledger_date` is ahead.
pub fn check_effective_date(operation: &Operation, effective_date: Date, ledger_date: Date) -> anyhow::Result<()> {
    ensure!(
        !is_applied_early(operation, effective_date, ledger_date),
        "the ledger's date is {ledger_date}, so {} would apply at once and cannot be taken back, but this computer's UTC \
         date is {}; correct the ledger's date first, or omit --effective-date if that date is right",
        operation.name(),
        read_host_date()
    );
    Ok(())
}
