# What officers sign

A field test found five faults around proposals and depot names. They had three causes.

## The command copied some of the ledger's checks

`admin propose` checked what its author had thought of. A threshold of 3 with two officers passed, and failed only after the signatures had
travelled. So did a duplicate name, a changed unit and a recall of an item without lots.

| Option | Result |
|---|---|
| Add the missing checks to the command | Each new rule would need a second copy, and several need state that no endpoint shows. |
| Download the state and execute locally | Megabytes for each proposal |
| **The node executes the unsigned proposal on a copy of its state** | One endpoint, and no second copy of a rule |

A scheduled operation is only stored at its commit, so the prediction also runs it as if it were due, after the ones scheduled before
it. Heights and dates have no known order, so it is refused only if it fails in both orders. A register goes in parts of 150 households, to
stay within the limit on a request's body.

The ledger cannot know which nodes run. So the command checks one thing itself: the nodes that take part now must make the quorum after
the change. On four nodes, the third `add-depot` of a node that had not started stalled the ledger, and nothing could undo it. The same check
now covers `replace-key`, `suspend-depots`, `remove-depot` and `resume-depots`. It waits up to 10 s, since a depot that has missed one block is listed as lagging.

## The signed bytes have no units and no names

Officers read `"household_limit":10000` and depot indexes.

| Option | Result |
|---|---|
| A sentence that the coordinator's command writes into the file | It need not match the bytes. |
| Names and units inside the signed operation, checked by the ledger | The only real binding. It costs airtime for every operation, and a second form of each. Not built. |
| The genesis, which the chain id proves | It lacks every later item and name. |
| **The text is computed from the bytes and from a catalog in the file** | The fingerprint covers the text, and `submit` compares it with the ledger's catalog. |

A coordinator who bypasses `submit` can still show a wrong unit or name. So the text also has the signed number and the signed index.

## A name went by position

`genesis create --depots depots/*.pub` paired the shell's order with the catalog's. A key now goes to the depot that its path names. The
first version refused everything else, which broke `node-0/node.pub`. Paths that are numbered in order state their index, so they stay valid.

A depot without a name was shown as `depot 4`, which selected another depot that was named `Depot 4`. Refusing such names would not repair
a ledger that has them, and would change the results of old blocks. The shown name now avoids the collision. The test also found that `06`
selected a depot named `0 6`, because names are compared without spaces.
