-- What format version 5 adds.

-- The ticket in `orphan_entries` of each entry whose sequence number is known.
CREATE TABLE orphan_sequences (sequence INTEGER PRIMARY KEY, ticket INTEGER NOT NULL) STRICT;

-- The date under which `daily_issues` has a depot's issues from `sequence` up to that of the depot's next row.
CREATE TABLE issue_dates (
    depot INTEGER,
    sequence INTEGER,
    data BLOB NOT NULL,
    PRIMARY KEY (depot, sequence)
) STRICT, WITHOUT ROWID;

-- For the comparison of a request with the latest orphans.
CREATE INDEX orphans_by_height ON orphans (height);

-- For `copies.rs`: a second b-tree with the keys of each table that is searched.

CREATE INDEX submissions_copy ON submissions (ticket) WHERE id NOT NULL;
CREATE INDEX effects_copy ON effects (sequence, ticket);
CREATE INDEX reversals_copy ON reversals (sequence);
CREATE INDEX reversal_heights_copy ON reversals (height);
CREATE INDEX orphan_entries_copy ON orphan_entries (ticket);
CREATE INDEX orphan_sequences_copy ON orphan_sequences (sequence, ticket);
CREATE INDEX search_keys_copy ON search_keys (key, ticket);
CREATE INDEX orphan_keys_copy ON orphan_keys (key, ticket);

CREATE INDEX variables_copy ON variables (name);
CREATE INDEX gaps_copy ON gaps (height);
CREATE INDEX committees_copy ON committees (height);
CREATE INDEX daily_issues_copy ON daily_issues (date, depot);
CREATE INDEX issue_dates_copy ON issue_dates (depot, sequence);
CREATE INDEX orphan_heights_copy ON orphans (height);
