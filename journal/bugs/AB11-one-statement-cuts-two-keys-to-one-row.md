# AB11. One statement cuts two keys to one row

**How it shows.** One event takes the prefix off the key with `SUBSTR`, and both `request/7` and `reports/7` send it. The database is not ordered, so after a pause 12 of 30 rows kept the earlier value.

**Who found it.** A reading of the fix of AB5.

**Cause.** The search sees only the SQL, and not which kinds of entity use it. It takes a key without its prefix for the key.

**The kind.** No cut is needed. `:entity::int` makes one row of `7` and `007`, and so does an integer column without any cast. MariaDB's default collation makes one of `icu` and `ICU`. An event of the entity `7` meets the mapped row of `patient/7`.

**Fix.** The text no longer proves that a row is an entity's own. SQL that does more than add rows, or reads what deliveries write, is a doubt, which `independent_entities` answers. So is a table that a MariaDB program reads, and the account cannot see.
The code that compared cuts, casts and conditions is gone. [The journal](../order-unless-shown.md#no-proof-from-a-condition) has the other options.

**What is left, by reading.** On MariaDB the search misses the keys of a table that only a cascade changes, and a function that the account cannot see at all. The manual says both.

**Cost.** A database whose own SQL updates or deletes rows is ordered until it is declared independent.

**Test.** `OrderNeededTest`, `TiesTest` and the case AB11.
