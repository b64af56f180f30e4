# N370. A restarted node took its shards back before anyone could call it

**How it showed.** The plan `upgrade` of [the check of the promises](../../lab/promises/check/README.md) broke P61 and P81 once, on a machine with a load near 300. One shard saved nothing through
the healthy nodes for 14.6 s, against a limit of 10 s. No answer was wrong. Counted from the last saved write, the restarted node led the shard after 1.7 s, opened its API after 4.1 s, and saved a write
of its own callers after 9 s. The others' questions to it, which may take 1.5 s, were still being dropped after 12 s, and they pass no request to a node that they take for silent.

**Who found it.** The independent check of the promises.

**Cause.** A node's replicas open before its API does. One asked its leader for the shard once it had kept up for 3 s, which proves only that the replication port works.
A start that is not starved has its API answering by then, so the fault was hidden. The rule of [PR1](PR1-unreachable-leader.md) acts only after the harm is done.

**Fix.** After a start, a node asks for no shard until another node says that it has had an answer from it (`NodeHealth.reaches`, `Health.hasBeenReached`).
Earlier versions do not say so. Among those alone, the node waits until it has heard one of them, which is when its API is about to open; so the first node of an upgrade is protected only in part.
Elections, and a leader that hands over because it stops, are as they were. It costs no format or protocol. A slow node gets its shards back later, and the others serve them meanwhile.

**Test.** `HealthTest.aNodeThatStartsIsReachedOnlyOnceAnotherSaysSo`, with the mutant `node-leads-before-it-is-reached`, and `aNodeDoesNotWaitForEarlierVersionsToSayWhomTheyReach`.
`FirstCallTest`, with the mutant `replica-ignores-first-call`, shows that a shard's replica heeds the rule, and `ReplicationTest` that its log heeds the replica. The gap itself was seen only once, and was not brought about again.

An independent check read the change, ran nothing, and found no fault. The rule holds back only the request for a hand-back, so a lone node and an election do not wait for it, and a move waits for a hand-back for 15 s at most. A node that no peer can call never asks, which is what is meant.
