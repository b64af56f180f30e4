# QE3. A long line served only callers that were about to time out

**How it showed.** Ten writers saved 81 updates a second to one entity, and 5,000 saved 0.1. An independent check of the clients showed it on real processes.

**The cause.** A call waited for all of its timeout. Once the line was longer than that, each turn went to the oldest caller, who had too little time left to use it.

**The fix.** A call keeps its place until it has too little time left for a turn, which [TS4](TS4-steady-line-loses-calls.md) defines. All three clients ask for that much less `wait_ms`, and then ask again from the back.
Behind one long holder it can so still be served. In the Java client's own line it is refused if a later call can use the turn, for the reason in [TS3](TS3-older-calls-saved-last.md).

**The cost.** A call that waits that long sends one more request, and others may pass it. A caller of plain HTTP must leave itself the time, by its `wait_ms`.

**The test.** `BusyEntityTest.callsAboveTheCapacityDoNotLowerIt`, and one test each in the Python and TypeScript clients. At 200 calls a second from one client, whose function takes 10 ms, 40 a second were saved before, and 71 are now.
