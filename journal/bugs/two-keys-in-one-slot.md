# Two keys in one slot left a stale copy of a token

**How it showed.** After a change of leader, a valid update with an event could be parked as undecided. An idempotency key that came again could also keep its earlier hour, and so expire too soon.

**Who found it.** The work on [the ward's speed](../ward-without-sharing.md), by reading. No run had shown it.

**Cause.** When two keys of one transaction had the same slot, only the later was offered. If the slot was the earlier key's already, the reading back found its fingerprint there, and took it for written. A transaction of 2,000 entities has about two such pairs, and in half of them the wrong key came last.

**Fix.** Every key is offered, in the order of the slots. A slot that comes again begins another statement.

**Cost.** One more statement for each such pair. A copy that is stale already is mended by its entity's next update that is no repeat.

**Test.** `WholeFenceTest.copiesThatMeetInOneSlotAllFollowTheirTokens` and `KeySlotsTest.aKeyIsRenewedAlthoughItsTransactionOffersItsSlotToAnother`, on both servers.
