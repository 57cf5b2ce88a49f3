# Keeping a node under 64 MiB

## Problem

With a year's state, a node peaked at 41 MiB at startup and then held 32 MiB. That looked safe, but it was measured on a
node that only answered reads. A running node replaces the copy-on-write state piece by piece.

## Measurement

Four nodes with 200,000 households (a snapshot of 5.7 MB, half of a year's) committed 93,000 issues to random
households in 7 minutes, and wrote three snapshots each.

| Node | Peak resident memory after 30 s | After 7 minutes |
|---|---|---|
| Default allocator settings | 39 MiB | 48 MiB |
| The same, also serving `/v1/genesis` and `/v1/history` | 50 MiB | 55 MiB |
| `MALLOC_ARENA_MAX=1` | 35 MiB | 35 MiB |

glibc gives each thread its own heap. The main thread loads the state, and the radio and timer threads allocate its
replacements, so the freed pieces lie in a heap that the allocating thread does not use. Each heap grows towards the
size of the state, which with a year's state would probably have passed the limit.

## Changes

| Change | Gain by itself |
|---|---|
| One heap for all threads (`mallopt`) | 13 MiB, from the table |
| Streaming the genesis file instead of serializing it in memory | Most of the 7 to 11 MiB between the first two rows; not measured apart from `/v1/history` |
| Streaming the snapshot to its file | One buffer of the snapshot's size, 11 MB for a year; not measured separately |
| A fixed `M_MMAP_THRESHOLD`, so that large buffers return to the system | Not measured separately |

With all four, 150 nodes with a year's state stayed at their startup peak, 40.6 MiB at most, through a snapshot and six
minutes at 40 entries/s.

## The allocator, and 200,000 printed cards

The executable later got mimalloc for the simulator's sake, which made `mallopt` ineffective. With printed cards, the genesis
file has 17 MB and a year's snapshot 18.5 MB. Peak resident memory of release builds, one run each:

| Case | mimalloc | mimalloc without huge pages | glibc with `mallopt` |
|---|---|---|---|
| Four nodes accept 16,000 to 19,000 issues in 150 s; the largest node | 63 MiB | 43 MiB | 30 MiB |
| The same: CPU time of each node | 7.5 to 7.9 s | 6.9 to 7.6 s | 7.5 to 8.7 s |
| Restart on a year of history, then reads | 77 MiB | 70 MiB | 62 MiB |

mimalloc is removed. That costs the simulator 0 to 11%: 150 s of `counter` with stand-in signatures took 5.6, 4.8 and 5.0 CPU
seconds with it and 5.9, 5.3 and 5.0 without, in the development profile.

| Further change | Gain by itself |
|---|---|
| Parsing the genesis file as a stream | 64 to 50 MiB at a first start, with mimalloc |
| Reading the snapshot as a stream | 62 to 47 MiB on a year of history |

## Printed cards under writes

That year was measured with reads only. For writes, four nodes loaded 62 days of a 150-depot history with 200,000 printed
cards, whose snapshot has 17 MB, and the other depots were suspended. Clients offered 140 issues a second, 90 of them at
one node, which also served the overview and a page of 1,000 entries each second. Each run wrote a checkpoint.

| Run | Issues accepted | Peak of the busy node | Of the others |
|---|---|---|---|
| Checkpoint buffered in memory, `sweep` profile, 30% loss | 27,097 | 66.8 MiB | 56.6 MiB |
| Checkpoint streamed to its file, release build, 30% loss, with a snapshot | 42,875 | 59.9 MiB | 55.8 MiB |
| The same without loss | 35,570 | 54.2 MiB | 49.8 MiB |

The stream has 4.2 MB, and the first run's peak came with its checkpoint. The builds differ, so the change was not measured
alone. About 16 MiB of each figure are the executable's pages. Loss probably costs memory through larger blocks, since the
core keeps the state before and after each of several.

## Not chosen

- Setting `MALLOC_ARENA_MAX` in the service unit: it would not cover nodes that are started any other way.
- A second ledger on the storage thread, executing each block again, to serve reads from durable state: it doubles the
  state. A clone of the core's ledger takes constant time and shares all unchanged memory.
