# N222. A crash could lose the note that a node had never held a child

**How it showed.** By reading ([N150](N150-missed-split-counts-as-lost-disk.md)). The node then counted as a lost disk, so one real loss made the child wait for an operator.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The note was written after the stamp, was not synced, and was deleted before the replica that takes its place was made.

**Fix.** It is synced before the stamp is written, and deleted only once that replica is there, whole. It costs two syncs for each split, on a node that hears of it before it has founded the child.

**Test.** `UnstampedSplitTest`, in which the stamp cannot be written. Mutant: `never-held-noted-after-stamp`. No test cuts the power between the other steps.

An independent check read the fix, and found no fault in it.
