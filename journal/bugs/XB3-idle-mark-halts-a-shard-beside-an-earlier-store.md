# XB3. An upgrade beside an older store halted a sound shard

**How it showed.** An upgrade from 37e73a2e raised a false alarm of lost updates.

**Who found it.** An independent tester, who tried to break the fix of UP1.

**Cause.** A stand-in store of 2fc462dc drops the mark's new field, so the shard took its own mark for another's.

**Fix.** The shard knows its mark without that field.

**Cost.** None.

**Test.** The case XB3.
