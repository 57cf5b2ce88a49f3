# The console showed HAND OVER without support

**Found by** a model acting as tester, in Chromium against seven nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A card stayed green, or turned green again, for a recalled lot without stock. | The check read only the lots in stock, and took a missing lot for a usable one. | For an empty lot the console reads `/v1/recalls/{item}`, and the expiry date from the depot's last entry that states it. |
| Tally threw an error after officers removed a pack, and the counter stayed on screen, frozen. | The shell stopped the old page's updates before it built the new page. | The old page is removed first. A queue that cannot be drawn is emptied. The sheet omits a ration that is no longer valid. |
| Green lasted 26 s without a check. | Cards were drawn only when a poll ended. | A timer draws them when the oldest check expires. |
| With 150 cards and 150 ms of latency, no card turned green again after a short outage. | One poll looked every card up in sequence, and had expired when it ended. | Each card has its own check. A poll looks up 24 cards concurrently, the newest first. |

Two siblings now say "Ask a supervisor": a card whose id the node has lost, once the ledger's reversal log no longer has its entry,
and any card at a node that marks its replies stale. If only the list of reversals is stale, each card is checked against the state.

A later tester found two more. A card stayed green at a node that knew that it was cut off, while its lot was recalled: a stale status now
ends the check. It also stayed green when its lot expired in a stall: an issue of a lot is now looked up every 5 s for `expired_lot`. Reading that
field from the first reply alone was tried first, and kept a card red after the date was corrected.

An issue whose reply has `exceeds_limit_on` is red for the same reason, and is looked up in the same way.

**Rejected:** remembering on the device that a lot was recalled. It misses a recall and a write-off during one outage, and a release.

**Tests:** `tests/console/revalidation.test.js` and `verdicts.test.js`. The tests of the four faults fail on 0.2.0.

**Cost:** one lookup for each new card, beside a request that was made anyway, and three more reads per block while a card has an empty lot.
