# ZB1. The fixes of YB8 and YB10 rounded a fraction, and parked two joined numbers

**How it showed.** Taking 0.5 from a column of integers was called applied, and left 10 (ZB1). `:value.a || :value.b` with two numbers was parked (ZB2).

**Who found it.** An independent tester, who tried to break the fix of YB8.

**Cause.** An operand of arithmetic was cast to `numeric`, which an assignment rounds. The test for two meanings dropped the casts of the other parameters.

**Fix.** Only a fraction that is compared is cast, and that test keeps the other casts.

**Cost.** Part of YB8 is open again.

**Test.** `SilentChangesTest`, and the cases ZB1 and ZB2.
