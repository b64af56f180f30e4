# N892. A read-only first host was never passed over

**How it showed.** A MariaDB was listed as `jdbc:mariadb:loadbalance://A,B`, and a switch-over made A the read-only replica. The database stayed down until its URL was changed.
Before the fix of [N773](N773-reset-loses-a-transaction-silently.md), the updates had arrived through B. Nothing was lost.

**Who found it.** An independent tester, who attacked the fix of N773 on real processes.

**Cause.** The driver's balancing used to reach B sooner or later. Without a mode it always takes the first host that answers.

**Fix.** Among several hosts, each new session is asked for `read_only`, and the next host is tried if that is set. If no host can be written to, a read-only one is taken, so that the error still says why.
At first that held for every URL with several hosts. Since [N897](N897-maintenance-diverts-updates.md) it holds only under `loadbalance`.

**Test.** `SeveralHostsTest.aReadOnlyHostIsTheLastResort`, the mutant `read-only-host-chosen`, and the case N892.
