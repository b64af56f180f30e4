# DC16. A silent store passed for empty

**How it showed.** A filled stand-in store was down during `init`, and its patient then read as 404.

**Who found it.** An independent check of the manual's caveats.

**Cause.** An exception for stand-in stores, which trials often start later.

**Fix.** The exception is gone.

**Cost.** Such a store must be imported, unless `--empty` vouches for it. The cases E14 and ST3 list stores that never run, and so could no longer set themselves up. They now give `--empty` for those, and their checks are the same.

**Test.** `DatabaseListTest`, and the case DC16.
