# N200, N201. Ended streams and the replication port held unread answers outside every budget

**How it showed.** Both were found by reading. A client that left a large answer unread and then sent a malformed frame had that answer held, uncounted (N200).
On the replication port, each of 1,024 connections could leave 128 MiB of answers unread (N201).

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** A stream gave back all its bytes when it ended, though its last batch still waited for the socket. A wire's queue had a limit of its own only, which
did not count what a small frame costs to hold.

**Fix.** An ended stream's last batch is counted until it has left or the stream is dropped. The unread answers of all wires share a sixteenth of the heap, and at least
32 MiB. Four times a second, those that hold the most are closed until the rest fit. The port takes one connection for each MiB of heap, 1,024 at most, beside those of its own replicas.

**Test.** `StalledStreamTest.soLongAsAStreamThatHasEndedLeavesAnAnswerUnreadThatIsCounted` and `WireTest.beyondTheBudgetTheWireThatHasLeftMostUnreadIsClosed`.
Neither has a case.

An independent check saw each test fail with its rule taken out. The second calls the rule directly, and does not show that the port applies it four times a second.
