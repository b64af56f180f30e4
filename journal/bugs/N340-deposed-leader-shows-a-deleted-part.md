# N340. A deposed leader showed a deleted part

**How it showed.** By reading the fix of X13. No cluster was seen to hit it.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** A repeat was answered from its receipt without asking a majority. A leader that was cut off knew nothing of a deletion that its successor had saved.

**Fix.** A repeat that shows parts waits until a majority has confirmed the leader. That costs it one round, and a cut-off node can no longer answer it.
A shard holds 32 MiB of such answers, and further repeats get `BUSY`. Other repeats are answered at once, as before. No format changed.

**Test.** `DeletedPartTest.aLeaderThatMayBeDeposedShowsNoPart` and `theRepeatsThatWaitForThatAreBoundedInBytes`, and the mutant `deposed-leader-shows-a-part`.

An independent check read the change, and found no fault. A held repeat is answered by its round or told `NOT_LEADER` as the reign ends, and the count of its bytes ends with the reign.
