# FD1. A policy for updates dropped a deletion

**How it showed.** The deletion of a signed prescription was called applied, and its row stayed.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL's locking read passes over a row that a policy for `UPDATE` hides. A row that was not seen was neither deleted nor looked for again.

**Fix.** Every deleted key is read back. Behind a policy or a view, a key that the lock has missed is also sought without the lock, and its update is rejected if the row is there. Deleting it unlocked was ruled out, since that could destroy a change made meanwhile.

**Cost.** One more query for a batch that inserts into a view or a table with policies. A row that the account may not lock cannot be deleted.

**Test.** `UnseenRowsTest`, and the case FD1.
