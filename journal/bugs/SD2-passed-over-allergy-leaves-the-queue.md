# SD2. An update that its statement passes over can still count as applied

**How it showed.** An upsert with `WHERE NOT closed` passed over an update that added penicillin to a list. It left the queue as delivered.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** `Arrivals.differ` ignores lists and nulls, since a statement may sort and leave out. The row before the write is known only under the guard, and only if it spells the part exactly. Only a statement that begins with `UPDATE` is judged by its count.

**It is open.** If the row is as it was, a null against a value and a member that the row lacks should count as differences. No fix has been tried yet.

**Test.** The case SD2 is expected to fail.
