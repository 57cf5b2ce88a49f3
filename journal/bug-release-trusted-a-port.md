# `release install` trusted a port, and could stop or skip old hosts

**Found by** the project's own review (the port), and by a model acting as tester (the old hosts and the package).

**How it showed.** Whoever answered at the node's port chose the officers, so a forged stick ran as root. A takeover under the unit of release 0.2.0 stopped every
node, because that unit makes the key's directory read-only. At release 0.1.0 nothing could be staged, since its status lacks `software_version`.
By reading: the package restarted a running node at an upgrade, and `sx1262.conf` named groups that Debian lacks.

**Cause.** The command asked the running node for everything, and checked the new executable as root, outside the unit.

**Fix.** `read_certified_state` reads the data directory without changing it. It verifies each change of the committee from the genesis, and the certificate on the
last state's root, so the directory is untrusted too. The installed executable gives its own version. A host that has accepted a release refuses another chain,
because the node's user can replace the genesis file. Staging writes a drop-in with `ReadWritePaths`, and `node --check` refuses a key directory that the key's owner
cannot write. The package neither stops nor starts the node, and the manual creates the radio's groups and udev rules.

**Rejected.** Replaying every block from the genesis takes 19 minutes for a year and proves no more than the certificate. Verifying the port's replies would need a
trusted genesis from the same disk, and a running node.

**Tests.** `state_that_the_committee_did_not_sign_is_refused`, `state_of_each_earlier_release_is_read_without_a_migration`,
`check_refuses_a_key_directory_that_the_owner_of_the_key_cannot_write`, and those of `tests/release.rs`. The package's rule and the udev rules have run on no real host.

**Cost.** `release verify` needs a node's files, so it runs only at a depot. A node that has missed a change of officers still accepts the former ones [for up to a day](bug-outdated-release-accepted.md).

**The first release.** A host without an accepted release had no record of its chain, so a node's user who replaced the genesis and the data chose the officers. The unit now runs `release record-chain` as root before each start.
It writes the chain id once, before the node's user has run anything, and reads none of that user's files afterwards. The owner of the genesis file would prove nothing, since `node.toml` can name any file.
The test is `first_release_is_refused_after_the_user_of_the_node_has_replaced_its_ledger`. It runs the unit's command line, and `systemd-analyze verify` accepts the unit, but no systemd has started it.
