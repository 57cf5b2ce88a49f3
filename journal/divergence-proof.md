# Proving a divergence

A node whose software computes another result for a committed block must say so. It used to infer that from a served block that
failed its certificate, followed by 45 s of lag. A forged segment and an eclipse of 45 s therefore made an honest node report
`diverged`, refuse entries and mark its reads stale. A scripted test reproduced that.

| Option | Verdict |
|---|---|
| A longer timeout, or several mismatches | Rejected. The attacker chooses the duration and the count. |
| Mismatches from more than f senders | Rejected. Any member can forge a frame in any window. |
| Serve the certified header with the block | Sound, but `entries_hash` covers the salt and the outcomes, so all three would need a new kind of segment and a new read from disk. |
| **More than f signed results** | Chosen. An owner signs a hash of the block's batches and the start of its block hash, from what it already stores. |

Two details matter for soundness. The statement includes the signer's block hash, since the true entries with a forged certificate
are also a mismatch. And it does not use `Block::hash_entries`, which is equal for the true block and for that block with an added empty
batch, which no node can execute.

An attacker can still delay the diagnosis with false requests or many forged blocks. The proof is tested on one real node among
scripted peers; no simulated cluster has a node that really diverges.
