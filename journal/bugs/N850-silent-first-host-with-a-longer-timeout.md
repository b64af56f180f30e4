# N850. A URL's own `connectTimeout` kept a node from the second host

**How it showed.** With two hosts and `connectTimeout=5000`, a MariaDB stayed down for as long as the first was silent. That had worked before the fix of [N773](N773-reset-loses-a-transaction-silently.md). Nothing was lost.

**Who found it.** An independent tester, who attacked the fix of N773 on real processes.

**Cause.** Each new connection now tries the first host, for as long as the URL says, while the pool allows 2 s for each host.

**Fix.** With several hosts, that parameter is left out. The pool never waited longer than 2 s for one host anyway.

**Test.** `SeveralHostsTest.aPoolOutwaitsAHostThatFallsSilent`, and the case N850.
