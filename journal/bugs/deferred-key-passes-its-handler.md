# A deferred key passed a procedure's handler

**How it showed.** A trigger caught `unique_violation` to update a row in place of inserting one. The key was deferrable, so the handler never ran, and the update was parked as a conflict.

**Who found it.** A review of the connectors.

**Cause.** Each transaction deferred every key that could be deferred, which the department's own sessions do not.

**Fix.** The search for ties notes the tables that are written by code with a handler, or by what that code sets off. Their keys are left as the department declared them. The cost is that two entities cannot swap values under such a key, unless it is `INITIALLY DEFERRED`.

**Test.** `SharedTransactionTest.aHandlerHearsOfAKeyThatCouldBeDeferred`.
