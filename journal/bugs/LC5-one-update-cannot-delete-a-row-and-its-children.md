# LC5. One update could not delete a row and its children

**How it showed.** An update deleted a part, and had an event that deleted its orders. A foreign key parked it for good.

**Who found it.** A trial of the product as a new user.

**Cause.** The part always went first. That suits a new row, which its events' rows refer to, and is the wrong way round for a deletion.

**Fix.** The events of a deletion run before it.

**Test.** `EventStatementsTest.oneUpdateDeletesARowAndItsChildren`, and the case LC5.
