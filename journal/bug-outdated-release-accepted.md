# A host accepted former officers and withdrawn releases for ever

**Found by** a model that checked the argument that [no fix exists](bug-open-limits-of-operation.md).

**How it showed.** A node that had been cut off for days staged a release that only former officers had signed. A stick that was withdrawn before its takeover time still made its host switch at once, and the
migration cannot be undone.

**Cause.** The host cannot tell such a release from the repair of a stalled ledger, so `install` accepted both and printed a date. But the host can tell that it does not know, and a person is present.

**Fix.** `install` requires the organizer's fingerprint if the certified state does not have today's date, give or take an hour, or if the takeover time has passed. That also covers an old certified state which the node's user has put back.
No error prints the file's own fingerprint. A host that follows a running ledger, before the takeover time, meets no question.

**What remains.** Former officers are accepted until an hour after the day of the node's last block, and a withdrawn file until its takeover time.

**Tests.** `node_that_has_been_cut_off_for_days_accepts_only_the_fingerprint_of_the_organizer`, `release_whose_takeover_time_has_passed_needs_the_fingerprint_of_the_organizer`.

**Cost.** A late installation, and one during a stall that has passed midnight, need a fingerprint by voice.
