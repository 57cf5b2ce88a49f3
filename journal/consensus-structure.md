# Ownership of the consensus state

**Decision.** `peers`, `voting`, `election`, `dissemination`, `catch_up` and `mempool` own their state. Eight files mutate
`Node`, where 16 did, and the largest file has 567 lines.

**Check.** For five scenarios, the simulator's record of a seed was identical byte for byte before and after the split.
