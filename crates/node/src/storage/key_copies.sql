-- What format version 5 adds for `copies.rs`: a second b-tree with the keys of each table that is searched.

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
