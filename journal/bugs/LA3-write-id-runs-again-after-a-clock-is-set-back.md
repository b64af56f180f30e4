# LA3. After an override, a write id ran again if the wall clocks had gone back

**How it showed.** The clocks were an hour ahead until two disks were lost, and right afterwards. After the override, the library's repeat of an order of warfarin was booked a second time.

**Who found it.** It was a known rest of [RS1](RS1-write-id-runs-again-after-an-override.md), and a review of the known issues showed it on real processes.

**Cause.** The log's time caught up with the outage by the wall clocks. These said that no time had passed, so the lost write id looked young.

**Fix.** A leader logs a leap of the log's time to the highest token of any lost past, as it did for a take-over. That now covers overrides and restores too, and a fence that was taken over by a version without the leap. No clock counts.

**What was dropped.** Replay could work the leap out from the list of databases, in seven lines. But it would then replay an earlier version's log differently than that version did.

**Cost.** Every write id from before an override that has no receipt is too old, even if its entity has lost nothing. A library that has lost no copy of it takes a new id and goes on.

**Test.** `RestoredTest.noWriteIdOfALostPastRunsHoweverShortTheOutageSeems`, and the case LA3.
