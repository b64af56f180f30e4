# N897. A primary's short spell of `read_only` diverted updates to its replica

**How it showed.** A URL listed a MariaDB primary and a replica that was left writable. The primary was read-only for five seconds. From then on updates went to the replica alone, with no alarm.

**Who found it.** Found by an independent tester, who attacked the fix of [N892](N892-read-only-first-host.md). That fix had caused it.

**Cause.** A read-only host was taken for one that had stepped down.

**Fix.** It gives way to a later host only under `loadbalance`, where the URL itself asks for writes to all of them. Otherwise the database is down meanwhile, as it was before N892. A first version counted `failover` too, and another tester showed the same fault there.

**Test.** `SeveralHostsTest.aReadOnlyHostIsTheLastResort`, the mutant `maintenance-diverts-updates`, and the case N897. That test's earlier expectations stand, for `loadbalance`.
