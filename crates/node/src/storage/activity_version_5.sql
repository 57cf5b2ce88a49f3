-- What format version 5 adds to `activity.sql`.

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
