-- Format version 1. Every `data` value ends with a CRC-32 of the row's key and of the bytes before the CRC.

CREATE TABLE identity (chain_id BLOB NOT NULL, depot INTEGER NOT NULL) STRICT;

-- At most one row, with key 0.
CREATE TABLE voting_state (key INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;

-- Every height from 1 that is not in a gap.
CREATE TABLE blocks (height INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;

-- The heights that an installed checkpoint skipped, by the last of them.
CREATE TABLE gaps (height INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;

-- The verified part of the checkpoint that the node is downloading, in pieces. They have no CRC: the core
-- verifies them again.
CREATE TABLE download (number INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;

-- The signers of the heights after `height`: a row for the genesis and for each block that changes them, in a gap too.
-- `proof` has a CRC like `data`, and is NULL for the genesis.
CREATE TABLE committees (height INTEGER PRIMARY KEY, hash BLOB NOT NULL, proof BLOB, data BLOB NOT NULL) STRICT;

-- This depot's entries. `id` is NULL for those that the node generated.
CREATE TABLE submissions (
    ticket INTEGER PRIMARY KEY,
    id TEXT UNIQUE,
    is_pending INTEGER NOT NULL,
    data BLOB NOT NULL
) STRICT;
CREATE INDEX pending_submissions ON submissions (ticket) WHERE is_pending;

-- This depot's committed entries that no submission explains, each with the last height at which it appears.
CREATE TABLE orphans (entry BLOB PRIMARY KEY, height INTEGER NOT NULL) STRICT, WITHOUT ROWID;
