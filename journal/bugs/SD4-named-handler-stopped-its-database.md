# SD4. Handlers that followed the manual stopped their database

**How it showed.** On MariaDB, a patient's second visit failed for ever, and the message blamed a procedure that was never called and raised every error again.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of QG4 and QG5 took a list of conditions, or the function `IF`, for a sign of swallowing. It also charged each failed statement of a session to every suspect in the database's options.

**Fix.** The pattern passes over both. The suspects are kept for each statement, and only those of the statements that a transaction has run count.

**Cost.** Each of a department's statements is added to a set, which was not measured. The counts are still the session's, so a transaction that reaches both a suspect and a named handler that has had its error still fails.

**Test.** `SwallowedErrorTest.aHandlerThatRaisesAgainMayStandBehindATrigger` and `aHandlerThatTheTransactionDoesNotReachIsNotBlamed`, and the case SD4.
