# F9. Torture excused later crashes

**How it showed.** By reading: after damage or an armed crash, any exit with 1, 70 or 137 was excused for the rest of that process's life. A bug in a
shard also exits with 70.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** An excuse did not say what it was for.

**Fix.** An armed crash excuses only the SIGKILL. Damage excuses only a halt for which the log, since that start, gives damage as the reason
(`Excuse`). That still holds for the process's whole life, since a node may find the damage late. Torture is stricter, and nothing else changed.

**Test.** `ExcuseTest`. It has no case.
