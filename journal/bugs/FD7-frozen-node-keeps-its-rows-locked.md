# FD7. A frozen node kept its rows locked

**How it showed.** A frozen leader's transaction was still open after 46 s, and its entity was parked.

**Who found it.** An independent check of the connectors.

**Cause.** The server's `idle_write_transaction_timeout` overrules the `idle_transaction_timeout` that Fencepost set.

**Fix.** All three idle time-outs are set.

**Test.** `MariaDbCommitTest`, and the case FD7.
