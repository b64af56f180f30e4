# A resync took a slow backlog for a refusal

**How it showed.** In the promise check's plan `event_repairs`, with seed 60109, four of six resyncs exited 4 and not 5. That says that updates which the database had refused have still not arrived (P51, P109).

**How the cause was found.** That run's record was gone, so the plan was run again, on starved processors. A resync then outlasted the plan's 150 s, which is no repeat of the exit code. But the statuses showed that four databases, those without mapped columns, had nothing parked after the retry and still kept 100 to 300 updates pending for over 90 s. The other two drained at once.

**Cause.** After a leader's death some queued events are parked as undecided, which counts as a refusal. Having retried any, the resync gave the *whole* queue ten seconds to get past that moment. A database that was merely behind failed that, though it had taken all that was retried.

**Fix.** The resync remembers which updates it has retried. After the ten seconds it asks the database for just those, and goes on waiting while one arrives each minute. It exits 4 only if an update is refused again, or those stop arriving.

**What remains.** Why those four databases drained so slowly was not examined. The plan has not confirmed the fix: two runs on four busy cores ended in its set-up, before any fault.

**Test.** `RetriedUpdatesTest`.
