# N898. Updates were written into a read-only replica

**How it showed.** A URL listed a MariaDB primary and its read-only replica, and the account had every right. While the primary restarted, the replica took 40 updates, which the primary never got. An alarm came only later.

**Who found it.** Found by an independent tester, who attacked the fix of N892. The fault was older.

**Cause.** Reads asked for `read_only`, but writes relied on the server's refusal, from which such an account is exempt.

**Fix.** Each delivery's transaction asks too, which costs one query. So a session that is open during a switch-over stops as well.
Another tester then saw `database pause` put its mark on such a replica, which stopped its replication. So a mark, a stamp and the making of tables ask too.
With such an account, a transaction that had begun can still commit just after `read_only` is set. No loss was seen from that, and an account without that right is stopped by the server.

**Test.** `SeveralHostsTest.norIsOneByAnAccountThatMayWriteToAReadOnlyServer`, the mutants `replica-takes-updates` and `replica-takes-a-mark`, and the case N898.
