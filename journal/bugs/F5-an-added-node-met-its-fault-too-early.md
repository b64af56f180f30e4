# F5. The benchmark's tests took 12 to 16 GB each, and an added node met its fault before it had joined

**How it showed.** In `WorkloadFaultsTest.benchAddsANodeThatLaterFaultsCanHit` the new node took 18.5 s to start. The isolation that was planned for it began as placement asked it, and the run ended with "No node answers".

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Two faults were in `bench` itself: it took one unanswered question of 2 s as final, and it struck a node that had not yet joined.
The tests were wrong to let every node touch 4 GB as it started, with several such tests at once, since they check nothing about memory.

**Fix.** `Operator.add` repeats that one refusal for two minutes, for a node that has already told its name. Any other refusal is still final.
A fault that names an added node waits until the node is a member, and then lasts as long as planned. If the node joins in time, nothing moves.
The tests pass `--heap=512m`, which is what every `TestCluster` has. Their workloads, seeds and checks are the same. Nodes pay nothing.

**Test.** `WorkloadFaultsTest`, which still demands that the fault hit node-4.
