# JO1. Commands give up on a slow cluster

**How it showed.** With 32 shards, syncs of 0.2 s and one split, `database resume` gave up after 19 s, and said that shards had no leader.

**Who found it.** An independent check of the promises, on a busy cluster.

**Cause.** The shards were told in turn, under one deadline of 10 s. Once the first pass had used that up, a single split, missed answer or incomplete status ended the command. Slow syncs alone did not show it: at 0.4 s the command took 36 s, and passed.

**The fix.** Up to 64 shards are told at once, and the patience begins anew whenever one answers. The command ends when the ranges that were told and then reported cover all keys, so it needs no complete status.

**Cost.** None that was noticed.

**Test.** The case JO1.
