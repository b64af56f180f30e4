# X10. Any local user could read the records

**How it showed.** After the README's `cluster up`, the user `nobody` found a diagnosis with `grep` in a node's log and in a store's files.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Folders got the umask's modes.

**Fix.** A node or a stand-in store makes its folder with mode 700, and at each start takes the group's and the others' rights from one that exists. A folder that also holds other things,
is sticky, or cannot be changed stays as it is, and Fencepost's own entries in it are closed instead. If even that fails, as on a file system without modes, the start goes on with a warning.
It costs a backup that ran as another user its access. The files keep their modes, so a copy of one is not protected.

**Test.** `DataFolderTest.isForItsOwnerAloneWhetherNewOrOld` and `closesOnlyItsOwnPartsOfAFolderThatHoldsOtherThings`, and `PrivateStoreTest`. The case `X10-any-local-user-reads-the-records` says `gone`: the other user found nothing.

An independent check saw these three tests fail without the fix.
