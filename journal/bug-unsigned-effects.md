# Operations had effects that nobody signed

Found by models acting as testers, on real processes.

## Symptom

- A scheduled change reverted fields that it did not name, so a suspended card collected again.
- A register ended a suspension that took effect after its proposal.
- A new unit multiplied a pending receipt by 1,000.
- Disabling late issues erased their caps.
- `set-date` left in force what a wrong date had applied, and entries in its block missed the operations that it made due.
- An operation that was scheduled under 0.1.0 changed its meaning in the upgrade, and the new `admin propose` removed a limit
  and a home depot from a ledger of 0.1.0.
- An operation on a card whose replacement was undone created a second household, and a late issue to it missed its own.
- A pack named `bags` was shadowed by `bag`.

## Cause

An operation was completed from the state at its proposal, and applied to another state.

## Fix

`Operation::Update` has optional fields, which the ledger fills when it applies it. Before version 3, `propose` fills them and
refuses to schedule such a change. A register skips suspended households in the ledger, and is rejected for a withdrawn card. A unit never
changes: binding each entry to its unit would have changed the format of every entry. A dated operation records the settings
that it replaces (`rules/dated_operations.rs`). An operation that went through rule version 2 while it was scheduled keeps
that version's meaning, because the state does not say under which version it was signed. The first block of version 3 records the
values of its settings, and one that it only repeats counts as omitted (`rules/earlier_operations.rs`).

A tester broke the first take-back, which compared whole objects: it ended a suspension that officers had repeated, and gave up after an
unrelated change. It now follows single settings (`rules/settings.rs`), and a shorter period deletes nothing for 14 days. A scheduled
size also ended a later suspension, so an update now states whether it ends one.

A second tester, and the reference model once it scheduled operations, found more:

| Find | Fix |
|---|---|
| A first registration, a first name, a new recipient or a new ration stayed | A setting can be unset; a catalog entry is suspended or gets limit 0 |
| An operation that the wrong date dropped, or that officers overrode, was lost | It is scheduled again |
| A mistaken set-back applied operations a second time, over later ones | Its undoing restores their former effect |
| Two dated changes were taken back in the order of their submission | They exchange their former values |
| Taking back a first period removed a limit that officers had set since | Both stay |
| The period of the upgrade from 0.1.0 could not be restored | The sums of version 1 fit a period that the item has had |
| A card that was withdrawn to a second one led to that card's next household | It leads to its household's first card |
| A scheduled size ended a later suspension, or missed one on the household's other card | The ledger records the nonce of each suspension, and `propose` compares households |

A third tester broke those fixes in four ways: a home depot of a first registration stayed, a suspension kept the register required,
the nonce of a suspension survived its take-back, and an ambiguous operation of 0.2.0 was dropped only on its date. It is now dropped at the
upgrade, also after an operation on another item or card, because the state has only the names of past operations.

Operations on collections and cards stayed applied at first, and so did `cancel`. A dated one now records
the collections that it clears and the replacements that it withdraws (`rules/household_changes.rs`), and a reversal or an immediate
`undo-depots` updates that record. Taking back a restored allowance that the household has collected would give it a third ration on the true
date, so that one stays applied. The reference model now schedules these operations too.

A mistyped `set-date` is the likeliest wrong date, and the proposer's clock is independent evidence against it. So `admin propose` refuses
one that would apply a change of members, keys or officers early by that clock.

## Open

A new item without a limit stays applied. Giving it a limit of 0 and a period of one day until its date was built and undone. As a model acting as tester
showed, a later `set-ration` adopted that period, which nobody had signed, and the second application reverted a corrected pack size, which gave wrong stock.

Changes of members, keys and officers stay applied if half of the clocks move the date. A change of members has replaced the link key, and only a proposer can draw a new one. New officers have signed the
correction itself, and taking them back would empower revoked keys. Refusing a date for them worked, and was withdrawn
because it refused documented work to prevent harm that needs a wrong date.

Waiting does not help either. Until the correction, a wrong date has the same entries as a right one after an outage, for any number of days.
So a rule that applies the operation after any delay also applies it under a wrong date that lasts that long, and delays every right one,
such as the suspension of a depot. A build that held these operations from a jump of the date to the next midnight passed the expected failure.
After a real outage it left a depot active that was due to be suspended, and applied an operation whose cancellation was due first, so it was undone.

Two cases of release 0.2.0 cannot be decided, because its state has neither the height of a proposal nor the target of a past operation:

| State at the upgrade | History A | History B | Result |
|---|---|---|---|
| A scheduled change of two fields, and an applied operation with a lower nonce | That one applied first, and officers named both fields | It was scheduled too, and applied after one field had been copied | A |
| The same, and an applied operation of its kind with a higher nonce | That one changed another item | It changed a copied field | Dropped |

## Test

`scheduling.rs`, `dated_restorations.rs`, `earlier_operations.rs` and `withdrawn_cards.rs` in the ledger's tests, and `pack_that_is_another_spelling_of_a_unit_is_rejected`.
