# DB3. One busy entity stopped a tied database

**How it showed.** A trigger failed for one patient who had 100 updates. After 60 s no other patient's had arrived, and the database showed as down.

**Who found it.** An independent check of the connectors.

**Cause.** An update is blamed only if another passes. After a failure a loan had 64 updates, all of that patient.

**Fix.** A loan now brings a few other entities' updates from further back, which are [only rehearsed](../no-overtaking.md).

**Cost.** The updates that may be tied to a failing one wait for ten seconds.

**Since format 9** such an entity is parked only [at an operator's word](../no-overtaking.md#no-bound-at-all), and the case checks that.

**Test.** `CommitOrderTest.anEntityThatAlwaysFailsHoldsWhatIsTiedUntilAnOperatorLetsTheOthersBy`, and the case DB3.
