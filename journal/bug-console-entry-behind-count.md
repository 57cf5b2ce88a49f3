# The console sent a saved entry after a count that included it

**Found by** a model acting as tester, in Chromium against real nodes.

**How it showed.** A device without a connection saved a receipt of 500 l. A supervisor counted the diesel on another device and
found them. The receipt was sent later, and the stock was 500 l too high. Confirmations, transfers and write-offs behaved alike.

**Cause.** The check for an earlier entry related a count to the entries before it, but not to those that reach the node after it.

**Fix.** The check before each try holds the entry as "Not sent" behind a count of its goods that the dialog had not seen. A count
that precedes the dialog raises no question, so a delivery can follow a count at once.

**Test.** "holds a saved receipt if its item was counted since…" in `tests/console/duplicates.test.js`, which fails without the fix.
