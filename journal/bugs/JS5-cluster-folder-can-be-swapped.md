# JS5. A cluster's folder could be swapped after its check

**How it showed.** By reading. Under a folder that all may write and that is not sticky, another user can rename a local cluster's folder, and put one with other JVM options in its place.

**Who found it.** An independent reading of the journal.

**Cause.** The check looked only at who owned each step of the path.

**Fix.** Such a path is refused.

**Cost.** A local cluster there must move, or the folder must become sticky.

**Test.** `OwnFolderTest.whatOthersCanSwapIsRefused`.
