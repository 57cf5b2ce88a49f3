# A confirmation without a waybill guessed the lot

Found by a model acting as tester. Two waybills carried different lots, and the second truck arrived first. `submit confirm` without `--waybill` booked the first lot,
so a recall of the second missed the doses in the store.

The rule takes the oldest waybill, and asked for a lot only within one waybill. The node now asks which waybill it is, if several could supply the line, their lots or
expiry dates differ, and the line does not close them all. No rule changed. Asking whenever two waybills are open was rejected, since every choice gives the same stock of rice.

`confirmation_without_a_waybill_asks_only_if_the_choice_changes_the_lots` shows it.
