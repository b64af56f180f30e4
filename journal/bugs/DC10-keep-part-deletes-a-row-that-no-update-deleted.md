# DC10. Keeping the part deletes a row that no update deleted

**How it showed.** An entity's only update was an event. `reconcile --all --keep part` deleted its account, and two charges went with it.

**Who found it.** An independent check of the manual's caveats.

**Cause.** A part that was never written was taken for one that was deleted.

**The fix.** The node leaves such an entity, also if its row is ahead, and the command exits 3. So does `resync --replace-unadopted`.

**Cost.** Deleting that row takes `--value null`.

**Test.** The case DC10. Also `EventRepairTest.keepingAPartThatNoUpdateEverWroteDeletesNoRow`.
