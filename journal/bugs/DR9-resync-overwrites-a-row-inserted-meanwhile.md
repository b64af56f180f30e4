# DR9. A resync overwrites a row that is inserted meanwhile

**How it showed.** The department entered a deleted row again while a resync brought it back. The resync replaced it, and exited 0.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** A repair's write passed whatever the row held by then.

**The fix.** The write names the row that was read, and the database refuses it for any other. [The design](../conditional-repairs.md) has the options.

**Cost.** Repairs need format 8, and stand-in stores of this version.

**Test.** The case DR9. Also `SeenRowTest`, and `RepairBesideWritersTest`.
