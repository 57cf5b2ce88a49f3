-- What format version 6 adds.

-- A missing `data` has no checksum, and a damaged row can read as one. This index tells the two apart.
CREATE INDEX effects_without_data ON effects (sequence) WHERE data IS NULL;

-- Each depot's usable stock at the start of a date, with the keys of `daily_issues`.
CREATE TABLE opening_stocks (
    date INTEGER,
    depot INTEGER,
    data BLOB NOT NULL,
    PRIMARY KEY (date, depot)
) STRICT, WITHOUT ROWID;
CREATE INDEX opening_stocks_copy ON opening_stocks (date, depot);
