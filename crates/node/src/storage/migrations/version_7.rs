//! The migration from format version 6, whose withdrawals named their scans only by position.

use rusqlite::Connection;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Ledger;
use slotledger_replica::link_withdrawals;

use crate::storage::error::StorageFault;
use crate::storage::index::updates::index_submission;
use crate::storage::rows::{encode_submission, select_submissions};

/// Gives each pending withdrawal the id of its scan, and indexes the pending reversals and flags. It may run again.
pub fn link_pending_entries(connection: &Connection, ledger: &Ledger, depot: NodeIndex) -> Result<(), StorageFault> {
    let pending_submissions = select_submissions(connection, "is_pending ORDER BY ticket", [])?;
    let find_committed = |sequence: u64| {
        let condition = "ticket = (SELECT ticket FROM effects WHERE sequence = ?1)";
        select_submissions(connection, condition, [sequence]).map(|mut submissions| submissions.pop())
    };
    for withdrawal in link_withdrawals(ledger, depot, &pending_submissions, find_committed)? {
        let (ticket, data) = (withdrawal.ticket, encode_submission(&withdrawal));
        connection.execute("UPDATE submissions SET data = ?2 WHERE ticket = ?1", (ticket, data))?;
        // Its keys may be those of the entry at the predicted position.
        connection.execute("DELETE FROM search_keys WHERE ticket = ?1", [ticket])?;
        index_submission(connection, &withdrawal)?;
    }
    let mut objections = pending_submissions.iter().filter(|it| it.get_objected_sequence().is_some());
    objections.try_for_each(|objection| index_submission(connection, objection))
}
