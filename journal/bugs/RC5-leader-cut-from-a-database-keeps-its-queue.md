# RC5. A leader that was cut from a database kept its queue

**How it showed.** An update did not reach a database that two of three nodes reached, for as long as the firewall stood.

**Who found it.** An independent check of recorded requests against the promises.

**Cause.** Nodes compared their figures only in the beats of the other engine. Even there, a node that led nothing never asked the database.

**Fix.** The figures about databases also travel with each node's health, and the same `Judge` reads them. Every node asks a database that a peer misses. A leader hands over only to a voter that has had an answer, and only after 11.5 s without one, so that a slow database moves no leader.

**Cost.** During an outage all nodes ask the database, and each keeps one idle connection for some minutes afterwards.

**Test.** `CutWatchTest`, and the cases RC5 and A8. K7 fails on this engine, because it allows less than those 11.5 s, and so runs only on the other.
