# QC3. A repeated rewind ended the alarm over lost updates

**How it showed.** A database was restored to before its kept updates. The first rewind rightly exited 5. Its deliveries pushed the oldest kept files out, and a second rewind exited 0 and ended the alarm, although 851 of 2,000 charges were missing.

**Who found it.** An independent check of the rewind, on real processes.

**Cause.** A rewind is complete if the database has every write that it is known to have lacked. The alarm named the newest lost write, which the first rewind had healed, and nothing else remembered the rest. A second loss replaced the alarm of a first in the same way.

**Fix.** An alarm carries the first write that was lost while it stood, and a rewind must find that too. A rewind that ends incomplete, or is broken off after it has queued something, leaves an alarm that only `verify` or `resync` ends. The listing goes by the same verdict.

**What failed on the way.** The first design was an alarm that names no entity. Any later lost witness would have replaced it with one that a rewind can end.

**Cost.** After an incomplete rewind, a second one exits 5 even if a node that had been silent now supplies the rest. A `verify` then ends the alarm.

**Test.** `BranchingHistoriesTest`, and the case QC3. A budget no longer pushes so few files out, so the case lets the older updates expire, and deletes the kept files between its two rewinds.
