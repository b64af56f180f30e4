# N881. A node ended a department's own PostgreSQL sessions

**How it showed.** The address had the `ApplicationName` and the account of the department's application. When a delivery met a locked row, each of that application's transactions that had been idle for 2 s was rolled back.

**Who found it.** Found by an independent tester, who attacked the fix of [N775](N775-dead-session-is-never-ended.md). That fix had caused it.

**Cause.** The name alone was taken to show that a session is a node's.

**Fix.** A session with the address's name is ended only if it has locked the table of the stamp, as every delivery does first. A reader of that table, such as a backup, does not count. It costs nothing.

**Test.** `StampTableTest.aDepartmentsSessionOfTheSameNameAndAccountIsNotEnded`, the mutant `departments-session-is-ended`, and the case N881.
