# A book quantity does not tell when goods were counted

A count may carry `book_quantity`, the ledger's figure on its sheet. The node took the count's time from that figure, and was wrong three ways.

| Trigger | Attempt | Result |
|---|---|---|
| The figure recurs, and an old sheet is entered eight days later | Compare readings of 35 days instead of 7, if a standing count found the same difference | It refused a current count of a tank that is refilled to one level and loses 2 l each time. Undone. |
| The same | Ask whenever the ledger has shown the figure more than once | Kept |
| An entry was pending when the figure was read | Record each read of the stock at the node, and ask about the entries that were pending then | It missed a read at another depot's node, if this node had shown the figure earlier |
| The same | Ask about each entry that was accepted before the figure changed | Not built. A node that lags, or a page that stays open, shows the figure for any time after that. |

**Decision.** The figure is only a lower bound: the count is no older than the ledger's first showing of it. The node asks once about all entries of
those goods since, unless their dates precede that. The record of reads is deleted, with its calls in four routes and a field of each submission.

**Cost.** A program that sends only `book_quantity` gets `counted_entries` whenever the goods have moved since, and `newer_count` where it used to be
refused as superseded. `after_sequence`, which the console and the sheets send, has no such question.
