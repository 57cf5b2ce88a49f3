-- What format version 6 adds.

-- A missing `data` has no checksum, and a damaged row can read as one. This index tells the two apart.
CREATE INDEX effects_without_data ON effects (sequence) WHERE data IS NULL;
