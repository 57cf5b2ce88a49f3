# Hiding the two syncs of a vote

## Problem

On a field computer a sync takes 200 ms. Rule V6 needs two in a row before each vote, so every poll paused for about 430 ms, and
an entry waits for three polls. A busy depot's vote also queued behind the sync of a clerk's entry.

The roofline is no pause: the collection of the next block and its proposal take 900 ms, in which the disk is nearly idle.

## Options

| Option | Result |
|---|---|
| Sync the database and the vote record at the same time | Not built. It saves one sync at best, and none if one SD card runs them in turn. A crash can leave a lock in the record without its block, at every node of a power cut. |
| Sync only the vote record for a vote | Not built. A restored record beside an intact database would then hide a vote. |
| Store the finalize vote when the certificate arrives, with an unknown child | Chosen |

All of a finalize vote but its child is known one plan before the proposal. The *reservation* stores the vote with a child that no
block has. The order of the writes, their contents and their checks at a boot are as before. A restarted node is in the state of one that has
finalized the block and named some other child, which V3 and V5 allow, so the safety argument and the model check cover it.

The cost is that such a node names no child at that height. A leader that follows a failure asks for none anyway (V8).

The commit and the reservation share one transaction, which saves one of a round's two. The clerk's reply would then wait for the
vote record, so the node and the simulator now report a commit between the two syncs. The simulator can also cut the power between them, which it could not before.

## Results

`slow_host` with 235 s of load, stand-in signatures, seeds 61001 and 61002.

| | p50, s | p99, s |
|---|---|---|
| Before | 9.41 | 12.7 |
| Reservations | 8.60 | 12.0 |

With inline proposals, the idle time of a poll falls from 419 to 177 ms, and a round from 3.15 to 2.80 s. The leader shortens the pause only
on a channel that is not degraded, since many nodes otherwise get the certificate with the proposal.

With all the other changes to a round, the untuned seeds 81001 to 81010 have a median p99 of 10.0 s, and the worst 10.5 s.

`search --size disks` passes 300 of 300 seeds.

## What remains

A lock needs its notarization on disk. In 30% of the rounds, the certificate lacks the vote of a depot with an unsigned batch, and its
confirmation arrives only with the proposal. Those rounds still pause. A reservation on the incomplete certificate would let a power cut
lock every node on a block that can only be amended.

A short plan that publishes the confirmations ahead of the proposal was built and removed. It cut the idle time to 105 ms, but took most of that
itself: the round went from 2.80 to 2.77 s, and p99 from 10.24 to 10.27 s over three seeds. Owners' aggregates have since lowered the share of those rounds to 12%.
