# A checkpoint download skipped changes of the committee

Two models that acted as testers found it. Officers suspended and resumed a depot four times while a node was off. After a
checkpoint, that node listed 2 of 8 changes. After `restore`, reading a block stopped it as "corrupt".

**Cause.** An offer has room for about two changes. The laggard took its list for complete as soon as the checkpoint's proof verified,
which it does whenever the committee has returned to an earlier value. A hostile leader could omit such changes on purpose.

**Fix.** A truncated offer ends with one more byte, which earlier releases ignore, and the laggard then asks for the rest. Under rule
version 3 the state also counts the changes. A state that counts more than were proven is refused, and its download starts again.
Changes from before version 3 have no count, so a hostile leader can still omit those that cancel each other, and so can a
leader of release 0.2.0, which does not mark a truncated offer. `restore` adds them.

Putting the count into the committee's hash would refuse the offer at once, and not after the download. It would also change the
committee's form in receipts, archives and `link-keys.json`.

**Tests.** `crates/state-sync/tests/transfer.rs`, whose committee now returns to earlier values.
