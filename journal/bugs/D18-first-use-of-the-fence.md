# D18. A missing fence table was made anew, and one that was just being made was called missing

**How it showed.** A fence table that was renamed for a moment was replaced by an empty one, and acknowledged updates were stranded. The first fix made it only for a database
that had confirmed nothing. That left two faults. `DatabasePasswordTest` failed now and then, because `database check` on one node said that the table was missing while another was making it.
And a table that had taken an update whose answer was lost still counted as never used.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A node looked for the table, then asked the shards whether it had been used, and judged by the older look. "Used" also followed the first write, instead of preceding it.

**Fix.** There is now one order: the table is made, the shard logs that (`Progress.fence_made`), and only then is an update offered (`FirstUse`). Whoever misses the table asks the shards, and then
looks again (`OwnTables.usageIfMissing`). Only a table that is missing after the answer is a problem, an outage or an alarm. It costs each shard's first update for a real database one more call and one more log entry.
An older replica passes over the new field, and a leader that lacks it logs it again.

**Test.** `OwnTablesTest` makes and uses the table between the look and the answer, on both servers. `FirstUseTest` holds the log back. Mutants: `fence-judged-by-old-look`, `lost-fence-made-anew`.

An independent check let three checks and five writers meet on an empty database, 25 times on each server, and saw no false problem or alarm. It found [N110](N110-slow-turn-fails-the-check.md) and [N111](N111-upgrade-holds-first-updates.md).
A slow node could still make a used fence anew, which has been fixed as [N184](N184-slow-node-remakes-a-fence.md).
