# ZB4. Independent entities could not be declared so

**How it showed.** A database stayed ordered in spite of `independent_entities`. That took an upsert by `split_part(:entity, ...)` or `coalesce(NEW.id, OLD.id)`, or a key of an unwritten table that inherits from the same parent.

**Who found it.** An independent check of the fixes of YB1 and YB2.

**Cause.** What was not shown to be the entity's key was taken for something else, so the table's key counted as found. And each table had the unique keys of its root's whole tree.

**Fix.** A search that finds keys is repeated, taking whatever is computed from the entity's key for that key. Keys that then tie nothing are doubts, which still order an undeclared database. A table that inherits has only its own unique keys and its descendants'.

**What is left.** A key still counts as found if the entity's key reaches it through a local variable or a `CASE` among an insert's values. Tables that inherit from one parent still count as one for foreign keys, and where several are written. Each costs only needless order.

**Cost.** The second search reads the routines again. No time was measured.

**Test.** The case ZB4. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
