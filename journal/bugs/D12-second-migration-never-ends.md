# D12. After the way back, a second import could not end

**How it showed.** The guide's script left `fencepost_fence_deleted`. The next import listed its keys, found no row for them, and exited 1 every time.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A deleted key was listed even if it had no token any more.

**Fix.** A deleted key with neither row nor token is not listed, which costs one more query for each page of keys. The script drops that table too, and the guide says how to remove a cluster's last real database.

**Test.** `WholeEffectTest.keysThatAnEarlierFenceDeletedAreNotListed`, `GuideExamplesTest`, which takes a table in and out twice, and the case D12.

An independent check read the paging past left-over keys, and found no fault.
