# DC16. A silent store passed for empty

**How it showed.** A filled stand-in store was down during `init`, and its patient then read as 404.

**Who found it.** An independent check of the manual's caveats.

**Cause.** An exception for stand-in stores, which trials often start later.

**Fix.** The exception is gone.

**Cost.** Such a store must be imported, unless `--empty` vouches for it.

**Test.** `DatabaseListTest`, and the case DC16.
