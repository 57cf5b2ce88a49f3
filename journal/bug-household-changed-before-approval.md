# A household changed before the last approval of its proposal

**Found by** a model acting as tester, on real nodes.

| How it showed | Cause | Fix | Test in `registration` |
|---|---|---|---|
| Three of four persons left by a split while their card's suspension awaited approval. It read as applied, and their new card stayed valid. | Only a replacement or a whole merge outdated a suspension | It has the number of changes at its proposal, as a new size has, and any later move from or to the card rejects it | `suspension_of_a_card_that_persons_have_left_or_joined_since_is_rejected` |
| A supervisor gave card 50 to a household of one, while `set-household 50 9` for a new household awaited approval. The first household got the size 9. | Nothing checked that the card was still new | From rule version 5, it is rejected if the card has replaced that of a registered household | `registration_of_a_new_card_does_not_resize_a_household_that_has_got_it_since` |

Suspending the persons' new card too was rejected, since officers have not read that, and a merge may have joined them to others.

**Cost.** Officers propose such a change again. A suspension is one to three bytes longer.

**What remains.** The line of an imported register does not say whether its card was new, so it still resizes the holder. That needs another format of the operation, and was not attempted.
The expected failure is `new_line_of_a_register_does_not_resize_a_household_that_has_got_its_card_since`.
A scheduled suspension has no condition, so persons who leave before its date keep their ration.

A model acting as tester found that `set-household CARD 0 --home-depot DEPOT` built an update without that condition, so it still applied after a split. The command now refuses that combination for a registered card, and names `--then`.
`update_changes_only_what_it_names` is the test.
