//! Reads from the movement feed which collections precede a theft.

use std::collections::BTreeMap;

use anyhow::Context;
use slotledger_client::{Client, FeedPosition};
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{FeedMovement, NodeStatus};
use slotledger_ledger::{
    AdminView, Card, Date, ItemIndex, KeptBasket, KeptCollections, MovementKind, Operation, Proposal,
};

use crate::commands::admin::preconditions::find_predicted_error;
use crate::output::print_diagnostic;

/// The feed is read backwards in steps of this many blocks.
const STEP_BLOCK_COUNT: u64 = 256;

/// Returns the operation that undoes the entries of `depot` from `first_sequence` on.
pub fn build_undoing(
    client: &Client,
    view: &AdminView,
    depot: NodeIndex,
    first_sequence: u64,
) -> anyhow::Result<Operation> {
    let create_operation = |kept_collections| Operation::UndoEntries { depot, first_sequence, kept_collections };
    let proposal = Proposal { nonce: view.next_nonce, effective_height: 0, operation: create_operation(None) };
    let has_entries = view.next_sequences.get(usize::from(depot)).is_some_and(|&sequence| sequence > first_sequence);
    if !has_entries || find_predicted_error(client, &[proposal])?.is_none() {
        return Ok(create_operation(None));
    }
    // An eviction must not fail because of this operation.
    let result = fetch_kept_collections(client, depot, first_sequence).inspect_err(|error| {
        print_diagnostic(format!("warning: cannot read the issues before entry {first_sequence}: {error:#}"));
    });
    Ok(create_operation(result.ok()))
}

fn fetch_kept_collections(client: &Client, depot: NodeIndex, first_sequence: u64) -> anyhow::Result<KeptCollections> {
    let NodeStatus { height: mut end_height, mut date, .. } = client.get_status()?;
    let (mut theft_date, mut has_earlier_entry, mut movements) = (date, false, Vec::new());
    while end_height > 0 && !(has_earlier_entry && date < theft_date) {
        let start_height = end_height.saturating_sub(STEP_BLOCK_COUNT);
        for movement in fetch_movements(client, start_height, end_height)?.into_iter().rev() {
            // A later block with an earlier date follows a set-back, which has corrected this one.
            date = date.min(movement.date);
            if movement.entry_depot != depot {
                continue;
            }
            has_earlier_entry |= movement.sequence < first_sequence;
            if !has_earlier_entry {
                theft_date = date;
            } else if date == theft_date {
                movements.push(movement);
            }
        }
        end_height = start_height;
    }
    group_issues(client, theft_date, movements.iter().rev())
}

/// Returns the movements above `start_height` and up to `end_height`.
fn fetch_movements(client: &Client, start_height: u64, end_height: u64) -> anyhow::Result<Vec<FeedMovement>> {
    let (mut position, mut movements) = (FeedPosition::Height(start_height), Vec::<FeedMovement>::new());
    loop {
        let page = client.get_movements(&position, 0)?;
        let is_last_page = !page.has_more || page.movements.last().is_some_and(|it| it.height >= end_height);
        movements.extend(page.movements.into_iter().filter(|movement| movement.height <= end_height));
        if is_last_page {
            return Ok(movements);
        }
        position = FeedPosition::Cursor(page.cursor);
    }
}

/// Returns the issues to households among the `movements` of `date` that none of those reverses.
fn group_issues<'a>(
    client: &Client,
    date: Date,
    movements: impl Iterator<Item = &'a FeedMovement>,
) -> anyhow::Result<KeptCollections> {
    let (catalog, mut issues) = (client.get_catalog()?, BTreeMap::<u64, (Card, Date, BTreeMap<ItemIndex, u64>)>::new());
    for FeedMovement { sequence, household, target_sequence, occurred_on, movement, .. } in movements {
        if let Some(target_sequence) = target_sequence {
            issues.remove(target_sequence);
        } else if let (Some(card), MovementKind::Issue | MovementKind::LateIssue) = (household, movement.kind) {
            let item = catalog.find_item(&movement.item).context("the feed has an item that is not in the catalog")?;
            let issued_on = occurred_on.map_or(date, |issued_on| issued_on.min(date));
            let (_, _, quantities) = issues.entry(*sequence).or_insert((*card, issued_on, BTreeMap::new()));
            *quantities.entry(item).or_default() += movement.quantity.unsigned_abs();
        }
    }
    let mut baskets = BTreeMap::<_, Vec<_>>::new();
    for (card, issued_on, quantities) in issues.into_values() {
        baskets.entry((issued_on, Vec::from_iter(quantities))).or_default().push(card);
    }
    Ok(KeptCollections {
        date,
        baskets: baskets
            .into_iter()
            .map(|((issued_on, lines), cards)| KeptBasket { issued_on, lines, cards })
            .collect(),
    })
}
