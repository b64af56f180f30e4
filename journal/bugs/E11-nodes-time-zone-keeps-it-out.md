# E11. A node's time zone kept it out of PostgreSQL

**How it showed.** A node in `US/Eastern` could not log in to a server without the older names.

**Who found it.** An independent review of ordinary production set-ups.

**Cause.** The driver greets with the JVM's zone.

**Fix.** That zone is now UTC. [The decision](../sessions.md) has the options.

**Test.** `LoginsTest`, the mutant `nodes-zone-in-the-greeting`, and the case E11.
