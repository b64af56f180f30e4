# N391. A pause of seconds makes a snapshot's copy begin again

**How it showed.** In an attempt to break [a draft of N390's fix](N390-late-heartbeat-restarts-a-copy.md), the copying node was frozen for 3 s. Its copy failed with "Fail to find reader", with no election. The promise check's record has no such line.

**Who found it.** Found by an independent attempt to break that draft.

**Cause.** By reading: one call spans the whole copy, and the leader closes a wire that is silent for 1.5 s. The call then fails, and JRaft drops the reader that the follower is fetching from. No copy resumes, so a node that pauses that long during every copy would never finish.

**Fix.** The leader offers the same snapshot again under a new reader, as it always did. The copy that is under way now adopts that offer (`IncomingCopy`): it fetches the rest from the new reader, and answers the new call. It adopts only an offer of the same leader, term and snapshot. The leader keeps no reader for a follower that is gone, and may be of an earlier version.

A part that does not come is asked for again each second, for 30 s and not three times. A replica whose log reaches the snapshot's end could win an election, and JRaft lets none stand while it copies, so such a replica still makes three tries. A copy that has run out of tries or of room now ends at once. JRaft went on with each of its other files, and then threw them all away.

A leader used to replace a snapshot below 256 MiB after 2 s of a follower's silence. Once a part of that snapshot has been fetched, it waits 30 s, as it does for a large one. It still cuts its log at once if its disk is short of room. After a longer silence under writes, the leader has a later snapshot, and the copy begins again.

That costs up to 28 s more of log when a follower dies in the middle of a small copy. After an override, a replica whose leader died during its copy may stand up to 30 s after that death. No format or protocol changed.

**Test.** `DisturbedCopyTest.aCopyGoesOnThoughTheLeaderLostItsCallForSeconds` and `IncomingCopyTest`, with the mutants `copy-asks-dropped-reader`, `snapshot-replaced-under-paused-copy` and `copy-mixes-two-leaders-files`. The case says `gone`: one copy was enough. Both cases now also require that the pause fell within the copy, and that a file from before it was kept.
