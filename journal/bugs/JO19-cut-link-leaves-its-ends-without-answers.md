# JO19. A cut link left its two ends without answers

**How it showed.** With one link cut, the nodes at its ends answered `NO_QUORUM` over HTTP for each other's shards, though both were in a majority. In the case, 12 of 60 entities were not served. It is also listed as V40 and DOC24.

**Who found it.** An independent check of the promises.

**Cause.** A node sent a copy only to a leader that answered it directly.

**Fix.** Nodes already tell each other whom they reach. If a hint names a leader that is silent here, the copy goes to a peer that reaches it, with the leader's name in `pass_on_to`. That peer sends it on once. So the first node still counts every copy, and judges the outcome as before. The Java client's detours were not reused, because they carry plain frames, and nodes call each other over gRPC.

**Cost.** Such a request first asks replicas for a hint, and then takes one more hop. A node of an earlier version ignores the field, and passes nothing on. Status and operators' calls still go only directly, and the two ends still fail `/readyz`.

**Test.** `DirectoryTest.aLeaderThatOnlyAPeerReachesGetsItsCopyThroughThatPeer`, and the case JO19, which failed before the fix and passes on both engines.
