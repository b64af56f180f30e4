# WA10. A scratch table showed its database as down

**How it showed.** A procedure made a temporary table with `ON COMMIT DROP`. The second update of a batch found it still there, so the database showed as down and its connections were made anew.

**Who found it.** An independent check of the connectors.

**Cause.** The check that gives such an update its own commit ran after the last write. The error came before that, and its class counts as an outage.

**Fix.** If a routine fails over an object that exists, is in use or has another shape, while several updates share the transaction, each gets its own. Only an update that fails alone is a suspect. It costs each such batch one failed try. Listing two error codes would have missed three of the five inputs of the test.

**Test.** `SharedTransactionTest.whatOneUpdateLeavesInTheWayOfTheNextIsNoOutage`, and the case WA10.
