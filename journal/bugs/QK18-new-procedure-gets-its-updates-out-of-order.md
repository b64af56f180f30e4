# QK18. A new procedure got its updates out of order

**How it showed.** For some seconds after a procedure was replaced, beds ended with an earlier patient, on both servers.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** A search of the procedure's text had found that it only added rows, and that verdict counted for ten seconds.

**Fix.** No code is read to find ties. [All undeclared code is ordered](../declared-ties.md), which has the cost.

**Test.** `OrderNeededTest`, and the case QK18.
