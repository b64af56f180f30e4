# TB2. A switch-over lost a transaction that had begun

**How it showed.** Thirty charges were committed on a primary that had just been made read-only, and counted as applied.

**Who found it.** An independent check of the connectors.

**Cause.** `read_only` was asked only at the start, and does not bind an account with every right.

**Fix.** It is asked just before the commit and again after it, in the same round trip.

**Test.** `MariaDbCommitTest`, and the case TB2.
