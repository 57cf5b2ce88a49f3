# Open bugs of releases, keys, dates and wear

**Found by** models acting as testers and reviewers. The arguments are a model's, and a second model has checked them.

## Bugs for which no fix exists

**A host that has missed a change of officers, or a later release file.** In one history the officers were replaced, or signed a later file, while the host was cut off. In the other nothing happened, and the
host is cut off or the ledger is stalled. The host has the same disk, clock and stick in both. It must accept the release in the second, since a release is the repair of a ledger that cannot commit. So it accepts it in the first.
Only a person can bring the missing fact. `install` asks for it [where the host has a reason to doubt](bug-outdated-release-accepted.md), so this remains for the day of the node's last block, and
for a withdrawn file until its takeover time. The host has no such reason then, and asking at every depot would be a new question in ordinary work.

**A forged stick at a host of release 0.3.0 or earlier.** That host has no program that verifies a release. Whatever is added comes on the stick, and a forger omits it. Only `sha256sum` is trusted there.
The argument first included release 0.4.0, wrongly: its `release verify` accepted the officers' stick on real processes, and refused an altered one and one with other signers. The manual now runs it first.
It asks the node's port, so the limit applies there to a forger who also controls that port.

**False envelopes that a hostile node lets pass.** Whoever can make the envelopes false before officers sign can as well seal a key of their own choice, which no check detects. So this adds nothing to the bug of the author below,
whichever node lets them pass. Beyond that bug, a hostile member that stays in the committee opens the next link key, however it is made, and can give it to the evicted node.

**An image of a whole disk, and a RAM device that the host hides.** See [the airtime file](bug-airtime-file.md) and [a read-only root](bug-read-only-root.md). No node can detect either.
The image's 22.5 s are nevertheless a choice, since a node could always boot without a budget. A node that is off for four minutes while the image is written has earned them.

## Bugs that a larger change could fix

| Bug | A possible fix, and why it was not made | Test |
|---|---|---|
| The author of an eviction knows the next link key | The key must combine secrets of several members, which is a new protocol. The ledger cannot know which computer wrote a file. | `depot_that_writes_the_proposal_of_its_own_eviction_does_not_know_the_next_link_key` |
| A revocation is lost with both directories | It needs [a new kind of entry](bug-revoked-token.md), and a node that refuses every token until it has caught up. That would lock out the offline counter. | `revoked_token_does_not_return_with_a_backup_after_both_directories_are_lost` |
| Liars forge relayed measurements | A signature takes a second frame for each measurement, where a side valley already gets too few. A liar could still understate its own links. | `liars_falsify_no_relayed_measurement` |
| The simulated medium has no authentication | A shared secret in every node's configuration, for a test tool. | `client_without_a_secret_cannot_take_the_radio_of_a_running_node` |
| A takeover splits the quorum | Nodes would report what they have staged. Release 0.4.0 cannot, so that helps only from the next upgrade on, and a host can still fail after its report. | `takeover_at_half_of_the_hosts_leaves_one_release_with_a_quorum` |
| A wave enters without its quorum | A depot can stop after any report, so a wave would have to enter on trial, with a certificate of the new committee. Waiting for all lets one depot block it. In the test 9 of 25 depots are down, which exceeds f, so a trial would only move the stall to depots that stop just after it. | `ledger_commits_after_three_depots_of_a_wave_stop_just_before_it_enters` |
| One depot's date does not suffice after a power cut | One right device and one wrong device [give the same inputs](bug-date-witnesses.md), so the ledger's date cannot follow it. Each entry would have to carry its depot's date into every rule. | `depot_whose_supervisor_states_the_date_issues_after_a_power_cut_of_all` |
| The feed lacks the blocks from before 0.4.0 | Their movements need the execution of every block. In the migration that adds up to 19 minutes to a takeover's stall, and in the background it needs a second state in memory. | `feed_has_the_blocks_from_before_the_upgrade` |
| A node writes over 1 GB a day | It needs [a redo log in front of SQLite](disk-writes.md#what-stands-in-the-way). | `votes_and_blocks_of_a_day_write_less_than_1_gb` |
