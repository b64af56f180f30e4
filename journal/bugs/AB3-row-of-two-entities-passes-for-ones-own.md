# AB3. A row of two entities passed for one's own

**How it showed.** After a pause, up to 24 of 30 rows kept the earlier of two values. A nurse and a patient both upserted the row with the key (nurse, patient), or a trigger redirected a merged patient's number.

**Who found it.** An independent check of the connectors.

**Cause.** Each write needed the entity's key in some column of the key, but not in the same one. A column kept that standing although a trigger gave it another value.

**Fix.** One column must have the entity's key in every write, and a foreign key must compare it with such a column of the parent. A column that a trigger assigns is in doubt, and all are if the trigger assigns or returns another row.

**Cost.** A trigger that only tidies the key, such as by `upper`, orders its database until `independent_entities` is set.

**Test.** The case AB3. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
