# A backup made of hard links founds the ledger again

**Found by** a model acting as tester, on unchanged processes. The bug is open, and has no test yet.

**How it showed.** Four depots back up their key directory with `cp -al` before `genesis join`. Three of them delete key and data, restore
the backup by hard links and join again, while the fourth is off. They commit a second block 1, in 3 of 3 runs. With copied files, nothing commits.

**Cause.** `record_join` unlinks the original `node.votes` without changing it, so another link to it still passes `is_original`.

**Untried fix.** Write the chain id to both slots of the original before removing it.
