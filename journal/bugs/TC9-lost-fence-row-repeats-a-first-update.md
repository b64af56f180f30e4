# TC9. A lost row of the fence repeats a first update

**How it showed.** A node died in a commit, and the fence alone was put back to an earlier state. One update made two charges, though the alarm was raised.

**Who found it.** An independent check of the operator's tools. The journal had stated it, as JW5.

**Cause.** A fence with any row counted as whole, and an offer did not wait for the witnesses.

**The fix.** The transaction that would run a possible repeat first reads all shards' witnesses. If one is behind, the update is [undecided](../undecided-updates.md).

**Cost.** After a change of leader, deliveries ask every node for its witnesses. That waits a second for one that is silent. Each such transaction reads up to 256 more tokens.

**Test.** The cases TC9 and JW5b. Also `WholeFenceTest` and `GatheredWitnessesTest`.
