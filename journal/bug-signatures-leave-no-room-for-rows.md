# Signatures leave a block no room for rows

**Found by** a model, in `random` with the seed 910099 and stand-in signatures: burst loss, 38 `replay` nodes and 8 spammers.

**How it showed.** The ledger committed 35 of 40 entries/s, and the busiest depots' entries waited for up to 138 s.

**Cause.** With several suspects on a degraded channel, every depot signs (rule B5). The headers and signatures of 100 batches took 87% of the lease's budget, and each depot got six bytes of rows.
A round took 10 s whatever it carried.

**Fix.** A block has at least a row byte for three bytes of overhead (rule F1). That run's longest wait is then 61 s. `signatures_that_fill_the_budget_leave_room_for_rows` is the test.

**Cost.** Such a block exceeds its budget by up to a third. The lease had about 3 s to spare in that run, and `trim_batches` still drops what no longer fits.
