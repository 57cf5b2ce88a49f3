//! A link makes an entry look as if a row had booked it: one that the user took for the row, or one whose id and source the
//! node has lost. The planner then needs no rule of its own for such a row.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use slotledger_ledger::EntryRequest;

use super::{
    entries::take_lines,
    source::RowSource,
    submission::{Movements, Submission, SubmissionState},
};

/// A row, and the entry that stands for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The entry's id at the node, or the empty string if it is lost.
    pub(super) entry_id: String,
    /// The entry's number, unless it was pending.
    pub(super) sequence: Option<u64>,
    /// The id under which the row was or would have been submitted.
    pub(super) id: String,
    pub(super) source: RowSource,
    /// The row's content, unless the row booked the entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) request: Option<EntryRequest>,
}

/// Returns `submissions` with `links` applied in order, each with its 1-based position in `submissions`.
pub(super) fn apply_links(submissions: Vec<Submission>, links: Vec<Link>) -> Vec<(usize, Submission)> {
    let mut links_by_index = HashMap::<usize, Vec<Link>>::new();
    if !links.is_empty() {
        let indexes_by_id: HashMap<_, _> = submissions.iter().map(|it| it.id.as_str()).zip(0..).collect();
        let indexes_by_sequence: HashMap<_, _> = submissions.iter().map(|it| it.sequence).zip(0..).collect();
        let mut linked_ids = HashSet::new();
        for link in links {
            let index = match link.sequence {
                Some(_) => indexes_by_sequence.get(&link.sequence),
                None => indexes_by_id.get(link.entry_id.as_str()),
            };
            let is_entry = |&&index: &&usize| submissions[index].is_orphan() || submissions[index].id == link.entry_id;
            // The node's own submission under the row's id takes precedence.
            if let Some(&index) = index.filter(is_entry)
                && !indexes_by_id.contains_key(link.id.as_str())
                && linked_ids.insert(link.id.clone())
            {
                links_by_index.entry(index).or_default().push(link);
            }
        }
    }
    let mut linked_submissions = Vec::with_capacity(submissions.len());
    for (index, submission) in submissions.into_iter().enumerate() {
        match links_by_index.remove(&index) {
            None => linked_submissions.push((index + 1, submission)),
            Some(links) => {
                linked_submissions.extend(split_entry(&submission, links).into_iter().map(|it| (index + 1, it)))
            }
        }
    }
    linked_submissions
}

/// Returns a submission for each of `links`, after one with the lines of `entry` that none of them has.
fn split_entry(entry: &Submission, links: Vec<Link>) -> Vec<Submission> {
    let mut parts = vec![entry.clone()];
    for Link { id, source, request, .. } in links {
        let request = request.unwrap_or_else(|| entry.request.clone());
        let mut movements = entry.movements.as_ref().map(|_| Vec::new());
        let items = take_lines(&mut request.clone()).into_iter().flatten().map(|line| Some(line.item));
        let mut items = Vec::from_iter(items);
        // A reversal, a return and a card's replacement name no goods.
        items.resize(items.len().max(1), None);
        for item in items {
            let moved = parts.iter_mut().find_map(|part| remove_line(part, item.as_deref()));
            movements.iter_mut().zip(moved).for_each(|(movements, moved)| movements.extend(moved));
        }
        let node_id = Some(entry.id.clone());
        parts.push(Submission { id, node_id, request, source: Some(source), movements, ..entry.clone() });
    }
    parts
}

/// Removes the first line of `item` from `part`, and returns the item's movements. Of the last line only the source remains.
fn remove_line(part: &mut Submission, item: Option<&str>) -> Option<Movements> {
    let has_item = |code: &String| item.is_none_or(|item| item.eq_ignore_ascii_case(code));
    let mut lines = take_lines(&mut part.request.clone()).unwrap_or_default();
    let index = lines.iter().position(|line| has_item(&line.item)).or(item.is_none().then_some(0));
    let index = index.filter(|_| !part.is_placeholder())?;
    let movements = part.movements.iter_mut().flat_map(|all| all.extract_if(.., |(code, ..)| has_item(code))).collect();
    if lines.len() > 1 {
        lines.remove(index);
        part.request.lines = Some(lines);
    } else {
        (part.id, part.state, part.sequence) = (Submission::PLACEHOLDER_ID.to_owned(), SubmissionState::Rejected, None);
    }
    Some(movements)
}
