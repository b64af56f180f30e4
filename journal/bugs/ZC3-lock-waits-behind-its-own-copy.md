# ZC3. A lock waits behind its own lost copy

**How it showed.** A request for a lock was waiting when a link was cut. Its only caller got `LOCK_TIMEOUT`.

**Who found it.** An independent tester, who tried to break the fix of JO19.

**Cause.** The copy that goes around the cut queues behind the first, which the leader still grants.

**Fix.** The relaying node gives each copy of a lock a random id. When it loses or gives up a copy, it sends a `Cancel` with that id by whichever way reaches the leader. The leader drops the copy, or releases its grant, in whatever order the two arrive. Letting a later copy replace an earlier one was rejected, since a delayed earlier copy could then displace the live one.

**Cost.** Each lost copy of a lock costs one more call, and a leader remembers the last 4,096 grants that it gave through other nodes. The next copy joins the end of the queue, as before.

**What remains.** A grant still lasts for its lease if no way leads to the leader, or if the leader has forgotten it by the time that it is withdrawn. The Java client does not withdraw a lock whose connection falls silent, and that was not tried.

**Test.** `PassedOnLocksTest`, `RelayTest.aLostCopyOfALockIsWithdrawnAndTheNextIsNot` and the case ZC3.
