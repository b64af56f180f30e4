# TC4. Verify passes the wrong row of a busy entity

**How it showed.** Two entities with wrong rows kept getting events. Three verifies and a resync exited 0.

**Who found it.** An independent check of the operator's tools.

**Cause.** Values were compared only under the very latest token.

**The fix.** They are compared wherever the row has had the latest part, at the first look and at the second. The value of an entity that has a part queued is still not compared.

**Cost.** None that was noticed.

**Test.** The case TC4. Also `PairTest`.
