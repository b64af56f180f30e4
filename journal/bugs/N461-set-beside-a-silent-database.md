# N461. `database set` can share the table of a database that is silent

**How it showed.** By reading, and then in a test: a `set` whose own check passed only warned if another database with a mapped table of the same name did not answer. If that one's address led to the same table,
each would erase the other's rows once it answered again, as in [D16](D16-two-databases-share-a-row.md).

**Who found it.** Its developer, by reading.

**Cause.** The fix of [N244](N244-shared-table-by-force-or-init.md) left this open, since a move may be urgent.

**Fix.** A `set` of the address, the table or the account needs both servers' answers. Two databases that must both leave a dead server could never give them, so `--separate-table` lets the operator vouch that the tables are two.
It does not pass a table that the servers say is shared. It costs that option, in such a move.

**Test.** `GuideExamplesTest`, in `aSecondAddressDoesNotLetAnotherDatabaseShareTheTable`.
