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
