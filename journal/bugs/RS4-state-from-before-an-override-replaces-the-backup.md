# RS4. A state from before an override replaced the newer backup

**How it showed.** In a unit test, a cluster that had lost its last override replaced the backup that was taken after it.

**Who found it.** A review of the fix of TC7.

**Cause.** Any difference between the lists of overrides passed for a new override. The last manifest was set aside, but under a name that an earlier one could have.

**Fix.** Only an override with a higher number does that. Any other difference stops the command.

**Cost.** None is known.

**Test.** `BackupFolderTest.aStateFromBeforeTheLastOverrideReplacesNoBackup`.
