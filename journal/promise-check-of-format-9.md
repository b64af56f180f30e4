# The last check of the promises

[The check](../lab/promises/check/README.md) records what clients send and get back while real nodes, disks and databases fail, and judges that against [each promise](../lab/promises/PROMISES.md).
*Held* is only as wide as the check. [The known issues](../README.md#known-issues) break promises in ways that it does not always try.

**At first the check was unfinished. Of 46 plans, 29 were clean, 5 were not, and 12 have not run to their end.** No record shows a lost or repeated update, or a stale read.

    lab/promises/check/run --seed 7101 --jobs 6

Six plans ran at once at `0b965537`, on 32 cores whose load reached 190. That is more than the limits on time allow for.
The plans `five`, `slow`, `reboots` and `event_repairs` ran two at a time on 16 cores, at `9a07cf07`.
Some ran alone on 4 cores, which a plan fills: `override`, `reconcile`, `parking`, `notes` and `reshape` at `ecc2b1f4`, `pooler`, `secrets` and `standby` at `b16d3e7b`, and `syncs` at `c458fc74`.
After fixes, `basic` and `keys` were clean on 4 cores [with the new merger](../journal/merger-rounds.md), and `adoption` on 12 at `2305aa4d`.

| plan | promises | what happened |
| --- | --- | --- |
| `event_repairs` | P107, P109 | After a restore, the events of one queued deletion found the row as the backup had it. This is a known issue |
| `override`, `reconcile` | P25, P68 | In the 15 s after an override, some calls were told that parts were unknown. The override imports every database, and nodes that had just started did not get those rows within 2 s. The plans allow that only while a database is down |
| `reshape` | P13 | An ordered database's catch-up stood still for 12 s during a split and a dead node's replacement, and updates waited up to 35 s |
| `parking` | P73 | A failing update was not parked within 25 s. Its shard changed its leader twice meanwhile, and each leader counts the 10 s anew |

These had not run to their end, and [did so later](#the-plans-that-had-never-ended): `floods`, `growth`, `clocks`, `budgets`, `example`, `upgrade`, `unreachable`, `suspension`, `remaking`, `backup`, `moving`, `restore`.

## Later runs, with a thin load

These ran one at a time on four cores of a virtual machine of 32 that was busy throughout. A loop in Python took three times as long as usual there, and at the full load a plan never began:
most HTTP requests timed out before the first fault. So `--thin N` now divides the load. A clean thin run shows that the faults cost no right answer at some tens of calls a second, and says little of races that need more.

| plan | product | seed, `--thin` | result |
| --- | --- | --- | --- |
| `failover` | `78a614a5` | 8201, 25 | Clean, through three fail-overs |
| `failover` with `--set retain_millis=0` | `78a614a5` | 8202, 25 | Broken, as it must be: 3,466 acknowledged updates never arrived, and P2, P146 and P151 were named |
| `rewind` | `78a614a5` | 8201, 25 | Clean |
| `holding` | `78a614a5` | 8201, 25 | The plan's fault. Its other scenes added databases meanwhile, and each change of the list begins a reign, which counts the 10 s of P136 anew |
| `holding` | `bfb23d01` | 8203, 16 | Only P93 was broken, because `database check` no longer names the keys behind a procedure. The promise and the plan now say so |
| `restarts` | `f0ee62ce` | 8203, 16 | Clean, also now that damage excuses no exit |
| `keys` | `67df2233` | 8203, 16 | Clean, with procedures that are not declared |

`failover` first demanded that no update be older than 2 s within a minute of the fail-over. At `--thin 4` the rewind was complete after about 25 s, and the starved ordered databases still lagged by up to 20 s.
That measured the cores. It now demands what is promised: within a minute, nothing is queued that is older than the server's return.

Reading found two bugs that no plan would have, since none has a history database or reads `:time`. Both have cases. `:time` came from the commit clock, which follows the fastest node for good (NB1).
The history's row was made in only one of the two ways to run events, which had been written in the same hour (NB2).
A wrong guess was that the fence's foreseen digest, which is the first to be taken from unchecked fields, would fail on unfit values. Of 260 such updates in one backlog, each was applied or rejected by itself.

## The plans that had never ended

These ran two at a time on eight cores, of which the host took up to 40%, and often beside a build. A plan took 3 to 14 minutes, and a single command up to 12 s. Each ran once.
The product was `84d5233c` in the first table. In the second it was that of an hour later, with a new leader that goes on counting a failure.

| plan | seed, `--thin` | result |
| --- | --- | --- |
| `floods`, `backup` | 9439 and 9259, 3 | Clean |
| `upgrade`, `growth`, `clocks`, `budgets`, `unreachable`, `charts` | 9471, 9786, 9740, 9645, 9140 and 9646, 10 | Clean |
| `example`, `suspension` | 9302 and 9144, 20 | Clean |
| `override` | 9246, 3 | 120 calls met unknown parts, all within 12 s of the shards' return. One Java call overran its time-out by 5.2 s, beside a build |
| `restore` | 9857, 20 | The plan's fault. It took the 504 of an election for an answer that came before `backup resume`. All else held. An earlier run ended because a node took over a minute to start |
| `remaking` | 9486, 20 | Broke P37. Five nodes did not all serve within 90 s of a power loss, while three plans ran and a node's work waited 22 s for a processor. Its last scene did not run |

| plan | seed, `--thin` | result |
| --- | --- | --- |
| `reconcile`, `parking`, `failover` | 9769, 9669 and 9797, 20 | Clean |
| `moving` | 9102, 20 | Unknown parts in the 8 s after `backup resume`, as after an override |
| `event_repairs`, `holding` | 9187 and 9076, 20 | Their own rules held. Both broke P47 before their first fault, by a lock-out on MariaDB |
| `reshape` | 9388, 10 | The ordered database stood still for 8.2 s at most. It broke P47 by a lock-out on MariaDB, during the catch-up |
| `long_upgrade`, `rewind` | 9360 and 9832, 20 | Clean |
| `holding`, once it began with empty queues | 9507, 20 | Clean |
| `moving`, once it announced its imports | 9573, 20 | Clean |

**A failure's ten seconds.** Each leader counted them anew, and so did each change of the list of databases. Counting from the update's commit needs no state, but after an outage it would park at the first hitch.
So the courier logs when an update first failed, by its token (`Setbacks`), and the holders of an ordered database use the same time.

**Unknown parts after an override or a restore.** Both import every database, and a request waits 2 s for its row. Cold and starved nodes needed longer, and could not even write their marks then.
Waiting on while the database answers other reads would not help, since it was the very first reads that were late, and P68 allows no longer wait for a database that is frozen. No answer was wrong.
So the product is unchanged. The plans now announce these imports, but only until 15 s after the nodes serve. That is looser than before, and stricter than the plan `import`.

**Lock-outs on MariaDB.** The check's audit trigger searches a table, so deliveries run as `SERIALIZABLE` and lock gaps. Status showed lock time-outs although no other program wrote, and up to four updates at a time were parked as `FAILING` for some seconds.
The likely cause is that starved nodes kept their transactions open. That was not proved. In `reshape` the ten seconds passed within one reign. In the other two, databases were being added, which used to begin the count anew and so would have hidden it.
Each plan now begins with empty queues.

**Faults of the check.** `upgrade` gave an earlier release an option that it lacks. `reshape` had lost its ordered database when the audit's triggers were declared, and would have been clean for that reason.
Two MariaDB servers shared a temporary folder, and one crashed in a temporary table while the other started.

## The run after the last fixes

The product was `a8de30f2`. **The whole check did not finish, and it was not clean.** The host took a tenth of the machine's 32 cores at first, and later up to seven tenths, in samples of 2 s. No record shows a lost or repeated update, or a stale read.

It began with `--seed 9417 --jobs 5` at the full load, and was stopped after 16 plans, when each took ten minutes. Then 23 others, and `holding` and `slow` again, ran with `--seed 9418 --jobs 6 --thin 10`.

| load | clean |
| --- | --- |
| full | `backup` `remaking` `override` `long_upgrade` `upgrade` `databases` `records` `event_repairs` `takeover` `adoption` |
| thin | `notes` `restarts` `nodes` `reboots` `erasure` `events` `syncs` `strangers` `resync` `standby` `import` `clients` `rivals` `secrets` `holding` |

| plan | promises | what happened |
| --- | --- | --- |
| `restore`, `forgetting` | P47 | The lock-out on MariaDB parked one or two updates for a while, before any fault |
| `reshape` | P13 | An update waited over 20 s |
| `slow`, at both loads | P118, P35, and once P119 | A node with slow syncs gave up its shards too late |
| `unreachable` | P122 | The node noticed that it could not reach the database, but still led after 14 s |
| `holding`, at the full load | P136 | Status named a locked update too late, and the others did not pass in time |
| `rewind`, `list` | P34 | A Java client did not find its leader in time |
| `five`, `cache`, `disks` | P127, P37 | Restarted nodes did not serve in time. In the first two, status got no answer from most of them |
| `keys` | P92 | Nothing was parked, but the lag stayed at 3 to 9 s, against a limit of 2 |
| `basic` | P68, P25 | Two calls that took 2 and 3 s were told that a part was unknown |
| `repairs` | | No promise broke, but its self-test missed one corruption, so it could not tell |
| `pooler` | | It did not begin, because a node did not answer `init` in time |

Each breach is of a limit on time, or follows from one. Starvation is the likely cause, since nodes logged that work had waited 2 to 3 s for a processor. That is not proved for each.
`failover`, `charts`, `suspension`, `reconcile`, `moving`, `budgets`, `floods`, `growth`, `clocks`, `example` and `parking` did not run to their end on this commit. Each was clean an hour earlier, with a thin load.

To tell starvation from a defect, four of the broken plans ran once more with a thin load, but the host took 48% of the cores again. `cache` and `keys` were clean. `slow` broke P118 in another scene, that of lost packets, and `unreachable` broke P122 as before.
**Those two are open.** A node allows a database twenty times its own longest stall, which would explain the second. For the first, [the new rule about full peers](no-room-to-move.md) has not been ruled out. Run both on quiet cores first.
