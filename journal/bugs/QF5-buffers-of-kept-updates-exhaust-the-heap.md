# QF5. The buffers of kept updates exhausted the heap

**How it showed.** Nodes with 512 MiB died after two large updates for each of 75 healthy databases.

**Who found it.** An independent check of the system's limits.

**Cause.** Each database's buffer stayed as large as its last write, and nothing counted those buffers.

**Fix.** A buffer is let go of once it is written, and all together have a bound. They, the waiting blocks and the reader's listings divide `HeapShare.KEPT_UPDATES`. See [the decision](../kept-as-a-log.md).

**Cost.** One allocation for each write.

**Test.** `KeptWriterTest.aBufferThatHasBeenWrittenTakesNoMemory` and `whatIsUnwrittenIsBoundedHoweverManyDatabasesThereAre`, and the case QF5.
