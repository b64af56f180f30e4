# N702. A parameter of the URL could lead to another database's table

**How it showed.** `database set` added `search_path` to a URL while the database whose table that led to was silent. It only warned, and the next update overwrote the other's row.

**Who found it.** An independent tester, who attacked the fix of N461 on real processes.

**Cause.** The fix of [N461](N461-set-beside-a-silent-database.md) compared the tables' places as the addresses name them, and that leaves most parameters out.

**Fix.** Any change of the address, the account or the table's name needs both servers' answers. The cost is that of N461, for more changes.

**Test.** `GuideExamplesTest`, in `aSecondAddressDoesNotLetAnotherDatabaseShareTheTable`, the mutant `parameter-changes-no-table`, and the case N702.
