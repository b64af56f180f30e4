# TC11. A repeat after lost disks doubled an order

**How it showed.** After an override or a take-over, the repeat of a delivered commit was `FENCED`, with the advice to redo the change. The repeat of a key ran again.

**Who found it.** An independent check of the operator's tools.

**Cause.** Their receipts had gone with the disks, and a missing receipt was taken for proof.

**Fix.** A commit from before a leap first has the rows of its databases compared. The adoption of a row with a token from before a leap shows a lost past, and commits up to that token are unknown from then on. So is one whose database cannot be read. A repeated key is looked up in its databases, as in [TC6](TC6-restore-runs-a-newer-key-again.md).

**What failed.** Doubting every commit from before a leap. All commits in flight then had an unknown outcome, even across an override that lost nothing, and `DeadNodeTest` failed. Then, taking any large gap between tokens for a leap: a plain import of high tokens left lapsed commits unknown for good, which `ImportStormTest` found. Only an override, a restore or a take-over counts.

**Cost.** Such a commit asks its databases while they are importing.

**Test.** `RestoredTest.afterAnOverrideACommitIsRefusedOnlyIfItsDatabaseIsKnownToLackIt`, and the case TC11.
