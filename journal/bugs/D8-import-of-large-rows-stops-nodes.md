# D8. Importing large rows ran a node out of memory

**How it showed.** With 20,000 small rows and then 2,400 of 2 MB, the leader stopped with `OutOfMemoryError` on a heap of 2 GiB.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Four batches of up to 512 rows were read whole, and their size was judged by the rows before. Verify read in the same way.

**Fix.** A read of values fetches eight rows at a time, and fails once it has 8 MiB and more rows come. Import and verify already ask for fewer after a failure, and an import no longer gives up the rows that wait for that reason.
A value that is far too large is not fetched from a mapped table, and is cut off just beyond 1 MiB in the table of parts. A stand-in store stops collecting rows once no message could carry them.
On PostgreSQL it costs import and verify a round trip for every eight rows. No format changed.

**Test.** `LargeRowsTest`, on both servers. The changes to the store and to an import's patience have no test of their own. The case `D8-import-of-large-rows-stops-nodes` says `gone`: all nodes run.

In that case the import then ran out of time before it had listed the large rows, which is [N263](N263-import-of-large-rows-times-out.md).

An independent check saw `LargeRowsTest` fail without the bound. A delivery still read its rows whole, which is [N341](N341-delivery-keeps-large-rows.md).
