# ZC2. A node stays sick while half of its backlog waits (open)

**How it showed.** Two databases were down. Once the smaller backlog had been delivered, a node that was short of room still stood aside.

**Who found it.** An independent tester, who tried to break the fix of CO11.

**Cause.** By reading, the node comes back only when the sum of the backlogs has halved.

**Fix.** None was tried.

**Test.** The case ZC2, which is expected to fail.
