# A node on a read-only root

A stress test ran nodes as containers and read-only Raspberry Pi images do. It found three dependencies on the host that no page stated.
`tests/containers.rs` and the node's storage tests cover them.

## The vote record on an overlay in memory

`statfs` reports overlayfs, not the tmpfs below it, so the node started. Each boot copied the record up again, and after a power cut of all
nodes every disk counted as lost.

| Option | Result |
|---|---|
| Refuse every overlay beside a data directory elsewhere | Also refuses an ordinary container, whose upper layer is on a disk |
| Warn of a copied record | The warning comes after the power cut |
| Read `upperdir` from `/proc/self/mountinfo` | Needs `/proc`, and the path is not visible inside a container |
| `FS_IOC_FIEMAP`, which an overlay passes to its upper layer (chosen) | tmpfs has no extents and refuses it. An overlay on the test machine's disk is accepted. |

A disk file system on a RAM device, such as ext4 on zram, passed that check. The node now follows the device through sysfs, down through mapped and loop devices
(`block_device_is_in_memory_if_it_or_a_device_below_it_is`, on a directory that imitates sysfs; no zram device was mounted).

Btrfs and overlays report no block device. For Btrfs the node now asks for the file system's id, and follows the devices that sysfs lists under it. For an overlay it also examines the `upperdir` of
`/proc/self/mountinfo`, if that path is visible (`upper_directory_of_an_overlay_is_found_by_its_device`). The tests' user namespace cannot mount a block device, so those two were checked by a model with `node --check`
on loop devices, whose files were on a tmpfs and on the disk.

**What no check can see.** A host may hide what lies below the file system: a virtual machine's disk, a container's upper layer, a root without `/sys`. Until the power fails, every call then returns the same on RAM as on a disk.
Refusing whatever is not proved durable would refuse every container and virtual machine, and prove nothing, since a disk may ignore `fsync` too. The node takes the lost record for a lost disk, so it does not vote twice.

## A search stopped the node

A search by `id_prefix` and `item` sorts all matches. From about 60,000 on, SQLite spills to a temporary file, and found no writable directory.
Rewriting that query would leave the sorts of migrations and `restore`. `temp_store = MEMORY` would put an unbounded sort inside the 64 MiB.
The temporary directory is now the data directory.

## No `/proc`

`atomic-write-file` links an unnamed temporary file through `/proc/self/fd`. That broke the vote record, and `keygen` and `export` too. The feature
is off now. A killed process can leave a named temporary file, which the node and `export` remove at their next start.
