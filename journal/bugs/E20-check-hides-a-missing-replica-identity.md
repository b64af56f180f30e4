# E20. `database check` hid a missing replica identity

**How it showed.** The check said only `cannot update table ...`.

**Who found it.** An independent tester.

**Cause.** The message was cut at its first quote, in case it held data.

**Fix.** This message names only a table, and is shown whole.

**Test.** `MappingTest`, and the case E20.
