# JH16. An election makes a copy begin again

**How it showed.** A node with an empty disk was copying a snapshot when its leader was restarted. It threw away what it had, began again, and then finished. A copy that takes longer than the time between elections would never end.

**Who found it.** An independent reading of the journal.

**Cause.** Each node's snapshot has files of its own, under the same names. So a copy can go on only from the same leader's same snapshot ([N391](N391-long-pause-restarts-a-copy.md)).

**Why it is open.** No fix was built. Going on from another leader takes a copy by ranges of keys in place of files, which is a new protocol.

**Test.** The case JH16, which is expected to fail.
