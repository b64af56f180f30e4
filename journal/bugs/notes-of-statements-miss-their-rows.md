# A department's statements took one commit for each update

**How it showed.** While the cost of [the guard](../guarding-own-statements.md) was measured, PostgreSQL took 7 to 9 ms for an update without the guard, and under 0.2 ms with it. No answer was wrong.

**Cause.** Statements with a `read` or a `delete` keep a note beside each token. The query for the old notes was only queued, and its answer came after the tokens' updates had been queued too. So the places that it gave passed for current, the update of the notes missed its rows, and the batch was halved until each update stood alone.

**Fix.** The old notes are awaited before any token is advanced.

**Test.** `ReadGuardTest.aBatchOfUpdatesTakesOneTransaction`.
