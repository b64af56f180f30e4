# N442. A lost token that is drawn again can skip a department's statement

**How it showed.** It takes three things: the log goes back unnoticed ([N441](bug-N441-two-old-disks.md), N220),
an update draws the very token that its entity lost, which happens to at most one in 2.5 million, and its first offer gets no answer. The department's statement then never runs for it, and there is no alarm.

**Who found it.** Found by its developer, in the limits of [N440's fix](bug-N440-lost-token-is-drawn-again.md).

**Cause.** The database has that token, whether it applied this update or the lost one. Comparing values tells them apart, but a statement gives no value back.
Nor does the comparison help if its answer is lost too, after a later update of the entity has replaced the value. That row is then right, but has skipped a step.

**Fix.** There is none. Two were built, and each narrowed the fault: random first tokens (N230) and the comparison (N440). The shard and the fence hold the same state in both histories,
so an exact rule must store more, or ask sooner. These ways were weighed, and not built:

- A digest beside each token needs a new column in every fence. The accounts of existing databases may not alter that table, and a leader of an earlier version would leave the digest behind, which is a false alarm.
- Reading each entity's token before its first offer is exact only if the result is logged before that offer, since the leader may change. Every delivery would wait for a read and a commit more, and the queue would need a new format.
- Taking every doubtful *stale* for a taken token would raise the alarm after each failover under load.

**Test.** The case N442, which is expected to fail. It says `gone` with `--control`, where the first offer is answered.
