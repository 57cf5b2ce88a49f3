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
that it replaces (`rules/dated_operations.rs`). Changes of the committee or the officers, new catalog entries and first
registrations are not taken back. An operation that went through rule version 2 while it was scheduled keeps that version's
meaning, because the state does not say under which version it was signed.

A tester broke the first take-back, which compared whole objects: it ended a suspension that officers had repeated, and gave up after an
unrelated change. It now follows single settings (`rules/settings.rs`), and a shorter period deletes nothing for 14 days. A scheduled
size also ended a later suspension, so an update now states whether it ends one.

## Test

`scheduling.rs` and `withdrawn_cards.rs` in the ledger's tests, and `pack_that_is_another_spelling_of_a_unit_is_rejected`.
