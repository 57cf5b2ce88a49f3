# A leader that fails on an idle ledger never recovers

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** The leader accepted an entry and was killed at the sync of its second vote. After its restart it stayed `recovering`
until another depot submitted something, for 360 s in two runs. After a pause in place of the kill, the entry stayed `pending`.

**Cause.** Only that node had the notarization of the block with its entry. It took the entry to be in flight, so it requested room
for neither it nor its boot entry. The next leaders knew no such block, had nothing to propose, and renewed their leases without it.

**Fix.** While the plan shows that the leader idles or only renews its lease, a node counts none of its entries as in flight (rule E5).
Offering them again is safe, since a batch continues its depot's sequence after the block that it follows.

**Rejected.** A timeout on the notarized block would make every depot request and appeal again in each stall. Reporting the block in
idle polls would let any liar make an idle leader fetch.

**Test.** `a_depot_requests_room_again_if_the_leader_lacks_the_notarized_block_with_its_entry`.

**Cost.** None measured.
