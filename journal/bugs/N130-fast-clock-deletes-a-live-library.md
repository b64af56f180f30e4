# N130. A process with a fast clock deleted another's copy of RocksDB

**How it showed.** An independent check found it by reading the fix of [F2](F2-neighbour-stops-a-starting-node.md).

**Who found it.** An independent check.

**Cause.** A leftover was told by its age on the process's own clock.

**Fix.** The age is taken by the file system's clock alone. It costs nothing.

**Test.** `RocksLibraryTest`.
