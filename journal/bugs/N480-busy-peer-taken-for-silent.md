# N480. A busy peer is taken for a silent one

**How it showed.** In the record that showed [N390](N390-late-heartbeat-restarts-a-copy.md), a healthy node was often shown as unreachable, its connections closed with answers unsent, and more than 1,000 calls through the other two nodes were refused with `NO_QUORUM`.

**Who found it.** Found by the independent check of the promises.

**Cause.** Each node asks each peer which shards it leads, on the connection that also carries the calls that it forwards. A question that took 1.5 s closed that connection, even if it had only waited behind calls that were being answered. All calls on it failed and were sent again. The peer also logged a stack trace for each answer that it could no longer send, on its event loop.

**Fix.** The 1.5 s now count from the peer's last answer to any call, and a question may take 5 s at most (`Peers.probe`). A peer that answers nothing is found as soon as before. An answer whose connection has closed is no longer logged as a bug (`ApiServer.isBug`).

A peer that answers nothing for 1.5 s, as on an overloaded machine, still counts as unreachable. How much of the trouble in that record this fix would have spared is not known.

**Test.** `DirectoryTest.aPeerThatAnswersOtherCallsIsNotSilentThoughEachQuestionWaitsBehindThem`, with the mutant `busy-peer-taken-for-silent`, and `ApiServerTest`, with the mutant `closed-connection-logged-as-bug`.
