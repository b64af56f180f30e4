# QF3. Small updates filled the heap with the log's index

**How it showed.** After 1.1 million small patches, six idle shards took 61 MiB more of the heap than before.

**Who found it.** An independent check of the limits.

It is the same bug as [QA1](QA1-index-of-the-log-fills-the-heap.md), which has the cause, the fix, the cost and the tests.
