# DR10. Keeping the row overwrites the row

**How it showed.** A second correction was committed after `reconcile --keep row` had read the row. The command wrote the first one over it. `--keep part` did the same (DR8).

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** The decision was made from one reading, and written without a condition.

**The fix.** A step replaces only the row that was printed. If the row has changed, `--all` prints it and decides again, and a decision for one entity stops. [The design](../conditional-repairs.md) has the rest.

**Cost.** A row that keeps changing takes several rounds.

**Test.** The case DR10. Also `RepairBesideWritersTest`.
