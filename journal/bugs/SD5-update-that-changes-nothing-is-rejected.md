# SD5. An unguarded UPDATE whose row is right already is rejected

**How it showed.** A table had PostgreSQL's `suppress_redundant_updates_trigger`. An update changed only a field that the statement does not store, and was parked as rejected.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of QK13 takes a count of 0 for a missing row, and PostgreSQL does not count a row that a trigger skips.

**It is open.** Where there is a `read`, that should decide in place of the count. The message now names a trigger as a possible cause. The fix of QK13 stays, since it turns a silent loss into a parked update.

**Test.** The case SD5 is expected to fail.
