# UC2. A lock passes a column or table that is still empty

**How it showed.** After a change of mapping and before the resync, a lock with `wait_for` was granted without the allergy.

**Who found it.** An independent tester, who tried to break an earlier fix.

**Cause.** The earlier fix looked only for a missing row, and only after one kind of change.

**The fix.** Each queue notes the token at which its mapping last grew. A wait for an older part compares the row's value.

**Cost.** Such a wait reads the row, until the entity gets a new part.

**Test.** The case UC2. Also `AwaitedRowTest`.
