# WA2, XC1. MariaDB cuts a value, and leaves no warning

**How it showed.** A dose of 500 was stored as 127 by a procedure that was made in a lax mode. `IGNORE` and `JSON_TABLE` do the same on a strict server.

**Who found it.** Independent checks of the connectors.

**Cause.** Warnings were read only if the session was lax. The server also keeps only 64 of them, forgets them at the next statement that uses a table, and drops those of a function or a trigger.

**The first fix.**

- Warnings are always read, as in WA9. The server now keeps 65,535, and a statement that gives as many is rejected.
- A compound statement is sent within a handler, which turns such a warning into an error.
- The list of altering warnings lacked a skipped hour, a replaced letter and a cut `GROUP_CONCAT` (YB7). The harmless ones are now listed instead.
- A department's `read` had every warning 1292 ignored, so `'2,5'` was adopted as 2, and the key `2b` found the row 2. It is now ignored only if it quotes the key, and no row was found.

**What that left.** A cut in a function or a trigger, or in a procedure that goes on to another statement. These were tried on MariaDB 10.11, with each of the three:

| attempt | result |
| --- | --- |
| A handler around the call | It never runs. A handler sees only the warnings of its own program |
| `@@warning_count`, with `sql_warnings` and the largest `max_error_count` | It is 0 |
| All of `SHOW SESSION STATUS`, with and without a cut | No counter of warnings or errors differs |

So none of these tells the session. The performance schema is off by default, and takes a restart. A stored program keeps the mode in which it was made, so a strict session does not help.

**The second fix.** Code that could cut unseen is [refused, unless the operator vouches for it](../code-that-cuts-values.md).

**Cost.** See WA9. A warning that is not known to be harmless parks its update. A compound statement runs with `sql_notes` off, since a handler cannot tell a note from a warning.

**Test.** `SilentChangesTest`, `CuttingCodeTest`, and the cases WA2, XC1 and YB7. WA2 now accepts that updates are kept until the procedures are strict, and then demands that they are parked.
