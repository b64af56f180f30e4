# FD2. A wider column hid a correction

**How it showed.** After ten kinds of widening, such as `char(4)` to `char(9)`, an update erased a correction that was made in SQL.

**Who found it.** An independent check of the connectors.

**Cause.** A column was not compared at all once its type had another name.

**Fix.** A different hash is always a change, unless undoing the conversion gives the noted hash. [The design](../changed-rows.md) has the reasons.

**Cost.** After a conversion that cannot be undone, an update of that very column is parked. The digest's format is the same.

**Test.** `ConvertedColumnTest`, and the case FD2.
