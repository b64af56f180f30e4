# UP1. A second upgrade halted every shard

**How it showed.** An upgrade was rolled back to copies before any update. At the end of the next upgrade every shard stopped, with a false alarm of lost updates.

**Who found it.** An independent check of upgrades.

**Cause.** The idle trial had left marks, which no later lineage could account for.

**Fix.** From the upgrade that brings marks until the first update or command, a shard's marks name that upgrade (`idle_since`). A leader forgives such a mark of another upgrade. The restart guard still heeds it, so UP2 stays closed. Writing no marks while idle would have been simpler, but would hide copies from long before the upgrade. A trial that did save something still stops the shards, because its updates are really lost.

**What failed.** At first a stand-in store of an earlier version, which drops the new field, stopped the shard. An independent attempt to break the fix found that.

**Cost.** The upper half of one of a mark's ten slots, from format 8 on. The marks of a trial in format 6 or 7 do not say that it was idle.

**Test.** `MarksTest.anUpgradeThatWasRolledBackShowsALossOnlyIfItHadSavedSomething`, and the case UP1.
