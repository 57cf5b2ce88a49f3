//! A flipped bit in the database gives an error or the intact answer, and never hides a row.

use std::fs;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rusqlite::Connection;
use slotledger_replica::Store;

use super::faulty_disk::FaultyDisk;
use super::fixture::{Depot, copy_directory};
use super::restore::create_depot_with_submissions;
use super::storage::open_storage;
use crate::storage::{PAGE_BYTES, Reader, StorageError, SubmissionFilter};

/// The header of a page and its first cell pointers.
const HEADER_BYTES: usize = 12;

/// Returns the results of every kind of search and of the reads that may find no row. Unless the node `is_running`, it starts
/// the storage first.
fn read_answers(depot: &Depot, is_running: bool) -> Result<Vec<String>, StorageError> {
    if !is_running {
        drop(open_storage(depot)?);
    }
    let reader = Reader::open(&depot.config.data_dir)?;
    let mut answers = Vec::new();
    let edits: [fn(&mut SubmissionFilter); 7] = [
        |_| {},
        |filter| filter.card_keys = Some(vec![17]),
        |filter| filter.item = Some(0),
        |filter| filter.is_pending_only = !filter.is_without_id,
        |filter| filter.id_prefix = Some("iss".into()),
        |filter| filter.sequence = Some(if filter.is_without_id { 2 } else { 1 }),
        |filter| filter.reversed_after_height = (!filter.is_without_id).then_some(0),
    ];
    for (edit, is_without_id) in edits.into_iter().flat_map(|edit| [(edit, false), (edit, true)]) {
        let mut filter = SubmissionFilter::for_card(&depot.ledger, None);
        (filter.is_without_id, filter.is_without_card) = (is_without_id, false);
        edit(&mut filter);
        let mut rows = Vec::new();
        for submission in reader.search_submissions(&filter)? {
            rows.push((submission.ticket, reader.get_effects(&submission)?.map(|effects| effects.movements)));
        }
        answers.push(format!("{rows:?}"));
    }
    answers.push(format!("{:?}", reader.search_unmatched_entries(0, |_| true)?));
    let is_complete = reader.visit_entries(depot.ledger.get_next_sequence(1), &mut |entry| {
        answers.push(format!("{entry:?}"));
        std::ops::ControlFlow::Continue(())
    })?;
    answers.push(is_complete.to_string());
    answers.push(format!("{:?}", reader.get_reversal(0)?.map(|reversal| reversal.sequence)));
    answers.push(format!("{:?}", reader.get_issue_totals(&depot.ledger, 7)?.quantities));
    answers.push(reader.get_committee_changes(1..=u64::MAX, u32::MAX)?.len().to_string());
    answers.push(format!("{:?}", (reader.is_last_sender()?, reader.get_gaps()?)));
    // Only a start reads these.
    if !is_running {
        answers.push(format!("{:?}", (reader.get_voting_state()?, reader.get_last_ticket()?)));
    }
    Ok(answers)
}

#[test]
fn flipped_bit_in_any_page_gives_an_error_or_the_intact_answers() {
    check_flipped_bits(false);
}

#[test]
fn bit_that_flips_after_the_start_gives_an_error_or_the_intact_answers() {
    check_flipped_bits(true);
}

fn check_flipped_bits(is_running: bool) {
    let depot = create_depot_with_submissions();
    let (directory, intact_directory) = (&depot.config.data_dir, depot.directory.path().join("intact"));
    let (path, expected) = (directory.join("ledger.db"), read_answers(&depot, is_running).unwrap());
    assert!(expected.iter().all(|answer| !["[]", "None", "{}", "0"].contains(&answer.as_str())), "{expected:?}");
    // The blocks have hashes, and the schema's text would take most of the time.
    let query = "SELECT rootpage, name FROM sqlite_schema WHERE name != 'blocks'";
    let connection = Connection::open(&path).unwrap();
    let mut statement = connection.prepare(query).unwrap();
    let rows = statement.query_map([], |row| <(usize, String)>::try_from(row)).unwrap();
    let pages = Vec::from_iter(rows.map(Result::unwrap));
    drop(statement);
    drop(connection);
    copy_directory(directory, &intact_directory);
    let (intact_bytes, generator) = (fs::read(&path).unwrap(), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut error_count, mut failures) = (0, Vec::new());
    for (page, name) in pages {
        let start = (page - 1) * PAGE_BYTES;
        let cell_offsets =
            Vec::from_iter((HEADER_BYTES..PAGE_BYTES).filter(|offset| intact_bytes[start + offset] != 0));
        let step = cell_offsets.len() / 40 + 1;
        for offset in (0..HEADER_BYTES).chain(cell_offsets.into_iter().step_by(step)) {
            fs::remove_dir_all(directory).unwrap();
            copy_directory(&intact_directory, directory);
            let mut bytes = intact_bytes.clone();
            // Clearing the lowest set bit lowers a count of cells.
            let bit = match bytes[start + offset] {
                byte @ 1.. if offset < HEADER_BYTES => byte.trailing_zeros(),
                _ => generator.random_range(0..8),
            };
            bytes[start + offset] ^= 1 << bit;
            fs::write(&path, bytes).unwrap();
            // This disk's syncs take no time.
            match FaultyDisk::new(directory).run_with_disk(None, || read_answers(&depot, is_running)) {
                Ok(answers) if answers == expected => {}
                Ok(answers) => failures.push(format!("{name}, offset {offset}, bit {bit}: {answers:?}")),
                Err(_) => error_count += 1,
            }
        }
    }
    assert!(failures.is_empty() && error_count > 100, "{error_count} errors; expected {expected:?}: {failures:#?}");
}
