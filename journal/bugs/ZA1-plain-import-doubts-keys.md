# ZA1, ZA2. A plain import put keys in doubt

**How it showed.** A healthy cluster removed a database and added it again with `--import`. Patches with new keys then got `BUSY` while it was paused or down (ZA1). With an earlier version's fence they were all unknown (ZA2).

**Who found it.** An independent check of the fix of [TC6](TC6-restore-runs-a-newer-key-again.md), which had caused it.

**Cause.** Any imported token passed for one of a lost past, although this cluster had given it out and had its receipt.

**Fix.** `database add --import` reads the fence's stamp with its highest token. If it is the stamp of a database that this cluster has removed, the database is listed as `taken_back`, and its tokens show no loss.
Each shard remembers how far the tokens of lost pasts reached. So removing a database and adding it again does not end a doubt from a restore, an override or a take-over.

**What was dropped.** Comparing tokens alone. Another cluster's tokens may be lower than this one's.

**Cost.** One more call to the database when it is added, and two more stored fields in format 8.

**What remains.** A fence that cannot be read when it is added counts as another's. Rows from before any earlier restore, override or import of another's fence are doubted too, even if they lost nothing.

**Test.** `RestoredTest.anImportDoubtsKeysUnlessThisLogKnowsAllThatTheFenceHad`, and the cases ZA1 and ZA2.
