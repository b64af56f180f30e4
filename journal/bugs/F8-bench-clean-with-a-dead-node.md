# F8. `bench` was clean when a node died by itself

**How it showed.** A node was killed from outside in a workload without faults. It stayed dead, and the verdict was clean.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The other two nodes serve on, and nothing looked whether the processes still ran.

**Fix.** The rule `stopped_by_itself` is broken by any node or store that the benchmark started on its own machine and that ended with no fault to
stop it, even if a later fault restarted it. Nodes that the operator started must answer at the end, unless faults were done by hand. One of those
that its service manager restarted meanwhile is not noticed. It costs nothing.

**Test.** `BenchCommandTest.aNodeThatDiesByItselfSpoilsTheVerdict`. No test kills one of an operator's own nodes. It has no case.
