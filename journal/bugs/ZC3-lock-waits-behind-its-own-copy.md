# ZC3. A lock waits behind its own lost copy (open)

**How it showed.** A request for a lock was waiting when a link was cut. Its only caller got `LOCK_TIMEOUT`.

**Who found it.** An independent tester, who tried to break the fix of JO19.

**Cause.** The copy that goes around the cut queues behind the first, which the leader still grants.

**Fix.** None was tried.

**Test.** The case ZC3, which is expected to fail.
