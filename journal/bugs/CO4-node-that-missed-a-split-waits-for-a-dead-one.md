# CO4. A node that missed a split waited for a dead one

**How it showed.** A node was down during a split, and another died before it returned. The child served nothing, although no machine had rebooted.

**Who found it.** An independent check of the core.

**Cause.** A replica that was never held has no note, just like one whose note and disk are lost.

**Fix.** A node's notes list each group in which it has had a floor (`HeldGroups`). The list begins at the founding, or above all shards of a charter that the placement group has confirmed since the start. A later group that is not on it has never had a promise from this node, so its untouched replica needs no guard. The model came first. `split.pml` holds in 1.0 million states, and in 7.2 million with two restarts, and it breaks without each of the three new rules. Our own engine has the same list, with two differences. A group is listed at the first sync that could carry a promise, and when it is sealed. And a founding begins no list, since its disk may be a copy from before the cluster began.

**Cost.** One more note, and one question to the placement group after a reboot.

**Test.** `MissedChildTest`, and the case CO4.
