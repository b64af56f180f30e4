# AB6. A fraction between whole numbers was rejected

**How it showed.** On PostgreSQL, 38.5 was parked by `:value.degrees BETWEEN 36 AND 38`, and by a comparison with a `smallint` or a `bigint`.

**Who found it.** An independent tester of the connectors.

**Cause.** The fix of [YB8](YB8-fraction-beside-a-whole-number-is-rejected.md) knew only the signs of comparison, and only the type `integer`.

**Fix.** It knows all three sizes, `BETWEEN`, the left side of `IN`, a closing bracket before the comparison, and `=` after a literal. Only a number that the guessed type cannot hold is cast, so a large id still uses its index.
A fraction after `column =`, or in the list of an `IN`, is still rejected.

**Cost.** None was measured.

**Test.** `SilentChangesTest`, and the case AB6.
