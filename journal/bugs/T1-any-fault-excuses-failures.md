# T1. A benchmark with any fault was clean, whatever failed

**How it showed.** With one database paused for a second and all 5,022 updates refused, the verdict was clean.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The limit on failures was off in any workload with faults.

**Fix.** Each failure is judged against [the time that each fault accounts for](../../workloads/README.md#the-verdict). It costs nothing.

**Test.** `FiguresTest.aFaultExcusesOnlyTheFailuresThatItCanHaveCaused`, and the mutant `any-fault-excuses-failures`. It has no case.
