# Collecting and spreading entries over a lossy channel

## Problem

The leader misses 30% of the chunks, and each of 149 nodes misses another 30% of the proposal. The leader may transmit at
most 10% of the time. The channel can also lose a frame for everyone, fade for a second, or leave some links dead, and the
leader is not told which. Hostile nodes can fake any symptom.

## Collection

| Option | Result |
|---|---|
| Ask the missed depots again in further passes | Each pass needs a directive, 0.2 s. p99 15.1 s. |
| The leader lists what it missed, and relays forward it within the plan | p99 13.1 s, with the busiest depots last. Chosen. |
| Test chunks from the first windows | Polluters forged only the later ones. They are now chosen at random. |
| List every missed window in each request | Silent nodes' windows took a byte each of every forward frame. A lost 200-byte chunk then never fitted, and its depot missed the block. Later passes now list only gaps. |
| Another pass whenever entries seem to be missing | Liars kept every collection at five passes, 6 s. A depot that two passes rarely satisfy no longer justifies one: `mixed` went from 11.4–15.3 s per block to 10.2–10.9 s, together with the next section's evidence rule. |

## The proposal

`raptorq` and Reed-Solomon codes cannot be recoded by a relay that has not decoded, so the origin would send every symbol
and exceed its duty cycle. Relays therefore send random combinations of the sources that they heard.

A source that only one or two relays hear then fails at many nodes at once. Two coded symbols from the origin fixed that.

## Telling the channels apart

| Estimate | First try | What was wrong | Now |
|---|---|---|---|
| Frames that reach nobody | Chunks that no relay forwarded, and sources that no relay had | One overfull forward frame slowed four blocks. A new leader needed two collections, and was deposed first: `common_loss` took 100 s to its first block, and p99 was 22 to 250 s. | Votes that neither the leader nor a token brings. Under independent loss tokens add 30% of the votes, and under common loss none. p99 22 to 24 s. |
| The same, from the election | Always | Colliding elections look like common loss. | Only at a cold start. A successor inherits the estimates. |
| Lost sources | Believed above 20% | With 11 samples per block that is chance, and it cost 0.9 s for five blocks. Never believing it failed too: under a babbler one body failed three times running. | Believed with common loss, or after most nodes fail to decode. |
| Fading | Reports of failed decoding | Ten liars doubled the symbols. | Only from nodes that vote afterwards, and only if many relays hear nearly all sources. A hostile node can hide a frame but cannot protect one. |
| Terrain | Depots that the leader rarely hears | Eight hiding nodes faked it, and blocks took 14 s. | Also needs nearly perfect links. |

## Weak nodes in the valley

A node at an end of the valley may hear none of the eight relays.

| Option | Result |
|---|---|
| A helper repeats directives and sends symbols once the node lags | Kept. Alone it left a maximum of 145 s. |
| A helper for every node that needs a retry | Worse: four helpers were always active, and they evicted the one that was needed. |
| More symbols from the helper when the node is served | Failed repeatedly. The helper is far from the leader too, and had not decoded. |
| The node's best peer is the origin when it is served, and relays in its retries | Kept. |
| A leader at an end resigns | Kept. Such leaders miss 32 to 39% of the frames and central ones 17 to 24%, and every failing run of 14 had one. Late runs went from between 2 and 5 of 14 to 1 of 14. They remain when the successor is at an end too. |
