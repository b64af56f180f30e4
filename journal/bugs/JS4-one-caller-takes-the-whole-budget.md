# JS4. One caller takes the whole budget for requests

**How it showed.** On a heap of 512 MiB, 47 patches of one caller waited for a lock. All 20 locks of a caller at another address got `BUSY`.

**Who found it.** An independent reading of the journal.

**Cause.** `Admission` keeps one account for the node.

**Why it is open.** No fix was built. A share for each address would lump together all callers behind one proxy, or behind a node that passes requests on. It would also lower every stated limit for a site with one application. The caller's name would first have to travel with each request.

**Test.** The case JS4, which is expected to fail. The same report names a stranger on the replication port without TLS, which was not tried.

**An attempt that is not in the product.** Keeping spare room for an address that holds little made the case pass once. Callers behind one proxy count as one. It is in the commit `4bfbdc7c`, whose tests were not all run.
