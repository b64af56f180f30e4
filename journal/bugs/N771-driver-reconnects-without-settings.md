# N771. Under a fail-over URL, a new session lacked Fencepost's settings

**How it showed.** MariaDB's idle connections were killed, and the leader then froze in a delivery. A minute later its transaction still held the row, where the promise is 2 s, and its successor could not deliver that entity.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** The driver had replaced the connection behind the pool's back, and only the pool sets a session's timeouts and modes.

**Fix.** That of [N773](N773-reset-loses-a-transaction-silently.md): the driver replaces no session.

**Test.** `SeveralHostsTest.theDriverDoesNotReplaceALostSession`, and the case N771.
