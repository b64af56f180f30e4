# LB3. `--follow` went on without its lock

**How it showed.** After its folder was renamed, the command made it anew without a lock, and deleted files under a reader.

**Who found it.** An independent check of the engine in the field.

**Cause.** It locked once, and made any missing folder.

**Fix.** Before it begins, finishes or deletes, it checks that the lock's path still leads to the file that it holds. Otherwise it stops. It does not begin the folder anew, since an unmounted volume looks the same.

**Cost.** None.

**Test.** `BackupFolderTest.aWriterStopsOnceItsFolderHasBeenMovedAndLeavesItsSuccessorAlone`, and the case LB3.
