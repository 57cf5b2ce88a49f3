# Cards, tokens and parts of a proposal were exposed or hidden

**Found by** models acting as testers (file modes, hidden text) and by the project's own review (tokens).

| Bug | Cause | Fix | Test |
|---|---|---|---|
| Every user could read the cards in `genesis.json`, a client's state, a proposal or an export. | They got the umask's mode. | Mode 600 or 700, also for an existing data directory, a client's database, and a file that is the standard output of `export` or `report`. | `deployment_guide_leads_to_the_monthly_reports`, `commands_work_over_tls_and_refuse_another_certificate`, `node_restricts_a_data_directory_that_others_can_read` |
| Tokens travelled in clear text by default. | Any `listen_address` worked without TLS. | Beyond loopback the node needs `[tls]` or `allow_clear_text`. | `address_beyond_loopback_needs_tls_or_the_operators_choice` |
| A revoked token returned with a backup of `node.toml`. | That file was the only record. | A revocation also leaves the secret's hash in the data directory. | `revoked_token_does_not_return_with_a_backup_of_the_configuration` |
| A bidirectional override or a run of spaces could hide a part of a proposal. | Only control characters were replaced. | So are Unicode's default ignorable characters, other white space and repeated spaces. Joiners stay within Arabic and Indic words. | `description_shows_each_character_that_could_hide_a_part_of_it` |

**The upgrade.** Refusing a host that serves clear text would have trapped it: release 0.4.0 refuses a `node.toml` with the new key, and the new release one without it.
So the first start on an earlier database records the address in the data directory (`address_that_an_earlier_release_served_in_clear_text_stays_allowed`).
Taking a missing key for consent needs no file, but would have left hand-written configurations unsafe.

**Still open.** After a lost disk, nothing on the host is later than the backup, so its revoked tokens return. Only the ledger could remember them, with a new kind of entry.
Refusing every token of a restored configuration would lock out the devices that must resend their offline entries at that moment.
