# N773. Under a fail-over URL, a reset lost an update

**How it showed.** A table with 40 columns was mapped, at a URL that began with `jdbc:mariadb:sequential:`. A connection was reset just after the rows had been read back. In 8 of 10 tries the update counted as delivered, and its row lacked it.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** In such a mode the driver replaces a lost connection by itself. It does so without any error if it notices while it closes a statement. The commit then succeeded in a new session, which had written nothing.

**Fix.** The driver never gets a mode. Without one it only connects to the first host that answers, and a session that is lost stays lost. Under `replication` it gets only the first host, since the others are replicas.
The pool now waits for as many hosts as the URL has, or a silent first one would hide the others. It costs the driver's balancing.
It also broke fail-over under load and past a read-only host, which [N890](N890-backlog-behind-a-silent-host.md) and [N892](N892-read-only-first-host.md) mend.

**Test.** `SeveralHostsTest`, the mutant `driver-replaces-a-session`, and the case N773.
