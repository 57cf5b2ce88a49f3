# Large weights disable the block budget

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** Officers gave each of 25 depots weight 1,000. After a backlog of 1,500 receipts nothing committed again, under a
new leader every 10 s.

**Cause.** The fair share was a whole number of bytes per unit of weight, and at least 6. Each depot was therefore granted up to
6,000 bytes, whatever the budget and the lease allowed. Collecting them outlasted every term.

**Fix.** The share is a fraction, and the least share is per depot. The leader's own batch follows its weight too.

**Test.** `large_weights_do_not_lift_the_budget`.

**Cost.** None: with weight 1 the shares are the same.
