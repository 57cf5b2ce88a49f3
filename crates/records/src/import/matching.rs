//! Compares a file with the earlier entries in both directions: each row that is not booked under its own id with the
//! entries that it may repeat, and each entry of an earlier version with the file. See `journal/bug-import-versions.md`.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::{Date, Quantity};

use super::{
    claims::{Claims, EarlierLine, FIELD_INDEXES, Line, NewLine, QUANTITY_INDEX, Relation, are_compatible},
    documents::DocumentHashes,
    identity::{FileIdentity, ImportedEntry},
    options::{DepotState, ImportOptions},
    source::RowSource,
    submission::{Submission, SubmissionState},
    versions::{Versions, find_connected_files, mark_earlier_sheets, relate_lines},
};

/// An earlier entry that a row may repeat.
#[derive(Clone, Copy)]
pub(super) enum Match<'a> {
    /// It has the row's content, and the ids do not show two events.
    Equal(&'a Submission),
    /// No other row stands for it, so the row may be its edited form.
    Changed(&'a Submission),
}

/// What the ids alone tell about a row.
#[derive(Clone)]
pub(super) enum RowState<'a> {
    /// The submission under its id stands for it.
    Known(&'a Submission),
    /// The submission under its id has other content.
    Conflicting(&'a Submission),
    /// It may be submitted under this id. The submission is an earlier attempt that is not in effect.
    New(String, Option<&'a Submission>),
}

/// The differences between a file and the earlier entries.
pub(super) struct Comparison<'a> {
    /// For each entry of the file.
    pub matches: Vec<Option<Match<'a>>>,
    /// The standing entries of earlier versions for which the file has no row, each with the line of the row that had
    /// it, if that is known, and whether that row is cancelled.
    pub missing_entries: Vec<(&'a Submission, Option<(u64, bool)>)>,
    pub versions: Versions<'a>,
}

/// Compares `entries`, which have `states`, with `submissions`. From the entry at `first_new_index` on, an equal row is not a
/// shared one.
pub(super) fn compare_file<'a>(
    (entries, file): (&'a [ImportedEntry], &'a FileIdentity),
    states: &[RowState<'a>],
    submissions: &'a [Submission],
    options: &'a ImportOptions,
    first_new_index: Option<usize>,
) -> Comparison<'a> {
    let are_equal_rows_new = first_new_index.is_some();
    let mut matcher = Matcher {
        claims: create_claims(entries, file, states, submissions, first_new_index),
        depot: options.depot.as_ref(),
    };
    // A row may be any entry that was booked on or after its date, so the oldest rows take the oldest entries.
    let is_new =
        |new: &NewLine| first_new_index.is_some_and(|first| new.entry_index.is_none_or(|index| index >= first));
    matcher
        .claims
        .new_lines
        .sort_by_key(|new| (new.entry_index.is_none(), is_new(new), new.line.date.is_none(), new.line.date));
    mark_earlier_sheets(&mut matcher.claims, submissions);
    matcher.claim_equal_lines(true);
    matcher.claim_equal_lines(false);
    matcher
        .claims
        .new_lines
        .retain(|new| new.entry_index.is_none_or(|index| matches!(states[index], RowState::New(..))));
    let own_submissions = states.iter().filter_map(|state| match state {
        RowState::Known(earlier) | RowState::Conflicting(earlier) => Some(*earlier),
        RowState::New(_, earlier) => *earlier,
    });
    // An entry that was scanned or typed is no evidence of another version of the file.
    let equal_submissions = matcher.claims.iter_pairs().filter_map(|(new, earlier)| {
        let is_scan = new.entry.is_paper_issue() && earlier.is_counter_issue() || earlier.submission.has_random_id();
        (!is_scan && !is_new(new)).then_some(earlier.submission)
    });
    let named_submissions = submissions.iter().filter(|submission| file.find_row(submission).is_some());
    let shared_submissions = Vec::from_iter(own_submissions.chain(named_submissions).chain(equal_submissions));
    let mut versions = relate_lines(&mut matcher.claims, file, &shared_submissions, submissions);
    let conflicting_ids: HashSet<_> = (states.iter())
        .filter_map(|state| if let RowState::Conflicting(earlier) = state { Some(earlier.id.as_str()) } else { None })
        .collect();
    // No other row can replace an entry whose own row is cancelled.
    let mut cancelled_entries = Vec::new();
    for earlier in
        matcher.claims.earlier_lines.iter_mut().filter(|earlier| !earlier.is_claimed && !is_reversed(earlier))
    {
        if let row @ Some((_, true)) = file.find_row(earlier.submission) {
            earlier.is_claimed = true;
            cancelled_entries.push((earlier.submission, row));
        }
    }
    matcher.claim_changed_lines(&conflicting_ids);
    matcher.claim_renamed_file(file);
    let corrected_file = matcher.find_corrected_file();
    versions.parents.extend(corrected_file);

    let claims = matcher.claims;
    let mut matches = vec![None; entries.len()];
    for lines in claims.new_lines.chunk_by(|left, right| left.entry_index == right.entry_index) {
        let Some(entry_index) = lines[0].entry_index else { continue };
        let lines_by_priority = lines.iter().filter(|line| !line.is_equal).chain(lines);
        let earlier_index = lines_by_priority.filter_map(|line| line.earlier_index).next();
        let create_match = if lines.iter().all(|line| line.is_equal) { Match::Equal } else { Match::Changed };
        matches[entry_index] = earlier_index.map(|index| create_match(claims.earlier_lines[index].submission));
    }
    // A file with this name is an earlier version once a row may be the edited form of one of its rows.
    let is_named = |earlier: &&EarlierLine| earlier.relation == Relation::Name;
    let is_empty = entries.is_empty() && file.cancelled_entries.is_empty();
    let edited_lines =
        (claims.iter_pairs().filter(|(new, _)| !new.is_equal).map(|(_, earlier)| earlier).filter(is_named))
            .chain(claims.earlier_lines.iter().find(is_named).filter(|_| is_empty));
    let edited_files = edited_lines.filter_map(EarlierLine::get_file).chain(corrected_file);
    let edited_files = find_connected_files(edited_files, submissions);
    let missing_entries = list_missing_entries(&claims, file, cancelled_entries, &edited_files, are_equal_rows_new);
    Comparison { matches, missing_entries, versions }
}

fn create_claims<'a>(
    entries: &'a [ImportedEntry],
    file: &'a FileIdentity,
    states: &[RowState<'a>],
    submissions: &'a [Submission],
    first_new_index: Option<usize>,
) -> Claims<'a> {
    let new_entries = entries.iter().enumerate().filter(|&(index, _)| match states[index] {
        RowState::New(..) => true,
        // A row that this file booked beside an equal entry claims it again, or a repeat would give it to another row.
        RowState::Known(earlier) => {
            first_new_index.is_some_and(|first| index >= first) && earlier.source.iter().any(|it| it.file == file.hash)
        }
        RowState::Conflicting(_) => false,
    });
    let new_entries = (new_entries.map(|(index, entry)| (Some(index), entry)))
        .chain(file.cancelled_entries.iter().map(|entry| (None, entry)));
    let new_lines = new_entries.flat_map(|(entry_index, entry)| {
        let lines = Line::split_request(&entry.request, entry.date).into_iter();
        lines.map(move |line| NewLine { line, entry, entry_index, earlier_index: None, is_equal: false })
    });
    let known_submissions =
        || states.iter().filter_map(|state| if let RowState::Known(earlier) = state { Some(*earlier) } else { None });
    let known_ids: HashSet<_> = known_submissions().map(|earlier| &earlier.id).collect();
    let is_unknown = |submission: &&Submission| submission.was_accepted() && !known_ids.contains(&submission.id);
    let earlier_lines = submissions.iter().filter(is_unknown).flat_map(|submission| {
        let lines = Line::split_request(&submission.request, submission.get_stated_date()).into_iter();
        lines.map(move |line| EarlierLine {
            line,
            submission,
            relation: Relation::Unrelated,
            is_claimed: false,
            is_kept: false,
            may_have_any_id: submission.has_lost_id() && file.find_row(submission).is_none(),
            is_of_earlier_sheet: false,
        })
    });
    // A row must not silently bring back its own reversed entry.
    let is_available = |it: &EarlierLine| !is_reversed(it) || it.get_file().is_some() || it.submission.is_orphan();
    let mut earlier_lines = Vec::from_iter(earlier_lines.filter(is_available));
    if entries.iter().all(|entry| entry.date.is_none()) {
        earlier_lines.reverse();
    }
    let known_files = known_submissions().filter_map(|it| Some(it.source.as_ref()?.file.as_str()));
    let version_files = find_connected_files(known_files.chain([file.hash.as_str()]), submissions);
    // Those of a known version come first, then those of a file with this name, then other imported ones.
    earlier_lines.sort_by_cached_key(|earlier| {
        let source = earlier.get_source();
        let origin = (
            !earlier.get_file().is_some_and(|it| version_files.contains(it)),
            !source.is_some_and(|it| file.name.is_shared_with(it)),
        );
        (is_reversed(earlier), origin, source.is_none())
    });
    Claims { new_lines: new_lines.collect(), earlier_lines }
}

fn list_missing_entries<'a>(
    claims: &Claims<'a>,
    file: &FileIdentity,
    cancelled_by_id: Vec<(&'a Submission, Option<(u64, bool)>)>,
    edited_files: &HashSet<&str>,
    are_equal_rows_new: bool,
) -> Vec<(&'a Submission, Option<(u64, bool)>)> {
    let is_missing = |earlier: &&EarlierLine| {
        let is_edited = earlier.get_file().is_some_and(|hash| edited_files.contains(hash)) && !earlier.line.is_count();
        !earlier.is_claimed && !earlier.is_kept && !is_reversed(earlier) && (earlier.needs_row() || is_edited)
    };
    let cancelled_pairs = claims.iter_pairs().filter(|(new, earlier)| {
        let is_other_event = are_equal_rows_new && earlier.relation != Relation::Version;
        new.entry_index.is_none() && !is_reversed(earlier) && !is_other_event
    });
    let cancelled_entries = cancelled_pairs.map(|(new, earlier)| (earlier.submission, Some((new.entry.line, true))));
    let mut removed_entries = Vec::from_iter(claims.earlier_lines.iter().filter(is_missing).map(|it| it.submission));
    removed_entries.sort_by_key(|submission| submission.sequence.unwrap_or(u64::MAX));
    let mut listed_submissions = HashSet::<*const Submission>::new();
    (cancelled_by_id.into_iter().chain(cancelled_entries))
        .chain(removed_entries.into_iter().map(|submission| (submission, file.find_row(submission))))
        .filter(|(submission, _)| listed_submissions.insert(*submission))
        .collect()
}

struct Matcher<'a> {
    claims: Claims<'a>,
    depot: Option<&'a DepotState>,
}

impl<'a> Matcher<'a> {
    /// Two different ids name two events, so equal content matters only if one side has no id, or has lost a part of it.
    /// A random id is no id, but only on the day of the event. With `is_by_date`, pairs only dated rows with entries of their dates.
    fn claim_equal_lines(&mut self, is_by_date: bool) {
        let (claims, depot) = (&mut self.claims, self.depot);
        let has_date = |new: &NewLine, earlier: &EarlierLine| {
            !is_by_date || new.entry_index.is_some() && is_of_same_day(new, earlier, None)
        };
        let is_equal = |new: &NewLine, earlier: &EarlierLine| {
            has_date(new, earlier)
                && !new.entry.has_other_date(earlier.submission)
                && may_be_booked_as(new, earlier, depot, earlier.submission.is_orphan())
                && is_same_line(new, earlier, depot)
        };
        let is_equal_that_day = |new: &NewLine, earlier: &EarlierLine| {
            has_date(new, earlier)
                && is_of_same_day(new, earlier, depot)
                && new.entry_index.is_some()
                && is_same_line(new, earlier, depot)
        };
        // The hash of a row's content does not change with the size of a pack.
        claims.claim_lines(
            |earlier| earlier.get_source().filter(|source| source.is_derived)?.content.as_deref(),
            |new| new.entry.identity.file_hash.as_ref().map(|_| new.entry.identity.content_hash.as_str()),
            is_equal,
        );
        let get_key = |new: &NewLine| Some(new.line.key);
        claims.claim_lines(|earlier| earlier.submission.is_derived().then_some(earlier.line.key), get_key, is_equal);
        claims.claim_lines(
            |earlier| Some(earlier.line.key),
            |new| new.entry.identity.is_derived().then_some(new.line.key),
            is_equal,
        );
        claims.claim_lines(|earlier| earlier.may_have_any_id.then_some(earlier.line.key), get_key, is_equal);
        // A handover on paper may also have been scanned or typed, under an id that the sheet cannot have.
        claims.claim_lines(
            |earlier| Some(earlier.line.key),
            |new| new.entry.is_paper_issue().then_some(new.line.key),
            is_equal_that_day,
        );
        claims.claim_lines(
            |earlier| earlier.submission.has_random_id().then_some(earlier.line.key),
            |new| (!new.line.is_count()).then_some(new.line.key),
            is_equal_that_day,
        );
        // A sender's reference names one waybill under any id.
        let get_waybill_line = |line: &Line<'a>| Some((line.request.reference.as_deref()?, line.key));
        claims.claim_lines(
            |earlier| get_waybill_line(&earlier.line),
            |new| get_waybill_line(&new.line),
            |new, earlier| {
                is_equal(new, earlier)
                    || !is_by_date && new.entry.identity.is_reference && is_same_line(new, earlier, depot)
            },
        );
        // A spreadsheet turns `0041` into `41`, and `--id-prefix` can be forgotten.
        for prefix_count in 0..=1 {
            claims.claim_lines(
                |earlier| {
                    let id = earlier.submission.id.splitn(prefix_count + 1, '/').nth(prefix_count)?;
                    Some((normalize_id(id), earlier.line.key))
                },
                |new| Some((normalize_id(&new.entry.id), new.line.key)),
                is_equal,
            );
        }
        for new in &mut claims.new_lines {
            new.is_equal = new.earlier_index.is_some_and(|index| {
                let EarlierLine { line: earlier, submission, .. } = &claims.earlier_lines[index];
                let (request, other) = (new.line.request, earlier.request);
                !new.entry.has_other_date(submission)
                    && are_compatible(request.expires_on, other.expires_on)
                    && are_compatible(request.reason_code, other.reason_code)
                    && are_compatible(request.loss_reason, other.loss_reason)
                    && are_compatible(request.book_quantity.as_ref(), other.book_quantity.as_ref())
            });
        }
    }

    /// Pairs each remaining row with the most similar standing line that it may replace. The closer the relation, the more
    /// the row may have changed.
    fn claim_changed_lines(&mut self, conflicting_ids: &HashSet<&str>) {
        let (claims, depot) = (&mut self.claims, self.depot);
        // A count with `book_quantity` replaces an earlier count of its goods, and keeps the movements since.
        let is_recount = |new: &NewLine| new.entry_index.is_some() && new.line.request.book_quantity.is_some();
        let recounts = claims.new_lines.iter().filter(|new| is_recount(new) && new.earlier_index.is_none());
        let recounted_goods: HashSet<_> = recounts.map(|new| (new.line.item, new.line.lot)).collect();
        for earlier in claims.earlier_lines.iter_mut().filter(|earlier| earlier.line.is_count()) {
            earlier.is_claimed |= recounted_goods.contains(&(earlier.line.item, earlier.line.lot));
        }
        let may_replace = |new: &NewLine, earlier: &EarlierLine| {
            !is_reversed(earlier) && !is_recount(new) && may_be_edited_form(new, earlier, depot)
        };
        let may_replace_content = |new: &NewLine, earlier: &EarlierLine| {
            may_replace(new, earlier) && may_be_other_content(new, earlier) && !is_next_sheet(new, earlier)
        };
        let is_live = |new: &NewLine| new.entry_index.is_some();
        // These two filters only spare the comparison of each row with all earlier sheets.
        let unclaimed_lines = || claims.new_lines.iter().filter(|new| new.earlier_index.is_none());
        let first_date = unclaimed_lines().map(|new| new.line.date).min().flatten();
        let has_derived_row = unclaimed_lines().any(|new| new.entry.identity.is_derived());
        let is_recent =
            |earlier: &EarlierLine| first_date <= Some(earlier.submission.date.add_days(1)).max(earlier.line.date);
        let is_related = |earlier: &EarlierLine| earlier.relation < Relation::Unrelated && is_recent(earlier);
        let may_differ = |earlier: &EarlierLine| {
            let Submission { source, .. } = earlier.submission;
            let has_own_id = source.as_ref().is_some_and(|source| !source.is_derived);
            is_recent(earlier) && (has_derived_row || !has_own_id)
        };

        // A cancelled row comes first, or a new one would take its entry.
        claims.claim_lines(
            |earlier| {
                (is_related(earlier) || earlier.submission.is_orphan()).then(|| earlier.line.mask_key(QUANTITY_INDEX))
            },
            |new| (!is_live(new)).then(|| new.line.mask_key(QUANTITY_INDEX)),
            |new, earlier| {
                may_replace(new, earlier)
                    && may_be_other_content(new, earlier)
                    && !new.entry.has_other_date(earlier.submission)
            },
        );
        // The row's id, reference or date was edited, or the ids were renumbered. The next sheet may repeat a few rows.
        let named_lines = claims.earlier_lines.iter().filter(|it| it.relation == Relation::Name && is_related(it));
        let named_keys: HashSet<_> = named_lines.map(|earlier| earlier.line.key).collect();
        let live_lines = || claims.new_lines.iter().filter(|new| is_live(new));
        let is_mostly_new =
            2 * live_lines().filter(|new| named_keys.contains(&new.line.key)).count() < live_lines().count();
        claims.claim_lines(
            |earlier| is_related(earlier).then_some(earlier.line.key),
            |new| is_live(new).then_some(new.line.key),
            |new, earlier| {
                let is_other_sheet = earlier.relation == Relation::Name
                    && have_own_ids(new, earlier)
                    && (new.line.date.is_none() || new.line.date != earlier.line.date);
                may_replace(new, earlier) && !is_other_sheet && !(is_mostly_new && is_next_sheet(new, earlier))
            },
        );
        // A row with other content under the entry's id has its own message.
        for earlier in &mut claims.earlier_lines {
            earlier.is_claimed |= conflicting_ids.contains(earlier.submission.id.as_str());
        }
        for field_index in FIELD_INDEXES {
            // The file of an entry whose id is lost may have had this name.
            claims.claim_lines(
                |earlier| {
                    ((is_related(earlier) || earlier.submission.is_orphan()) && may_differ(earlier))
                        .then(|| earlier.line.mask_key(field_index))
                },
                |new| is_live(new).then(|| new.line.mask_key(field_index)),
                may_replace_content,
            );
        }
        // A household rarely collects one item twice in a day.
        let get_visit = |line: &Line| line.request.household.map(|_| line.mask_key(QUANTITY_INDEX));
        claims.claim_lines(
            |earlier| get_visit(&earlier.line).filter(|_| !is_reversed(earlier)),
            |new| get_visit(&new.line).filter(|_| is_live(new)),
            |new, earlier| {
                (earlier.submission.is_derived() || new.entry.is_paper_issue()) && is_of_same_day(new, earlier, depot)
            },
        );
        // Two files without ids rarely describe the same goods, party and date.
        let get_dated_event = |line: &Line, date: Option<Date>| {
            let is_readable = |date: &Date| *date > Date::from_epoch_days(0);
            date.filter(|date| !line.is_count() && is_readable(date)).map(|date| (line.mask_key(QUANTITY_INDEX), date))
        };
        claims.claim_lines(
            |earlier| {
                let source = earlier.get_source().filter(|source| source.is_derived && !is_reversed(earlier))?;
                // An older date may be a part of the form.
                let hint_date = source.hint_date.filter(|date| earlier.submission.submitted_on <= date.add_days(1));
                get_dated_event(&earlier.line, earlier.line.date.or(source.possible_date).or(hint_date))
            },
            |new| get_dated_event(&new.line, new.entry.get_earliest_date()).filter(|_| is_live(new)),
            |NewLine { line, .. }, EarlierLine { line: other, .. }| {
                let [reference, other_reference] = [line, other].map(|line| line.request.reference.as_ref());
                are_compatible(line.lot, other.lot)
                    && are_compatible(line.request.counterparty, other.request.counterparty)
                    && (line.key == other.key || are_compatible(reference, other_reference))
            },
        );
        // A sender's reference names one waybill under any id.
        let get_waybill_line =
            |line: &Line<'a>| Some((line.request.reference.as_deref()?, line.mask_key(QUANTITY_INDEX)));
        claims.claim_lines(
            |earlier| get_waybill_line(&earlier.line),
            |new| get_waybill_line(&new.line).filter(|_| is_live(new)),
            |new, earlier| may_replace(new, earlier) && are_compatible(new.line.lot, earlier.line.lot),
        );
        claims.claim_lines(
            |earlier| earlier.line.request.reference.as_deref(),
            |new| new.line.request.reference.as_deref().filter(|_| is_live(new) && new.entry.identity.is_reference),
            may_replace,
        );
        // A correction keeps the number of its delivery note, which may gain or lose a suffix. A depot's waybill may be
        // confirmed in several parts.
        for (is_earlier_stem, is_new_stem) in [(false, false), (false, true), (true, false)] {
            claims.claim_lines(
                |earlier| {
                    let RowSource { document, document_stem, .. } = earlier.get_source()?;
                    if is_earlier_stem { document_stem } else { document }.as_deref()
                },
                |new| {
                    let DocumentHashes { number, stem } = &new.entry.identity.document;
                    if is_new_stem { stem } else { number }.as_deref().filter(|_| {
                        is_live(new) && new.line.request.waybill.is_none() && new.line.request.reference.is_none()
                    })
                },
                |new, earlier| {
                    may_replace(new, earlier)
                        && may_be_other_content(new, earlier)
                        && new.line.key[0] == earlier.line.key[0]
                },
            );
        }
        // Release 0.1.0 booked each bin as a count of its own.
        let get_released_count = |earlier: &EarlierLine| match earlier.line.quantity {
            Some(&Quantity::BaseUnits(quantity)) if earlier.line.is_count() && !is_reversed(earlier) => {
                let is_released =
                    earlier.get_source().map_or(earlier.submission.is_orphan(), RowSource::is_first_release);
                is_released.then(|| (earlier.line.mask_key(QUANTITY_INDEX), earlier.line.lot.cloned(), quantity))
            }
            _ => None,
        };
        let released_counts: HashSet<_> = claims.earlier_lines.iter().filter_map(get_released_count).collect();
        claims.claim_lines(
            get_released_count,
            |new| {
                let find_count = |figures: &[Option<u64>; 2]| {
                    let keys = figures.iter().flatten();
                    let mut keys =
                        keys.map(|&figure| (new.line.mask_key(QUANTITY_INDEX), new.line.lot.cloned(), figure));
                    keys.find(|key| released_counts.contains(key))
                };
                let counts: Option<Vec<_>> = new.entry.identity.count_figures.iter().map(find_count).collect();
                counts?.pop().filter(|_| is_live(new))
            },
            |new, earlier| may_be_booked_as(new, earlier, depot, false),
        );
        // Release 0.1.0 ignored a column of units, and its ids depend on the sizes of packs.
        claims.claim_lines(
            |earlier| {
                earlier.get_source().filter(|it| it.is_first_release()).map(|_| earlier.line.mask_key(QUANTITY_INDEX))
            },
            |new| new.entry.identity.unit_count.filter(|_| is_live(new)).map(|_| new.line.mask_key(QUANTITY_INDEX)),
            |new, earlier| match (new.entry.identity.unit_count, earlier.line.quantity) {
                (Some(count), Some(Quantity::BaseUnits(quantity))) => {
                    quantity.is_multiple_of(count) && may_replace(new, earlier)
                }
                _ => false,
            },
        );
        // Several fields were edited.
        claims.claim_lines(
            |earlier| {
                let is_file_row = earlier.relation <= Relation::Name
                    || earlier.relation < Relation::Unrelated && earlier.submission.is_orphan();
                (is_file_row && !earlier.is_kept && may_differ(earlier)).then_some(())
            },
            |new| is_live(new).then_some(()),
            may_replace_content,
        );
    }

    /// Pairs the rows of a file without ids that shares nothing with those of another such file of the same day, if the
    /// two differ in their quantities alone.
    fn claim_renamed_file(&mut self, file: &FileIdentity) {
        let (claims, depot) = (&mut self.claims, self.depot);
        let is_unpaired = |new: &NewLine| {
            new.entry_index.is_some()
                && new.earlier_index.is_none()
                && new.entry.identity.file_hash.is_some()
                && !new.line.is_count()
        };
        let Some(first_line) = claims.new_lines.first().filter(|_| claims.new_lines.iter().all(is_unpaired)) else {
            return;
        };
        let get_key = |line: &Line<'a>| (line.mask_key(QUANTITY_INDEX), line.lot, line.request.waybill);
        let mut keys_by_file = HashMap::<_, Vec<_>>::new();
        for earlier in claims.earlier_lines.iter().filter(|earlier| is_of_same_day(first_line, earlier, depot)) {
            let has_columns = earlier.get_source().is_some_and(|it| {
                it.columns.as_ref() == Some(&file.column_hash)
                    && are_compatible(it.document.as_ref(), first_line.entry.identity.document.number.as_ref())
            });
            if has_columns && earlier.relation == Relation::Unrelated && !is_reversed(earlier) {
                keys_by_file.entry(earlier.get_file()).or_default().push(get_key(&earlier.line));
            }
        }
        let mut keys = Vec::from_iter(claims.new_lines.iter().map(|new| get_key(&new.line)));
        keys.sort();
        keys_by_file.retain(|_, file_keys| {
            file_keys.sort();
            *file_keys == keys
        });
        claims.claim_lines(
            |earlier| keys_by_file.contains_key(&earlier.get_file()).then(|| get_key(&earlier.line)),
            |new| Some(get_key(&new.line)),
            |new, earlier| !is_reversed(earlier) && is_of_same_day(new, earlier, depot),
        );
    }

    /// Returns the newest file of this name in which a reversal has made room for one of the remaining rows.
    fn find_corrected_file(&self) -> Option<&'a str> {
        let depot = self.depot;
        let new_lines = self.claims.new_lines.iter().filter(|new| new.earlier_index.is_none());
        let new_lines = Vec::from_iter(new_lines.filter(|new| new.entry_index.is_some()));
        let is_corrected = |earlier: &&EarlierLine| {
            earlier.relation == Relation::Name
                && is_reversed(earlier)
                && new_lines.iter().any(|new| {
                    may_be_edited_form(new, earlier, depot)
                        && may_be_other_content(new, earlier)
                        && !is_next_sheet(new, earlier)
                })
        };
        self.claims.earlier_lines.iter().filter(is_corrected).max_by_key(|it| it.submission.sequence)?.get_file()
    }
}

fn is_reversed(earlier: &EarlierLine) -> bool {
    earlier.submission.state == SubmissionState::Reversed
}

fn have_own_ids(new: &NewLine, earlier: &EarlierLine) -> bool {
    !new.entry.identity.is_derived() && !earlier.submission.is_derived()
}

fn is_of_same_day(new: &NewLine, earlier: &EarlierLine, depot: Option<&DepotState>) -> bool {
    new.line.date.or(depot.map(|depot| depot.date)).is_some_and(|date| earlier.submission.may_have_date(date))
}

/// Returns whether two lines with one key may describe one event. A reversed entry has made room for any corrected row,
/// and a cancelled row says nothing about a scan.
fn is_same_line(new: &NewLine, earlier: &EarlierLine, depot: Option<&DepotState>) -> bool {
    let (request, other) = (new.line.request, earlier.line.request);
    let is_corrected = have_own_ids(new, earlier) && !earlier.may_have_any_id
        || new.line.lot != earlier.line.lot
        || (request.expires_on, request.reason_code, request.loss_reason, &request.book_quantity)
            != (other.expires_on, other.reason_code, other.loss_reason, &other.book_quantity)
        || new.entry.has_other_date(earlier.submission)
        || new.entry.is_charged_later(earlier.submission, depot);
    let is_typed = earlier.submission.has_random_id();
    !(is_reversed(earlier) && is_corrected || new.entry_index.is_none() && is_typed)
        && are_compatible(new.line.lot, earlier.line.lot)
        && are_compatible(request.counterparty, other.counterparty)
        && are_compatible(request.waybill, other.waybill)
        && are_compatible(request.reference.as_ref(), other.reference.as_ref())
}

/// Returns whether the dates allow that `earlier` booked the event of `new`. With `may_be_any_row`, the entry may be an
/// imported row of any date, even if it looks like a scan.
fn may_be_booked_as(new: &NewLine, earlier: &EarlierLine, depot: Option<&DepotState>, may_be_any_row: bool) -> bool {
    let submission = earlier.submission;
    let Some(date) = new.line.date else {
        let is_later = new.entry.unstated_date.cell_date > Some(submission.date) || earlier.is_of_earlier_sheet;
        return !(is_later && new.entry.has_other_date_key(submission));
    };
    // East of UTC, today's events can bear the ledger's next date.
    let may_be_ahead = may_be_any_row || depot.is_some_and(|depot| date > depot.date);
    let is_booked_before = date > submission.date.add_days(may_be_ahead.into());
    // A handover at the counter is another event than one on paper of another day, or one of an earlier ration period.
    let period = depot.and_then(|depot| depot.ration_periods.get(new.line.item));
    let is_other_period = new.line.request.household.is_some()
        && period.is_some_and(|period| date < period.start && period.start <= submission.submitted_on);
    let is_other_visit = (new.entry.is_on_paper || is_other_period)
        && earlier.is_counter_issue()
        && earlier.relation > Relation::Retry
        && !submission.may_have_date(date);
    earlier.line.date.is_some() && !new.entry.has_other_date(submission)
        || !is_booked_before && (may_be_any_row || !is_other_visit)
}

/// A count sets the stock, so a second one adds nothing unless it corrects the same sheet. A row with goods replaces no
/// reversal or flag of unknown origin.
fn may_be_edited_form(new: &NewLine, earlier: &EarlierLine, depot: Option<&DepotState>) -> bool {
    let is_same_sheet = earlier.relation != Relation::Name && earlier.relation != Relation::Unrelated;
    new.line.is_count() == earlier.line.is_count()
        && (earlier.submission.source.is_some() || new.line.item.is_empty() == earlier.line.item.is_empty())
        && (!new.line.is_count() || is_same_sheet || new.entry_index.is_none())
        && may_be_booked_as(new, earlier, depot, false)
}

/// Returns whether `new` may replace `earlier` although their keys differ. Two ids name two events. Outside the versions of one
/// file so do two references, unless their date is the same.
fn may_be_other_content(new: &NewLine, earlier: &EarlierLine) -> bool {
    let is_same_date = new.line.date.is_some() && new.line.date == earlier.line.date;
    let have_references = new.line.request.reference.is_some() && earlier.line.request.reference.is_some();
    let is_struck_out = new.line.quantity.is_none_or(|quantity| *quantity == 0.into());
    match earlier.relation {
        // A cancelled row with its quantity is the entry only if it is equal, or a part of a count.
        _ if new.entry_index.is_none() && !is_struck_out && !new.line.is_count() => false,
        Relation::Version => !have_own_ids(new, earlier),
        _ if earlier.submission.is_orphan() => true,
        Relation::Batch | Relation::Neighbour => !have_own_ids(new, earlier) && !earlier.submission.has_random_id(),
        _ => !have_own_ids(new, earlier) && (!have_references || is_same_date),
    }
}

/// Returns whether `new` is dated after `earlier`, in a file that has only its name in common with that one's.
fn is_next_sheet(new: &NewLine, earlier: &EarlierLine) -> bool {
    let earlier_date =
        earlier.line.date.or_else(|| earlier.get_source().and_then(|it| it.possible_date.or(it.hint_date)));
    let is_event_date = new.line.date.is_some() || new.entry.has_other_date_key(earlier.submission);
    earlier.relation == Relation::Name
        && is_event_date
        && earlier_date.is_some()
        && new.entry.get_earliest_date() > earlier_date
}

fn normalize_id(id: &str) -> String {
    id.trim_end_matches('~').trim_end_matches(".0").trim_start_matches(['\'', '0']).to_lowercase()
}
