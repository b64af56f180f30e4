# R13. After one flipped bit, a stand-in store started without writes that it had confirmed

**How it showed.** A bit was flipped in the middle of its write-ahead file. The store started without a word, and held 2 of 10 writes.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** With recycled write-ahead files, RocksDB takes any damage for a torn tail.

**Fix.** After each sync, and before it answers, the store writes RocksDB's sequence number to the file `confirmed`. It refuses to start with less. That costs a second sync for each group, which can double a write's wait at a stand-in store. No commit waits for it.
At first the file was not synced. An independent check showed that damage after a power loss then still went unnoticed, and added the sync.

**Test.** `StoreTest.aFlippedBitInTheMiddleOfItsLogKeepsItFromStarting` and `StorePowerLossTest`. `lab/cases/run R13` says `gone`: the store refuses to start.

A second independent check read the added sync, and found no fault.
