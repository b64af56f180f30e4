# RC6. A restart in a split waited for a dead node

**How it showed.** One node was dead, and another was killed just as it made the child. After its restart the child served nothing.

**Who found it.** An independent check of a record of clients' requests.

**Cause.** Any split in the log at a start may have been replayed before, so its child was guarded.

**Fix.** That of [CO4](CO4-node-that-missed-a-split-waits-for-a-dead-one.md).

**Cost.** As for CO4.

**Test.** `MissedChildTest`, and the case RC6.
