# JO20. A flood on one entity was said to delay the others

**How it showed.** [An earlier measurement](../overload.md) had 19,000 patches at once on one entity delay other updates by over 3 s, and cost leases.

**Who found it.** An independent reading of the journal.

**What was tried.** It did not repeat. The case sends five such floods over 19 connections, to three nodes on four cores. In its one run, another entity's update took 0.9 s at most, and a lease of 2 s was kept. The first flood had 10,723 patches saved, and the others all. Nothing was changed.

**Test.** The case JO20.
