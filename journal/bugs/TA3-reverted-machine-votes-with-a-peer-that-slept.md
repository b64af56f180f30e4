# TA3. A reverted machine voted with a peer that had slept

**How it showed.** One node was frozen while the others saved an update. The leader died, the follower was reverted with its memory, and the two that were left served without the update. The replicas then differed in silence.

**Who found it.** An independent check of the core.

**Cause.** The sleeper had heard no later echo, and neither node doubted its disk, so nobody asked the database.

**Fix.** A replica that was stopped, frozen or leaderless for over 2 s, or whose wall clock leapt, reads the marks before it votes or stands (`Comeback`). It helps no log that is behind a mark. Holding back only the new reign's answers would not do, since the election itself overwrites the lost entry. A leader does not step down for its own pause, so it holds its proposals and confirmations until it has looked. A replica looks again when a majority comes back within reach, since its cut may have hidden the databases too.

**Cost.** Such a vote waits 2 s for a database that hangs. A usual change of leader waits for none.

**Test.** `ComebackTest`, `InterruptionsTest`, `EngineTest.replicasThatTheirNotesVouchForHeedTheMarksTooAndRecallTheirClock`, and the case TA3.
