# A forged object hides a segment

**Found by** a model, by reading the code. It was not shown on real processes.

**Cause.** A symbol names its object by two bytes of the hash, and any member can compute the segment that a laggard needs. Once the laggard had
decoded another object with that tag, it discarded every symbol of the real segment until its next commit, or until three more segments had arrived.

**Fix.** A segment's symbol that contradicts the known object also goes to a decoder. Its sender is still suspected, which costs it only its role as a relay
and unsigned batches.

**Test.** `forged_object_with_the_same_tag_does_not_hide_a_segment`.
