# Design review

A model that had not written the code followed one entry from `POST /v1/entries` to its commit, and one frame from the radio to SQLite.
[docs/development.md](../docs/development.md) lists both paths. The leader's policy and the ledger's rules were not reviewed.

## Fixed

| Finding | Change |
|---|---|
| Only two ancestors of a new data directory were synced, so a power cut could drop a deeper one with its votes | The parent of every new directory is synced. No test cuts power at that moment. |
| `persister.rs` also held the commit log and the core's block store; `storage/mod.rs` also classified errors | One file each |
| "Checkpoint" meant SQLite's and the ledger's, on adjacent lines | `run_due_wal_checkpoint` |
| `Candidate` meant a proposal and a submission; `Session` a token's holder and the booted core | `NewSubmission`, `BootedCore` |
| C1 to C4 named rules of the clock and of censorship | The clock's rules are T1 to T10. |
| The core repeated `Block::find_batch` three times and `get_first_entry_index` once | It calls them. |
| No crate used `raptorq` | Removed |
| A failed search printed `--size Small`, which the CLI refuses | Lower case |
| Two clock tests had raised limits | Restored; see [clock.md](clock.md#restoring-two-test-limits) |

## Assumptions about libraries

Each was checked against the sources and doc comments of the locked versions.

| Library | Assumption | Result |
|---|---|---|
| blst 0.3.17 | With `pks_validate` off, it still rejects an identity key, such as a sum that cancels | Holds: `aggregate.c` returns `BLST_PK_IS_INFINITY`. |
| | Decompression and aggregation do not check the subgroup | The code validates each key once and each signature before its pairing. |
| | `aggregate_verify` accepts equal messages | It does not compare them, so every key needs its proof of possession. |
| | `mult` may take a secret scalar | Only for one point, where it calls the constant-time `mult_w5` instead of the multi-scalar code. A comment now says so. |
| reed-solomon-erasure 6.0.0 | `div` and `mul_slice_xor` do not panic on radio input | They panic on a zero divisor and on unequal lengths. The pivot is non-zero, and `add_symbol` drops symbols of another length. |
| SQLite 3.50.2 | A commit in WAL mode is durable with `synchronous = FULL`; a WAL checkpoint syncs the log first | Holds: only `FULL` and above set the commit's `walSyncFlags`, and `walCheckpoint` syncs the log before it copies a page. |

## Left

- `handle_directive` and `handle_lent_frame` in `node/receive.rs` each decide several rules in long conditions, without rule numbers.
- The core has metaphorical names (`condemn_leader`, `obeys`, `overhear_certificate`), and some without a noun (`offer_newer`,
  `keep_if_latest`). The protocol was being tuned during the review, so they were not renamed.
- `Candidate` still names a proposal's block in the core and a grid in the clock.
- `Link` and the driver name `UdpRadio`, so a second radio needs a change in both.
- The erasure code is written here, because relays recode symbols that they cannot decode. Its library supplies three field operations,
  and brings old versions of `lru` and `parking_lot` with it.
- The bundled SQLite predates the fix of the WAL reset bug in 3.51.3. One writing connection avoids it.
- The two models in `experiments/` share code, and each has a file of over 1,000 lines. They are records of a finished study.
