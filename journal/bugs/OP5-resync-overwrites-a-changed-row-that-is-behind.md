# OP5. A resync overwrites a corrected row that is behind

**How it showed.** A database went back to a backup, and the department corrected an allergy. A plain resync erased the correction, and exited 5.

**Who found it.** An independent check of the operator's tools.

**Cause.** Whether a row might be replaced was asked only of rows that were `different`.

**The fix.** `Resync` asks that once, for every standing. A row whose digest shows a change, or that has no digest, is left unless it holds a value that Fencepost knows. [The design](../conditional-repairs.md) says why this does not reach a row of the department's own statements that is behind.

**Cost.** A backup from before a row's first delivery needs `--replace-changed`.

**Test.** The case OP5. Also `ResyncPlanTest`, and `RepairBesideWritersTest`.
