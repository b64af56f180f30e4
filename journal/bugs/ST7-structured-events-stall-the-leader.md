# ST7. Parsed events exhausted the heap

**How it showed.** Twenty databases returned to 240 events of 1 MB, and the leader ran out of heap.

**Who found it.** An independent check under stress.

**Cause.** A statement's arguments were trees of some 25 times their bytes, and each batch kept its trees until the server answered.

**Fix.** The fields are taken in one pass, without a tree, and an array or object is copied to its text. The fields of a mapped table are still kept as trees during a batch.

**What was tried.** Trees were built only 2 MiB at a time, and turned into text at once. No node died, and the case said `gone`. But on a crowded machine every batch ran out of time, and none of the 240 events arrived in 45 s.

**Test.** `FlatFieldsTest`, and the case ST7.
