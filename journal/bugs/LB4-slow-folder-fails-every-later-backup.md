# LB4. A slow folder failed every later backup

**How it showed.** With 80 s of reading the last backup's files, the command ended with "Its copy of the shard is gone".

**Who found it.** An independent check of the engine in the field.

**Cause.** It read them while it held a loan, which ends after an idle minute. And `--wait` counted from the last finished shard, so after a minute's work nothing was tried again.

**Fix.** It reads them before it borrows. `--wait` counts from the end of the try that first failed. Renewing the loan meanwhile was not chosen: a folder that hangs would then keep a node's dropped files for good.

**Cost.** A new process also reads the files that its backup turns out not to need.

**Test.** `BackupTroubleTest`, `BackupFolderTest.theFoldersFilesAreReadBeforeAnyShardIsBorrowed`, and the case LB4.
