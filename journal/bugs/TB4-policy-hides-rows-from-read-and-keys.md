# TB4. A policy hid rows from a department's `read` and `keys`

**How it showed.** An import ended with 5 of 10 patients absent, and a first update then replaced a hidden row.

**Who found it.** An independent check of the connectors.

**Cause.** Only mapped tables were checked for policies.

**Fix.** If a table that was read has a policy which may hide rows, the statement runs again with `row_security` off, and the server then refuses it if any policy applies. Always turning that off would also refuse `USING (true)`. The catalogue alone would refuse a view whose owner bypasses the policy.

**Cost.** One more query for each such read on PostgreSQL. A role that bypasses a policy reads twice.

**Test.** `UnseenRowsTest`, and the case TB4.
