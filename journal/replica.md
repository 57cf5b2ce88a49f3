# One replica for the node and the simulator

The simulator had its own admission and storage logic, so the fault search never ran the shipped code, and six wrong answers
of release 760bd8c went unnoticed. `crates/replica` now holds that logic over `Store` and `Transaction`. It is three values
(`Replica`, `BatchingCore`, `View`) and not one, because one would put every id lookup in SQLite under the core's mutex.

## Which committed entry is a pending one?

| Option | Result |
|---|---|
| Equal content (760bd8c) | An old disk confirms another client's ration |
| A fingerprint of the id on air | Exact, but 4 bytes on a row of about 2 |
| Position, up to the next unknown boot entry (chosen) | No airtime. Equal entries after such a boot become `unknown`. |

Two details were needed. The flag `is_last_sender` is stored, since a node may restart between the unknown boot and the entries.
And stored entries wait for the sync of the own boot entry; otherwise a crash in that interval makes an intact disk answer `unknown`.

A retry without `first_tried_height` gets 428 if an orphan may equal it. A time limit on that refusal would be kinder to old
programs, but would let a late retry apply twice. Answering `unknown` is final, so it would lose every truly new equal entry.

## Damage that checksums miss

| Damage | Rejected | Chosen |
|---|---|---|
| An index hides a row | `integrity_check` at startup: its time grows with the history, and it misses later damage | A second b-tree for each lookup whose empty result admits an entry |
| An old database under a newer WAL | A counter in every transaction: one more page per vote. A sidecar file: it refuses a consistent old copy. | A generation, incremented once per WAL checkpoint and compared with the file's own |
| A deleted directory | inotify: it races with the reply | Two `stat` calls after each sync, and every 5 s |

## More than f lost disks

Letting such nodes vote after a long stall would let a partition fork the ledger. An operator states the last height instead.
The statement expires after 32 blocks, so a forgotten setting does not cover the next lost disk.

## Another state root

A served block has no hashes, so a mismatch proves nothing, and adding them costs 64 bytes per served block. The first rule
waited for five mismatches, but a real node with a planted wrong root verified only three segments in 70 s. Now one mismatch
counts if no commit follows for 45 s while more than f peers report that height. A false alarm needs a forged block and a node
that is not served for that long. Its reads are then stale anyway, and the alarm ends with the next commit.

## The date

One correct clock cannot be told from one liar. Taking the latest date heard gives a second ration after one wrong clock;
requiring f + 1 witnesses leaves a valley with one correct clock behind. So fewer witnesses are believed for one day per boot,
and only if no witness contradicts them. Under nightly shutdowns that is the true date, whoever says it. The remaining risk:
with no honest witness at all, a liar gains a day each time that half of the depots restart. A bound of three days would cover
weekends, but would triple that gain.

A clock before 1970 panics inside hyper. Turning its `Date` header off did not help, since it formats the date regardless, so
`crates/httpdate` replaces the dependency that panics.

## The search

A planted match by content survived 100 seeds twice. It needs a pending entry on a disk that is taken out, equal entries committed
from an empty disk, and the old disk's return; under 12 overlapping faults the empty disk rarely commits. With that sequence as one
draw beside at most two other faults, 4 of 100 seeds find it. A boot with the genesis link key fails 16 of 100.

The simulator's profile of `counter` (44 CPU s with stand-in signatures) is flat: no function has over 6%, and none of the host
over 0.7%. Executions were already shared, so nothing was changed for speed.

## Frames and idle writes

The log is written by its own thread, since the core logs under its mutex. Seven real nodes ran on 32 cores at a load average
of 70, and one of them answered 125,000 HTTP requests in 80 s. It had 10 late frames of 1,542 (0.65%), and the other six had 22
of 3,742 (0.59%). An idle machine was not measured. Blocks older than the last 64, and checkpoint segments, are still read from
the disk under the mutex. An idle node of four wrote 8,192 bytes in one minute.
