# The engine's gate

Our own engine may replace SOFAJRaft only once it has passed every line below. **It has not, so it stays switched off.**
The change that deletes JRaft was on the branch `switch`, which this repository does not have.

| the gate asks for | where it stands |
| --- | --- |
| 100,000 seeds | **Met** at `23a2a231`, with no violation |
| Every listed defect caught | **Met.** [67 of 71 were planted and caught](engine-acceptance.md), and four cannot exist. Most were tried before suspension was built |
| Both fixtures, also with a power cut in their conversion | **Met,** by tests that run in every build |
| Torture, five fresh seeds in each mode | **Met, weakly.** [Three of 35 runs failed](engine-torture.md), and each mode ended with five clean ones. They span four commits, and ten checked under 1,000 updates |
| Every case that was gone | **Met but for N310 and Z3,** as told below |
| All tests of real processes | **Not shown.** Nearly every class has passed once, but not on one commit. On the branch, all modules but `cli` passed. That was stopped after 11 classes, of which one had failed |
| The promise check | **Not met.** See [its record](promise-check-with-two-engines.md) |
| A better p99 than JRaft's, in turn | **Not met.** The cold start is mended, but [the two are level](../docs/performance.md) |

## Why we did not switch anyway

No record of the check showed a lost update or a wrong answer, and the branch was ready. But each part of the gate that ran found something that the others had missed.
So the two thirds of the check that had not run were likely to find more.

| found by | the fault, since fixed |
| --- | --- |
| Planting the listed defects | A disk from a cluster's time as one node could lead alone after the cluster had grown |
| The case A4 | A copy from before an override passed the check of the databases' marks. That compared terms, and a new history counts its terms anew |
| The case N421 | [A converted log passed for a new history](conversion.md#an-old-log-passed-for-a-new-history) |
| Torture | One node of three could override alone, and two such overrides conflicted for good |
| The promise check | With one true disk put back after two old ones, half of the shards still waited for an override |
| An independent reading | After a suspension and an override, the node that was given up could revive its history (the case N980) |

## The cases

All 289 ran once on the new engine at `9e7cae9c`, on a machine with up to ten times more work than it had cores for. 255 were gone.
The other 34 were read one by one, and those that were not known to be open ran again on later commits.

| why it was not gone | cases |
| --- | --- |
| It is a known issue | N691, N784, N870, N886, N887, N963, Z8 |
| It was a known issue, and is now fixed | N934, N970 |
| A fault of the new engine, now fixed | A4, N421 |
| A fault of both engines, now fixed | D19, N895, [N920](live-and-backlog.md#what-real-processes-then-showed) |
| It named JRaft's files, or counted on one shard for each node. Ported, it is gone | G10, G11, N350, N390, N391, R6, R10, R11 |
| It lacked an option that the command has demanded since. With that, it is gone | N824, Z10 |
| It could not tell at first, and was gone unchanged in a later run. We take the crowded machine for the cause, but did not prove it | A2, A3, C10, J6, J20, N590, N673, N711, Z11 |
| **It could not tell in three runs,** since its freeze took 10.2 to 11.3 s, and must take under 9.5 | N310 |

X6 and N160 had passed only because the new port refuses JRaft's frames unread. They now greet the node as a peer first, and are still gone.
Only about 30 cases have run since suspension and the judgement of fitness were built. Z8 is then gone. Z3 fails, since it expects the very wait that suspension ends, and has yet to be rewritten.

An independent reading found four ported cases slightly weaker. N350 and R6 damage only the first of a batch's two copies, and N390 and N391 allow a copy that resumes.

## Open on the new engine

- Two promises about time broke in the check, and the case K5 misses a mildly slow link.
- If a voter is suspended while a converted folder holds an unfinished override, a lost child is never founded. This was seen in a test, and old folders cannot have a suspended voter.
- By reading, a restore takes over a fence that was emptied since the backup, and may then repeat queued first updates. It also drops a part's unmapped fields when it adopts a row.
- On the branch, `StoppedByEarlierVersionTest` once got no answer to `database remove`. The cause is unknown.
- No model has an override beside a suspension, or five voters that change.

## What we would do otherwise

The gate needs about two hours of a machine of 32 cores. We ran its parts side by side, while new features were being built on the same machine.
Many runs then said nothing, and the engine changed under the others. The next try should take one commit, and run the parts one after another.

## The second try

**It failed too.** All of its code was on the branch `unreleased`, whose commits this repository does not have.

| line | result |
| --- | --- |
| Tests of real processes | At `7106f960`, every class of `cli` passed but `SickNodeTest`. A node that started on a full disk passed no request on. With `b87a967b` it passed too |
| The two cases | Z3 was rewritten, and is gone. N310 still could not tell. `database pause` waits 5 s for a node that is said to be stopped, which `ca35cf81` shortens. The case has not run since |
| [The promise check](second-check.md) | **Not met.** About half of the plans were clean, several broke, and the others did not run. It found that `resync` gives up on a busy cluster, and that a node exits after a losing override. `bd894cfe` is meant to mend both |
| [A better p99](short-tail.md) | **Not shown.** It was 9.6, 7.1 and 8.9 ms, against 10.7, 9.4 and a spoiled run, with 14% more processor time |

[On 24 separate machines](engine-on-separate-machines.md), the engine carried 329,000 of 400,000 updates a second, and collapsed when a node died.

Two faults of a restore were shown on real processes. Over a fence that was emptied, dropped or replaced, it ran an event twice. And it dropped a part's unmapped fields when it adopted a newer row.
`c5943917` mends both cases, but not a fence that is only partly emptied.

Our mistake was to build new work on top of the switch before the gate was passed. When the switch was taken back, the result (`3e35ee85`) failed `KnownIssuesTest`, the TypeScript check and `WorkloadFaultsTest`, the last for an unknown cause.
That branch also has a new manual, which describes only the new engine, and work on the console, on changing addresses and on `only`.
Two faults must be mended before any of that is released: `DELETE` with `only` deletes every part, and an older leader's answer to a patch with `only` can show a part as absent.
