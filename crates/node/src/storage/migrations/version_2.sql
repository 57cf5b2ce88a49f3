-- What format version 2 adds.

-- Single values: `is_last_sender`, and the counters of `counters.rs`.
CREATE TABLE variables (name TEXT PRIMARY KEY, data BLOB NOT NULL) STRICT, WITHOUT ROWID;

-- A checksum cannot show that a row is missing from a result, and a missing row would let an entry apply twice. So
-- each such lookup runs on two b-trees, whose results must agree.
CREATE INDEX submission_ids_copy ON submissions (id);
CREATE INDEX pending_submissions_copy ON submissions (ticket) WHERE is_pending;
CREATE INDEX orphans_copy ON orphans (entry, height);

-- The tables that are derived from the blocks and the submissions, for search and for the overview.

-- The cards and items of each submission. A card's key is its number, or a hash of its text with bit 62 set. An
-- item's key is -1 minus its index. An entry with items and no card also has the lowest integer as a key.
CREATE TABLE search_keys (key INTEGER, ticket INTEGER, PRIMARY KEY (key, ticket)) STRICT, WITHOUT ROWID;

-- The date and the stock movements of each committed submission or orphan. `data` is NULL if format version 1 stored it.
CREATE TABLE effects (sequence INTEGER PRIMARY KEY, ticket INTEGER NOT NULL, data BLOB) STRICT;

-- The reversed entries of this depot, each with the height of its reversal.
CREATE TABLE reversals (sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, data BLOB NOT NULL) STRICT;
CREATE INDEX reversals_by_height ON reversals (height);

-- The net quantity of each item that a depot handed over on a date, as booked since the last gap.
CREATE TABLE daily_issues (
    date INTEGER,
    depot INTEGER,
    data BLOB NOT NULL,
    PRIMARY KEY (date, depot)
) STRICT, WITHOUT ROWID;
