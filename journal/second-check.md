# The promise check at the gate's second try

**The changes that this entry tells of are not in this release.** They were on the branch `unreleased`, which this repository does not have. [The gate](gate.md#the-second-try) says why they were left out.

[The check](../lab/promises/check/README.md) records what clients send and get back while real nodes, disks and databases fail. It judges that record against [each promise](../lab/promises/PROMISES.md). Someone who wrote none of the product ran it.

**The check is unfinished on both engines, and the new engine has not passed it.** A clean plan shows only what that plan tries. The known issues break promises in other ways.

## The default engine

Two of its 36 plans ran at `8ce3b888`, with seed 6673: `upgrade` and `basic`. Both were clean.

The check before this one ran 17 of the 36 plans at `23a2a231`, with seed 5827, and 15 were clean. `notes` broke a time limit of P35 and P94, and has not run since. `event_repairs` broke P12 and P110, and was clean in a second run. No update was lost, and no answer was wrong.
All 36 plans last ran at `cb270077`. They found two defects, which are fixed.

## The new engine

**Of its 44 plans, 26 ended clean, 7 broke promises, and 11 were not run.** The optional upgrade from `cffc0f2` was clean too. No record shows a stale answer, an update that took effect twice, or an acknowledged update that the nodes lost.

    FENCEPOST_ENGINE=own lab/promises/check/run --seed 9241 --plan NAME

The first nine clean plans below ran on the product of `7106f960`, and all others at `a5c76d34`. Two to four ran at once on 16 to 22 cores, of which the host took up to 29%.
That was too little: in many runs the median call took over a second.

| result | plans |
| --- | --- |
| Clean | `backup`, `databases`, `disks`, `forgetting`, `moving`, `override`, `records`, `restore`, `suspension`, `budgets`, `cache`, `clocks`, `five`, `growth`, `nodes`, `notes`, `parking`, `reboots`, `reshape`, `restarts`, `syncs`, `takeover`, `upgrade` |
| Broke time limits under overload, then clean with the same seed and more cores | `events` (P12, P115), `reconcile` (P47), `unreachable` (P121, P123) |
| Not run | `adoption`, `basic`, `clients`, `example`, `floods`, `keys`, `list`, `pooler`, `secrets`, `standby`, `strangers` |

These seven plans broke promises. Two defects are fixed in `bd894cfe`, but no plan has run on the new engine since.

| plan | promises | what happened | since then |
| --- | --- | --- | --- |
| `event_repairs` | P51 and P109, then P37, P47, P87, P106, P108, P110 | On a busy cluster, `resync` gave up and said that shards had no leader, although none had lost its leader. Twelve entities stayed parked, with their updates queued | Fixed |
| `resync` | P90, P105 | The command gave up in the same way, and so did not report a changed row | Fixed |
| `repairs` | P51, P70, P87 | It gave up here too, and another `resync` ran out of time. The plan ended before it read the list of losses, so its record cannot show that only the planted writes were lost | Two more runs did not finish |
| `rivals` | P37, P38, P40 | The node that had taken part in the losing override exited when it returned. After a restart it rebuilt, too late for the limit | Fixed |
| `slow` | P118, P119 | A node with slow syncs still led after 7.6 s, and leaders twice changed while the fault stayed the same. The host took about a quarter of the cores. An earlier, overloaded run also broke P35 | Open. The cause is not known |
| `import` | P12, P68 | Four reads broke the rule for a database that is away. The first took 3.8 s against a limit of 3, while the median call took 1.7 s | Not run again |
| `remaking` | P37, P57 | Under overload, five nodes did not balance or recover in time. The step to five replicas has never been seen to finish | A second run did not finish |

Overload also ended the first tries of `backup`, `five`, `restore` and the optional upgrade without a verdict, and cut the first run of `event_repairs` short with several of the same breaches.
Two plans were wrong, and were mended with no change to a limit: one did not confirm a command, and one gave an old command an option that it lacks.

## What no plan covers yet

A trial plan, which is not yet part of the check, ran once on the new engine. All 5,927 answers to requests with `only` were right, amid a split and elections. That rule has not been seen to fail.
In one of its three tries, HTTP callers that had hung up while waiting for a lock still held up the next caller for 10 s. The cause is not known.

No plan tries `DELETE`, `Prefer: return=minimal`, previews over HTTP, or a restore over an emptied fence.
