# E3. A correct change of password got the account blocked

**How it showed.** Five logins used the old password, and the server blocked the account.

**Who found it.** An independent review of ordinary production set-ups.

**Cause.** The pool kept the password that it began with, and retried it quickly.

**Fix.** Each login reads the file, and a refused password rests. [The decision](../sessions.md) has the options.

**Test.** `LoginsTest`, the mutant `refused-password-hammered`, and the case E3.
