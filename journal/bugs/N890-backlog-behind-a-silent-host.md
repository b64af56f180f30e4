# N890. A backlog did not drain through MariaDB's second host

**How it showed.** The first of two hosts was silent, and 8,000 updates waited. None arrived within a minute. Before the fix of [N773](N773-reset-loses-a-transaction-silently.md), all had within 5 s. Nothing was lost.

**Who found it.** An independent tester, who attacked the fix of N773 on real processes.

**Cause.** Without a mode, the driver does not remember a dead host, so each new connection took 2 s. The pool makes one at a time, and eight threads wanted one.
A thread that waited too long discarded the pool, which ended the transactions under way, and it all began again.

**Fix.** `Hosts` chooses the host, and gives the driver only that one. A host that gave no connection is tried last for a minute, and that outlives the pool.
After the minute it has its place back, so that nodes return to the first host as they did before. The driver still replaces no session.

**Test.** `SeveralHostsTest`, the mutants `failed-host-forgotten` and `failed-host-never-forgiven`, and the case N890.
