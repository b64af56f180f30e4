# BK4. An emptied node joins with the other engine

**How it showed.** A node's disk was replaced, and it was started without `FENCEPOST_ENGINE`. It waited for its peers for ever.

**Who found it.** An independent check of backups and of the new engine.

**Cause.** Only the variable or the folder chose the engine, and an empty folder says nothing.

**The fix.** A node says which engine it runs. One that joins with an empty folder asks the members, and takes the new engine if they have it.

**What was not done.** Keeping the engine in the charter. A conversion changes the engine while no placement group runs to record that.

**Cost.** One more call to each member when a node joins.

**Test.** The case BK4. Also `OwnEngineTest`.
