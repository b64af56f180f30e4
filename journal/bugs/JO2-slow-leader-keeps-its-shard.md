# JO2. A slow leader kept its shard on JRaft

**How it showed.** A leader ran for 50 ms in every 250, and still led after 20 s. One caller saved 25 updates in 3 s, against 66 before.

**Who found it.** An independent reading of the journal.

**Cause.** Its heartbeats still come in time. Only our own engine measures its loops, its disk and its links for the `Judge`.

**Fix.** JRaft is gone. On our own engine the slow node [hands its shards over](../fitness.md).

**Test.** The case JO2.
