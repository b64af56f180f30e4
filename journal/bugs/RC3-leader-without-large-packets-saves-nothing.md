# RC3. A leader without large packets saved nothing

**How it showed.** With the leader's packets of over 1,000 bytes lost, its shard saved nothing, and status blamed an application.

**Who found it.** An independent check of recorded requests against the promises.

**Cause.** Heartbeats are small and have a wire of their own, so they kept the leader in office.

**Fix.** While entries to a follower are a second overdue, the beats on the heartbeats' wire are padded to 9,000 bytes. So is the first beat of every wire. If large packets are lost, the heartbeats end, and that node can ask for no vote. Stepping down when commits stall was rejected, since slow disks would then change leaders. Padding changes nothing where it arrives.

**Cost.** 36 kB a second to each follower that is overdue. Status does not name the node.

**Test.** `PeerClientTest.whileEntriesAreStuckTheHeartbeatsWireCarriesLargePacketsToo`, and the case RC3.
