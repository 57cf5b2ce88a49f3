# A checkpoint download that never starts

A model that acted as a tester found it. A returning node decoded an offer but missed its plan, or could not verify the plan's
leader. It then stayed in `catching_up` under every later leader. With 30% loss, 2 of 30 wiped nodes were stuck.

**Cause.** The node dropped the offer, but kept the decoded object and so ignored its symbols. Every leader's offer has the same
bytes, and only a commit discarded the object.

**Fix.** A checkpoint's segment is forgotten as soon as it is decoded. That also covers an offer that had no effect for another reason,
such as a running download. Accepting offers without a plan was rejected: any member could then force a long download on a node
that lags a little.

**Test.** `an_offer_that_came_without_its_plan_counts_when_it_is_repeated` in `crates/consensus/tests/safety/blocks.rs`.
