# X12. A password with a slash in it passed the refusal

**How it showed.** With `user:pass/word@host` in a URL, the password reached the node's log, and after `--force` status and the replicated logs too.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A pattern looked for passwords, and stopped at a slash.

**Fix.** A new URL must have the one shape that a node would use: hosts that are a name and a port, no `@` before the parameters, and only listed parameters. The command, `init`, each node before it connects, and the placement group all demand it, and `--force` does not pass it.
A charter from an earlier version is not judged so, and still starts. Its database is down until its URL is changed, and a password that it has shown must be changed too. It cost nothing else.

**Test.** `DatabaseSpecTest.aPasswordOfAnyShapeIsRefusedInANewUrlButDoesNotSpoilAnOldCharter`, and the case X12.
