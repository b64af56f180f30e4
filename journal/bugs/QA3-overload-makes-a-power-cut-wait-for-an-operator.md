# QA3. A power cut under overload waits for an operator

**How it showed.** Cold nodes under overload took over 1.5 s to mark any database, and logged all as silent. A power cut at that moment waited for `nodes confirm-disks`.

**Who found it.** An independent check of the core under faults.

**What was tried.** [Marks no longer wait behind deliveries](../slow-or-cut.md). That is not enough: in a run of K7 on crowded cores, nodes that had just started still logged that no database took their marks. The case itself has not been run since.

**It is open.** More patience would widen the time in which a copied disk passes for the latest.
