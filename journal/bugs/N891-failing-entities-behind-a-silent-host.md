# N891. After a fail-over, a few failing entities stopped all others

**How it showed.** The first of two MariaDB hosts was silent, and a trigger failed for 12 entities. The database stayed down, half of the healthy updates waited, and only one of the 12 was parked.

**Who found it.** An independent tester, who attacked the fix of N773 on real processes.

**Cause.** That of [N890](N890-backlog-behind-a-silent-host.md). Each failing try closes its connection, and each new one took 2 s.

**Fix.** That of N890.

**Test.** Those of N890, and the case N891.
