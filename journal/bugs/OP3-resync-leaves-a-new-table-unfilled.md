# OP3. A resync leaves a new table unfilled

**How it showed.** Ten of twenty patients had an event queued. The resync skipped them, and their charges found no row.

**Who found it.** An independent check of the operator's tools.

**Cause.** An entity with anything queued counted as lagging, as if what is queued would always write the row.

**The fix.** A row is compared with the part while only events are queued. A missing row is also restored if the oldest event remembers the part that it began from. Otherwise the resync reports it, and exits 3.

**Cost.** `verify` lists more entities as `different`.

**Test.** The case OP3. Also `ResyncPlanTest`.
