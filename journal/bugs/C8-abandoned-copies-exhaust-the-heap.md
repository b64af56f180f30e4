# C8. Copies of a waiting patch were kept outside every budget

**How it showed.** Small keyed patches waited for a lock. Requests of 8 MB came under the same keys, each on a connection that then closed, and stopped a leader with 1 GiB of heap.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A node stops counting a request when its caller has gone, but the shard kept up to eight copies of each waiting patch, whatever their size, until the original ended.

**Fix.** A shard keeps at most 32 MiB of such copies, answers further ones with `BUSY`, and drops each second those whose caller has gone. The other places where a patch waits were bounded only in number, and now
hold 64 MiB each: the intake, the costly turns, and the wait for an import. The copy of a commit, and a write that only waits to be refused, are kept without their parts.
It costs only a burst of large patches, which gets `BUSY` sooner. These bounds are each shard's, and their sum was [N500](N500-abandoned-requests-add-up-over-shards.md).

**Test.** `KeptRequestsTest`, and the mutant `copies-kept-whatever-their-size`. The bound on the wait for an import, and the dropping of parts, have no test of their own. The case `C8-abandoned-copies-exhaust-the-heap` says `gone`: no node stopped.

An independent check confirmed by reading that a commit without its parts is only ever answered, and never carried out. It did not try to exhaust a heap with the sum over many shards.
