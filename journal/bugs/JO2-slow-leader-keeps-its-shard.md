# JO2. A slow leader keeps its shard on the default engine

**How it showed.** A leader ran for 50 ms in every 250, and still led after 20 s. One caller saved 25 updates in 3 s, against 66 before.

**Who found it.** An independent reading of the journal.

**Cause.** Its heartbeats still come in time. Only the other engine measures its loops, its disk and its links for the `Judge`.

**Why it is open.** No fix was built. Handing over when commits wait long would be small, but a leader that is merely busy looks the same, so leaders would flap on a crowded machine. Telling the two apart takes [those gauges](../fitness.md) in JRaft's threads. `Abdication` could then act on them.

**Test.** The case JO2, which is expected to fail. K5, K6 and K8 still run only on the other engine.
