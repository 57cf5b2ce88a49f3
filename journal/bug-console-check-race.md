# Two devices passed the console's check at the same time

**Found by** a model acting as developer, by reading, and then shown in Chromium by holding one device's request.

**How it showed.** Two devices that had saved the same receipt or scan, as during an outage, both searched before either
submitted. Both entries applied. The later scan said "Do not hand over" and needed a reversal; the later receipt said "Recorded".

**Cause.** The search and the submission were two requests, and nothing tied one to the other.

**Fix.** Each try names the newest result of its search as `checked_id`. The node compares it in the step that admits the entry,
also with entries that are not synced yet, and answers 412 if the search would now find more. The console then checks again. A try
that the network delays is harmless for the same reason. This replaces the second search after a scan's commit.

The first condition covered every entry without a card. A tester's import of another item then got a receipt 412 for 75 s, with the
device's scans behind it. It now covers the entry's own items.

**Rejected.** `previous_id` covers all entries with a source, so a busy counter would make an import start again at each scan.

**Tests.** `crates/node/src/tests/conditions.rs`, and the three tests named "… once if …" and "… once although …" in
`tests/console/duplicates.test.js`, which fail without the fix. Two of them expected two entries and a red card before, and now expect one entry.

**Cost.** A scan's search precedes its prediction instead of running beside it, and two reads after its commit are gone.
