# A checkpoint download skipped changes of the committee

Two models that acted as testers found it. Officers suspended and resumed a depot four times while a node was off. After a
checkpoint, that node listed 2 of 8 changes. After `restore`, reading a block stopped it as "corrupt".

**Cause.** An offer has room for about two changes. The laggard took its list for complete as soon as the checkpoint's proof verified,
which it does whenever the committee has returned to an earlier value. A hostile leader could omit such changes on purpose.

**Fix.** The laggard asks again until an offer has no further change, which costs one more exchange if there is any. Under rule
version 3 the state also counts the changes. A state that counts more than were proven is refused, and its download starts again.

A first fix marked a truncated offer with one more byte. A third tester showed that a leader of release 0.2.0, which sends no such
byte, still left an upgraded node with 4 of 8 changes.

Changes from before version 3 have no count, and those blocks' state roots are fixed. A hostile leader can therefore omit changes
that cancel each other, and only the skipped blocks could show that. So the node says that it cannot tell: `/v1/committee/changes`
lists such a gap in `unproven_gaps` until `restore` fills it. That includes every gap that an earlier release has stored.

Putting the count into the committee's hash would refuse the offer at once, and not after the download. It would also change the
committee's form in receipts, archives and `link-keys.json`.

**Tests.** `state_is_refused_if_its_offer_omitted_changes_that_cancel_each_other` and
`changes_under_rule_version_2_are_complete_from_an_honest_server_and_never_proven` in `crates/state-sync/tests/transfer.rs`;
`committee_changes_name_a_gap_whose_changes_are_unproven` in `crates/node/src/tests/reads.rs`.
