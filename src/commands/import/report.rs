//! Prints what an import would do, or has done.

use anyhow::ensure;
use serde_json::json;
use slotledger_http_api::{EntryReply, EntryStatus};
use slotledger_ledger::{Catalog, EntryKind, MovementKind, Quantity, Question};
use slotledger_records::import::{Differences, Plan, PlanInput};

use super::submitter::RowResult;
use crate::output::{format_quantity, print_diagnostic, print_json, print_line};

/// Lists the rows of `plan` by their relation to the ledger, followed by the first `question` that an import would ask.
pub(super) fn print_plan(
    plan: &Plan,
    input: PlanInput,
    question: Option<&Question>,
    is_json: bool,
) -> anyhow::Result<()> {
    let Differences { matching, changed, removed, unmatched } = &plan.differences;
    let unchanged_rows = plan.kept_rows.iter().filter(|row| row.is_unchanged);
    let unchanged = &Vec::from_iter(
        unchanged_rows
            .map(|row| format!("line {} is {}", row.line, input.submissions[row.entry_index].describe(input.catalog))),
    );
    let new = &Vec::from_iter(plan.steps.iter().map(|step| step.describe_entry(input.catalog)));
    let lists = [
        ("new", new),
        ("unchanged", unchanged),
        ("matching", matching),
        ("changed", changed),
        ("removed", removed),
        ("unmatched", unmatched),
    ];
    if is_json {
        let mut report = json!({"question": question});
        lists.iter().for_each(|(name, list)| report[name] = json!(list));
        return print_json(&report);
    }
    for (name, list) in lists {
        list.iter().try_for_each(|description| print_line(format!("{name}: {description}")))?;
    }
    print_line(Vec::from_iter(lists.iter().map(|(name, list)| format!("{} {name}", list.len()))).join(", "))?;
    question.inspect(|question| print_diagnostic(format!("note: an import will ask this first. {}", question.text)));
    Ok(())
}

/// Prints `results` in line order, and fails unless all are applied.
pub(super) fn print_results(mut results: Vec<RowResult>, catalog: &Catalog, is_json: bool) -> anyhow::Result<()> {
    results.sort_by_key(|result| result.line);
    let (mut applied_count, mut repeat_count, mut failure_count, mut reversal_count) = (0, 0, 0, 0);
    for RowResult { line, name, reply, is_repeat } in &results {
        let failure = reply.as_ref().and_then(|reply| match reply.status {
            EntryStatus::Unknown => Some("unknown: the node lost the result; import the file again".to_owned()),
            _ if reply.is_applied() => None,
            _ => Some(format!("rejected: {}", reply.verdict.reason.as_deref().unwrap_or_default())),
        });
        match failure {
            Some(failure) => {
                failure_count += 1;
                print_diagnostic(format!("{name}: {failure}"));
            }
            None if line.is_none() => reversal_count += 1,
            None if *is_repeat => repeat_count += 1,
            None => applied_count += 1,
        }
    }
    let replies = Vec::from_iter(results.iter().filter_map(|result| result.reply.as_ref()));
    if replies.iter().any(|reply| reply.verdict.reason.is_some()) {
        print_diagnostic(
            "note: --retry-rejected submits rejected rows again; add --late for goods that are already gone",
        );
    }
    if is_json {
        print_json(&json!({
            "applied_count": applied_count, "repeat_count": repeat_count, "failure_count": failure_count,
            "reversal_count": reversal_count, "entries": replies,
        }))?;
    } else {
        let reversals = if reversal_count > 0 { format!(", {reversal_count} reversed") } else { String::new() };
        print_line(format!(
            "{applied_count} applied, {repeat_count} imported earlier, {failure_count} rejected or unknown{reversals}"
        ))?;
        for result in results.iter().filter(|result| !result.is_repeat) {
            if let Some(text) = result.reply.as_ref().and_then(|reply| describe_difference(reply, catalog)) {
                print_line(format!("{}: {text}", result.name))?;
            }
        }
    }
    ensure!(failure_count == 0, "{failure_count} of {} entries are not confirmed as applied", results.len());
    Ok(())
}

/// Returns text such as `counted 930 kg of rice, a difference of -2 kg`, if `reply` is of a count that found one.
fn describe_difference(reply: &EntryReply, catalog: &Catalog) -> Option<String> {
    let entry = Some(&reply.entry).filter(|entry| entry.kind == EntryKind::Count)?;
    let (Some(item), &Some(Quantity::BaseUnits(quantity))) = (&entry.item, &entry.quantity) else { return None };
    let adjustments = reply.movements.iter().flatten().filter(|it| it.kind == MovementKind::CountAdjustment);
    let difference = Some(adjustments.map(|movement| movement.quantity).sum::<i64>()).filter(|&sum| sum != 0)?;
    Some(format!(
        "counted {} of {item}{}, a difference of {}{}",
        format_quantity(catalog, item, quantity),
        entry.lot.as_ref().map(|lot| format!(" in lot {lot}")).unwrap_or_default(),
        if difference > 0 { "+" } else { "" },
        format_quantity(catalog, item, difference),
    ))
}
