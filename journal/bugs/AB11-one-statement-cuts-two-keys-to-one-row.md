# AB11. One statement cuts two keys to one row (open)

**How it shows.** One event takes the prefix off the key with `SUBSTR`, and both `request/7` and `reports/7` send it. The database is not ordered, so after a pause 12 of 30 rows kept the earlier value.

**Who found it.** A reading of the fix of AB5.

**Cause.** The search sees only the SQL, and not which kinds of entity use it. It takes a key without its prefix for the key.

**What was tried.** Doubting every cut is sound, and was dropped with the fix of AB5. It would order every database whose own statements have a numeric key, which is the manual's usual way, and so take away its catch-up beside live updates. Noticing a second prefix at delivery was not built.

**The same cause, by reading.** Two kinds of entity may meet only by a foreign key, or by a key between two tables that only cascades change. On MariaDB, the search also misses the keys of a table that only a cascade changes, a view that only a trigger's definer may see, and an `INOUT` argument of a function.

**Test.** The case AB11, which is expected to fail.
