# N673. A repeat did not wait for the synchronous standby

**How it showed.** A reload turned `synchronous_commit` off. A commit waited for an absent standby until its node was killed. The next leader found the token, and confirmed an update that the standby lacked.

**Who found it.** An independent tester, who attacked the fix of N620 on real processes.

**Cause.** Only a transaction that advanced a token turned the sync on again.

**Fix.** One that only repeats does so too. It costs such a transaction a round trip.

**Test.** `SynchronousStandbyTest.aRepeatWaitsForItAlsoAfterAReloadHasTurnedTheSyncOff`, the mutant `repeat-skips-the-standby`, and the case N673.
