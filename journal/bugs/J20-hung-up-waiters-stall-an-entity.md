# J20. One stall stops a busy entity for good

**How it showed.** Twenty HTTP/1.1 callers a second hung up after waiting for 3 s. After one holder had kept the lock for 5 s, none of 600 updates was saved.
The case is `lab/cases/J20-hung-up-waiters-stall-an-entity-for-good`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Armeria ends the exchanges of a closed HTTP/1 connection a second late. So the oldest waiter had always just left, was granted, and held the lock for
its lease.

**Fix.** `EntityService` watches the connection itself, and `Relay` releases a grant that comes when its caller has gone. A grant that is in the network at the
very moment of the hang-up still lasts for its lease. It costs one listener for each HTTP/1 request.

**Test.** `HttpApiTest.aWaiterThatHasJustHungUpIsNotGranted` and `RelayTest.aGrantThatComesAsItsCallerLeavesIsReleased`. The mutant is `unwanted-grant-kept`.

An independent check ran the case with 150 callers a second, and all 3,000 later updates were saved. Sixty releases whose senders hung up at once all
took effect. The first test failed without the fix.
