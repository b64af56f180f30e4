# N775 and N776. A dead PostgreSQL session was not always ended

**How it showed.** A connection went dead in the middle of a message. With `ApplicationName` in the address, its entities were not delivered (N775).
If it died while it sent a delivery's keys, `database pause` kept failing (N776).

**Who found it.** Found by an independent tester of real databases.

**Cause.** A node ended only sessions that were named `fencepost` and had a transaction id. The address may give another name, and a delivery locks the stamp before it has an id.

**Fix.** It also ends those with its own session's name, and those that hold such a lock. As before they must be the same account's, and have waited for their client for 2 s. It costs nothing.

**Test.** `StampTableTest.aPauseEndsASessionOfAnyNameThatHasStalledBeforeItsFirstWrite`, the mutants `named-session-is-never-ended` and `session-without-id-is-never-ended`, and the cases N775 and N776.
