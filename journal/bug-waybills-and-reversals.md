# Reversals and waybills gave wrong figures or reasons

Found by models acting as testers, on real processes.

## Symptom

- A reversal that reopened a deleted waybill showed stolen goods as confirmed, and a reversed loss left its reason.
- `move-stock` took goods that a suspended sender had in transit.
- A transfer could be reversed twice, and a reversal undid another depot's card replacement.
- Baskets of seven lines were reversible for only 630 entries, and the limit of 32 lots blocked a reversal.
- A `confirm` counted the waybills of other lots, and rejections of several lines misstated the available stock.

## Cause

Each rule took a bounded or partial record for the whole history.

## Fix

Under rule version 3, closed waybills with a loss or a return stay longer, and a reversal beyond their horizon is rejected unless the depot's undo log explains the whole waybill. A
replacement records its sequence number. Baskets are bit-packed in the undo log, which grows to 128 KiB to hold 2,000 entries.

An older entry stays irreversible. Every node must execute a reversal alike, so the state must hold what it undoes, and 60,000 entries a day
at 27 bytes each would exceed a node's 64 MiB within six weeks. Taking that content from the request would let a depot refund any allowance.

## Test

The last tests of `convoys.rs`, `stock.rs`, `bounds.rs` and `scheduling.rs` in the ledger's tests.
