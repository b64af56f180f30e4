# N887. `database check` misses a sequence behind a function or a domain (open)

**How it showed.** An unmapped column's default called a function that drew from a sequence, on which the account had no right. `add` and `check` exited 0, and the database was down from its first insert. A domain's default did the same.

**Who found it.** Found by an independent tester, who attacked the fix of [N772](N772-check-misses-a-sequence.md).

**Cause.** The check looks only at a column's own default. The catalogue does not know what a function's body uses, and a check runs none of a department's code.

**Still open.** No fix was built. The updates are kept, status quotes the server's refusal, and they are delivered once the right is granted.

**Test.** The case N887, which is expected to fail.
