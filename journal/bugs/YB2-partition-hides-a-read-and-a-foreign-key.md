# YB2. A partition passed for a table that nobody writes

**How it showed.** A charge read its price from one partition, and was lost in a backlog. A partition's own foreign key parked a valid history.

**Who found it.** An independent check of the connectors.

**Cause.** The search knew tables by their names, so a partition did not meet its parent.

**Fix.** Each table, and each end of a foreign key, goes by the root of its tree. The keys of the whole tree count. So tables that inherit from one parent count as one, which may order their database. [ZB4](ZB4-independent-entities-cannot-be-declared.md) narrowed that.

**Test.** The case YB2. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
