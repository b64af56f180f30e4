# ST7. Parsed events exhausted the heap

**How it showed.** Twenty databases returned to 240 events of 1 MB, and the leader ran out of heap.

**Who found it.** An independent check under stress.

**Cause.** A statement's arguments were trees of some 25 times their bytes, and each batch kept its trees until the server answered.

**Fix.** An array or object becomes its text at once, which is how it is bound anyway. A node takes apart only 2 MiB of large values at a time. The fields of a mapped table are still kept as trees during a batch.

**Cost.** Values of over 32 KiB wait for their turn to be taken apart.

**Test.** `FlatFieldsTest`, and the case ST7.
