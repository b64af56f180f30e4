# YB1. Changes of shared rows passed for an entity's own

**How it showed.** After a pause, the earlier of two entities' events had the last word on a row that both set. That took an `UPDATE ... FROM`, an `OR` in brackets, an upsert's second row, or `coalesce(payer, who)`.

**Who found it.** An independent check of the connectors.

**Cause.** The search took any equation with any expression of the key, anywhere in a statement, for a demand of that key.

**Fix.** An equation counts only if it is a whole term of a conjunction, is about the statement's own table, and has one of a few spellings of the key. A parameter that is given another value is not the key. An insert must have the key in every row, and an update or deletion that joins is a doubt. It costs order for more databases, such as one that takes the key apart with `split_part`.

**Test.** The case YB1. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
