# YC2, YC3. Updates that had arrived were listed as lost for sure

**How it showed.** In YC2, an order was delivered in a past that an override gave up. After `reconcile`, its wait said `lost`. In YC3, too old a backup was restored and resynced, and then the right one. What that brought back stayed listed.

**Who found it.** An independent check of the operator's tools.

**Cause.** A repair called every update lost that it went past, also one below the database's own token. Nothing ever looked at a noted loss again.

**Fix.** A run of passed-over updates that begins below the database's token is listed as `unsure`. A listed loss also becomes `unsure` when a resync finds the database in the midst of it.

**What failed.** At first only the updates from before an override counted. Its token is forgotten when its import ends, so the case still failed.

**What remains.** If the newer backup has all of a line's updates, its token is the one that the resync wrote, and so shows nothing. The manual says to doubt such lines.

**Cost.** A wait for such an update says `timed_out`.

**Test.** The cases YC2 and YC3, `ResyncPlanTest` and `RepairTest`.
