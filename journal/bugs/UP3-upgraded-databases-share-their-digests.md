# UP3. Two upgraded databases shared their digests

**How it showed.** Two ready-made tables lay in one PostgreSQL database. After the upgrade each took the other's digests for its own, and all ten patients were parked.

**Who found it.** An independent check of upgrades.

**Cause.** A table beside the fence counted as present if the search path led to any table of that name.

**Fix.** It does not count if its schema has a fence of its own. Demanding the fence's very schema was ruled out, since an earlier version may have made the table in the first schema of the path, and its digests must still count.

**Cost.** None.

**Test.** `UnseenRowsTest`, and the case UP3.
