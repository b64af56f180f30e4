# JS4. One caller takes the whole budget for requests

**How it showed.** On a heap of 512 MiB, 47 patches of one caller waited for a lock. All 20 locks of a caller at another address got `BUSY`.

**Who found it.** An independent reading of the journal.

**Cause.** `Admission` keeps one account for the node.

**Fix.** The node also counts what each address holds. One that holds at most 1/32 of the budget may go 1/16 past the waiters' share. With a single address, every limit is as before. A fixed share for each address was rejected, since it would lower every stated limit for a site with one application.

**Cost.** The room that is kept for commits may fall from 4/16 of the budget to 3/16. Each call updates one more counter, which was not timed.

**What remains.** Callers behind one proxy count as one, and so do those whom one node passes on to a leader. The same report names a stranger on the replication port without TLS, which was not tried.

**Test.** `AdmissionTest` and the case JS4.
