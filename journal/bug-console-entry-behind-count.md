# The console sent a saved entry after a count that included it

**Found by** a model acting as tester, in Chromium against real nodes.

**How it showed.** A device without a connection saved a receipt of 500 l. A supervisor counted the diesel on another device and
found them. The receipt was sent later, and the stock was 500 l too high. Confirmations, transfers and write-offs behaved alike.

**Cause.** The check for an earlier entry related a count to the entries before it, but not to those that reach the node after it.

**Fix.** The check holds the entry behind a count of its goods that its page had not shown. Only a count that the same device entered
before the dialog raises no question, so a delivery can follow it at once.

**Failed attempt.** The first fix accepted every count that the dialog found at Submit. A tester entered one while the dialog was
open. It also held a correction of an expiry date, which moves no goods.

**Tests.** The three about counts in `tests/console/check-scope.test.js`.
