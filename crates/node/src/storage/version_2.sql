-- What format version 2 adds to `schema.sql`, beside `activity.sql`.

-- Single values: `is_last_sender`, and the counters of `counters.rs`.
CREATE TABLE variables (name TEXT PRIMARY KEY, data BLOB NOT NULL) STRICT, WITHOUT ROWID;

-- A checksum cannot show that a row is missing from a result, and a missing row would let an entry apply twice. So
-- each such lookup runs on two b-trees, whose results must agree.
CREATE INDEX submission_ids_copy ON submissions (id);
CREATE INDEX pending_submissions_copy ON submissions (ticket) WHERE is_pending;
CREATE INDEX orphans_copy ON orphans (entry, height);
