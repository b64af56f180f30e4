# K4. A standby's outage filled PostgreSQL with connections

**How it showed.** After two minutes no other user could log in, and two entities were parked.

**Who found it.** An independent review of ordinary production set-ups.

**Cause.** Each commit that was given up went on waiting, with its locks, and a new connection took its place.

**Fix.** It keeps its place until the server has ended it, and its locks count as an outage. [The decision](../sessions.md) has the options.

**Test.** `GivenUpCallsTest`, the mutants `given-up-call-forgotten` and `standby-wait-blames-an-entity`, and the case K4.
