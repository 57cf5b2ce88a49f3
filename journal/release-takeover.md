# Installing a signed release for a stated time

## Problem

No node speaks two radio formats, and a technician needs days to visit 150 depots. An upgrade in place stalled the ledger from the 51st visit to the 100th.
Release 0.3.0 has no support for anything else, and nothing showed that a file on a USB stick was the intended one.

## Options

| Option | Decision |
|---|---|
| A ledger operation that names the release and a height | No. Release 0.3.0 cannot commit it, and a node that misses the last block of the old format never learns of the switch. |
| A launcher that supervises the node and picks an executable by the clock | No. It needs a restart at the installation, a marker against a clock that steps back, and a second mechanism for the commands. |
| `dpkg --install` at the stated time | No. A power cut leaves the package half installed. |
| A second unit that renames the staged executable over the installed one | Chosen. The node's unit of 0.3.0 works unchanged, the commands switch with the node, and the rename is the only state. |
| Switch when the node hears no quorum and its clock is unconfirmed | No. A power cut of the valley would switch the staged hosts days early, and the migration cannot be undone. |
| Count from the block that changes the ledger's date | Not built. It would align hosts without a clock chip, but only those that run from midnight on, so each host would have two time sources. |

The technician states the time at the installation, since only a person knows it. That also makes a late installation safe: a clock that is
days ahead would otherwise switch its host at once.

The hashes are SHA-256, not BLAKE3 as elsewhere, because `sha256sum` is the only verifier that a host with 0.3.0 already trusts.
Release files are ordered by their creation time, not by a serial number, which people would have to keep. A file from the future is refused, so a wrong clock cannot block later ones.

## Measurements

`scripts/measure_takeover.py` from b89946e: 150 real processes, 30% loss, 40 entries/s, open elections, one run each on a shared machine. The stall is the longest time
without a confirmed entry. Every entry was applied once. The longest wait exceeds the stall, since the backlog must drain.

| Seed | Clock errors | Hosts off; never staged | Load average | Stall | Longest wait |
|---|---|---|---|---|---|
| 1 | None | 0; 0 | 72 | 33 s | 73 s |
| 3 | None | 0; 0 | 81 | 33 s | 69 s |
| 4 | Up to 40 s | 10; 5 | 88 | 86 s | 177 s |
| 2 | Up to 60 s | 20; 10 | 242 | 94 s | 165 s |

Seeds 1 and 2 ran an earlier build of 0.4.0 than the others. The takeover is a restart of all nodes, so it costs what a power cut of the valley costs, plus the spread of the clocks.
With 7 nodes, of which one was off and one kept the old release, the stall was 49 s.

A virtual machine with Debian 12 and systemd 252 took over from b89946e with its unit, and from the package. Its power was cut right after the installation, before the time, at it, after the rename
and after the restart, the last time with a clock that then fell back. It always ran the expected executable and kept its entries.

Not measured: the migration of a long history, which reads the depot's own entries once and adds to the stall, and any run on a Raspberry Pi.

## What stands in the way

The stall has no bound if over a third of the clocks are wrong, because the old release has no message that could tell a host that the others have switched.
A later release could send one, and could report what each depot has staged.

## Wrong guesses

- `release create` hashed the signatures on an earlier release file. Each new signature then changed a listed file, and the second officer could not sign.
- `dh_installsystemd --no-start` also omits the stop, so the node outlived its package. `--no-enable` alone starts no disabled unit.
