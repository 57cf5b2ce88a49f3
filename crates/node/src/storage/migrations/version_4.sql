-- What format version 4 adds.

-- Each occurrence of an entry in `orphans`, encoded as a submission without id. The tickets are this table's own.
-- The entry's row in `effects` has ticket 0.
CREATE TABLE orphan_entries (ticket INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;

-- Like `search_keys`, for `orphan_entries`.
CREATE TABLE orphan_keys (key INTEGER, ticket INTEGER, PRIMARY KEY (key, ticket)) STRICT, WITHOUT ROWID;
