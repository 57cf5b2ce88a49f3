//! A count sets a depot's whole stock of an item or lot, so the rows that count parts of it must be added up first.

use std::collections::{BTreeMap, HashMap};

use slotledger_ledger::{EntryKind, EntryRequest, Item, LotCode, Quantity};

use super::{header::Header, identity::ImportedEntry};
use crate::import::{
    messages::Messages,
    read::words::{is_among, split_words},
};

/// The words of a bin's name that cover the other bins.
const ALL_BINS_WORDS: &str = "all both overall combined";

/// Adds up the counts of one item and lot in several bins, and removes blank counts.
pub(super) fn merge_counts(
    entries: Vec<ImportedEntry>,
    cancelled_entries: &[ImportedEntry],
    header: &Header,
    messages: &mut Messages,
) -> Vec<ImportedEntry> {
    if header.is_openboxes {
        check_omitted_lots(&entries, header, messages);
    }
    let has_arrival_dates = header.has_arrival_dates();
    let mut groups = Vec::<Vec<ImportedEntry>>::new();
    // By item and lot, the index of the last group of counts that no movement has followed.
    let mut open_groups = HashMap::<Option<String>, HashMap<Option<LotCode>, usize>>::new();
    for entry in entries {
        if entry.request.kind != EntryKind::Count {
            // A return or a reversal names no goods, so it may move any.
            let EntryRequest { kind, item, lot, .. } = &entry.request;
            let moves_any_goods = matches!(kind, EntryKind::Return | EntryKind::Reverse);
            for (_, lot_groups) in open_groups.iter_mut().filter(|(code, _)| moves_any_goods || *code == item) {
                // Rows that are sorted by their date of arrival say nothing about the order of the counts.
                lot_groups.retain(|counted_lot, _| has_arrival_dates || lot.is_some() && lot != counted_lot);
            }
            groups.push(vec![entry]);
            continue;
        }
        let lot_groups = open_groups.entry(entry.request.item.clone()).or_default();
        match lot_groups.get(&entry.request.lot).map(|&group_index| &mut groups[group_index]) {
            Some(group) if group[0].date == entry.date || group.iter().all(|other| other.bin != entry.bin) => {
                group.push(entry)
            }
            Some(group) if group[0].date > entry.date => {
                let message = format!("the count on line {} has a later date; sort the rows by date", group[0].line);
                messages.add_error(entry.line, message);
            }
            _ => {
                lot_groups.insert(entry.request.lot.clone(), groups.len());
                groups.push(vec![entry]);
            }
        }
    }
    check_omitted_bins(&groups, cancelled_entries, messages);
    groups.into_iter().filter_map(|group| merge_group(group, header, messages)).collect()
}

/// Adds an error for each of `groups` of counts that lacks a bin which the file names for its goods in the count before
/// it or in a cancelled one. It would set that bin to 0.
fn check_omitted_bins(groups: &[Vec<ImportedEntry>], cancelled_entries: &[ImportedEntry], messages: &mut Messages) {
    // By goods and bin, the last count of that bin so far, unless it found the bin empty.
    let mut bins_by_goods = HashMap::<_, BTreeMap<_, &ImportedEntry>>::new();
    let get_goods = |entry: &ImportedEntry| (entry.request.item.clone(), entry.request.lot.clone());
    for entry in cancelled_entries.iter().filter(|entry| entry.is_count() && entry.bin.is_some()) {
        bins_by_goods.entry(get_goods(entry)).or_default().insert(&entry.bin, entry);
    }
    for group in groups.iter().filter(|group| group[0].is_count()) {
        if group.iter().all(|entry| entry.bin.is_none() || entry.request.quantity.is_none()) {
            continue;
        }
        let bins = bins_by_goods.entry(get_goods(&group[0])).or_default();
        for entry in group {
            bins.remove(&entry.bin);
        }
        if let Some(other) = bins.values().next() {
            let message = format!(
                "the count sets the whole stock, but has no valid figure for the bin on line {}; count every bin, \
                 with no movement between their rows, and enter 0 for an empty one",
                other.line
            );
            messages.add_error(group[0].line, message);
        }
        *bins = group.iter().filter(|entry| is_stocked(&entry.request)).map(|entry| (&entry.bin, entry)).collect();
    }
}

pub(super) fn is_stocked(count: &EntryRequest) -> bool {
    match &count.quantity {
        Some(Quantity::Text(text)) => !text.starts_with("0 "),
        quantity => *quantity != Some(0.into()),
    }
}

fn merge_group(mut group: Vec<ImportedEntry>, header: &Header, messages: &mut Messages) -> Option<ImportedEntry> {
    let is_blank = |entry: &ImportedEntry| entry.request.kind == EntryKind::Count && entry.request.quantity.is_none();
    if group.iter().all(is_blank) {
        group.iter().for_each(|entry| {
            messages.add_notice(entry.line, "ignored: the quantity is blank, so nothing was counted")
        });
        return None;
    }
    if let Some(blank_entry) = group.iter().find(|entry| is_blank(entry)) {
        let message = "the quantity is blank, but another row counts the same goods; enter 0 if there are none";
        messages.add_error(blank_entry.line, message);
        return None;
    }
    group[0].bins = group.iter().flat_map(|entry| entry.bins.clone()).collect();
    if group.len() == 1 {
        return group.pop();
    }
    let mut lines_by_bin = HashMap::new();
    // OpenBoxes adds up the rows of one bin too.
    for entry in group.iter().filter(|_| !header.is_openboxes) {
        if let Some(line) = lines_by_bin.insert(&entry.bin, entry.line) {
            let remedy = match header.has_arrival_dates() {
                true => "add up the two stacks, or pass --column NAME=date if that column dates the counts",
                false => "keep one row, or name each row's place in a column bin",
            };
            let message = format!("line {line} counts the same goods; {remedy}");
            messages.add_error(entry.line, message);
        }
    }
    // OpenBoxes has a bin without a name, and no totals.
    let names_no_bin = |entry: &&ImportedEntry| {
        entry.bin.as_ref().is_none_or(|bin| split_words(bin).iter().any(|word| is_among(word, ALL_BINS_WORDS)))
    };
    if let Some(entry) = group.iter().find(names_no_bin).filter(|_| !header.is_openboxes && lines_by_bin.len() > 1) {
        let message = "the row names no single bin, so it may be the sum of the others; remove it, or name its bin";
        messages.add_error(entry.line, message);
    }
    group.into_iter().reduce(|mut sum, part| {
        let result = add_part(&mut sum, &part, header);
        messages.record_result(part.line, result);
        sum
    })
}

/// Returns `quantity` in base units, or without an `item` its number and its unit.
fn split_count(quantity: &Quantity, item: Option<&Item>) -> Result<(u64, Option<String>), String> {
    match (item, quantity) {
        (Some(item), _) => quantity.to_base_units(item).map(|number| (number, None)).map_err(|error| error.to_string()),
        (None, Quantity::BaseUnits(number)) => Ok((*number, None)),
        (None, Quantity::Text(text)) => (text.split_once(' '))
            .and_then(|(number, unit)| Some((number.parse().ok()?, Some(unit.to_owned()))))
            .ok_or_else(|| format!("adding {text:?} to another count needs the item from a catalog; pass --genesis")),
    }
}

fn add_part(sum: &mut ImportedEntry, part: &ImportedEntry, header: &Header) -> Result<(), String> {
    let (line, request) = (sum.line, &mut sum.request);
    let item = request.item.as_deref().and_then(|code| header.options.find_item(code));
    let add_quantities = |left: &Option<Quantity>, right: &Option<Quantity>| {
        let split = |quantity| split_count(quantity, item);
        match (left.as_ref().map(split).transpose()?, right.as_ref().map(split).transpose()?) {
            (None, None) => Ok(None),
            (Some((left, unit)), Some((right, other_unit))) if unit == other_unit => {
                let number = left.saturating_add(right);
                Ok(Some(unit.map_or(number.into(), |unit| Quantity::Text(format!("{number} {unit}")))))
            }
            _ => Err(format!("line {line} counts the same goods, so both rows need the same figures and units")),
        }
    };
    if request.book_quantity.as_ref().is_some_and(|quantity| *quantity != 0.into())
        && request.book_quantity == part.request.book_quantity
    {
        return Err(format!(
            "book_quantity equals that on line {line}, so it may be each bin's or the depot's; merge the rows"
        ));
    }
    request.quantity = add_quantities(&request.quantity, &part.request.quantity)?;
    request.book_quantity = add_quantities(&request.book_quantity, &part.request.book_quantity)?;
    if !merge_field(&mut request.expires_on, part.request.expires_on)
        || !merge_field(&mut request.reason_code, part.request.reason_code)
    {
        return Err(format!("line {line} counts the same goods with another expires_on or reason_code"));
    }
    if (sum.date, request.after_sequence) != (part.date, part.request.after_sequence) {
        return Err(format!(
            "line {line} counts another bin on another date or sheet, and goods may have moved between them"
        ));
    }
    sum.include_time(part.time);
    Ok(())
}

/// Fills in `field` if it is empty. Returns whether it agrees with `value`.
fn merge_field<T: Copy + PartialEq>(field: &mut Option<T>, value: Option<T>) -> bool {
    value.is_none_or(|value| *field.get_or_insert(value) == value)
}

/// OpenBoxes sets every lot of a counted product to 0 unless the sheet counts it. This ledger would keep such a lot.
fn check_omitted_lots(entries: &[ImportedEntry], header: &Header, messages: &mut Messages) {
    for (code, lot) in header.options.depot.iter().flat_map(|depot| &depot.lots) {
        let is_item_count = |entry: &&ImportedEntry| {
            entry.request.quantity.is_some()
                && entry.request.item.as_ref().is_some_and(|item| item.eq_ignore_ascii_case(code))
        };
        let mut counts = entries.iter().filter(is_item_count).peekable();
        if let Some(line) = counts.peek().map(|entry| entry.line)
            && counts.all(|entry| entry.request.lot.as_ref() != Some(lot))
        {
            let message = format!(
                "the depot holds lot {lot} of {code}, which OpenBoxes would count as 0; add a row with its count"
            );
            messages.add_error(line, message);
        }
    }
}
