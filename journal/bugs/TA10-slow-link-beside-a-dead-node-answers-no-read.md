# TA10. A slow link beside a dead node answered no read

**How it showed.** With one node dead and 115 ms each way between the others, no read or lock was served.

**Who found it.** An independent check of the core.

**Cause.** The answers to confirmations and heartbeats were dropped after 175 ms.

**Fix.** They count for 800 ms, after which the leader would step down anyway. A late answer proves as much as a prompt one.

**Test.** `PeerClientTest.theAnswerToAHeartbeatIsAwaitedForAsLongAsItCouldKeepTheLeader`, and the case TA10.
