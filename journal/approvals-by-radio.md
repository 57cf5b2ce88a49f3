# Approvals by radio

## Problem

A proposal travelled to the officers and back as files, a second one failed on its nonce, and a stolen node took four such
rounds. The text that officers read took its units and names from an unsigned copy of the catalog, which only `admin submit`
compared with the ledger's. Whoever edited that copy got signatures on "9 kg" that the ledger applied as 9,000 kg.

## What is signed

| Option | Verdict |
|---|---|
| The hash of the text | Every change of wording would be a change of the ledger's rules. |
| The hash of the whole catalog | Any change of any item would outdate every pending proposal. |
| The labels themselves, in the message | 20 to 90 bytes on air for each item or depot |
| No hash on air; the ledger derives it and verifies the signature over it | The ledger would decode keys before it has verified a signature, and the error could not name the cause. |
| **16 bytes of the hash of the labels that the operations name** | Chosen. The describer takes only the labels, so a forgotten label gives "depot 4" and never an unsigned name. |

The old message stays valid, because a proposal without labels is now shown in base units and indexes.

## Replay and conflicts

A published bundle keeps the nonce at which it was proposed, and gets its real nonces when it is decided. The ledger keeps the
decisions of the last 256 nonces, each with the hash of its bundle and what it changed. A bundle is outdated if one since its
nonce has its hash or one of its subjects. Comparing values instead of nonces was rejected: it lets `restore-allowance` apply twice.

The first design had one pending record for each body, with a set of publishers. A hostile depot could then join a mistaken
proposal, and keep it and its approvals alive after the author's withdrawal. Now each depot's copy has its own id and approvals.

No new entry kind was needed: publications, approvals (59 bytes) and withdrawals (9 bytes) are messages in `admin` fragments.
The ledger stores a publication without decoding it, so it costs a hash. An approval costs one signature check, and a depot
gets one failure per block, as before. A depot's publications and its incomplete message share 39,680 bytes, where the
incomplete message alone could have 31,365. So 49 hostile depots can hold 2.0 MB of state instead of 1.5 MB.

## Several operations

All or nothing was the first plan. But a thief can make `move-stock` fail by writing off the stock, and would thereby avert
the suspension in the same proposal. So only the first operation decides about the others, and each later one may be dropped.
At first `approve` still refused a proposal with such an operation, which gave the thief the same veto; it now only warns.
An archive has only one applied flag per entry, so the state keeps about 12 bytes for each bundle: its nonce and its dropped
operations. Letting the last approval state the nonce instead would have made concurrent approvals fail.

The thief's batch may come later in the block that undoes its issues. Those entries are now rejected.

## An issue behind a proposal

A depot's entries commit in order. `crates/sim/tests/publications.rs`, at 150 nodes and 30% loss: two depots issue every 5 s for
120 s, and the first also publishes 2,500 random bytes, the size of a change of members. Hostile depots submit random
publications as fast as their nodes accept them. The figures are the longest waits in seconds, for seeds 61001 and 61002.

| Hostile depots | Pending fragments | Issue at the publisher | Issue at the other depot | Publication |
|---|---|---|---|---|
| 0 | no proposal | 7.5, 7.3 | 7.8, 9.5 | |
| 0 | 1 | 10.3, 9.3 | 8.5, 8.0 | 152, 148 |
| 0 | **4** | 8.3, 10.0 | 8.3, 9.0 | 53, 56 |
| 0 | all 21 | 10.0, 8.3 | 7.5, 9.3 | 17, 17 |
| 49 | no proposal | 16.8, 17.3 | 15.3, 17.3 | |
| 49 | 1 | 18.3, 16.5 | 16.3, 16.0 | 309, 307 |
| 49 | **4** | 19.5, 17.8 | 16.3, 15.0 | 84, 98 |
| 49 | all 21 | 30.5, 334.5 | 19.0, 18.0 | 41, 345 |

So `publish` keeps at most four fragments pending. The 334 s were not traced; presumably the depot requested the maximum, and
was served like the spammers (rule F1). `admin submit` still sends a whole file at once, because a register's part of 256
fragments would otherwise take about ten minutes.
