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

A served block has no hashes, so a mismatch proves nothing, and adding them costs 64 bytes per served block. The node waits
for five mismatches over 45 s at a height that more than f peers report. A false alarm needs a node that truly lags and gets
only forged blocks for that long, and it ends with the next commit.

## The date

One correct clock cannot be told from one liar. Taking the latest date heard gives a second ration after one wrong clock;
requiring f + 1 witnesses leaves a valley with one correct clock behind. So fewer witnesses are believed for one day per boot,
and only if no witness contradicts them. Under nightly shutdowns that is the true date, whoever says it. The remaining risk:
with no honest witness at all, a liar gains a day each time that half of the depots restart. A bound of three days would cover
weekends, but would triple that gain.
