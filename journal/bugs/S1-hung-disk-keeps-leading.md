# S1. A leader whose disk hung never handed over

**How it showed.** With one node's syncs hung, a third of all updates failed. That node passed `/readyz`, and logged nothing.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Its heartbeats went on while its shard's thread waited for the disk.

**Fix.** A node that is stuck for 2 s, and far longer than the others, falls silent until it is well ([sick disks](../sick-disks.md)). Each node now
writes and syncs one block a second as a probe. A disk whose syncs take just under 2 s is not taken for sick.

**Test.** `SickNodeTest`, `StuckThreadTest`, `VotersTest`, and the mutant `stuck-leader-goes-on`. The case `S1-hung-disk` says `gone`: 90 of 90
updates were saved, and the node neither led nor said that it was ready.
