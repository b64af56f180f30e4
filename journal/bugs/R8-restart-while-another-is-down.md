# R8. A restart while another node is down stops their shards

**How it showed.** With one node down, a follower was stopped in good order and started again. Its shards then served nothing until the first node returned or an operator overrode.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The restart guard cannot tell a sound disk from an older one without hearing the other voters.

**Fix.** [A note in the kernel's memory](../evidence-outside-the-disks.md) vouches for the disk, so a restart on a machine that kept running skips the guard. After a reboot the bug is still open, as Z8.

An earlier fix was tried in [the model](../../lab/models/README.md), and failed there. A replica that has caught up and stops in good order leaves a one-use mark on its disk, and in the memory of one running voter.
At its next start it hands the mark in, and needs no other answer. The model also got a new fault: the disk comes back as a copy from that very stop, mark and all.

| rule | result, with two terms and two restarts |
| --- | --- |
| The peer forgets the mark when it is handed in | **Breaks `onlyLeaderOfTerm`.** The node starts by the usual guard, votes, returns to the copy, and votes again on its unspent mark |
| It also forgets it when the node asks it anything | Holds with fixed members, in 638,473 states. **Breaks `confirmedIsLatest` in a move:** the peer has been removed meanwhile, so nobody asks it, and it still vouches for the copy |
| It also forgets it at any change of members in its own log | **Breaks in the same way,** if the mark was left under the joint configuration and the peer never gets the final one |

A fourth rule could leave no mark during a move. It was not pursued: splits, overrides and upgrades would each need their own proof, it would not help after a crash, and it needs a new file and two new calls.
The bug costs only time, and each of these plausible rules would have broken a promise of safety.

**Test.** `NotedRestartTest`, and the cases R8 and Z3. The case Z8 is expected to fail.

## After a reboot

On our own engine the dead voter is [suspended](../voters.md), after a minute or before an orderly stop, and the case Z8 says `gone`.
With three replicas a shard still waits if a machine crashes within that minute, or if both survivors reboot together. No rule can serve there and still bear an old disk. Five replicas serve in both cases.
