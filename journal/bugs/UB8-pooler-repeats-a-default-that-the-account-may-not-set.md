# UB8. Behind a pooler, a default was repeated that the account may not set

**How it showed.** With `session_preload_libraries` set for the database, every transaction failed.

**Who found it.** An independent tester, who attacked the fixes of FD13 and TB1.

**Cause.** The server hides such a setting from an ordinary account, so it passed for a custom one.

**Fix.** Each default is tried once at the login, and is left out if the server refuses it.

**Test.** `PoolerTest`, and the case UB8.
