# MC4. A cascade from an index that is not unique passed for no tie

**How it showed.** A MariaDB table that the nodes' account cannot see had `ON UPDATE CASCADE` from a mapped column. The database passed for unordered, although two entities' updates could then meet in that table.

**Who found it.** It was listed as something that nothing can notice.

**Cause.** The doubt about unseen children began at unique keys, and MariaDB lets a foreign key refer to any index.

**Fix.** It must be an index, though, and the account sees those. So each index of a column that updates change now counts as a tying key. `GRANT REFERENCES ON *.*`, `independent_entities` or `independent_keys` ends that.
The first version raised the same doubt as a unique key does. That would have sent every update of such a table through one connection.

**Cost.** Until one of those is given, a MariaDB database with an index on a mapped column is ordered, and the updates that change that column go one after another. A foreign key's own index counts too.

**Test.** `OutOfSightTest.aKeyOfAMappedColumnMayCascadeToAnUnseenChild`.
