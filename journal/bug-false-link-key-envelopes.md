# False link key envelopes halt the ledger for good

**Found by** a model acting as tester, on seven processes.

**How it showed.** One depot replaced the ciphertexts of its `rotate-link-key` by random bytes, and published it. Officers read the usual
text and approved. Each node opened another key, nothing committed again, and so officers could not rotate again.

**Cause.** The proposer's computer writes the envelopes. Officers and the ledger cannot read them, an envelope had no tag, and a node
adopted whatever it decrypted.

| Option | Verdict |
|---|---|
| Nodes that attest different keys for one epoch converge on one | With `f` liars and honest nodes split `f`, `f` and 1, no key has `f + 1` attesters, and liars can prove another key to each group. |
| A hash of the key in the rotation; a node with a false envelope keeps the former key and asks for a grant | A restarted or wiped node needs the former key, after any number of false rotations. That is a new record and a new kind of grant. |
| Seal the key to the officers too, who verify the envelopes | A new format for operations, and the proposal file would need the committee. The ledger would still halt on whatever officers sign without that program. |
| Nodes refuse to vote for the block | The honest depot that carries the last approval could never commit again. |
| **The ephemeral key derives from the link key, and each member seals again** | Chosen. It needs no byte on air, no stored state and no message. |

**Fix.** If one member's check passes, the rotation is exactly the sealing of one key, so every member's passes. Otherwise all take the hash
of the rotation as the key, also after a restart or a wipe. That key is no secret from the proposer, but neither is an honest rotation's.
An honest node refuses to predict such a proposal, so `admin publish`, `admin approve` and `admin submit` stop before it commits.

The first eight bytes of `recipients_hash` mark this form. Rule version 5 authorizes no other. A rotation that rule version 4 has
scheduled still applies, and is opened without the check.

The proposer knows the key in any case. So rule version 5 also refuses approvals of a proposal that evicts its own publisher. The ledger
cannot know which computer wrote a file, and a hostile member can pass any key on.

**Tests.** `members_hear_each_other_after_a_rotation_with_false_envelopes`, `all_members_open_one_key_whichever_envelopes_are_false` (all 128
patterns of seven), `depot_cannot_publish_its_own_eviction`.

**Cost.** One scalar multiplication for each member, at each rotation and each boot after one, on the core's thread. A rotation that is pending at
the upgrade must be proposed again.
