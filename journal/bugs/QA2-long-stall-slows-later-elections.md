# QA2. A long stall slowed later elections

**How it showed.** All disks hung for 200 s. Once status found nothing wrong again, one node's failure left entities unserved for up to 70 s.

**Who found it.** An independent check of the core under faults.

**Cause.** A pre-vote needs no disk, so election after election began and failed. Each doubled the time-outs, and only one doubling a minute was forgiven.

**Fix.** A candidate's time-out begins only once its own vote is synced, since it has asked nobody before. And all doublings end once a leader has for ten seconds committed within the plain limit for a stall.

**Cost.** Disks that need the doublings only for elections must earn them again at each loss of a leader.

**What remains.** If the other voters' disks hang and its own does not, a candidate still doubles. The first election after such a stall can then wait for a long time-out.

**Test.** `PastStallTest`, and the case QA2.

**The case still fails, at its last promise.** In one run each of the three later losses healed in 1 s, but the end of the stall itself left entities unserved for 78 s. Another cluster shared its cores then, and the cause has not been found.
