# DR18. A lock of 400 ms parked a valid history

**How it showed.** Soon after another row's lock had timed out, a short one left a patient parked as `CONFLICT`.

**Who found it.** An independent review of the design.

**Cause.** After one time-out no lock is waited for during ten seconds, and each one set its entity aside.

**Fix.** [A lock is no verdict](../no-overtaking.md) in a batch in order. Not waiting now only means that the next round tries again.

**Cost.** As for [DC3](DC3-row-lock-parks-a-valid-history.md).

**Test.** `PrecedenceTest.aValidHistoryArrivesWholeWhateverIsLockedOrFailsAtEachCall`, and the case DR18.
